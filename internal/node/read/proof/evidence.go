package proof

import (
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
)

// trustChain links the summary of a shard, or the manifest of a topic, to the genesis.
type trustChain struct {
	_          struct{} `cbor:",toarray"`
	Header     epoch.SignedHeader
	Descriptor []byte // of the cohort that certified Index
	Index      snapshot.IndexProof
}

// rankOpening proves the records at some ranks of one leaf shard.
type rankOpening struct {
	_ struct{} `cbor:",toarray"`
	// Shard is an index into the chain's leaf shards.
	Shard int
	Ranks []uint32
	Proof snapshot.RankProof
}

// evidence is the CBOR content of Document.Evidence. Body is a snapshot.KeyProof in a receipt,
// []rankOpening in a sample or a draw, and one snapshot.ShardDelta per leaf shard in a snapshot.
type evidence[Body any] struct {
	_     struct{} `cbor:",toarray"`
	Chain trustChain
	Body  Body
}

func newDocument[Body any](kind Kind, topic string, chain *trustChain, rules *Rules, body Body) *Document {
	document := chain.deriveClaims(kind, topic, rules)
	document.Evidence = codec.Encode(evidence[Body]{Chain: *chain, Body: body})
	return document
}

// deriveClaims returns a document with the claims that follow from a and rules, which can be nil.
func (a *trustChain) deriveClaims(kind Kind, topic string, rules *Rules) *Document {
	network := a.Header.Header.Network
	document := &Document{
		Format:       Format,
		Kind:         kind,
		Network:      network.String(),
		Topic:        topic,
		SnapshotTime: time.UnixMilli(a.getSnapshotTime()).UTC(),
		Rules:        rules,
	}
	if rules != nil {
		document.Digest = a.computeDigest(rules)
	}
	return document
}

func (a *trustChain) computeDigest(rules *Rules) string {
	digest := codec.ComputeDigest("cohortnet/draw-commitment/1", a.Header.Header.Network[:], &a.Index.Certificate.Checkpoint, &a.Index.Summary, rules)
	return hex.EncodeToString(digest[:])
}

// resolveCohort verifies the header, and the descriptor of the cohort that the certificate names.
func (a *trustChain) resolveCohort(genesis *epoch.Genesis) (*epoch.Header, *epoch.Cohort, error) {
	header, err := genesis.VerifyHeader(&a.Header)
	if err == nil {
		err = genesis.CheckSuccession(header, a.Index.Certificate.Checkpoint.Timestamp)
	}
	if err != nil {
		return nil, nil, err
	}
	cohort, err := header.VerifyDescriptor(a.Index.Certificate.Checkpoint.Cohort.Index, a.Descriptor)
	return header, cohort, err
}

// verifyTopic checks that a is a complete, certified snapshot of root's topic.
func (a *trustChain) verifyTopic(genesis *epoch.Genesis, root epoch.ShardID) error {
	header, cohort, err := a.resolveCohort(genesis)
	if err != nil {
		return err
	}
	if err := a.Index.Verify(header, cohort, root); err != nil {
		return err
	}
	if !a.Index.Summary.HasHashes() {
		return errors.New("the manifest lacks its shards' hashes")
	}
	earliestRead := a.Index.Certificate.Checkpoint.Timestamp - 2*epoch.ClockAllowance
	if quality := snapshot.RateEntries(a.Index.ListEntries(), earliestRead); quality.UsableFraction < 1 {
		return fmt.Errorf("the snapshot is partial: fresh, complete shards cover %.1f%% of the topic", 100*quality.UsableFraction)
	}
	return nil
}

func (a *trustChain) getSnapshotTime() int64 {
	entries := a.Index.ListEntries()
	oldest := entries[0].Timestamp
	for _, entry := range entries {
		oldest = min(oldest, entry.Timestamp)
	}
	return oldest
}

func (a *trustChain) countProviders() (shardCounts []uint64, population uint64) {
	for _, entry := range a.Index.ListEntries() {
		shardCounts = append(shardCounts, uint64(entry.Count))
		population += uint64(entry.Count)
	}
	return shardCounts, population
}

// deriveSeed includes the digest, so that draws which share a public seed are independent.
// It omits rules.ReserveCount, so that more reserves extend a draw and reorder nothing.
func (a *trustChain) deriveSeed(rules Rules, publicSeed string) sampling.Seed {
	rules.ReserveCount = 0
	return codec.ComputeDigest("cohortnet/draw-seed/1", a.computeDigest(&rules), publicSeed)
}

// setSelections sets d.Providers and d.Reserves from the result of a draw.
func (d *Document) setSelections(selections []sampling.Selection) {
	members, reserves := sampling.SplitReserves(selections)
	if d.Providers, d.Reserves = listProviderIDs(members), nil; len(reserves) > 0 {
		d.Reserves = listProviderIDs(reserves)
	}
}

func listProviderIDs(selections []sampling.Selection) []string {
	ids := make([]string, len(selections))
	for i, selection := range selections {
		ids[i] = selection.Record.Provider().String()
	}
	return ids
}
