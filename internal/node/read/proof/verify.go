package proof

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
)

// MaxCheckDelay bounds Document.CheckedAt minus Document.SnapshotTime. It covers the age of a
// snapshot and a resumed lookup. Within it, lapseCheck limits which members CheckedAt can drop.
const MaxCheckDelay = time.Minute

// Report holds what a valid document establishes besides its claims.
type Report struct {
	// Records holds the record of each of Document.Providers and Document.Reserves, or all live records of a snapshot.
	Records []record.Record
	// Population and ShardCount describe the topic, or the one shard of a receipt.
	Population uint64
	ShardCount int
	// SignerCount members of the cohort signed the certificate.
	SignerCount int
	// LapsedCount records were skipped because their lease or endorsement ended between the snapshot and CheckedAt.
	LapsedCount int
	// IsSuperseded is set if the genesis names later authorities than those behind the document.
	IsSuperseded bool

	chain  *trustChain
	shards []snapshot.Shard // only of a snapshot
	claims *Document        // as derived from the evidence
}

// Verify checks every claim of document. It uses neither the network nor the clock.
func Verify(genesis *epoch.Genesis, document *Document) (*Report, error) {
	report, err := verifyEvidence(genesis, document)
	if err == nil {
		err = compareClaims(document, report.claims)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrInvalid, err.Error()) // the cause must not pass for a malformed argument
	}
	return report, nil
}

type verifier struct {
	genesis  *epoch.Genesis
	document *Document
	topic    record.TopicID
}

func verifyEvidence(genesis *epoch.Genesis, document *Document) (report *Report, err error) {
	if document.Format != Format {
		return nil, fmt.Errorf("format=%.64q, expected %q", document.Format, Format)
	}
	if network := genesis.NetworkID().String(); document.Network != network {
		return nil, fmt.Errorf("network=%.64q, but the genesis file has network=%q", document.Network, network)
	}
	v := verifier{genesis: genesis, document: document}
	if v.topic, err = record.NewTopicID(document.Topic); err != nil {
		return nil, err
	}
	if len(document.TagEvidence) > 0 && document.Kind != KindSample {
		return nil, fmt.Errorf("tag_evidence is set in kind=%.64q, expected it only in a sample", document.Kind)
	}
	switch document.Kind {
	case KindReceipt:
		report, err = v.verifyReceipt()
	case KindSample, KindDraw:
		report, err = v.verifySelection()
	case KindSnapshot:
		report, err = v.verifySnapshot()
	default:
		err = fmt.Errorf("unknown kind=%.64q", document.Kind)
	}
	if err == nil {
		_, err = record.VerifyAll(genesis.NetworkID(), v.topic, report.Records)
	}
	return report, err
}

func (v *verifier) newReport(chain *trustChain, rules *Rules) *Report {
	shardCounts, population := chain.countProviders()
	return &Report{
		Population:   population,
		ShardCount:   len(shardCounts),
		SignerCount:  chain.Index.Certificate.Multisignature.Signers.Count(),
		IsSuperseded: v.genesis.IsSuperseded(&chain.Header.Header),
		chain:        chain,
		claims:       chain.deriveClaims(v.document.Kind, v.document.Topic, rules),
	}
}

func (v *verifier) verifyReceipt() (*Report, error) {
	var decoded evidence[snapshot.KeyProof]
	if err := codec.Decode(v.document.Evidence, &decoded); err != nil {
		return nil, err
	}
	header, cohort, err := decoded.Chain.resolveCohort(v.genesis)
	if err != nil {
		return nil, err
	}
	saved, err := (&snapshot.Receipt{Index: decoded.Chain.Index, Key: decoded.Body}).Verify(header, cohort)
	if err != nil {
		return nil, err
	}
	report := v.newReport(&decoded.Chain, nil)
	report.Records = []record.Record{saved}
	report.claims.Providers = []string{saved.Provider().String()}
	return report, nil
}

// decodeTopicEvidence verifies the chain and the rules of a document about a whole topic.
func decodeTopicEvidence[Element any](v *verifier) (*Report, []Element, error) {
	if v.document.Rules == nil {
		return nil, nil, errors.New("rules are missing")
	}
	if err := v.document.Rules.Validate(); err != nil {
		return nil, nil, err
	}
	var decoded evidence[[]Element]
	if err := codec.Decode(v.document.Evidence, &decoded); err != nil {
		return nil, nil, err
	}
	if err := decoded.Chain.verifyTopic(v.genesis, epoch.GetRootShard(v.topic)); err != nil {
		return nil, nil, err
	}
	return v.newReport(&decoded.Chain, v.document.Rules), decoded.Body, nil
}

func (v *verifier) verifySnapshot() (*Report, error) {
	report, contents, err := decodeTopicEvidence[snapshot.ShardDelta](v)
	if err != nil {
		return nil, err
	}
	entries := report.chain.Index.ListEntries()
	if len(contents) != len(entries) {
		return nil, fmt.Errorf("evidence has %d shards, expected %d", len(contents), len(entries))
	}
	for i, entry := range entries {
		shard, err := snapshot.Shard{}.ApplyDelta(&v.genesis.Parameters, contents[i])
		if err != nil {
			return nil, err
		}
		if shard.Root() != entry.Root || shard.Weight() != entry.Count {
			return nil, fmt.Errorf("the records of prefix=%q do not match the certified root", entry.Prefix)
		}
		report.shards = append(report.shards, shard)
		for rank := range shard.Weight() {
			report.Records = append(report.Records, shard.GetByRank(rank).Value.Record)
		}
	}
	return report, nil
}

// verifySelection repeats a sample or a draw on the opened records.
func (v *verifier) verifySelection() (*Report, error) {
	report, openings, err := decodeTopicEvidence[rankOpening](v)
	if err != nil {
		return nil, err
	}
	seed, checkedAt, err := v.resolveInputs(report.chain, report.claims)
	if err != nil {
		return nil, err
	}
	entries := report.chain.Index.ListEntries()
	getRecord, err := verifyOpenings(entries, openings)
	if err != nil {
		return nil, err
	}
	query := v.document.Rules.buildQuery(seed)
	query.Shards = entries
	if query.TagRanks, err = verifyTagEvidence(&report.chain.Index, v.document.TagEvidence, record.MaxTagCount+len(query.Filter.AnyTags)); err != nil {
		return nil, err
	}
	shardCounts, _ := report.chain.countProviders()
	lapses := &lapseCheck{header: &report.chain.Header.Header, entries: entries, filter: query.Filter, checkedAt: checkedAt.UnixMilli(), getRecord: getRecord}
	selections, missing := lapses.drawSample(query, shardCounts)
	// Stored samples exist for both values of UsesCertifiedCounts. The choice gives a seeker nothing, since it chose the seed.
	if v.document.Kind == KindSample && (lapses.err != nil || len(missing) > 0 || !slices.Equal(listProviderIDs(selections), slices.Concat(v.document.Providers, v.document.Reserves))) {
		query.UsesCertifiedCounts = false
		selections, missing = lapses.drawSample(query, shardCounts)
	}
	if report.LapsedCount = lapses.count; lapses.err != nil {
		return nil, lapses.err
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("the seed and the rules select %d records that the evidence lacks", len(missing))
	}
	for _, selection := range selections {
		report.Records = append(report.Records, selection.Record)
	}
	report.claims.setSelections(selections)
	return report, nil
}

// lapseCheck counts the records that a selection skips because of checkedAt, which nobody has signed.
type lapseCheck struct {
	header    *epoch.Header
	entries   []snapshot.ManifestEntry
	filter    sampling.Filter
	checkedAt int64
	getRecord sampling.RecordSource

	count int
	// err reports a record with which a seeker would have refused the sample as stale.
	err error
}

// drawSample draws query at c.checkedAt, and sets c.count and c.err from the records that this draw skips.
func (c *lapseCheck) drawSample(query sampling.Query, shardCounts []uint64) ([]sampling.Selection, []sampling.Position) {
	c.count, c.err = 0, nil
	sampler := sampling.NewSampler(query, shardCounts)
	selections, missing := sampler.Draw(c.checkedAt, c.getRecord, 0)
	for _, position := range sampler.ListSkipped() {
		c.examineRecord(position)
	}
	return selections, missing
}

// examineRecord updates c.count and c.err for the skipped record at position.
func (c *lapseCheck) examineRecord(position sampling.Position) {
	held, _ := c.getRecord(position)
	entry := &c.entries[position.Shard]
	if c.filter.HasLapsed(held, entry.Timestamp, c.checkedAt) {
		c.count++
	}
	// Seekers have applied this rule to leases since protocol version 2, and to endorsements since version 3.
	isChecked := c.header.ProtocolVersion >= epoch.Version3 || !c.header.IsVersion1() && !held.IsLive(c.checkedAt)
	if isChecked && c.filter.HasLapsed(held, entry.Timestamp+epoch.ReadHorizon, c.checkedAt) {
		c.err = fmt.Errorf("checked_at skips provider=%s, which was valid for more than %d ms after its shard's certificate", held.Provider(), epoch.ReadHorizon)
	}
}

// resolveInputs returns the seed and the lease time of a selection, and copies their sources to claims.
func (v *verifier) resolveInputs(chain *trustChain, claims *Document) (seed sampling.Seed, checkedAt time.Time, _ error) {
	claims.Seed = v.document.Seed
	if claims.Kind == KindDraw {
		return chain.deriveSeed(*claims.Rules, claims.Seed), claims.SnapshotTime, nil
	}
	claims.CheckedAt = v.document.CheckedAt
	if delay := claims.CheckedAt.Sub(claims.SnapshotTime); delay < -2*epoch.ClockAllowance*time.Millisecond || delay > MaxCheckDelay {
		return seed, checkedAt, fmt.Errorf("checked_at is %s after the snapshot, expected 0s to %s", delay, MaxCheckDelay)
	}
	decoded, err := hex.DecodeString(claims.Seed)
	if err != nil || len(decoded) != len(seed) {
		return seed, checkedAt, fmt.Errorf("seed=%.80q, expected %d bytes in hexadecimal", claims.Seed, len(seed))
	}
	return sampling.Seed(decoded), claims.CheckedAt, nil
}

func verifyTagEvidence(index *snapshot.IndexProof, encoded []byte, maxTagCount int) (tagRanks []snapshot.TagRanks, _ error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	if index.Certificate.Checkpoint.Version1 != nil {
		return nil, errors.New("tag_evidence is set, but a version 1 snapshot certifies no tags")
	}
	if err := codec.Decode(encoded, &tagRanks); err != nil {
		return nil, err
	}
	if len(tagRanks) > maxTagCount {
		return nil, fmt.Errorf("tag_evidence has %d tags, limit is %d", len(tagRanks), maxTagCount)
	}
	for i := range tagRanks {
		if err := tagRanks[i].Verify(index.ListEntries()); err != nil {
			return nil, err
		}
	}
	return tagRanks, nil
}

func verifyOpenings(entries []snapshot.ManifestEntry, openings []rankOpening) (sampling.RecordSource, error) {
	opened := map[sampling.Position]record.Record{}
	for _, opening := range openings {
		if opening.Shard < 0 || opening.Shard >= len(entries) {
			return nil, fmt.Errorf("evidence opens shard=%d of %d", opening.Shard, len(entries))
		}
		records, err := opening.Proof.Verify(entries[opening.Shard].Root, opening.Ranks)
		if err != nil {
			return nil, err
		}
		for i, rank := range opening.Ranks {
			opened[sampling.Position{Shard: opening.Shard, Rank: uint64(rank)}] = records[i]
		}
	}
	return func(position sampling.Position) (record.Record, bool) {
		held, found := opened[position]
		return held, found
	}, nil
}

func compareClaims(claimed, derived *Document) error {
	formatTime := func(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
	for _, field := range []struct {
		name             string
		claimed, derived any
	}{
		{"snapshot_time", formatTime(claimed.SnapshotTime), formatTime(derived.SnapshotTime)},
		{"checked_at", formatTime(claimed.CheckedAt), formatTime(derived.CheckedAt)},
		{"rules", claimed.Rules, derived.Rules},
		{"digest", claimed.Digest, derived.Digest},
		{"seed", claimed.Seed, derived.Seed},
		{"len(providers)", len(claimed.Providers), len(derived.Providers)},
		{"len(reserves)", len(claimed.Reserves), len(derived.Reserves)},
	} {
		if field.claimed != field.derived {
			return fmt.Errorf("%s=%.80q, but the evidence gives %v", field.name, fmt.Sprint(field.claimed), field.derived)
		}
	}
	return cmp.Or(compareIDs("providers", claimed.Providers, derived.Providers), compareIDs("reserves", claimed.Reserves, derived.Reserves))
}

// compareIDs compares two lists of equal length. name is their field.
func compareIDs(name string, claimed, derived []string) error {
	for i, id := range derived {
		if claimed[i] != id {
			return fmt.Errorf("%s[%d]=%.64q, but the evidence gives %s", name, i, claimed[i], id)
		}
	}
	return nil
}
