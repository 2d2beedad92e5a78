package proof

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"example.com/cohortnet/internal/codec"
	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/record"
	"example.com/cohortnet/internal/sampling"
	"example.com/cohortnet/internal/snapshot"
)

// NewReceipt returns the receipt for the record of provider that key proves under anchor.
func NewReceipt(topic string, anchor *Anchor, key snapshot.KeyProof, provider record.PublicKey) *Document {
	document := newDocument(KindReceipt, topic, anchor, nil, key)
	document.Providers = []string{provider.String()}
	return document
}

// NewSample returns the proof that query selects providerIDs when leases are judged at checkedAt.
// openings must cover every record that the selection examines, rejected ones included.
func NewSample(topic string, anchor *Anchor, query sampling.Query, checkedAt int64, openings []Opening, providerIDs []string) *Document {
	document := newDocument(KindSample, topic, anchor, &Rules{Count: query.Count, Filter: query.Filter}, openings)
	document.Seed = hex.EncodeToString(query.Seed[:])
	document.CheckedAt = time.UnixMilli(checkedAt).UTC()
	document.Providers = providerIDs
	return document
}

// NewSnapshot returns the snapshot with the given leaf shards of anchor, committed to rules.
func NewSnapshot(topic string, anchor *Anchor, rules Rules, shards []snapshot.Shard) *Document {
	contents := make([]snapshot.ShardDelta, len(shards))
	for i, shard := range shards {
		contents[i] = shard.ComputeDelta(snapshot.Shard{}, false)
	}
	return newDocument(KindSnapshot, topic, anchor, &rules, contents)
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
	shardCounts, _ := report.anchor.countProviders()
	query := source.Rules.buildQuery(deriveSeed(source.Digest, publicSeed))
	selections, _ := sampling.Draw(query, shardCounts, report.anchor.getSnapshotTime(), func(position sampling.Position) (record.Record, bool) {
		examinedRanks[position.Shard] = append(examinedRanks[position.Shard], uint32(position.Rank))
		return shards[position.Shard].GetByRank(uint32(position.Rank)).Value.Record, true
	})
	openings, err := openRanks(shards, examinedRanks)
	if err != nil {
		return nil, err
	}
	document := newDocument(KindDraw, source.Topic, report.anchor, source.Rules, openings)
	document.Seed = publicSeed
	document.Providers = listProviderIDs(selections)
	return document, nil
}

func openRanks(shards []snapshot.Shard, ranksByShard [][]uint32) (openings []Opening, _ error) {
	for index, ranks := range ranksByShard {
		if len(ranks) == 0 {
			continue
		}
		slices.Sort(ranks)
		rankProof, err := shards[index].ProveRanks(ranks)
		if err != nil {
			return nil, err
		}
		openings = append(openings, Opening{Shard: index, Ranks: ranks, Proof: rankProof})
	}
	return openings, nil
}
