package authority

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

// publishSeries returns a publisher of count headers of series, in all of which the peer at index 0 has a seat.
func publishSeries(t testing.TB, series *fixture.HeaderSeries, network *memnet.Network, count int, edit ...func(*epoch.Header)) *publisher {
	p := newPublisher(series.Genesis, rpc.NewClient(network, series.Genesis.NetworkID()), nil, slog.New(slog.DiscardHandler))
	for range count {
		if err := p.addGeneration(*series.Rotate(edit...), nil); err != nil {
			t.Fatal(err)
		}
		p.generations[len(p.generations)-1].assignments[memnet.GetAddress(0)] = assignment{seats: []int{0}}
	}
	return p
}

// startRecipient runs a peer that holds base, and adds the length of each announcement to byteCount.
func startRecipient(t testing.TB, genesis *epoch.Genesis, network *memnet.Network, base *epoch.SignedHeader, byteCount *atomic.Int64) *resolver.Resolver {
	cache, mux := resolver.New(resolver.Config{Genesis: genesis, Now: time.Now}), rpc.NewMux(genesis.NetworkID())
	_, _ = cache.AddHeader(base) // The caller checks the latest generation.
	_, err := enrollment.New(enrollment.Config{
		Genesis: genesis, Client: rpc.NewClient(network, genesis.NetworkID()), Mux: mux, IdentityKey: fixture.DeriveKey("peer", 0), SeatKey: fixture.NewPeers(1)[0].SeatKey, Headers: cache,
		OnAnnouncement: func(announcement *message.Announcement) { _, _ = cache.AddHeader(announcement.Header) },
	})
	if err != nil {
		t.Fatal(err)
	}
	network.SetHandler(0, func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
		byteCount.Add(int64(len(request)))
		return mux.Serve(ctx, from, request)
	})
	return cache
}

func TestAnnouncementFallsBackFromADifferenceToTheWholeHeader(t *testing.T) {
	for _, test := range []struct {
		name                   string
		to                     recipient
		baseAge                uint64
		isBaseForked           bool
		minPercent, maxPercent int
	}{
		{name: "seat", to: recipient{hasPrevious: true}, baseAge: 1, maxPercent: 10},
		{name: "idle peer", baseAge: 4, maxPercent: 35},
		{name: "backup", to: recipient{hasPrevious: true, isBackup: true}, baseAge: 2, maxPercent: 35},
		{name: "old base", baseAge: 7, minPercent: 100, maxPercent: 135},
		{name: "other history", baseAge: 2, isBaseForked: true, minPercent: 100, maxPercent: 135},
	} {
		synctest.Test(t, func(t *testing.T) {
			var network memnet.Network
			var byteCount atomic.Int64
			series := fixture.NewHeaderSeries(72, time.Now().UnixMilli())
			p := publishSeries(t, series, &network, 8)
			base := *p.resolver.GetSignedHeader(series.Latest.Header.Generation - test.baseAge)
			if test.isBaseForked {
				base.Header.BannedKeys = []uint64{1}
				base = *series.Sign(&base.Header)
			}
			cache := startRecipient(t, series.Genesis, &network, &base, &byteCount)
			test.to.address = memnet.GetAddress(0)
			p.sendAnnouncement(t.Context(), p.generations[len(p.generations)-1], test.to)
			percent := 100 * int(byteCount.Load()) / len(codec.Encode(series.Latest))
			if cache.GetLatestGeneration() != series.Latest.Header.Generation || percent < test.minPercent || percent > test.maxPercent {
				t.Errorf("%s: generation=%d after %d%% of the header's bytes, expected the latest after %d to %d%%",
					test.name, cache.GetLatestGeneration(), percent, test.minPercent, test.maxPercent)
			}
		})
	}
}

func TestCheckInResponseHasDifferencesOnlyForAKnownBase(t *testing.T) {
	series := fixture.NewHeaderSeries(16, time.Now().UnixMilli())
	p := publishSeries(t, series, nil, 8, func(header *epoch.Header) {
		if header.Generation == 7 {
			header.MarkAsBarrier()
		}
	})
	for _, test := range []struct {
		cachedGeneration uint64
		versions         epoch.VersionRange
		expected         []bool
	}{
		{5, epoch.GetSupportedVersions(), []bool{true, false, true, true}},
		{5, epoch.VersionRange{Min: 2, Max: 3}, []bool{false, false, false, false}},
		{1, epoch.GetSupportedVersions(), []bool{false, false, true, true}},
	} {
		var isDifference []bool
		for _, announcement := range p.listAnnouncements(memnet.GetAddress(0), &message.CheckInRequest{CachedGeneration: test.cachedGeneration, Versions: test.versions}, time.Now()) {
			isDifference = append(isDifference, announcement.Difference != nil)
		}
		if !slices.Equal(isDifference, test.expected) {
			t.Errorf("%+v: isDifference=%v for the generations 6 to 9", test, isDifference)
		}
	}
}

// BenchmarkAnnouncements reports what one of four authorities sends per header, as the mean of an epoch, if every
// recipient takes the first form. Each cohort has 202 seats on a roster of 32,768 hosts, and no replica pool.
func BenchmarkAnnouncements(b *testing.B) {
	const rosterSize, seatCount = 32_768, 202
	for _, cohortCount := range []int{16, 72, 256} {
		for _, hasSections := range []bool{false, true} {
			b.Run(fmt.Sprintf("%d/hasSections=%t", cohortCount, hasSections), func(b *testing.B) {
				series, edit := fixture.NewHeaderSeries(cohortCount, 0), func(header *epoch.Header) { header.HasSections = hasSections }
				p, byteCount := publishSeries(b, series, nil, fixture.RotationStepCount, edit), 0
				for step := range fixture.RotationStepCount + 1 {
					if err := p.addGeneration(*series.Rotate(edit), nil); err != nil {
						b.Fatal(err)
					}
					g := p.generations[len(p.generations)-1]
					for index, info := range g.signed.Header.Cohorts {
						for seat := range seatCount {
							digest := codec.ComputeDigest("seat", info.Descriptor, seat)
							address := memnet.GetAddress((int(digest[0])<<8 | int(digest[1])) % rosterSize)
							g.assignments[address] = assignment{seats: append(g.assignments[address].seats, index)}
						}
					}
					for _, to := range listRecipients(p.generations, series.Genesis.Authorities, 0) {
						byteCount += min(step, 1) * len(rpc.Announce.EncodeRequest(p.client, &g.listForms(to)[0]))
					}
				}
				for g := p.generations[len(p.generations)-1]; b.Loop(); {
					rpc.Announce.EncodeRequest(p.client, &g.listForms(recipient{hasPrevious: true})[0])
				}
				b.ReportMetric(float64(byteCount)/fixture.RotationStepCount/1e6, "MB/header")
			})
		}
	}
}
