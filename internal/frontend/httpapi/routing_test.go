package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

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
		{"filter-addrs=tcp", gateway, rejected},
		{"filter-addrs=tcp,unknown", gateway, 0},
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
