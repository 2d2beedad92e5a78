package limit_test

import (
	"net"
	"net/http"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/limit"
)

// startServer returns the URL of a server that authorizes every request.
func startServer(t *testing.T, wrapListener func(net.Listener) net.Listener, maxCount int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		limit.AuthorizeConnection(request)
	})}
	go func() { _ = limit.ServeHTTP(server, wrapListener(listener), maxCount) }()
	t.Cleanup(func() { _ = server.Close() })
	return "http://" + listener.Addr().String()
}

// sendRequest uses a new connection, and leaves it open. It repeats a request that was evicted before the server had read it.
func sendRequest(t *testing.T, url string) {
	client := &http.Client{Transport: &http.Transport{}, Timeout: time.Minute}
	t.Cleanup(client.CloseIdleConnections)
	for deadline := time.Now().Add(client.Timeout); ; {
		response, err := client.Get(url)
		if err == nil && response.Body.Close() == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestIdleAuthorizedConnectionsKeepNoClientOut(t *testing.T) {
	const maxCount = 4
	url := startServer(t, func(listener net.Listener) net.Listener { return listener }, maxCount)
	for range maxCount + 1 {
		sendRequest(t, url)
	}
}
