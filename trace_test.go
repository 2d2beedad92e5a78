package cohortnet_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestTraceOfRefusalCoversTheWaitForAHeader(t *testing.T) {
	node := startNode(t, testnet.New(t, testnet.Options{PeerCount: 1}), cohortnet.ModeSeek)
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := node.Sample(ctx, "t", cohortnet.SampleOptions{Count: 1, Trace: true})
	refused, isRefused := errors.AsType[*cohortnet.RefusedError](err)
	if !isRefused || refused.Trace == nil {
		t.Fatalf("err=%v, expected a refusal with a trace", err)
	}
	if first := refused.Trace.Phases[0]; first.Name != "header" || first.Duration <= 0 || first.Duration > time.Since(startedAt) {
		t.Errorf("phases=%v, expected a wait for the header within the call", refused.Trace.Phases)
	}
}
