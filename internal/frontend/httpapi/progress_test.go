package httpapi

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
)

// pipeListener accepts the connections of its dial method, which work in virtual time.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	l <- server
	return client, nil
}

func TestClientWaitsForALongDownloadOfARunningNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipeListener)
		server := &http.Server{ReadTimeout: readTimeout, WriteTimeout: writeTimeout, Handler: reportProgress(func(request *http.Request) (any, error) {
			if time.Sleep(5 * time.Minute); strings.Contains(request.URL.Path, "refused") {
				return nil, api.NewError(api.StatusRefused, "no progress")
			}
			return proof.Document{Kind: proof.KindSnapshot}, request.Context().Err()
		})}
		go func() { _ = server.Serve(listener) }()
		defer func() { _ = server.Shutdown(t.Context()) }()
		client := must(NewClient("http://node.invalid", ""))
		client.httpClient.Transport = &http.Transport{DialContext: listener.dial, DisableKeepAlives: true}
		if _, err := client.DownloadSnapshot(t.Context(), "t", proof.Rules{Count: 1}); err != nil {
			t.Error(err)
		}
		if _, err := client.DownloadSnapshot(t.Context(), "refused", proof.Rules{Count: 1}); err == nil || api.ClassifyError(err).Status != api.StatusRefused {
			t.Errorf("err=%v, expected a refusal", err)
		}
	})
}
