//go:build acceptance && unix

package acceptance

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/mr-tron/base58"

	"example.com/cohortnet/internal/testing/checker"
	"example.com/cohortnet/internal/testing/history"
)

const (
	sampleCount = 2000
	clientCount = 16

	// Offsets in a record's signed bytes.
	networkOffset = 12
	expiryOffset  = 116
)

// testFairness fails on a fair network with probability about 3e-4: 1e-4 each
// for the checker, the chi-square test and the attacker share (4 standard deviations).
func (d *devnet) testFairness(t *testing.T) {
	writer, err := history.Create(t.TempDir(), "client")
	requireNoError(t, err)
	listing := d.requireAllListed(t)
	d.recordListing(writer, listing)
	run := &history.Run{Scenario: "devnet", NetworkID: listing[0].SignedBytes[networkOffset:][:sha256.Size], Start: writer.Now()}
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			for range sampleCount / clientCount {
				d.recordSample(t, writer, client%len(d.APIURLs))
			}
		})
	}
	clients.Wait()
	run.End = writer.Now()
	writer.Write(history.Event{Run: run})
	requireNoError(t, writer.Close())

	// The providers' renewals are not recorded, so recordSample checks the population instead.
	report, err := checker.Check([]string{writer.Path()}, checker.Options{LostHistories: true})
	requireNoError(t, err)
	requireNoError(t, report.WriteSummary(t.Output()))
	if report.ViolationCount > 0 || report.CompleteCount != sampleCount || report.Topics[0].ChiSquare == nil {
		t.Fatalf("violationCount=%d, completeCount=%d, expected 0 and %d", report.ViolationCount, report.CompleteCount, sampleCount)
	}
	fairness := report.Topics[0]
	t.Logf("shardCount=%d, maxShardDeviation=%.2f, chiSquare=%+v", fairness.MaxShardCount, fairness.MaxShardDeviation, *fairness.ChiSquare)
	if fairness.MaxShardCount == 1 || (*useFullSize && fairness.MaxShardCount < 16) {
		t.Errorf("shardCount=%d is too small", fairness.MaxShardCount)
	}
	if fairness.ChiSquare.PValue < 1e-4 || fairness.MaxShardDeviation > 1 ||
		math.Abs(fairness.AttackerShare.Sample-fairness.AttackerShare.Population) > 0.005 {
		t.Error("expected pValue >= 0.0001, each shard within 1 provider and the attacker share within 0.5 points")
	}
}

// recordListing records the listed registrations as saved and visible.
func (d *devnet) recordListing(writer *history.Writer, listing []provider) {
	isFaulty := map[string]bool{}
	for _, entry := range d.Topics[hotTopic] {
		isFaulty[entry.ProviderID] = entry.Faulty
	}
	savedAt := writer.Now().Add(-2 * visibilityDelay)
	for _, listed := range listing {
		writer.Write(history.Event{Issued: &history.Issued{Time: savedAt, Topic: hotTopic, Record: listed.Record, Faulty: isFaulty[listed.ProviderID]}})
		// A listing shows no receipt; testWriteVisibility checks the quorum.
		writer.Write(history.Event{Saved: &history.Saved{Time: savedAt, Record: listed.Fingerprint(), AckCount: 1, CohortSize: 1}})
	}
}

func (d *devnet) recordSample(t *testing.T, writer *history.Writer, nodeIndex int) {
	lookup := &history.Lookup{Seeker: nodeIndex, Topic: hotTopic, Count: 50, Start: writer.Now(), Shards: map[string]int{}}
	result := d.callAPI(t, nodeIndex, http.MethodGet, hotTopic+"/sample?count=50", "")
	lookup.Scheduled, lookup.End, lookup.SnapshotTime = lookup.Start, writer.Now(), writer.ConvertTime(result.SnapshotTime)
	lookup.Status, lookup.Reason = result.Status, result.Reason
	if result.Status == history.StatusComplete && result.Population != len(d.Topics[hotTopic]) {
		t.Errorf("population=%d, expected %d", result.Population, len(d.Topics[hotTopic]))
	}
	for _, shard := range result.Shards {
		lookup.Shards[shard.Prefix] = shard.Count
	}
	var records []history.Record
	for _, returned := range result.Providers {
		if _, isLeaf := lookup.Shards[returned.Shard]; !isLeaf || !returned.matchesSignedBytes() {
			t.Errorf("provider=%+v disagrees with its signed bytes or with the shards", returned)
		}
		records = append(records, returned.Record)
	}
	writer.WriteLookup(lookup, records)
}

// matchesSignedBytes reports whether the fields that the API decoded agree with what was signed.
func (p *provider) matchesSignedBytes() bool {
	const peerIDHeader = "\x00\x24\x08\x01\x12\x20" // identity multihash of a protobuf Ed25519 key
	topicID := sha256.Sum256([]byte(hotTopic))
	position := sha256.Sum256(slices.Concat(topicID[:], p.PublicKey))
	digits := strconv.FormatInt(256+int64(position[0]), 4)[1:]
	isUnsigned := func(address string) bool { return !bytes.Contains(p.SignedBytes, []byte(address)) }
	return p.ProviderID == base58.Encode(append([]byte(peerIDHeader), p.PublicKey...)) &&
		strings.HasPrefix(digits, p.Shard) && !slices.ContainsFunc(p.Addresses, isUnsigned) &&
		p.ExpiresAt.UnixMilli() == int64(binary.BigEndian.Uint64(p.SignedBytes[expiryOffset:]))
}
