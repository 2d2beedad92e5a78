package proof

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/registration"
	"example.com/cohortnet/internal/protocol/sampling"
)

// NewReceipt returns the document of a saved write.
func NewReceipt(topic string, saved *registration.Confirmation) *Document {
	chain := &trustChain{Header: *saved.Header, Descriptor: codec.Encode(&saved.Cohort.Descriptor), Index: saved.Receipt.Index}
	return buildReceipt(topic, chain, saved.Receipt.Key, saved.Record.Provider())
}

// NewSample returns the proof of a complete sample that has a transcript.
func NewSample(topic string, sample *seeker.Result) *Document {
	transcript := sample.Transcript
	openings := make([]rankOpening, len(transcript.Proofs))
	for i, shard := range transcript.Proofs {
		openings[i] = rankOpening{Shard: shard.Shard, Ranks: shard.Ranks, Proof: shard.Proof}
	}
	listIDs := func(providers []seeker.Provider) (ids []string) {
		for _, provider := range providers {
			ids = append(ids, provider.Record.Provider().String())
		}
		return ids
	}
	document := buildSample(topic, newChain(transcript.Pin), transcript.Query, transcript.CheckedAt, openings, listIDs(sample.Providers))
	document.Reserves = listIDs(sample.Reserves)
	if tagRanks := transcript.Query.TagRanks; len(tagRanks) > 0 {
		document.TagEvidence = codec.Encode(tagRanks)
	}
	return document
}

// NewSnapshot returns the document of a downloaded topic, committed to valid rules.
func NewSnapshot(topic string, downloaded *seeker.Snapshot, rules Rules) *Document {
	return buildSnapshot(topic, newChain(downloaded.Pin), rules, downloaded.Shards)
}

func newChain(pin *seeker.Pin) *trustChain {
	return &trustChain{Header: *pin.SignedHeader, Descriptor: pin.Descriptor, Index: *pin.Proof}
}

func buildReceipt(topic string, chain *trustChain, key snapshot.KeyProof, provider record.PublicKey) *Document {
	document := newDocument(KindReceipt, topic, chain, nil, key)
	document.Providers = []string{provider.String()}
	return document
}

func buildSample(topic string, chain *trustChain, query sampling.Query, checkedAt int64, openings []rankOpening, providerIDs []string) *Document {
	document := newDocument(KindSample, topic, chain, &Rules{Count: query.Count, Options: query.Options, Filter: query.Filter}, openings)
	document.Seed = hex.EncodeToString(query.Seed[:])
	document.CheckedAt = time.UnixMilli(checkedAt).UTC()
	document.Providers = providerIDs
	return document
}

func buildSnapshot(topic string, chain *trustChain, rules Rules, shards []snapshot.Shard) *Document {
	contents := make([]snapshot.ShardDelta, len(shards))
	for i, shard := range shards {
		contents[i] = shard.ComputeDelta(snapshot.Shard{})
	}
	return newDocument(KindSnapshot, topic, chain, &rules, contents)
}

// Draw selects providers from a snapshot document with publicSeed, and returns the proof of that draw.
func Draw(genesis *epoch.Genesis, source *Document, publicSeed string) (*Document, error) {
	if source.Kind != KindSnapshot {
		return nil, fmt.Errorf("%w: document has kind=%.64q, expected %q", codec.ErrMalformed, source.Kind, KindSnapshot)
	}
	if publicSeed == "" || !utf8.ValidString(publicSeed) {
		return nil, fmt.Errorf("%w: seed=%.64q, expected non-empty UTF-8 text", codec.ErrMalformed, publicSeed)
	}
	report, err := Verify(genesis, source)
	if err != nil {
		return nil, err
	}
	shards := report.shards
	examinedRanks := make([][]uint32, len(shards))
	shardCounts, _ := report.chain.countProviders()
	query := source.Rules.buildQuery(report.chain.deriveSeed(*source.Rules, publicSeed))
	query.Shards = report.chain.Index.ListEntries()
	selections, _ := sampling.Draw(query, shardCounts, report.chain.getSnapshotTime(), func(position sampling.Position) (record.Record, bool) {
		examinedRanks[position.Shard] = append(examinedRanks[position.Shard], uint32(position.Rank))
		return shards[position.Shard].GetByRank(uint32(position.Rank)).Value.Record, true
	})
	openings, err := openRanks(shards, examinedRanks)
	if err != nil {
		return nil, err
	}
	document := newDocument(KindDraw, source.Topic, report.chain, source.Rules, openings)
	document.Seed = publicSeed
	document.setSelections(selections)
	return document, nil
}

func openRanks(shards []snapshot.Shard, ranksByShard [][]uint32) (openings []rankOpening, _ error) {
	for index, ranks := range ranksByShard {
		if len(ranks) == 0 {
			continue
		}
		slices.Sort(ranks)
		ranks = slices.Compact(ranks)
		rankProof, err := shards[index].ProveRanks(ranks)
		if err != nil {
			return nil, err
		}
		openings = append(openings, rankOpening{Shard: index, Ranks: ranks, Proof: rankProof})
	}
	return openings, nil
}
