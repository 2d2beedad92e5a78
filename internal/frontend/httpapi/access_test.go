package httpapi

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/testing/testnet"
)

const testToken = "0123456789abcdef"

func TestBrowserRequestsFromOtherSitesAreDenied(t *testing.T) {
	t.Parallel()
	node := testnet.New(t, testnet.Options{PeerCount: 1}).Peers[0]
	startServer(t, Config{Peer: node, Access: Access{AllowedHosts: []string{"node.test", "proxy.test:7482", "2001:db8::1"}}}).sendAll(t, []exchange{
		{"GET /v1/status", "Host: [2001:db8::1]:8080", 200, "network_id"},
		{"GET /v1/status", "Host: proxy.test:7482", 200, "network_id"},
		{"GET /v1/status", "Host: LOCALHOST:1", 200, "network_id"},
		{"GET /v1/status", "Host: [::1]:7480", 200, "network_id"},
		{"GET /v1/status", "Host: node.test", 200, "network_id"},
		{"GET /v1/status", "Host: foreign.test", 403, "foreign.test"},
		{"GET /v1/status", "Host: localhost.foreign.test", 403, "denied"},
		{"GET /", "Host: 192.0.2.1", 403, "denied"},
		{"PUT /v1/topics/a/registration", "Origin: http://foreign.test", 403, "cross-origin"},
		{"PUT /v1/topics/a/registration", "Origin: null", 403, "cross-origin"},
		{"DELETE /v1/topics/a/registration", "Sec-Fetch-Site: same-site", 403, "cross-origin"},
		{"GET /debug/pprof/", "", 404, ""},
	})
	if registrations := node.Status().Registrations; len(registrations) > 0 {
		t.Errorf("denied requests created registrations=%v", registrations)
	}
}

func TestTokenProtectsAllData(t *testing.T) {
	t.Parallel()
	node := testnet.New(t, testnet.Options{PeerCount: 1}).Peers[0]
	startServer(t, Config{Peer: node, Access: Access{Token: testToken}, EnableProfiling: true}).sendAll(t, []exchange{
		{"GET /v1/status", "Authorization: bearer " + testToken, 200, "network_id"},
		{"GET /debug/pprof/", "Authorization: Bearer " + testToken, 200, "goroutine"},
		{"GET /v1/status", "Authorization: Bearer " + testToken + "0", 401, "token"},
		{"PUT /v1/topics/a/registration", "", 401, "token"},
		{"GET /metrics", "", 401, "token"},
		{"GET /debug/pprof/", "", 401, "token"},
		{"GET /routing/v1/providers/x", "", 401, "token"},
		{"OPTIONS /routing/v1/providers/x", "", 204, ""},
		{"GET /healthz", "", 503, "doctor"},
		{"GET /", "", 200, "<title>"},
	})
}

func TestListeningOffLoopbackRequiresAToken(t *testing.T) {
	for _, test := range []struct {
		address, token string
		isValid        bool
	}{
		{"127.0.0.1:1", "", true}, {"[::1]:1", "", true}, {"0.0.0.0:1", testToken, true},
		{"0.0.0.0:1", "", false}, {"[::]:1", "", false}, {"192.0.2.1:1", "", false}, {"0.0.0.0:1", "short", false},
	} {
		err := Access{Token: test.token}.Validate(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(test.address)))
		if (err == nil) != test.isValid {
			t.Errorf("%+v: err=%v", test, err)
		}
	}
}

func TestMalformedRequestsNameTheParameter(t *testing.T) {
	t.Parallel()
	network := testnet.New(t, testnet.Options{PeerCount: 1})
	const put, sample = "PUT /v1/topics/a/registration ", "GET /v1/topics/a/sample?"
	startServer(t, Config{Peer: network.Peers[0]}).sendAll(t, []exchange{
		{sample + "count=many", "", 400, "count"},
		{sample + "count=0", "", 400, "ount=0"},
		{sample + "count=-1", "", 400, "ount=-1"},
		{sample + "count=99999999", "", 400, "ount=99999999"},
		{sample + "count=1&count=2", "", 400, "2 times"},
		{sample + "tags=gpu", "", 400, "unknown query parameter"},
		{sample + "allow_partial=maybe", "", 400, "true or false"},
		{sample + "issuer=nobody", "", 400, "peer ID"},
		{sample + "resume=x", "", 400, "resume token"},
		{sample + "resume=", "", 400, "omit the parameter"},
		{sample + ` {"tag": "gpu"}`, "", 400, "GET has a body"},
		{"GET /v1/topics/a?tag=gpu", "", 400, "no query parameters"},
		{"GET /v1/topics/a/providers/12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA?tag=gpu", "", 400, "no query parameters"},
		{"GET /v1/topics/a/registration?tag=gpu", "", 400, "no query parameters"},
		{"DELETE /v1/topics/a/registration?tag=gpu", "", 400, "no query parameters"},
		{"GET /v1/cohorts?index=1", "", 400, "no query parameters"},
		{"GET /v1/topics//sample", "", 400, "segment that is empty"},
		{"GET /v1/topics/./sample", "", 400, "segment that is empty"},
		{"GET /v1/topics/a/b/sample", "", 404, `{"status":"invalid","reason":"no route for GET`},
		{"POST /v1/topics/a/registration", "", 405, `{"status":"invalid","reason":"no route for POST`},
		{"GET /v1/topics/a/providers?cursor=x", "", 400, "ursor"},
		{"GET /v1/topics/a/providers/nobody", "", 400, "peer ID"},
		{"GET /v1/topics/a/snapshot?count=0", "", 400, "count=0"},
		{"GET /v1/topics/a%0Ab/events", "", 400, "control characters"},
		{"GET /v1/topics/" + strings.Repeat("a", 256), "", 400, "256 bytes"},
		{put + `{"addresses": ["192.0.2.1:80"]}`, "", 400, "multiaddr"},
		{put + `{"lease_seconds": 0}`, "", 400, "lease"},
		{put + `{"lease_seconds": 86400}`, "", 400, "lease"},
		{put + `{"capacity": -1}`, "", 400, "capacity"},
		{put + `{"lease": 60}`, "", 400, "unknown field"},
		{put + `{} {}`, "", 400, "after its JSON"},
		{put + `{"tags": [`, "", 400, "truncated"},
		{put + strings.Repeat(" ", maxBodyLength+1), "", 400, "too large"},
		{"GET /v1/topics/a/registration", "", 404, "not_found"},
		{`PATCH /v1/topics/a/registration {"capacity": 1}`, "", 404, "not_found"},
		{`PATCH /v1/topics/a/registration {"lease": 1}`, "", 400, "unknown field"},
		{`PATCH /v1/topics/a/registration {"capacity": "x"}`, "", 400, "capacity"},
		{"POST /v1/draws?seed=1 {}", "", 400, "invalid"},
		{"POST /v1/verifications?sed=1 {}", "", 400, "unknown query parameter"},
		{`POST /v1/identity/proofs {"challenge": "AAAA", "binding": "a"}`, "", 400, "challenge has 3 bytes"},
		{`POST /v1/identity/proofs {"challenge": "AAAAAAAAAAAAAAAAAAAAAAAA"}`, "", 400, "binding has 0 bytes"},
		{"GET /routing/v1/unknown", "", 400, "providers"},
		{"GET /routing/v1/providers/x", "", 422, "cid"},
		{"GET /routing/v1/ipns/x", "", 501, "providers"},
	})
	if registrations := network.Peers[0].Status().Registrations; len(registrations) > 0 {
		t.Errorf("malformed requests created registrations=%v", registrations)
	}
	startServer(t, Config{Peer: network.AddSeeker()}).send(t, exchange{put, "", 409, "seek"})
}

func TestLimiterRefusesAboveItsCapacity(t *testing.T) {
	outer, inner := httptest.NewRecorder(), httptest.NewRecorder()
	var handler http.Handler
	handler = limitConcurrency(1)(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { handler.ServeHTTP(inner, request) }))
	for range 2 { // the second request needs the slot that the first released
		handler.ServeHTTP(outer, httptest.NewRequest(http.MethodGet, "/", nil))
		if outer.Code != http.StatusOK || inner.Code != http.StatusServiceUnavailable {
			t.Errorf("outer code=%d, inner code=%d, expected 200 and 503", outer.Code, inner.Code)
		}
	}
}

func FuzzQueryRoundTrip(f *testing.F) {
	f.Add("count=5&tag=a%26b&tag=c&min_capacity=2&proof=1&exclude_id=12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA")
	f.Fuzz(func(t *testing.T, rawQuery string) {
		var first, second api.SampleQuery
		if api.BindSampleQuery(&first).Decode(rawQuery) != nil {
			t.Skip()
		}
		if err := api.BindSampleQuery(&second).Decode(api.BindSampleQuery(&first).Encode()); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("decoded %+v, then %+v: err=%v", first, second, err)
		}
	})
}
