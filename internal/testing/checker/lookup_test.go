package checker

import (
	"maps"
	"slices"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

// listingFixture is a correct listing at t=50 s of three providers, which a test then modifies.
type listingFixture struct {
	*model
	lookup  *history.Lookup
	records []*modelRecord
	options Options
}

func newListingFixture(t *testing.T) *listingFixture {
	t.Helper()
	f := &listingFixture{model: newModel(t, 1), lookup: new(modelSnapshot).newLookup(50)}
	f.lookup.Count, f.lookup.Shards = 0, map[string]int{"": 3}
	for range 3 {
		f.records = append(f.records, f.saveRecord(f.addProvider(false), 0, modelLease))
	}
	return f
}

func (f *listingFixture) markPartial() {
	f.lookup.Status, f.lookup.AllowPartial = history.StatusPartial, true
	f.lookup.Reason, f.lookup.AffectedPrefixes = "stale", []string{""}
}

// modifySignedByte signs the first record again, with the byte at offset changed.
func (f *listingFixture) modifySignedByte(offset int) {
	f.records[0] = f.providers[0].signRecord(0, modelLease, func(content []byte) { content[offset]++ })
}

type listingTest struct {
	name     string
	expected CheckName // empty if the history is correct
	modify   func(*listingFixture)
}

func runListingTests(t *testing.T, tests []listingTest) {
	t.Helper()
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f := newListingFixture(t)
			test.modify(f)
			f.writeLookup(f.lookup, f.records...)
			report := f.checkHistory(f.options)
			expected := []CheckName{test.expected}[:countIf(test.expected != "")]
			if !slices.Equal(slices.Collect(maps.Keys(report.Violations)), expected) {
				t.Errorf("expected violations of %q:\n%s", expected, formatSummary(report))
			}
		})
	}
}

func TestRecordValidity(t *testing.T) {
	t.Parallel()
	runListingTests(t, []listingTest{
		{"unmodified", "", func(*listingFixture) {}},
		{"forged signature", CheckInvalidRecord, func(f *listingFixture) { f.records[0].Signature[0]++ }},
		{"short public key", CheckInvalidRecord, func(f *listingFixture) { f.records[0].PublicKey = []byte{1} }},
		{"other format", CheckInvalidRecord, func(f *listingFixture) { f.modifySignedByte(11) }},
		{"other network", CheckInvalidRecord, func(f *listingFixture) { f.modifySignedByte(12) }},
		{"other topic", CheckInvalidRecord, func(f *listingFixture) { f.modifySignedByte(44) }},
		{"tombstone", CheckInvalidRecord, func(f *listingFixture) { f.records[0] = f.saveRecord(f.providers[0], 45, 0) }},
		{"never issued", CheckUnknownRecord, func(f *listingFixture) { f.records[0] = f.providers[0].signRecord(1, modelLease) }},
		{"issued on a lost host", "", func(f *listingFixture) {
			f.records = append(f.records, f.addProvider(false).signRecord(1, modelLease))
			f.lookup.Shards[""], f.options.LostHistories = 4, true
		}},
		{"expires during a partial lookup", CheckExpiredRecord, func(f *listingFixture) {
			f.markPartial()
			f.lookup.End = getModelTime(modelLease + 0.2)
		}},
	})
}

func TestWriteVisibility(t *testing.T) {
	t.Parallel()
	runListingTests(t, []listingTest{
		{"absent 9.9 s after saving", "", func(f *listingFixture) { f.saveRecord(f.addProvider(false), 38.1, modelLease) }},
		{"absent 10.1 s after saving", CheckMissingProvider, func(f *listingFixture) {
			f.saveRecord(f.addProvider(false), 37.9, modelLease)
			f.lookup.Shards[""] = 4
		}},
		{"short sample", CheckMissingProvider, func(f *listingFixture) { f.lookup.Count, f.records = 3, f.records[:2] }},
		{"false absence proof", CheckMissingProvider, func(f *listingFixture) { f.lookup.TargetKey, f.records = f.records[0].PublicKey, nil }},
		{"filtered subset", "", func(f *listingFixture) { f.lookup.Filtered, f.records = true, f.records[:1] }},
		{"listed 9.9 s after withdrawal", "", func(f *listingFixture) { f.saveRecord(f.providers[0], 38.1, 0) }},
		{"listed 10.1 s after withdrawal", CheckSupersededRecord, func(f *listingFixture) {
			f.saveRecord(f.providers[0], 37.9, 0)
			f.lookup.Shards[""] = 2
		}},
		{"listed after replacement", CheckSupersededRecord, func(f *listingFixture) { f.saveRecord(f.providers[0], 20, modelLease) }},
		{"withdrawn provider in a partial result", "", func(f *listingFixture) {
			f.saveRecord(f.providers[0], 20, 0)
			f.markPartial()
		}},
		{"stale snapshot", CheckStaleSnapshot, func(f *listingFixture) { f.lookup.SnapshotTime = getModelTime(38.9) }},
		{"deflated count", CheckDeflatedCount, func(f *listingFixture) { f.lookup.Shards[""] = 2 }},
		{"deflated count in a read by ID", CheckDeflatedCount, func(f *listingFixture) {
			f.lookup.TargetKey, f.records, f.lookup.Shards[""] = f.records[0].PublicKey, f.records[:1], 2
		}},
		{"inflated count", CheckInflatedCount, func(f *listingFixture) { f.lookup.Shards[""] = 4 }},
	})
}

func TestResultShape(t *testing.T) {
	t.Parallel()
	runListingTests(t, []listingTest{
		{"duplicate provider", CheckMalformedResult, func(f *listingFixture) { f.records = append(f.records, f.records[0]) }},
		{"oversized sample", CheckMalformedResult, func(f *listingFixture) { f.lookup.Count = 2 }},
		{"refusal with providers", CheckMalformedResult, func(f *listingFixture) { f.lookup.Status, f.lookup.Reason = history.StatusRefused, "stale" }},
		{"incomplete cover", CheckMalformedResult, func(f *listingFixture) { f.lookup.Shards = map[string]int{"0": 1, "1": 1, "3": 1} }},
		{"overlapping shards", CheckMalformedResult, func(f *listingFixture) { f.lookup.Shards["2"] = 0 }},
		{"partial without opt-in", CheckMalformedResult, func(f *listingFixture) {
			f.markPartial()
			f.lookup.AllowPartial = false
		}},
		{"partial without prefixes", CheckMalformedResult, func(f *listingFixture) {
			f.markPartial()
			f.lookup.AffectedPrefixes = nil
		}},
		{"sample from one shard", CheckShardTolerance, func(f *listingFixture) {
			for range 100 {
				f.saveRecord(f.addProvider(false), 0, modelLease)
			}
			snapshot := f.takeSnapshot(47)
			f.lookup, f.records = snapshot.newLookup(50), snapshot[0][:2]
			f.lookup.Count = 2
		}},
	})
}

func TestReceipts(t *testing.T) {
	t.Parallel()
	saveWithReceipt := func(edit func(*history.Saved)) func(*listingFixture) {
		return func(f *listingFixture) { f.saveRecord(f.providers[0], 60, modelLease, edit) }
	}
	saveInNextGeneration := saveWithReceipt(func(receipt *history.Saved) { receipt.Generation, receipt.Cohort = 2, 7 })
	runListingTests(t, []listingTest{
		{"exactly two thirds", CheckReceiptQuorum, saveWithReceipt(func(receipt *history.Saved) { receipt.AckCount, receipt.CohortSize = 6, 9 })},
		{"second cohort of a generation", CheckReceiptIssuer, saveWithReceipt(func(receipt *history.Saved) { receipt.Cohort = 7 })},
		{"prefix excludes the provider", CheckReceiptIssuer, saveWithReceipt(func(receipt *history.Saved) { receipt.Prefix = "0123" })},
		{"old generation concurrent with its successor", "", func(f *listingFixture) {
			saveInNextGeneration(f)
			f.saveRecord(f.providers[1], 61, modelLease)
		}},
		{"old generation after its successor", CheckReceiptIssuer, func(f *listingFixture) {
			saveInNextGeneration(f)
			f.saveRecord(f.providers[1], 63, modelLease)
		}},
	})
}
