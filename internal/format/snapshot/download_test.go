package snapshot_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestDownloadPagesReproduceShard(t *testing.T) {
	const recordCount = 1_000
	parameters := epoch.DefaultParameters()
	for name, test := range map[string]struct{ maxPayloadLength, maxBytesPerRecord int }{"equal lengths": {0, 130}, "payloads": {record.MaxPayloadLength, 260}} {
		var delta snapshot.ShardDelta
		for index := range recordCount {
			signed, err := record.Sign(fixture.DeriveKey("provider", index), record.Content{
				IssuedAt: int64(150 * index), ExpiresAt: int64(300_000 + 150*index), Addresses: []string{fmt.Sprintf("/ip4/192.0.2.1/udp/%d/quic-v1", 4000+index)},
				Payload: bytes.Repeat([]byte{byte(index % 2)}, index%(test.maxPayloadLength+1)),
			})
			if err != nil {
				t.Fatal(err)
			}
			delta.Puts = append(delta.Puts, snapshot.Put{Registration: snapshot.Registration{Record: signed.Bytes()}, IsLive: index%10 > 0})
		}
		shard, _ := snapshot.Shard{}.ApplyDelta(&parameters, delta)
		var pages []*snapshot.DeltaPage
		length := 0
		for next := new(merkle.Key); next != nil; next = pages[len(pages)-1].Next {
			page := shard.ComputeDownloadPage(*next)
			if pages, length = append(pages, page), length+page.ComputeLength(); page.IsOversized() || page.ExpandRecords() != nil {
				t.Fatalf("%s: page %d is oversized or invalid", name, len(pages))
			}
		}
		result, err := snapshot.Shard{}.ApplyDelta(&parameters, snapshot.Shard{}.JoinPages(pages))
		if err != nil || result.Len() != recordCount || result.Root() != shard.Root() || length > recordCount*test.maxBytesPerRecord {
			t.Errorf("%s: length=%d, error=%v; expected the same root from at most %d bytes per record", name, length, err, test.maxBytesPerRecord)
		}
	}
}

func TestMalformedOrExcessiveRunsAreRejected(t *testing.T) {
	for name, differences := range map[string][][]byte{
		"missing literal length":   {{0, 1}},
		"truncated literal":        {{0, 1, 2, 'a'}},
		"copy beyond the previous": {{0, 199, 1, 'a', 1, 0}},
		"excessive expansion":      slices.Repeat([][]byte{{0, 200, 0}}, 1_000),
	} {
		var page snapshot.DeltaPage
		for _, encoded := range append([][]byte{bytes.Repeat([]byte{'c'}, 200)}, differences...) {
			page.Delta.Puts = append(page.Delta.Puts, snapshot.Put{Registration: snapshot.Registration{Record: encoded}})
		}
		if err := page.ExpandRecords(); !errors.Is(err, snapshot.ErrInvalid) {
			t.Errorf("%s: error=%v, expected ErrInvalid", name, err)
		}
	}
}

func TestRecentPagesNeedNoRepairForNewProviders(t *testing.T) {
	const oldCount, newCount, baseTimestamp = 600, 700, 100_000
	parameters := epoch.DefaultParameters()
	applyRecords := func(shard snapshot.Shard, first, count int, issuedAt int64, payloadLength int) snapshot.Shard {
		var delta snapshot.ShardDelta
		for index := first; index < first+count; index++ {
			key := fixture.DeriveKey("provider", index)
			signed, err := record.Sign(key, record.Content{IssuedAt: issuedAt, ExpiresAt: issuedAt + 300_000, Payload: bytes.Repeat([]byte{byte(index)}, payloadLength)})
			if err != nil {
				t.Fatal(err)
			}
			delta.Puts = append(delta.Puts, snapshot.Put{Registration: snapshot.Registration{Record: signed.Bytes()}, IsLive: true})
		}
		shard, _ = shard.ApplyDelta(&parameters, delta)
		return shard
	}
	// The renewals of long records stay short only if those are not sent whole.
	for name, test := range map[string]struct{ first, count, payloadLength int }{"new": {oldCount, newCount, 0}, "long renewals": {0, oldCount, record.MaxPayloadLength}} {
		base := applyRecords(snapshot.Shard{}, 0, oldCount, 1, test.payloadLength)
		shard := applyRecords(base, test.first, test.count, baseTimestamp, test.payloadLength)
		var pages []*snapshot.DeltaPage
		length := 0
		for next := new(merkle.Key); next != nil; next = pages[len(pages)-1].Next {
			page := shard.ComputeRecentPage(baseTimestamp, *next)
			if pages, length = append(pages, page), length+page.ComputeLength(); page.IsOversized() || page.ExpandRecords() != nil {
				t.Fatalf("%s: page %d is oversized or invalid", name, len(pages))
			}
		}
		result, err := base.ApplyDelta(&parameters, base.JoinPages(pages))
		if err != nil || result.Root() != shard.Root() || length > 130*test.count {
			t.Errorf("%s: length=%d, error=%v; expected the same root from at most 130 bytes per change", name, length, err)
		}
	}
}
