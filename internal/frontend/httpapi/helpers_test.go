package httpapi

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
)

// testServer is a server on a loopback port, with a client that has its token.
type testServer struct {
	*Client
	url string
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func startServer(t *testing.T, config Config) *testServer {
	return serveListener(t, must(net.Listen("tcp", "127.0.0.1:0")), config)
}

func serveListener(t *testing.T, listener net.Listener, config Config) *testServer {
	result := make(chan error)
	go func() { result <- Serve(t.Context(), listener, config) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	url := "http://" + listener.Addr().String()
	return &testServer{Client: must(NewClient(url, config.Token)), url: url}
}

// exchange is a request, written as "METHOD /path body", and the expected parts of its response.
type exchange struct {
	request      string
	header       string // "Name: value", or empty
	expectedCode int
	expectedText string
}

func (s *testServer) send(t *testing.T, e exchange) (http.Header, string) {
	t.Helper()
	method, target, _ := strings.Cut(e.request, " ")
	path, body, _ := strings.Cut(target, " ")
	request := must(http.NewRequestWithContext(t.Context(), method, s.url+path, strings.NewReader(body)))
	if name, value, ok := strings.Cut(e.header, ": "); ok {
		request.Header.Set(name, value)
	}
	request.Host = request.Header.Get("Host")
	client := http.DefaultClient
	if s.Client != nil {
		client = &http.Client{Transport: s.httpClient.Transport}
	}
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	text := string(must(io.ReadAll(response.Body)))
	if response.StatusCode != e.expectedCode || !strings.Contains(text, e.expectedText) {
		t.Errorf("%.100s [%s]: received %d %.300s, expected %d with %q", e.request, e.header, response.StatusCode, text, e.expectedCode, e.expectedText)
	}
	return response.Header, text
}

func (s *testServer) sendAll(t *testing.T, exchanges []exchange) {
	t.Helper()
	for _, e := range exchanges {
		s.send(t, e)
	}
}
