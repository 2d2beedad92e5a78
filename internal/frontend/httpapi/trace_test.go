package httpapi

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestRefusalHasATraceOnlyOnRequest(t *testing.T) {
	t.Parallel()
	server := startServer(t, Config{Peer: testnet.New(t, testnet.Options{PeerCount: 1}).AddPeer(func(config *node.Config) {
		config.Mode, config.Lookup.Timeout = node.ModeSeek, 100*time.Millisecond
	})})
	server.send(t, exchange{"GET /v1/topics/workers/sample?trace=true", "", 503, `"trace":{"phases":[{"name":"header","duration_ms":`})
	for _, isTraced := range []bool{false, true} {
		_, err := server.Sample(t.Context(), "workers", api.SampleQuery{Count: 1, IncludeTrace: isTraced})
		if err == nil || (api.ClassifyError(err).Trace != nil) != isTraced {
			t.Errorf("isTraced=%t: err=%#v", isTraced, err)
		}
	}
}
