package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"example.com/cohortnet/internal/frontend/api"
)

func computeCID(namespace string) string {
	return cid.NewCidV1(cid.Raw, must(multihash.Sum([]byte(namespace), multihash.SHA2_256, -1))).String()
}

func TestRoutingFilter(t *testing.T) {
	dualStack := api.Provider{Addresses: []string{"/ip4/192.0.2.1/tcp/1", "/ip6/2001:db8::1/udp/1/quic-v1", "malformed"}, Tags: []string{"gpu"}}
	gateway := api.Provider{Tags: []string{"transport-ipfs-gateway-http"}}
	named := api.Provider{Addresses: []string{"/dnsaddr/provider.test", "/ip4/192.0.2.1/udp/1/quic-v1"}}
	const rejected = -1
	for _, test := range []struct {
		query                string
		provider             api.Provider
		expectedAddressCount int
	}{
		{"", dualStack, 2},
		{"filter-addrs=TCP", dualStack, 1},
		{"filter-addrs=!ip6", dualStack, 1},
		{"filter-addrs=tcp,quic-v1", dualStack, 2},
		{"filter-addrs=quic-v1,!ip6", dualStack, rejected},
		{"filter-addrs=unknown", dualStack, rejected},
		{"filter-addrs=tcp", named, 1},
		{"filter-addrs=quic-v1,!ip6", named, 2},
		{"filter-addrs=tcp,!dnsaddr", named, rejected},
		{"filter-addrs=tcp", api.Provider{Addresses: []string{"/dns4/provider.test/udp/1/quic-v1"}}, rejected},
		{"filter-addrs=tcp", gateway, rejected},
		{"filter-addrs=tcp,unknown", gateway, 0},
		{"filter-addrs=unknown", api.Provider{Addresses: []string{"malformed"}}, 0},
		{"filter-protocols=transport-bitswap,unknown", dualStack, 2},
		{"filter-protocols=transport-bitswap", dualStack, rejected},
		{"filter-protocols=transport-bitswap,unknown", gateway, rejected},
		{"filter-protocols=transport-ipfs-gateway-http", gateway, 0},
	} {
		record, isAccepted := parseRoutingFilter(httptest.NewRequest(http.MethodGet, "/?"+test.query, nil)).apply(test.provider)
		if isAccepted != (test.expectedAddressCount != rejected) || isAccepted && len(record.Addrs) != test.expectedAddressCount {
			t.Errorf("%+v: record=%+v, isAccepted=%t", test, record, isAccepted)
		}
	}
}

func TestPublicNetworkOmitsPrivateAddresses(t *testing.T) {
	for host, isPublic := range map[string]bool{
		"/dns4/worker.example.org": true, "/dns/Worker.Example.ORG.": true, "/dns4/a-1.libp2p.direct": true, "/dns4/example.co.za": true,
		"/dns4/worker.example.com.np": true, "/dns4/example.co.ck": true, "/dns4/www.ck": true, "/dns4/me.github.io": true,
		"/ip4/8.8.8.8": true, "/dns4/8.8.8.8": true, "/dns6/2a00::1": true, "/ip6/64:ff9b::8.8.8.8": true, "/ip6/2002:808:808::1": true,
		"/ip6/64:ff9b::10.0.0.1": false, "/ip6/64:ff9b:1::8.8.8.8": false, "/ip6/2002:c0a8:101::1": false, "/dns6/64:ff9b::7f00:1": false,
		"/ip6zone/eth0/ip6/64:ff9b::10.0.0.1": false, "/ip6zone/eth0/ip6/2002:c0a8:101::1": false, "/ip6zone/eth0/dns4/printer": false, "/ip6zone/eth0/ip6/2a00::1": true,
		"/ip6/2001:0:808:808::f5ff:fffe": false, "/ip6/2001:0:a00:1::f7f7:f7f7": false, "/ip6/2001:0:808:808::f7f7:f7f7": true, "/dns4/x.onion": false,
		"/ip4/10.0.0.1": false, "/ip6/::1": false, "/dns4/localhost": false, "/dns/LOCALHOST": false, "/dns/localhost.": false,
		"/dns4/192.168.1.1": false, "/dns6/::1": false, "/dns6/::ffff:10.0.0.1": false, "/dns4/127.1": false, "/dns4/2130706433": false,
		"/dns/printer.local.": false, "/dns/printer": false, "/dnsaddr/db.internal": false, "/dns/nas.HOME.arpa": false, "/dns/10.0.0.1#.org": false,
	} {
		record, _ := routingFilter{requiresPublicAddress: true}.apply(api.Provider{Addresses: []string{host + "/tcp/1"}})
		if isReturned := len(record.Addrs) > 0; isReturned != isPublic {
			t.Errorf("host=%s: isReturned=%t, expected %t", host, isReturned, isPublic)
		}
	}
	unknownOnly := routingFilter{addresses: []string{unknownKeyword}, requiresPublicAddress: true}
	if _, isAccepted := unknownOnly.apply(api.Provider{Addresses: []string{"/ip4/10.0.0.1/tcp/1"}}); !isAccepted {
		t.Error("filter-addrs=unknown rejects a record whose addresses are all omitted")
	}
	const public = "/dns4/worker.example.org/tcp/1"
	provider := api.Provider{Addresses: []string{"/ip4/10.0.0.1/tcp/1", "/ip6/::1/tcp/1", "/dns4/localhost/tcp/1", public}}
	if record, _ := (routingFilter{requiresPublicAddress: true}).apply(provider); len(record.Addrs) != 1 || record.Addrs[0].String() != public {
		t.Errorf("addresses=%v, expected only %s", record.Addrs, public)
	}
}

// unboundedTopic is a service whose samples always have the requested size.
type unboundedTopic struct{ api.Service }

func (unboundedTopic) Sample(_ context.Context, _ string, query api.SampleQuery) (*api.Result, error) {
	return &api.Result{Providers: make([]api.Provider, query.Count)}, nil
}

func TestAcceptHeaderSelectsFormatAndSize(t *testing.T) {
	server := httptest.NewServer(newRoutingHandler(unboundedTopic{}, true))
	defer server.Close()
	for accept, isStreamed := range map[string]bool{
		"*/*":                      false,
		"application/x-ndjson;q=0": false,
		"application/x-ndjson; q=0.5, application/json": false,
		"application/json, Application/X-NDJSON":        true,
	} {
		expectedType, expectedCount := mediaTypeJSON, maxJSONRecordCount
		if isStreamed {
			expectedType, expectedCount = mediaTypeNDJSON, largeSampleCount
		}
		header, text := (&testServer{url: server.URL}).send(t, exchange{"GET /routing/v1/providers/" + computeCID("a"), "Accept: " + accept, 200, ""})
		if count := strings.Count(text, `"Schema"`); header.Get("Content-Type") != expectedType || count != expectedCount {
			t.Errorf("accept=%q: %d records as %s", accept, count, header.Get("Content-Type"))
		}
	}
}

func TestLongCIDIsRefusedBeforeItIsDecoded(t *testing.T) {
	server := httptest.NewServer(newRoutingHandler(unboundedTopic{}, true))
	defer server.Close()
	for digestLength, expectedCode := range map[int]int{2048: http.StatusOK, 4096: http.StatusUnprocessableEntity} {
		key := cid.NewCidV1(cid.Raw, must(multihash.Sum(make([]byte, digestLength), multihash.IDENTITY, -1)))
		(&testServer{url: server.URL}).send(t, exchange{"GET /routing/v1/providers/" + key.String(), "", expectedCode, ""})
	}
}

// rareMatchTopic is a service whose one provider with an address is only in a sample of all providers.
type rareMatchTopic struct {
	api.Service
	population int
}

func (r rareMatchTopic) Sample(_ context.Context, _ string, query api.SampleQuery) (*api.Result, error) {
	providers := make([]api.Provider, min(query.Count, r.population))
	if len(providers) == r.population {
		providers[0].Addresses = []string{"/ip4/192.0.2.1/tcp/1"}
	}
	return &api.Result{Providers: providers}, nil
}

func TestFilteredResponseIsEmptyOnlyIfNoProviderMatches(t *testing.T) {
	path := "GET /routing/v1/providers/" + computeCID("a") + "?filter-addrs="
	for population, expected := range map[int]exchange{
		2_000:  {path + "tcp", "", 200, "192.0.2.1"},
		3_000:  {path + "udp", "", 200, `"Providers":[]`},
		20_000: {path + "tcp", "", 503, `"status":"refused"`},
	} {
		server := httptest.NewServer(newRoutingHandler(rareMatchTopic{population: population}, true))
		(&testServer{url: server.URL}).send(t, expected)
		server.Close()
	}
}

func TestRoutingResponseStatesTheTimeOfItsResolution(t *testing.T) {
	for _, mediaType := range []string{mediaTypeJSON, mediaTypeNDJSON} {
		server, startedAt := httptest.NewServer(newRoutingHandler(rareMatchTopic{population: 1}, true)), time.Now().Truncate(time.Second)
		header, _ := (&testServer{url: server.URL}).send(t, exchange{"GET /routing/v1/providers/" + computeCID("a"), "Accept: " + mediaType, 200, "192.0.2.1"})
		server.Close()
		if actual, err := http.ParseTime(header.Get("Last-Modified")); err != nil || actual.Before(startedAt) || actual.After(time.Now()) {
			t.Errorf("mediaType=%s: Last-Modified=%v, err=%v, expected about %v", mediaType, actual, err, startedAt)
		}
	}
}
