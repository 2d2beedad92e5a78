package seeker_test

import (
	"errors"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

const (
	authorityCount = 4
	// The authority at nearAuthority is in region 0, at 20 ms. The others are 70, 90 and 210 ms away.
	nearAuthority = 0
	// secondAuthorityRoundTrip is the earliest time at which a clock in region 0 can be verified.
	secondAuthorityRoundTrip, regionalRoundTrip = 70 * time.Millisecond, 20 * time.Millisecond
	// transportSlack covers the pacing of the responses.
	transportSlack = 15 * time.Millisecond
)

// firstNetwork has four authorities on links without loss or jitter.
type firstNetwork struct {
	*readnet.Network
	t     *testing.T
	depth int
	// headerCount is the number of headers that the authorities other than nearAuthority have sent.
	headerCount atomic.Int32
}

func newLosslessRegions() *readnet.Links {
	return &readnet.Links{RoundTrips: readnet.NewRegions().RoundTrips}
}

// runFirstLookups runs test on an unsplit and on a split topic, once the authorities have measured its servers.
func runFirstLookups(t *testing.T, links *readnet.Links, test func(*testing.T, *firstNetwork)) {
	for name, depth := range map[string]int{"members": 0, "replicas": 1} {
		t.Run(name, func(t *testing.T) {
			options := readnet.Options{ProviderCount: 40, Depth: depth, CohortCount: 1, CohortSize: 28, PoolSize: 32, AuthorityCount: authorityCount, Links: links}
			runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
				n := &firstNetwork{Network: network, t: t, depth: depth}
				n.requireFirstSample(0, time.Second).Close() // Its refresh of shared servers would send requests during test.
				time.Sleep(2 * time.Second)
				n.rewriteAuthorities(func(_ int, _, response []byte) []byte { return response })
				test(t, n)
			})
		})
	}
}

func (n *firstNetwork) rewriteAuthorities(rewrite readnet.Rewrite) {
	n.InterceptAuthorities(func(index int, request, response []byte) []byte {
		if resolved, err := rpc.Resolve.DecodeResponse(response); rpc.Resolve.Matches(request) && err == nil && index != nearAuthority {
			n.headerCount.Add(int32(len(resolved.Headers)))
		}
		return rewrite(index, request, response)
	})
}

// falsifyIntroductions makes nearAuthority pass its introductions through edit, and ignore all other requests.
func (n *firstNetwork) falsifyIntroductions(edit func(*message.IntroductionRequest, *message.Introduction)) {
	n.rewriteAuthorities(func(index int, requestFrame, frame []byte) []byte {
		if index != nearAuthority {
			return frame
		}
		request, requestErr := rpc.Introduce.DecodeRequest(requestFrame)
		response, err := rpc.Introduce.DecodeResponse(frame)
		if errors.Join(requestErr, err) != nil {
			return nil
		}
		edit(request, response)
		return rpc.Introduce.EncodeResponse(response)
	})
}

func (n *firstNetwork) newSeeker(clockError time.Duration, configure ...func(*seeker.Config)) *seeker.Seeker {
	return n.NewClockedSeeker(0, netem.AccessLink{}, clockError, configure...).Seeker
}

func (n *firstNetwork) requireFirstSample(clockError, maxLatency time.Duration, configure ...func(*seeker.Config)) *seeker.Seeker {
	n.t.Helper()
	client, startedAt := n.newSeeker(clockError, configure...), time.Now()
	requireSample(n.t, client, n.Topic, seeker.SampleOptions{Count: 5}, 5)
	if latency := time.Since(startedAt); latency > maxLatency {
		n.t.Errorf("latency=%s, expected at most %s", latency, maxLatency)
	}
	return client
}

func (n *firstNetwork) requireNoHeaderFromAuthorities() {
	n.t.Helper()
	if count := n.headerCount.Load(); count > 0 {
		n.t.Errorf("headerCount=%d from honest authorities, expected 0", count)
	}
}

func TestFirstLookupTakesThreeRoundTripsAndOneDatagramPerAuthority(t *testing.T) {
	links := &readnet.Links{RoundTrips: [][]time.Duration{{linknet.RoundTripTime}}}
	runFirstLookups(t, links, func(t *testing.T, n *firstNetwork) {
		const maxResponseLength = 240
		var responseLengths [authorityCount]atomic.Int64
		n.rewriteAuthorities(func(index int, _, response []byte) []byte {
			responseLengths[index].Add(int64(len(response)))
			return response
		})
		n.requireFirstSample(0, 3*linknet.RoundTripTime+transportSlack)
		for index := range responseLengths {
			if length := responseLengths[index].Load(); length > maxResponseLength {
				t.Errorf("authority=%d: responseLength=%d in total, expected at most %d", index, length, maxResponseLength)
			}
		}
	})
}

func TestFirstLookupPinsNearbyWhileItsClockIsVerified(t *testing.T) {
	runFirstLookups(t, newLosslessRegions(), func(_ *testing.T, n *firstNetwork) {
		for range 10 {
			n.requireFirstSample(0, secondAuthorityRoundTrip+regionalRoundTrip+transportSlack)
		}
		n.requireNoHeaderFromAuthorities()
	})
}

func TestConcurrentFirstLookupsShareOneIntroduction(t *testing.T) {
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		var otherRequestCount atomic.Int32
		n.rewriteAuthorities(func(_ int, request, response []byte) []byte {
			if !rpc.Introduce.Matches(request) {
				otherRequestCount.Add(1)
			}
			return response
		})
		client := n.newSeeker(0)
		var lookups sync.WaitGroup
		for range 4 {
			lookups.Go(func() {
				if _, err := client.Sample(t.Context(), n.Topic, seeker.SampleOptions{Count: 5}); err != nil {
					t.Error(err)
				}
			})
		}
		if lookups.Wait(); otherRequestCount.Load() > 0 {
			t.Errorf("otherRequestCount=%d at the authorities, expected 0", otherRequestCount.Load())
		}
	})
}

func TestFirstLookupRevealsNoRanksBeforeItsClockIsVerified(t *testing.T) {
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		n.rewriteAuthorities(func(index int, _, response []byte) []byte {
			if index != nearAuthority {
				return nil
			}
			return response
		})
		var isPinned, isFetched atomic.Bool
		n.Intercept(func(_ int, request, response []byte) []byte {
			isPinned.CompareAndSwap(false, rpc.Pin.Matches(request))
			isFetched.CompareAndSwap(false, rpc.FetchRanks.Matches(request))
			return response
		})
		_, err := n.newSeeker(0).Sample(t.Context(), n.Topic, seeker.SampleOptions{Count: 5})
		if _ = requireRefusal(t, err, seeker.ReasonClock); !isPinned.Load() || isFetched.Load() {
			t.Errorf("isPinned=%t, isFetched=%t, expected only a request for the snapshot", isPinned.Load(), isFetched.Load())
		}
	})
}

func TestOneFaultyAuthorityCostsBoundedDelay(t *testing.T) {
	// Without a near server, a lookup takes up to four round trips to other regions.
	const maxLatency = 900 * time.Millisecond
	nameServers := func(servers ...netip.AddrPort) func(*message.IntroductionRequest, *message.Introduction) {
		return func(_ *message.IntroductionRequest, response *message.Introduction) {
			response.Servers, response.RoundTrips = servers, slices.Repeat([]uint8{5}, len(servers))
		}
	}
	var silentServers []netip.AddrPort
	for index := range message.MaxIntroducedCount {
		silentServers = append(silentServers, linknet.GetAddress(1000+index))
	}
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		for name, edit := range map[string]func(*message.IntroductionRequest, *message.Introduction){
			"no servers":        nameServers(),
			"silent servers":    nameServers(silentServers...),
			"refusing servers":  nameServers(n.Genesis.ListAuthorityAddresses(nil)...),
			"future generation": func(_ *message.IntroductionRequest, r *message.Introduction) { r.Generation = math.MaxUint64 },
			"false counts": func(_ *message.IntroductionRequest, r *message.Introduction) {
				r.ReplicaCount, r.ShardCount = math.MaxUint16, math.MaxUint16
			},
			"truncated round trips": func(_ *message.IntroductionRequest, r *message.Introduction) { r.RoundTrips = r.RoundTrips[:1] },
			"invalid signature":     func(_ *message.IntroductionRequest, r *message.Introduction) { r.Time.Signature = nil },
		} {
			t.Log(name)
			n.falsifyIntroductions(edit)
			n.requireFirstSample(0, maxLatency)
			n.requireNoHeaderFromAuthorities()
		}
		t.Log("silent")
		n.rewriteAuthorities(func(index int, _, response []byte) []byte {
			if index == nearAuthority {
				return nil
			}
			return response
		})
		n.requireFirstSample(0, maxLatency)
		n.requireNoHeaderFromAuthorities()
	})
}

// The lying authority confirms a slow clock, by which the last snapshot is still fresh.
func TestBackdatedIntroductionDoesNotReviveStaleSnapshot(t *testing.T) {
	const clockError = -12 * time.Second
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		n.falsifyIntroductions(func(request *message.IntroductionRequest, response *message.Introduction) {
			response.Time = *clock.SignTimestamp(&request.Time, n.Genesis.NetworkID(), fixture.DeriveKey("authority", nearAuthority), time.Now().Add(clockError))
		})
		n.requireFirstSample(clockError, time.Second)
		n.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(-clockError)
		_, err := n.newSeeker(clockError).Sample(t.Context(), n.Topic, seeker.SampleOptions{Count: 5})
		_ = requireRefusal(t, err, seeker.ReasonStale)
	})
}

func TestLyingIntroducedServersCostBoundedDelay(t *testing.T) {
	const liarCount, maxLatency = 3, 1500 * time.Millisecond
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		var oldResponse atomic.Pointer[[]byte]
		n.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) {
				oldResponse.CompareAndSwap(nil, &response)
			}
			return response
		})
		n.requireFirstSample(0, time.Second)
		n.AdvanceEpoch(n.depth)
		time.Sleep(15 * time.Second)
		n.headerCount.Store(0)
		for name, falsify := range map[string]func(response []byte) []byte{
			"silent":     func([]byte) []byte { return nil },
			"truncated":  func(response []byte) []byte { return response[:len(response)-1] },
			"empty":      func([]byte) []byte { return rpc.Pin.EncodeResponse(&message.PinResponse{}) },
			"old header": func([]byte) []byte { return *oldResponse.Load() },
		} {
			t.Log(name)
			var pinCount atomic.Int32
			n.Intercept(func(_ int, request, response []byte) []byte {
				if rpc.Pin.Matches(request) && pinCount.Add(1) <= liarCount {
					return falsify(response)
				}
				return response
			})
			n.requireFirstSample(0, maxLatency)
			n.requireNoHeaderFromAuthorities()
		}
	})
}

// All peers serve an old header, and fresh snapshots of cohorts that the authorities have replaced.
func TestPeersCannotConcealTheEndOfACohort(t *testing.T) {
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		n.ReplaceCohortsUnannounced()
		time.Sleep(12 * time.Second)
		requireEndedCohort := func() {
			t.Helper()
			client := n.newSeeker(0)
			_, err := client.Sample(t.Context(), n.Topic, seeker.SampleOptions{Count: 5})
			if generation := client.Fetcher().Config().Resolver.GetLatestGeneration(); !errors.Is(err, seeker.ErrRefused) || generation != 2 {
				t.Errorf("err=%v, generation=%d, expected a refusal under generation 2", err, generation)
			}
		}
		requireEndedCohort()
		n.falsifyIntroductions(func(_ *message.IntroductionRequest, response *message.Introduction) { response.Generation = 1 })
		requireEndedCohort()
	})
}

func TestFirstLookupsWorkDuringAnUpgrade(t *testing.T) {
	// The shortest timeout on this path is 700 ms.
	const maxLatency = 600 * time.Millisecond
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		n.requireFirstSample(0, maxLatency, func(config *seeker.Config) { config.Introducer = nil })
		// A relay of the previous release rejects the method, and an authority lacks its handler.
		for _, refusal := range []error{rpc.ErrUnavailable, rpc.ErrRejected} {
			for oldSet := range 1 << authorityCount {
				t.Logf("old authorities: %04b", oldSet)
				n.rewriteAuthorities(func(index int, request, response []byte) []byte {
					if oldSet>>index&1 == 1 && rpc.Introduce.Matches(request) {
						return rpc.EncodeError(refusal)
					}
					return response
				})
				n.requireFirstSample(0, maxLatency)
			}
		}
	})
}

// The nearest authority names only accomplices, which supply a genuine snapshot, refer to each other and withhold the records.
func TestSeekerKeepsTheServersOfLaterAuthorities(t *testing.T) {
	runFirstLookups(t, newLosslessRegions(), func(t *testing.T, n *firstNetwork) {
		var accomplices atomic.Pointer[[]netip.AddrPort]
		n.falsifyIntroductions(func(_ *message.IntroductionRequest, response *message.Introduction) {
			response.Servers, response.RoundTrips = response.Servers[:2], response.RoundTrips[:2] // The nearest ones come first.
			accomplices.Store(new(slices.Clone([]netip.AddrPort(response.Servers))))
		})
		var descriptorCount atomic.Int32
		n.Intercept(func(peerIndex int, request, frame []byte) []byte {
			if query, err := rpc.Resolve.DecodeRequest(request); err == nil && query.Descriptor != nil {
				descriptorCount.Add(1)
			}
			if named := accomplices.Load(); named == nil || !slices.Contains(*named, linknet.GetAddress(peerIndex)) {
				return frame
			}
			if response, err := rpc.Pin.DecodeResponse(frame); err == nil && rpc.Pin.Matches(request) {
				response.Referrals = message.Referrals{}
				return rpc.Pin.EncodeResponse(response)
			} else if rpc.FetchRanks.Matches(request) {
				return nil
			}
			return frame
		})
		if n.requireFirstSample(0, 900*time.Millisecond); descriptorCount.Load() > 0 {
			t.Errorf("descriptorCount=%d, expected a fetch from the servers of an honest authority", descriptorCount.Load())
		}
	})
}
