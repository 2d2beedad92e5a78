//go:build js

package main

import (
	"context"
	"errors"
	"net/url"
	"syscall/js"

	"example.com/cohortnet/internal/network/rpc"
)

// postFrame is a relay.PostFunc that calls host.postFrame. The client of net/http would add TLS to the module, and fails in Node.
func postFrame(ctx context.Context, target *url.URL, frame []byte) (statusCode int, body []byte, _ error) {
	token, _ := target.User.Password()
	publicURL := *target
	publicURL.User = nil
	request := js.Global().Get("Uint8Array").New(len(frame))
	js.CopyBytesToJS(request, frame)

	// The arguments are (statusCode, body) or (0, message). The host calls once, also after abortRequest.
	outcomes := make(chan []js.Value, 1)
	onOutcome := js.FuncOf(func(_ js.Value, arguments []js.Value) any { outcomes <- arguments; return nil })
	defer onOutcome.Release()
	abortRequest := host.Call("postFrame", publicURL.String(), token, request, rpc.MaxRelayedResponseLength, onOutcome)
	defer context.AfterFunc(ctx, func() { abortRequest.Invoke() })()
	outcome := <-outcomes
	if statusCode = outcome[0].Int(); statusCode == 0 {
		return 0, nil, errors.Join(ctx.Err(), errors.New(outcome[1].String()))
	}
	body = make([]byte, outcome[1].Length())
	js.CopyBytesToGo(body, outcome[1])
	return statusCode, body, nil
}
