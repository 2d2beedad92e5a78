package seeker_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// concealmentDelay lets the successors of a replaced cohort issue receipts.
const concealmentDelay = 12 * time.Second

func getResolver(client *seeker.Seeker) *resolver.Resolver { return client.Fetcher().Config().Resolver }

func requireWholeHeader(t *testing.T, client *seeker.Seeker) *epoch.Header {
	t.Helper()
	header, err := getResolver(client).ResolveActiveHeader(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return header
}

// signKeyChange returns the chain that replaces the key of the last authority.
func (n *firstNetwork) signKeyChange() []epoch.Replacement {
	const replacedIndex = authorityCount - 1
	replacement := epoch.Replacement{Index: replacedIndex, Successor: n.Genesis.Authorities[replacedIndex]}
	replacement.Successor.Key = record.GetPublicKey(fixture.DeriveKey("successor", 0))
	for index := range replacedIndex {
		signature := epoch.SignAsAuthority(index, fixture.DeriveKey("authority", index), replacement.ComputeDigest(n.Genesis.NetworkID(), 0))
		replacement.Signatures = append(replacement.Signatures, signature)
	}
	return []epoch.Replacement{replacement}
}

func TestFirstLookupsWorkAfterAChangeOfTheAuthorities(t *testing.T) {
	const maxLatency = 900 * time.Millisecond
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		informed := n.newSeeker(0)
		requireSample(t, informed, n.Topic, seeker.SampleOptions{Count: 5}, 5)
		previous := requireWholeHeader(t, informed)
		n.ReplaceCohortsUnannounced(func(header *epoch.Header) {
			header.Cohorts, header.Replacements = previous.Cohorts, n.signKeyChange()
		})
		time.Sleep(concealmentDelay)
		t.Log("no peer has the new header")
		n.requireFirstSample(0, maxLatency)

		t.Log("all peers have it")
		getResolver(informed).PollPeer(t.Context(), n.Genesis.Authorities[nearAuthority].Address)
		n.Intercept(func(_ int, request, frame []byte) []byte {
			if response, err := rpc.Pin.DecodeResponse(frame); err == nil && rpc.Pin.Matches(request) {
				response.Headers = []epoch.HeaderUpdate{{Whole: getResolver(informed).GetSignedHeader(2)}}
				return rpc.Pin.EncodeResponse(response)
			}
			return frame
		})
		n.requireFirstSample(0, secondAuthorityRoundTrip+regionalRoundTrip+transportSlack)
	})
}

// The authorities have changed a key. The peers serve a header that the earlier keys signed afterwards, with the same generation.
func TestPeersCannotSupplyTheHeaderOfSupersededAuthorities(t *testing.T) {
	checkSupersededHeader(t, func(*firstNetwork) {})
}

// The peers add an unsigned proof of a later generation, which names the current chain without containing it.
func TestUnverifiableProofDoesNotAdmitTheHeaderOfSupersededAuthorities(t *testing.T) {
	checkSupersededHeader(t, func(n *firstNetwork) {
		var forged epoch.HeaderProof
		forged.Core.Network, forged.Core.Generation, forged.Core.ChainDigest = n.Genesis.NetworkID(), 100, epoch.ComputeChainDigest(n.signKeyChange())
		n.Intercept(func(_ int, request, frame []byte) []byte {
			if response, err := rpc.Pin.DecodeResponse(frame); err == nil && rpc.Pin.Matches(request) {
				response.Headers = append(response.Headers, epoch.HeaderUpdate{Proof: &forged})
				return rpc.Pin.EncodeResponse(response)
			}
			return frame
		})
	})
}

func checkSupersededHeader(t *testing.T, configurePeers func(*firstNetwork)) {
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		n.ReplaceCohortsUnannounced(func(header *epoch.Header) { header.Replacements = n.signKeyChange() })
		time.Sleep(time.Second)
		n.AdvanceEpoch(n.depth)
		time.Sleep(concealmentDelay)
		n.AdvanceEpoch(n.depth) // The authorities know no cohort of this generation.
		time.Sleep(concealmentDelay)
		configurePeers(n)

		client := n.newSeeker(0)
		_, err := client.Sample(t.Context(), n.Topic, seeker.SampleOptions{Count: 5})
		if header := getResolver(client).GetLatestView(); !errors.Is(err, seeker.ErrRefused) || header == nil || len(header.Replacements) != 1 {
			t.Errorf("err=%v, expected a refusal under the header of the current authorities", err)
		}
	})
}

// The nearest authority names a chain of replacements that no header has.
func TestFalseChainCostsBoundedDelay(t *testing.T) {
	const maxLatency = 900 * time.Millisecond
	runFirstLookups(t, newLosslessRegions(), func(_ *testing.T, n *firstNetwork) {
		n.falsifyIntroductions(func(_ *message.IntroductionRequest, response *message.Introduction) { response.ChainDigest = []byte{1} })
		n.requireFirstSample(0, maxLatency)
		n.requireNoHeaderFromAuthorities()
	})
}

// The first lookup ends with a peer's old header, before the second authority has answered. A watch uses PollSnapshot.
func TestPollDoesNotTrustTheHeaderOfACanceledFirstLookup(t *testing.T) {
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		n.ReplaceCohortsUnannounced()
		time.Sleep(concealmentDelay)
		client := n.newSeeker(0)
		ctx, cancel := context.WithCancel(t.Context())
		go func(changed <-chan struct{}) {
			<-changed
			cancel()
		}(getResolver(client).Changed())
		if _, err := client.Sample(ctx, n.Topic, seeker.SampleOptions{Count: 5}); err == nil {
			t.Fatal("the canceled lookup succeeded")
		}
		if pin, err := client.Fetcher().PollSnapshot(t.Context(), n.Topic, nil); pin != nil {
			t.Errorf("cohort=%s, err=%v, expected no snapshot of the ended cohort", pin.GetCohortID(), err)
		}
	})
}

// The authorities are asked about a topic whose cohort they have not replaced.
func TestIntroductionToOneTopicRevealsTheEndOfAnotherTopicsCohort(t *testing.T) {
	options := readnet.Options{ProviderCount: 40, AuthorityCount: authorityCount, Links: newLosslessRegions()}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		warm := network.NewSeeker()
		requireSample(t, warm, network.Topic, seeker.SampleOptions{Count: 5}, 5)
		previous, introducedTopic := requireWholeHeader(t, warm), network.Topic
		for resolver.FindRootCohort(previous, introducedTopic) == resolver.FindRootCohort(previous, network.Topic) {
			introducedTopic[0]++
		}
		keptIndex := resolver.FindRootCohort(previous, introducedTopic)
		network.ReplaceCohortsUnannounced(func(header *epoch.Header) { header.Cohorts[keptIndex] = previous.Cohorts[keptIndex] })
		time.Sleep(concealmentDelay)

		client, done := network.NewClockedSeeker(0, netem.AccessLink{}, 0).Seeker, make(chan struct{})
		go func() {
			defer close(done)
			_, _ = client.Sample(t.Context(), introducedTopic, seeker.SampleOptions{Count: 5}) // No server holds that topic.
		}()
		time.Sleep(time.Millisecond)
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 5})
		if <-done; !errors.Is(err, seeker.ErrRefused) {
			t.Errorf("err=%v, expected a refusal", err)
		}
	})
}

// The whole header would cost a watch one more round trip before the descriptor.
func TestFirstPollNeedsNoWholeHeader(t *testing.T) {
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		client := n.newSeeker(0)
		pin, err := client.Fetcher().PollSnapshot(t.Context(), n.Topic, nil)
		if headers := getResolver(client).ListHeaders(); pin == nil || len(headers) > 0 {
			t.Errorf("err=%v, wholeHeaderCount=%d, expected a snapshot and only proofs", err, len(headers))
		}
	})
}
