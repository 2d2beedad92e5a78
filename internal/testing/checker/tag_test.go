package checker

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

// requestTag saves a fourth provider with the tag "gpu", filters the listing by it, and returns its record.
func (f *listingFixture) requestTag() *modelRecord {
	record := f.addProvider(false).signRecord(0, modelLease)
	record.SignedBytes = append(append(record.SignedBytes, make([]byte, 8+2)...), "\x00\x04\x03gpu"...)
	record.Signature = ed25519.Sign(record.provider.key, record.SignedBytes)
	f.writer.Write(history.Event{Issued: &history.Issued{Time: getModelTime(0), Topic: modelTopic, Record: record.Record}})
	f.writer.Write(history.Event{Saved: &history.Saved{Time: getModelTime(2), Record: record.Fingerprint(), AckCount: 1, CohortSize: 1}})
	f.lookup.Tag, f.lookup.Filtered = "gpu", true
	f.lookup.Shards[""] = 4
	return record
}

func TestTagFilter(t *testing.T) {
	t.Parallel()
	runListingTests(t, []listingTest{
		{"exact", "", func(f *listingFixture) { f.records = []*modelRecord{f.requestTag()} }},
		{"provider without the tag", CheckMalformedResult, func(f *listingFixture) { f.records = append(f.records, f.requestTag()) }},
		{"short sample omits a tagged provider", CheckMissingProvider, func(f *listingFixture) {
			f.requestTag()
			f.records, f.lookup.Count = nil, 1
		}},
	})
}

func TestParseTagsReadsBothRecordFormats(t *testing.T) {
	t.Parallel()
	const lists = "\x00\x02\x01a" + "\x00\x04\x03gpu"
	for magic, fieldsLength := range map[string]int{recordMagic: 8, version2RecordMagic: 8 + 8 + 1} {
		record := history.Record{SignedBytes: slices.Concat([]byte(magic), make([]byte, 3*32+2*8+fieldsLength), []byte(lists))}
		if tags := parseTags(&record); !slices.Equal(tags, []string{"gpu"}) {
			t.Errorf("magic=%q: tags=%q, expected only \"gpu\"", magic, tags)
		}
	}
}
