package proof

import (
	"encoding/json"
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
)

const (
	topicName     = "verify-proofs"
	providerCount = 60
	certifiedAt   = 1_700_000_000_000
	shortLease    = 30_000 // of the providers with an even index
	longLease     = 300_000
)

// certifiedTopic is a topic in four shards, certified by one cohort of four members.
type certifiedTopic struct {
	genesis     *epoch.Genesis
	header      epoch.SignedHeader
	descriptor  []byte
	certificate snapshot.Certificate
	state       snapshot.State
	root        epoch.ShardID
	entries     []snapshot.Entry
	shards      []snapshot.Shard
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// certifyTopic applies editManifest, unless it is nil, before the cohort signs.
func certifyTopic(tb testing.TB, networkName string, editManifest func([]snapshot.ManifestEntry)) *certifiedTopic {
	return certifyProviders(tb, networkName, fixture.NewPeers(4), providerCount, editManifest)
}

// certifyProviders is certifyTopic for any four members and any number of providers.
func certifyProviders(tb testing.TB, networkName string, members []fixture.Peer, providerCount int,
	editManifest func([]snapshot.ManifestEntry), editContents ...func(int, *record.Content),
) *certifiedTopic {
	directory := fixture.NewDirectory()
	topic := &certifiedTopic{root: epoch.GetRootShard(must(record.NewTopicID(topicName))), genesis: &epoch.Genesis{
		Version:     epoch.GenesisVersion,
		Name:        networkName,
		Authorities: []epoch.Authority{{Key: record.GetPublicKey(directory.Key), Address: netip.MustParseAddrPort("127.0.0.1:1")}},
		Parameters:  epoch.DefaultParameters(),
	}}
	if err := topic.genesis.Finalize(); err != nil {
		tb.Fatal(err)
	}
	directory.Network = topic.genesis.NetworkID()
	header := directory.AddGeneration(0, 2*certifiedAt, []epoch.ShardID{topic.root}, members)
	topic.header = epoch.SignedHeader{Header: *header, Signatures: []epoch.AuthoritySignature{epoch.SignAsAuthority(0, directory.Key, header.ComputeDigest())}}
	cohortID := epoch.CohortID{Generation: header.Generation}
	topic.descriptor = codec.Encode(directory.FindCohort(cohortID).Descriptor)

	for index := range providerCount {
		topic.entries = append(topic.entries, directory.NewEntry(index, topic.root.Topic, certifiedAt, []int64{shortLease, longLease}[index%2], editContents...))
	}
	topic.entries = append(topic.entries, directory.NewEntry(providerCount, topic.root.Topic, certifiedAt, 0))
	topic.state = topic.state.Merge(snapshot.Scope{Parameters: &topic.genesis.Parameters, Header: header}, topic.entries, certifiedAt)
	var manifest []snapshot.ManifestEntry
	for _, id := range header.Layout.ListLeaves(topic.root.Topic) {
		shard := topic.state.GetShard(id)
		topic.shards = append(topic.shards, shard)
		manifest = append(manifest, snapshot.ManifestEntry{Prefix: id.Prefix, Cohort: cohortID, Root: shard.Root(), Count: shard.Weight(), Timestamp: certifiedAt})
	}
	if editManifest != nil {
		editManifest(manifest)
	}
	topic.state = topic.state.SetManifestUnder(header, topic.root.Topic, manifest)

	topic.certificate.Checkpoint = snapshot.NewCheckpoint(header, cohortID.Index, certifiedAt, topic.state.Root())
	digest := topic.certificate.Checkpoint.ComputeDigest(header.Network)
	collector := certificate.NewCollector(directory.FindCohort(cohortID).Keys, digest[:])
	for seat, member := range members[:3] {
		collector.Add(seat, member.SeatKey.Sign(digest[:]))
	}
	topic.certificate.Multisignature, _ = collector.Aggregate()
	return topic
}

func (c *certifiedTopic) buildChain(shard epoch.ShardID) *trustChain {
	return &trustChain{Header: c.header, Descriptor: c.descriptor, Index: *c.state.Prove(&c.certificate, shard)}
}

func (c *certifiedTopic) buildReceipt(index int) *Document {
	position := c.entries[index].ComputePosition()
	shard := c.header.Header.Layout.FindShard(c.root.Topic, position)
	return buildReceipt(topicName, c.buildChain(shard), c.state.GetShard(shard).ProveKey(position), c.entries[index].Record.Provider())
}

func (c *certifiedTopic) buildSnapshot(rules Rules) *Document {
	return buildSnapshot(topicName, c.buildChain(c.root), rules, c.shards)
}

// buildSample opens every record, so that an altered claim never fails merely for lack of evidence.
func (c *certifiedTopic) buildSample(checkedAt int64) *Document {
	chain, query := c.buildChain(c.root), sampling.Query{Seed: sampling.Seed{7}, Count: 10}
	shardCounts, _ := chain.countProviders()
	selections, _ := sampling.Draw(query, shardCounts, checkedAt, func(position sampling.Position) (record.Record, bool) {
		return c.shards[position.Shard].GetByRank(uint32(position.Rank)).Value.Record, true
	})
	allRanks := make([][]uint32, len(c.shards))
	for index, shard := range c.shards {
		for rank := range shard.Weight() {
			allRanks[index] = append(allRanks[index], rank)
		}
	}
	return buildSample(topicName, chain, query, checkedAt, must(openRanks(c.shards, allRanks)), listProviderIDs(selections))
}

func (c *certifiedTopic) buildDocuments() []*Document {
	source := c.buildSnapshot(Rules{Count: 10})
	return []*Document{c.buildReceipt(0), c.buildSample(certifiedAt + 1), source, must(Draw(c.genesis, source, "round 1"))}
}

// copyThroughJSON returns document as a third party would read it from a file.
func copyThroughJSON(document *Document) *Document { return must(Parse(must(json.Marshal(document)))) }
