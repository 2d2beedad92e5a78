//go:build long

package seeker_test

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// All hinted replicas offer a recent manifest with few shards. From the first partial lookup, they also delay their responses.
func TestSlowLiarsCannotChooseTheFirstPartialSample(t *testing.T) {
	long.Require(t)
	for _, idleDuration := range []time.Duration{0, 15 * time.Second} {
		for _, liarDelay := range []time.Duration{0, 2 * time.Second} {
			t.Run(fmt.Sprintf("idleDuration=%v,liarDelay=%v", idleDuration, liarDelay), func(t *testing.T) { checkFirstPartialSample(t, idleDuration, liarDelay, false) })
		}
	}
}

// No server has a list page, so the strict searches obtain the descriptor. Every peer refers to the liars, so the partial search spares the members.
func TestMissingPagesDoNotDelayTheFirstPartialWave(t *testing.T) {
	long.Require(t)
	checkFirstPartialSample(t, 15*time.Second, 2*time.Second, true)
}

func checkFirstPartialSample(t *testing.T, idleDuration, liarDelay time.Duration, arePagesMissing bool) {
	const maxNarrowCount = 2
	runOnNetwork(t, hotTopicOptions, func(t *testing.T, network *readnet.Network) {
		options := seeker.SampleOptions{Count: 10}
		network.SetCondition(readnet.Condition{IsRecovering: true, AreReportsMissing: true, ReportedPrefix: epoch.RootPrefix.Children()[0]})
		time.Sleep(visibilityBound)
		offerProof(network, nil, isReplica)
		narrow := requirePartial(t, network.NewSeeker(), network.Topic, options).Pin.Proof
		network.Intercept(nil)
		network.SetCondition(readnet.Condition{})
		time.Sleep(visibilityBound)
		clients, liars, _ := misleadSeekers(t, network)
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		narrow = network.RenewCertificate(narrow)
		offerNarrow := func(delay time.Duration) {
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				if arePagesMissing {
					if response = denyPages(peerIndex, request, response); rpc.Pin.Matches(request) {
						response = replaceReferrals(response, liars)
					}
				}
				if !slices.Contains(liars, memnet.GetAddress(peerIndex)) {
					return response
				}
				if time.Sleep(delay); rpc.Pin.Matches(request) {
					return replaceProof(response, narrow)
				}
				return response
			})
		}
		if offerNarrow(0); arePagesMissing {
			network.InterceptAuthorities(denyPages)
		}
		_, _ = sampleOnce(network, clients) // These strict lookups are refused.
		time.Sleep(idleDuration)
		offerNarrow(liarDelay)
		narrowCount := 0
		for _, client := range clients {
			if result := requirePartial(t, client.Seeker, network.Topic, options); result.Coverage != 1 {
				narrowCount++
			}
		}
		if t.Logf("narrowCount=%d of %d", narrowCount, len(clients)); narrowCount > maxNarrowCount {
			t.Errorf("expected at most %d samples with a coverage below 1", maxNarrowCount)
		}
	})
}

func denyPages(_ int, request, response []byte) []byte {
	if rpc.GetListPages.Matches(request) {
		return rpc.EncodeError(rpc.ErrUnavailable)
	}
	return response
}

// replaceReferrals returns the pin response frame with replicas as its referrals, and the largest replica count.
func replaceReferrals(frame []byte, replicas []netip.AddrPort) []byte {
	response, err := rpc.Pin.DecodeResponse(frame)
	if err != nil {
		return frame
	}
	response.Referrals.ReplicaCount, response.Referrals.Replicas = math.MaxUint16, replicas
	return rpc.Pin.EncodeResponse(response)
}
