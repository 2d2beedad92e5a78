package seeker_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// No honest reserve replica holds a snapshot. A search that spares the members then sends 8 verified requests to base
// replicas instead of 2, and a fifth of those go to hinted ones.
func TestBaseReplicasReplaceAStartingReserve(t *testing.T) {
	long.Require(t)
	for _, isStalled := range []bool{false, true} {
		t.Run(fmt.Sprintf("isStalled=%t", isStalled), func(t *testing.T) { checkStartingReserve(t, isStalled) })
	}
}

func checkStartingReserve(t *testing.T, isStalled bool) {
	const maxRefusedCount, minRequestsPerSeeker = 4, 3
	runOnNetwork(t, reserveOptions, func(t *testing.T, network *readnet.Network) {
		clients, liars, stale := misleadSeekers(t, network)
		var baseCount atomic.Int32
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			switch {
			case !rpc.Pin.Matches(request) || peerIndex < readnet.MemberCount:
			case slices.Contains(liars, memnet.GetAddress(peerIndex)):
				return replaceProof(response, stale)
			case peerIndex >= readnet.MemberCount+stripedBaseCount:
				return rpc.Pin.EncodeResponse(&message.PinResponse{})
			default:
				baseCount.Add(1)
			}
			return response
		})
		if isStalled {
			network.SetCondition(readnet.Condition{IsStalled: true})
			time.Sleep(visibilityBound)
		}
		refusedCount, _ := sampleOnce(network, clients)
		t.Logf("isStalled=%t: refusedCount=%d, baseCount=%d", isStalled, refusedCount, baseCount.Load())
		if isStalled && int(baseCount.Load()) < minRequestsPerSeeker*len(clients) {
			t.Errorf("expected at least %d requests per seeker at honest base replicas", minRequestsPerSeeker)
		} else if !isStalled && refusedCount > maxRefusedCount {
			t.Errorf("expected at most %d refusals", maxRefusedCount)
		}
	})
}
