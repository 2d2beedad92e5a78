package httpapi

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
)

func newMockClient(t *testing.T, handler http.Handler) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return must(NewClient(server.URL, ""))
}

func TestWriteFollowsOnlyRedirectsThatKeepItsMethod(t *testing.T) {
	for code, isFollowed := range map[int]bool{301: false, 302: false, 303: false, 307: true, 308: true} {
		methods := make(chan string, 1)
		mux := http.NewServeMux()
		mux.Handle("/v1/", http.RedirectHandler("/node", code))
		mux.HandleFunc("/node", func(writer http.ResponseWriter, request *http.Request) {
			methods <- request.Method
			writeJSON(writer, http.StatusOK, api.Confirmation{Status: api.StatusSaved, Receipt: &proof.Document{}})
		})
		_, err := newMockClient(t, mux).Withdraw(t.Context(), "workers")
		if isFollowed && (err != nil || <-methods != http.MethodDelete) {
			t.Errorf("code=%d: err=%v, expected a DELETE at the new location", code, err)
		}
		if !isFollowed && (err == nil || !strings.Contains(err.Error(), `Location="/node"`) || len(methods) > 0) {
			t.Errorf("code=%d: err=%v, expected an error with the location, and no further request", code, err)
		}
	}
}

func getError[Value any](_ Value, err error) error { return err }

func TestClientRejectsObjectsOfAnotherKind(t *testing.T) {
	for _, body := range []string{`{}`, `null`, `{"status": "ok"}`, `{"topic": "workers", "state": "saved"}`} {
		client, ctx := newMockClient(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) })), t.Context()
		for name, err := range map[string]error{
			"Advertise":        getError(client.Advertise(ctx, "workers", api.Advertisement{})),
			"Withdraw":         getError(client.Withdraw(ctx, "workers")),
			"Sample":           getError(client.Sample(ctx, "workers", api.SampleQuery{})),
			"List":             getError(client.List(ctx, "workers", api.ListQuery{})),
			"FindProvider":     getError(client.FindProvider(ctx, "workers", "id")),
			"DescribeTopic":    getError(client.DescribeTopic(ctx, "workers")),
			"DownloadSnapshot": getError(client.DownloadSnapshot(ctx, "workers", proof.Rules{})),
			"ListCohorts":      getError(client.ListCohorts(ctx)),
			"GetStatus":        getError(client.GetStatus(ctx)),
			"RunChecks":        getError(client.RunChecks(ctx)),
		} {
			if err == nil {
				t.Errorf("%s accepts body=%s", name, body)
			}
		}
	}
}

func TestClientSendsThePasswordOfItsURLAndNeverShowsIt(t *testing.T) {
	const password = "secret-of-the-proxy"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, received, _ := request.BasicAuth(); received != password {
			t.Errorf("password=%q, expected %q", received, password)
		}
		if strings.Contains(request.URL.Path, "failing") {
			writer.WriteHeader(http.StatusBadGateway)
		}
	}))
	client, err := NewClient(strings.Replace(server.URL, "//", "//user:"+password+"@", 1), "")
	if err != nil {
		t.Fatal(err)
	}
	errs := []error{getError(client.DescribeTopic(t.Context(), "failing")), getError(client.DescribeTopic(t.Context(), "empty"))}
	server.Close()
	for _, err := range append(errs, getError(client.DescribeTopic(t.Context(), "closed")), getError(NewClient(":"+password+"@127.0.0.1", ""))) {
		if err == nil || strings.Contains(err.Error(), password) || !strings.Contains(err.Error(), "127.0.0.1") {
			t.Errorf("err=%v, expected one with the host and without the password", err)
		}
	}
}

func TestClientTimesOutOnASilentNode(t *testing.T) {
	for _, sentText := range []string{"", "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{"} {
		synctest.Test(t, func(t *testing.T) {
			clientEnd, nodeEnd := net.Pipe()
			go func() {
				_, _ = nodeEnd.Read(make([]byte, 4096))
				_, _ = io.WriteString(nodeEnd, sentText)
				_, _ = io.Copy(io.Discard, nodeEnd)
			}()
			client := must(NewClient("http://"+DefaultAddress, ""))
			client.httpClient.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil }}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			startedAt := time.Now()
			if _, err := client.GetStatus(ctx); !errors.Is(err, errResponseTimeout) || time.Since(startedAt) != responseTimeout {
				t.Errorf("sentText=%q: err=%v after %s, expected a timeout after %s", sentText, err, time.Since(startedAt), responseTimeout)
			}
		})
	}
}
