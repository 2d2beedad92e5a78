package httpapi

import (
	"context"
	"crypto/ed25519"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet"
)

func (s *testServer) waitForPopulation(t *testing.T, topic string, expected uint64) {
	t.Helper()
	testnet.WaitUntil(t, testnet.Timeout, "the expected population of "+topic, func() bool {
		described, err := s.DescribeTopic(t.Context(), topic)
		return err == nil && described.Status == api.StatusComplete && described.Population == expected
	})
}

func TestTopicNamesSurviveURLEncoding(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	server := startServer(t, Config{Peer: network.Peers[0], Access: Access{Token: testToken}})
	for _, topic := range []string{"/app/1.0/sample", "..", "/", "50% + <b>?#é"} {
		t.Run(topic, func(t *testing.T) {
			t.Parallel()
			advertisement := api.Advertisement{Addresses: []string{"/ip4/192.0.2.1/tcp/1"}, Tags: []string{"a&b=c"}, Capacity: 3, LeaseSeconds: new(uint32(120))}
			saved, err := server.Advertise(t.Context(), topic, advertisement)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := proof.Verify(network.Genesis, saved.Receipt); err != nil || 3*saved.AckCount <= 2*saved.CohortSize {
				t.Fatalf("confirmation=%+v, err=%v", saved, err)
			}
			server.waitForPopulation(t, topic, 1)
			sample, err := server.Sample(t.Context(), topic, api.SampleQuery{Count: 5, Filter: sampling.Filter{RequiredTags: advertisement.Tags}})
			if err != nil || len(sample.Providers) == 0 {
				t.Fatalf("sample=%+v, err=%v", sample, err)
			}
			found := sample.Providers[0]
			if !ed25519.Verify(found.PublicKey, found.SignedBytes, found.Signature) || found.ProviderID != saved.ProviderID ||
				found.Capacity != 3 || !slices.Equal(found.Addresses, advertisement.Addresses) || time.Until(found.ExpiresAt) > 121*time.Second {
				t.Errorf("provider=%+v does not match the advertisement", found)
			}
			if _, err := server.Withdraw(t.Context(), topic); err != nil {
				t.Fatal(err)
			}
			server.waitForPopulation(t, topic, 0)
		})
	}
}

func TestReadEndpoints(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	network.AddProviders("workers", 3)
	server := startServer(t, Config{Peer: network.Peers[0]})
	server.waitForPopulation(t, "workers", 3)
	server.sendAll(t, []exchange{
		{"GET /v1/topics/empty/sample", "", 200, `"providers":[]`},
		{"GET /v1/topics/workers/providers?limit=2", "", 200, `"next_cursor"`},
		{"GET /v1/cohorts", "", 200, `"record_count":3`},
		{"GET /v1/openapi.yaml", "", 200, "openapi:"},
		{"GET /healthz", "", 200, "ok"},
		{"GET /routing/v1/providers/" + computeCID("empty"), "", 200, `{"Providers":[]}`},
	})
	header, text := server.send(t, exchange{"GET /routing/v1/providers/" + computeCID("workers"), "Accept: " + mediaTypeNDJSON, 200, `"Schema":"peer"`})
	if strings.Count(text, "\n") != 3 || header.Get("Cache-Control") != "no-store" || header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("routing response has header=%v, body=%s", header, text)
	}
	_, text = server.send(t, exchange{"GET /metrics", "", 200, "cohortnet_ready 1"})
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("metrics have problems=%v, err=%v", problems, err)
	}
}

func TestTopicNamesSurviveAProxyThatCleansPaths(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Peer: testnet.Start(t, testnet.Options{}).Peers[0]})
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Path, request.Out.URL.RawPath = path.Clean(request.In.URL.Path), ""
		request.SetURL(must(url.Parse(server.url)))
	}})
	defer proxy.Close()
	client := must(NewClient(proxy.URL, ""))
	for _, topic := range []string{"/chat", "a/providers", ".."} {
		if saved := must(client.Advertise(t.Context(), topic, api.Advertisement{})); saved.Receipt.Topic != topic {
			t.Fatalf("the receipt has topic=%q, expected %q", saved.Receipt.Topic, topic)
		}
	}
	server.send(t, exchange{"GET /v1/topics/chat/sample", topicHeader + ": %2Fchat", 400, "differs from the path"})
	server.send(t, exchange{"GET /v1/topics/sha256:00/sample", topicHeader + ": sha256%3A00", 400, "hexadecimal"})
}

func TestRefusedSampleResumesOnItsSnapshot(t *testing.T) {
	t.Parallel()
	var withholdsRecords atomic.Bool
	network := testnet.Start(t, testnet.Options{Configure: func(_ int, config *node.Config) {
		config.WrapHandler = func(next transport.Handler) transport.Handler {
			return func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
				response := next(ctx, from, request)
				if withholdsRecords.Load() && strings.Contains(string(response), "even") { // the provider's tag
					return nil
				}
				return response
			}
		}
	}})
	network.AddProviders("workers", 1)
	server := startServer(t, Config{Peer: network.AddPeer(func(config *node.Config) {
		config.Mode, config.Lookup.Timeout = node.ModeSeek, 2*time.Second
	})})
	server.waitForPopulation(t, "workers", 1)

	withholdsRecords.Store(true)
	server.send(t, exchange{"GET /v1/topics/workers/sample?allow_partial=true", "", 200, `"status":"partial"`})
	partial := must(server.Sample(t.Context(), "workers", api.SampleQuery{Count: 1, AllowPartial: true}))
	if partial.Bound == nil || !partial.IsBounded || partial.Coverage != 1 || partial.SnapshotAgeMilliseconds == 0 {
		t.Errorf("bound=%+v, expected a bounded result with coverage=1 and an age", partial.Bound)
	}
	server.send(t, exchange{"GET /v1/topics/workers/sample?proof=true&resume=" + partial.ResumeToken, "", 400, "proof=false"})
	server.send(t, exchange{"GET /v1/topics/workers/sample?allow_partial=false&resume=" + partial.ResumeToken, "", 503, `"resume_token"`})
	server.send(t, exchange{"GET /routing/v1/providers/" + computeCID("workers"), "", 503, `"status":"refused"`})
	_, err := server.Sample(t.Context(), "workers", api.SampleQuery{Count: 1, IncludeProof: true})
	if err == nil || api.ClassifyError(err).ResumeToken == "" {
		t.Fatalf("err=%v, expected a refusal with a resume token", err)
	}
	withholdsRecords.Store(false)
	server.send(t, exchange{"GET /v1/topics/workers/sample?tag=odd&resume=" + api.ClassifyError(err).ResumeToken, "", 400, "other filters"})
	server.send(t, exchange{"GET /v1/topics/workers/sample?count=4&resume=" + api.ClassifyError(err).ResumeToken, "", 400, "count=1"})
	server.send(t, exchange{"GET /v1/topics/workers/sample?count=50&resume=" + api.ClassifyError(err).ResumeToken, "", 400, "count=1"})
	resumed := must(server.Sample(t.Context(), "workers", api.SampleQuery{ResumeToken: api.ClassifyError(err).ResumeToken}))
	if _, err := proof.Verify(network.Genesis, resumed.Proof); err != nil || len(resumed.Providers) != 1 {
		t.Errorf("resumed sample=%+v, err=%v", resumed, err)
	}
}

func TestPatchChangesOnlyTheNamedFields(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Peer: testnet.Start(t, testnet.Options{}).Peers[0]})
	const path = " /v1/topics/workers/registration "
	server.sendAll(t, []exchange{
		{"PUT" + path + `{"tags": ["gpu,cpu"], "capacity": 1, "payload": "AAAA", "lease_seconds": 120}`, "", 200, "contains a comma"},
		{"PATCH" + path + `{"capacity": 2, "payload": null}`, "", 200, `"saved"`},
		{"PATCH" + path + `{"capacity": 3, "lease_seconds": 86400}`, "", 400, "lease"},
		{"GET" + path, "", 200, `"lease_seconds":120,"tags":["gpu,cpu"],"capacity":2}`},
		{"GET /v1/topics/workers%20/sample", "", 200, "trailing whitespace"},
	})
	testnet.WaitUntil(t, testnet.Timeout, "seekers see the change", func() bool {
		result, err := server.Sample(t.Context(), "workers", api.SampleQuery{Count: 1, Filter: sampling.Filter{MinCapacity: 2, RequiredTags: []string{"gpu,cpu"}}})
		return err == nil && len(result.Providers) == 1 && len(result.Providers[0].Payload) == 0
	})
	server.sendAll(t, []exchange{{"DELETE" + path, "", 200, `"saved"`}, {"PATCH" + path + "{}", "", 404, "not_found"}})
}
