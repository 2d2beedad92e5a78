package resolver

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/storage"
	testdata "example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

// seriesFixture is one server that holds every header of a series.
type seriesFixture struct {
	*testdata.HeaderSeries
	t       testing.TB
	network memnet.Network
	server  *Resolver
}

func newSeriesFixture(t testing.TB, cohortCount int) *seriesFixture {
	f := &seriesFixture{HeaderSeries: testdata.NewHeaderSeries(cohortCount, time.Now().UnixMilli()), t: t}
	mux := rpc.NewMux(f.Genesis.NetworkID())
	f.server = New(Config{Genesis: f.Genesis, Now: time.Now, Mux: mux})
	f.network.SetHandler(0, mux.Serve)
	f.publish(f.Latest)
	return f
}

func (f *seriesFixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *seriesFixture) publish(signed *epoch.SignedHeader) {
	f.t.Helper()
	_, err := f.server.AddHeader(signed)
	f.check(err)
}

// advance publishes count headers, each at its activation.
func (f *seriesFixture) advance(count int) {
	for range count {
		time.Sleep(time.Until(time.UnixMilli(f.Rotate().Header.ActivatesAt)))
		f.publish(f.Latest)
	}
}

func (f *seriesFixture) newClient(isLookupOnly bool, directory string) *Resolver {
	r := New(Config{Genesis: f.Genesis, Now: time.Now, Client: rpc.NewClient(&f.network, f.Genesis.NetworkID()), IsLookupOnly: isLookupOnly, FS: storage.OS{}, Directory: directory})
	r.contacts.addAddresses(memnet.GetAddress(0))
	r.AddServer(memnet.GetAddress(0))
	return r
}

// encodeLatest returns the latest header as a pin of topic sends it to client.
func (f *seriesFixture) encodeLatest(client *Resolver, topic record.TopicID) []byte {
	encoder := f.server.NewHeaderEncoder(client.PrependHeaderQuery(nil), &topic)
	return codec.Encode([]epoch.HeaderUpdate{encoder.Encode(f.server.GetLatestView())})
}

func addEncoded(client *Resolver, encoded []byte) error {
	var updates []epoch.HeaderUpdate
	if err := codec.Decode(encoded, &updates); err != nil {
		return err
	}
	return client.AddHeaders(updates)
}

func (f *seriesFixture) sendLatest(client *Resolver, topic record.TopicID) (length int) {
	f.t.Helper()
	encoded := f.encodeLatest(client, topic)
	f.check(addEncoded(client, encoded))
	return len(encoded)
}

func addProof(client *Resolver, signed *epoch.SignedHeader, topic record.TopicID) error {
	_, err := client.addProof(epoch.NewHeaderProver(signed.View()).BuildProof(&topic, nil, nil), client.now())
	return err
}

func TestProofOfAnyTopicRevealsTheEndOfEveryCohort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t, 72)
		first, seeker := &f.Latest.Header, f.newClient(true, "")
		f.advance(3)
		f.sendLatest(seeker, f.SplitTopic)
		for index := range first.Cohorts {
			id, timestamp := first.GetCohortID(index), seeker.now()+10_000
			if actual, expected := seeker.HasEnded(id, timestamp), !f.Latest.Header.HasCohort(id); actual != expected {
				t.Errorf("cohort=%s: hasEnded=%t, expected %t", id, actual, expected)
			}
		}
		if seeker.GetLatestHeader() != nil || seeker.GetActiveHeader(seeker.now()) != nil || len(seeker.ListHeaders()) > 0 {
			t.Error("a proof passed for a whole header")
		}
	})
}

func TestSeekerFetchesTheWholeHeaderOnlyOnDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t, 72)
		seeker := f.newClient(true, "")
		for range 2 {
			f.advance(2)
			f.check(seeker.Refresh(t.Context()))
			if seeker.GetLatestGeneration() != f.Latest.Header.Generation || seeker.GetLatestHeader() != nil {
				t.Fatalf("generation=%d, header=%v, expected only a proof of the latest", seeker.GetLatestGeneration(), seeker.GetLatestHeader())
			}
			header, err := seeker.ResolveActiveHeader(t.Context())
			if f.check(err); header.ComputeDigest() != f.Latest.Header.ComputeDigest() {
				t.Errorf("generation=%d, expected the whole latest header", header.Generation)
			}
		}
	})
}

func TestPeerWithARoleTakesDifferencesAndNoProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t, 72)
		peer := f.newClient(false, "")
		wholeLength := f.sendLatest(peer, f.SplitTopic)
		f.advance(1)
		if err := addProof(peer, f.Latest, f.SplitTopic); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("err=%v for a proof, expected ErrMalformed", err)
		}
		if length := f.sendLatest(peer, f.SplitTopic); 8*length > wholeLength || peer.GetLatestHeader().Generation != 2 {
			t.Errorf("difference has %d bytes, whole header %d; generation=%d", length, wholeLength, peer.GetLatestGeneration())
		}
	})
}

func TestClientOfAnotherHistoryReportsTheWholeHeader(t *testing.T) {
	for _, isLookupOnly := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newSeriesFixture(t, 16)
			client, fork := f.newClient(isLookupOnly, ""), *f.HeaderSeries
			_, err := client.AddHeader(fork.Rotate(func(h *epoch.Header) { h.BannedKeys = []uint64{1} }))
			f.check(err)
			f.advance(2)
			var reported [2]*epoch.HeaderView
			for range 2 {
				f.sendLatest(client, f.SplitTopic)
				reported = <-client.conflicts
			}
			if !isWhole(reported[0]) || client.GetLatestGeneration() != 2 {
				t.Errorf("isLookupOnly=%t: isWhole=%t, generation=%d, expected a whole header that is not cached", isLookupOnly, isWhole(reported[0]), client.GetLatestGeneration())
			}
		})
	}
}

// Superseded keys sign a header that has the schedule of a current cohort, with their own seat keys.
func TestSupersededAuthoritiesCannotSupplyAnUnprovenCohort(t *testing.T) {
	for _, isForgeryFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newSeriesFixture(t, 16)
			fork, seeker, topic := *f.HeaderSeries, f.newClient(true, ""), record.TopicID{}
			id := f.Latest.Header.FindRootCohort(topic)
			forged := fork.Rotate(func(h *epoch.Header) { h.Cohorts[id.Index].SeatKeyRoot[0]++ })
			f.Rotate(f.ReplaceAuthority())
			f.Rotate()
			current := f.Rotate()
			time.Sleep(time.Until(time.UnixMilli(current.Header.ActivatesAt)) + time.Minute)
			if isForgeryFirst {
				f.check(addProof(seeker, forged, topic))
			}
			f.check(addProof(seeker, current, f.SplitTopic))
			_, wholeErr := seeker.AddHeader(forged)
			proofErr := addProof(seeker, forged, topic)
			if _, info := seeker.FindListingView(id, seeker.now()); info != nil || !errors.Is(wholeErr, ErrSuperseded) || !errors.Is(proofErr, ErrSuperseded) {
				t.Errorf("isForgeryFirst=%t: info=%v, wholeErr=%v, proofErr=%v, expected no entry and ErrSuperseded", isForgeryFirst, info, wholeErr, proofErr)
			}
		})
	}
}

func TestSeekerKeepsItsCohortsAcrossAChangeOfTheAuthorities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t, 16)
		seeker, topic := f.newClient(true, ""), record.TopicID{}
		f.sendLatest(seeker, topic)
		f.advance(2)
		f.publish(f.Rotate(f.ReplaceAuthority()))
		f.sendLatest(seeker, f.SplitTopic)
		if _, info := seeker.FindListingView(f.Latest.Header.FindRootCohort(topic), seeker.now()); info == nil || seeker.GetLatestGeneration() != 4 {
			t.Errorf("info=%v, generation=%d, expected the entry under generation 4", info, seeker.GetLatestGeneration())
		}
	})
}

func TestStoredProofsAndDifferencesSurviveARestart(t *testing.T) {
	const headerCount = 20
	for _, isLookupOnly := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, directory := newSeriesFixture(t, 72), t.TempDir()
			client := f.newClient(isLookupOnly, directory)
			client.SetSeated(!isLookupOnly)
			for range headerCount {
				f.advance(1)
				f.sendLatest(client, f.SplitTopic)
			}
			client.SaveCache()
			restarted := f.newClient(isLookupOnly, directory)
			_, info := restarted.FindListingView(f.Latest.Header.FindRootCohort(f.SplitTopic), client.now())
			if restarted.GetLatestGeneration() != headerCount+1 || info == nil || len(restarted.ListHeaders()) != len(client.ListHeaders()) {
				t.Errorf("isLookupOnly=%t: generation=%d, info=%v, headerCount=%d", isLookupOnly, restarted.GetLatestGeneration(), info, len(restarted.ListHeaders()))
			}
			if length, limit := len(client.encodeFiles()[stateFileName]), 3*len(codec.Encode(f.Latest)); length > limit {
				t.Errorf("isLookupOnly=%t: state has %d bytes, limit is %d", isLookupOnly, length, limit)
			}
		})
	}
}

func TestEarlierReleaseGetsTheHeaderThatActivatedVersion4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t, 16)
		f.Genesis.ProtocolVersion = epoch.Version3
		activation := f.Rotate(func(h *epoch.Header) { h.SelectDigest(&epoch.Header{ProtocolVersion: epoch.Version3}) })
		f.publish(activation)
		f.publish(f.Rotate(func(h *epoch.Header) { h.HasSections = true }))
		f.advance(3)
		for _, query := range []message.ResolveRequest{{}, {Topic: &f.SplitTopic, Padding: make([]byte, 100)}} {
			response, err := rpc.Resolve.Call(t.Context(), rpc.NewClient(&f.network, f.Genesis.NetworkID()), memnet.GetAddress(0), &query)
			if f.check(err); !slices.Equal(codec.Encode(response.Headers), codec.Encode([]*epoch.SignedHeader{activation})) {
				t.Errorf("headers=%v, expected only generation=%d", response.Headers, activation.Header.Generation)
			}
		}
		time.Sleep(time.Until(time.UnixMilli(activation.Header.ExpiresAt)))
		client := rpc.NewClient(&f.network, f.Genesis.NetworkID())
		if response, err := rpc.Resolve.Call(t.Context(), client, memnet.GetAddress(0), &message.ResolveRequest{}); err != nil || len(response.Headers) != 1 {
			t.Errorf("response=%v, err=%v, expected the expired header", response, err)
		}
		if _, err := rpc.Resolve.Call(t.Context(), client, memnet.GetAddress(0), &message.ResolveRequest{Topic: &f.SplitTopic}); !errors.Is(err, rpc.ErrUnavailable) {
			t.Errorf("err=%v for a lookup after the header's expiry, expected ErrUnavailable", err)
		}
	})
}

func measureHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The seekers use a topic of another cohort after every header, for three epochs.
func TestSeekersHeadersStayWithinTheirMemoryBudget(t *testing.T) {
	const seekerCount, maxLength = 8, 60_000
	synctest.Test(t, func(t *testing.T) {
		f, seekers := newSeriesFixture(t, 128), make([]*Resolver, seekerCount)
		for i := range seekers {
			seekers[i] = f.newClient(true, "")
		}
		for step := range 3 * testdata.RotationStepCount {
			f.advance(1)
			for _, seeker := range seekers {
				topic := record.TopicID{byte(37 * step)}
				f.sendLatest(seeker, f.SplitTopic)
				f.sendLatest(seeker, topic)
				seeker.FindListingView(f.Latest.Header.FindRootCohort(topic), seeker.now())
			}
		}
		before := measureHeap()
		clear(seekers)
		length := (before - measureHeap()) / seekerCount
		if t.Logf("a seeker's resolver holds %d bytes", length); length > maxLength {
			t.Errorf("limit is %d bytes", maxLength)
		}
		runtime.KeepAlive(f)
	})
}

// BenchmarkHeaderUpdate times the server's encoding and the client's verification of one header. "version3" is
// a header without sections. A returning client holds the header of one epoch ago, and a seat the previous one.
func BenchmarkHeaderUpdate(b *testing.B) {
	for _, cohortCount := range []int{16, 72, 256} {
		for _, test := range []struct {
			name         string
			isLookupOnly bool
			baseAge      int
		}{{"version3", true, 0}, {"whole", false, 0}, {"first", true, 0}, {"returning", true, testdata.RotationStepCount}, {"other-topic", true, 1}, {"seat", false, 1}, {"idle", false, 4}} {
			b.Run(fmt.Sprintf("%d/%s", cohortCount, test.name), func(b *testing.B) {
				f := newSeriesFixture(b, cohortCount)
				for range 2*testdata.RotationStepCount + 8 - test.baseAge {
					f.publish(f.Rotate(func(h *epoch.Header) { h.HasSections = test.name != "version3" }))
				}
				client := f.newClient(test.isLookupOnly, "")
				if test.baseAge > 0 {
					f.sendLatest(client, f.SplitTopic)
				}
				for range test.baseAge {
					f.publish(f.Rotate())
				}
				var length int
				for views := client.views; b.Loop(); {
					client.views = views
					length = f.sendLatest(client, f.SplitTopic)
				}
				b.ReportMetric(float64(length), "bytes")
			})
		}
	}
}

func TestPeerFetchesTheFirstHeaderAfterOneWithDecisions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t, 16)
		f.publish(f.Rotate(func(h *epoch.Header) { h.SetDecisions([]byte{1}) }))
		peer := f.newClient(false, "")
		f.sendLatest(peer, f.SplitTopic)
		header, err := peer.ResolveActiveHeader(t.Context())
		if err != nil || header.Generation != 1 {
			t.Errorf("header=%v, err=%v, expected generation=1", header, err)
		}
	})
}

// A server has that header only until its restart.
func TestEarlierReleaseIsToldToUpgradeWithoutTheActivatingHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSeriesFixture(t, 16)
		f.Genesis.ProtocolVersion = epoch.Version3
		_, err := rpc.Resolve.Call(t.Context(), rpc.NewClient(&f.network, f.Genesis.NetworkID()), memnet.GetAddress(0), &message.ResolveRequest{})
		if !errors.Is(err, rpc.ErrUnavailable) || !strings.Contains(err.Error(), epoch.ErrUpgradeRequired.Error()) {
			t.Errorf("err=%v, expected ErrUnavailable with the text %q", err, epoch.ErrUpgradeRequired)
		}
		f.check(f.newClient(true, "").Refresh(t.Context()))
	})
}
