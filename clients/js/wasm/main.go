//go:build js

// Command wasm is the WebAssembly module of the JavaScript package. It runs one api.Lookups through HTTP relays.
// src/runtime.js supplies the global object "host", and discards the instance to stop it.
package main

import (
	"context"
	"encoding/json"
	"syscall/js"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node"
)

var host = js.Global().Get("host")

// client holds nil until the operation "start".
type client struct{ lookups *api.Lookups }

func main() {
	host.Set("startOperation", js.FuncOf(new(client).startOperation))
	select {}
}

// startOperation takes (name, subject, parameters, onResult), and returns a function that cancels until onResult(json, isError).
func (c *client) startOperation(_ js.Value, arguments []js.Value) any {
	name, subject, parameters, onResult := arguments[0].String(), arguments[1].String(), arguments[2].String(), arguments[3]
	ctx, cancel := context.WithCancel(context.Background())
	cancelOperation := js.FuncOf(func(js.Value, []js.Value) any { cancel(); return nil })
	go func() {
		defer cancel()
		defer cancelOperation.Release()
		result, err := c.runOperation(ctx, name, subject, parameters)
		if err != nil {
			result = api.ClassifyError(err)
		}
		encoded, encodeErr := json.Marshal(result)
		if encodeErr != nil {
			encoded, _ = json.Marshal(api.ClassifyError(encodeErr)) // has only strings
		}
		onResult.Invoke(string(encoded), err != nil || encodeErr != nil)
	}()
	return cancelOperation
}

// runOperation takes a topic, a document or a genesis as subject. parameters is a URL query string, except for two operations.
func (c *client) runOperation(ctx context.Context, name, subject, parameters string) (any, error) {
	readDocument := func() ([]byte, error) { return []byte(subject), nil }
	switch name {
	case "start":
		if err := c.startLookups(subject, parameters); err != nil {
			return nil, api.NewError(api.StatusInvalid, "%v", err)
		}
		return struct{}{}, nil
	case "sample":
		return c.lookups.SampleByQuery(ctx, subject, parameters)
	case "list":
		return c.lookups.ListByQuery(ctx, subject, parameters)
	case "findProvider":
		return c.lookups.FindProvider(ctx, subject, parameters)
	case "downloadSnapshot":
		return c.lookups.DownloadSnapshotByQuery(ctx, subject, parameters)
	case "createDraw":
		return c.lookups.CreateDrawByQuery(parameters, readDocument)
	case "verifyProof":
		return c.lookups.VerifyDocumentByQuery(parameters, readDocument)
	default:
		return nil, api.NewError(api.StatusInvalid, "unknown operation=%q", name)
	}
}

func (c *client) startLookups(genesisJSON, relayURLsJSON string) error {
	genesis, err := epoch.ParseGenesis([]byte(genesisJSON))
	if err != nil {
		return err
	}
	var relayURLs []string
	if err := json.Unmarshal([]byte(relayURLsJSON), &relayURLs); err != nil {
		return err
	}
	reader, err := node.NewRelayedReader(context.Background(), genesis, relayURLs, postFrame)
	if err == nil {
		c.lookups = api.NewLookups(reader)
	}
	return err
}
