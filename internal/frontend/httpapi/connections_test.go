package httpapi

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/testing/testnet"
)

// rawConnection is a keep-alive connection that stays open until the test ends.
type rawConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (s *testServer) dial(t *testing.T) rawConnection {
	connection := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
	t.Cleanup(func() { _ = connection.Close() })
	return rawConnection{connection, bufio.NewReader(connection)}
}

func (c rawConnection) requireCode(t *testing.T, method, path, token string, expectedCode int) {
	t.Helper()
	_ = c.SetDeadline(time.Now().Add(idleTimeout / 4))
	must(fmt.Fprintf(c, "%s %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", method, path, token))
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	if err != nil {
		t.Fatalf("%s %s: %v", method, path, err)
	}
	if err := response.Body.Close(); err != nil || response.StatusCode != expectedCode {
		t.Fatalf("%s %s: code=%d, err=%v, expected %d", method, path, response.StatusCode, err, expectedCode)
	}
}

func TestConnectionsWithoutTheTokenDoNotBlockTheAPI(t *testing.T) {
	t.Parallel()
	const path = "/v1/topics/a/registration"
	server := startServer(t, Config{Peer: testnet.New(t, testnet.Options{PeerCount: 1}).Peers[0], Access: Access{Token: testToken}})
	oldest := server.dial(t)
	oldest.requireCode(t, http.MethodGet, path, testToken, http.StatusNotFound)
	for range maxConnectionCount - 1 {
		server.dial(t).requireCode(t, http.MethodGet, path, "wrong", http.StatusUnauthorized)
	}
	for _, connection := range []rawConnection{server.dial(t), server.dial(t), oldest} {
		connection.requireCode(t, http.MethodGet, path, testToken, http.StatusNotFound)
	}
}

func TestHeadRequestsHoldNoEventStream(t *testing.T) {
	t.Parallel()
	connection := startServer(t, Config{Peer: testnet.New(t, testnet.Options{PeerCount: 1}).Peers[0]}).dial(t)
	for range maxWatchCount + 1 {
		connection.requireCode(t, http.MethodHead, "/v1/topics/a/events", "", http.StatusOK)
	}
}
