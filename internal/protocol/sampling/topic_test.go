package sampling

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

// drawnAt is the time of the draws from a testTopic.
const drawnAt = certifiedAt + 1_000

// testProvider describes a record. The reference implementation reads only this description.
type testProvider struct {
	capacity    uint64
	tags        []string
	isReachable bool
	// operators holds the name in each endorsement by the first issuer, which is empty in an unnamed one.
	operators []string
	// editContent, unless it is nil, is applied before signing.
	editContent func(provider record.PublicKey, content *record.Content)
}

func getIssuer(index int) record.PublicKey {
	return record.GetPublicKey(fixture.DeriveKey("issuer", index))
}

func endorse(issuerIndex int, provider record.PublicKey, operator string, expiresAt int64) record.Endorsement {
	issuerKey := fixture.DeriveKey("issuer", issuerIndex)
	if operator == "" {
		return record.Endorse(issuerKey, record.NetworkID{}, provider, expiresAt)
	}
	endorsement, _ := record.EndorseOperator(issuerKey, record.NetworkID{}, provider, expiresAt, operator)
	return endorsement
}

// testTopic has four shards. The provider at index i has rank i/4 in shard i%4.
type testTopic struct {
	providers   []testProvider
	records     []record.Record
	shardCounts []uint64
	shards      []snapshot.ManifestEntry
	// endorsements is the cache that all draws from the topic share.
	endorsements map[[32]byte][]record.Endorsement
}

func newTestTopic(tb testing.TB, providers []testProvider) *testTopic {
	topic := &testTopic{providers: providers, shardCounts: make([]uint64, 4), endorsements: map[[32]byte][]record.Endorsement{}}
	for index, provider := range providers {
		key := fixture.DeriveKey("provider", index)
		content := record.Content{
			IssuedAt: certifiedAt, ChangedAt: certifiedAt, ExpiresAt: certifiedAt + longestLease, Capacity: provider.capacity, Tags: provider.tags,
			Addresses: []string{"/ip4/192.0.2.1/udp/1"}, Flags: record.FlagDefaultAddress,
		}
		if provider.isReachable {
			content.Flags |= record.FlagReachable
		}
		for _, operator := range provider.operators {
			content.Endorsements = append(content.Endorsements, endorse(0, record.GetPublicKey(key), operator, content.ExpiresAt))
		}
		if provider.editContent != nil {
			provider.editContent(record.GetPublicKey(key), &content)
		}
		signed, err := record.Sign(key, content)
		if err != nil {
			tb.Fatal(err)
		}
		topic.records = append(topic.records, signed)
		topic.shardCounts[index%4]++
	}
	for shard, prefix := range epoch.RootPrefix.Children() {
		topic.shards = append(topic.shards, snapshot.ManifestEntry{Prefix: prefix, Count: uint32(topic.shardCounts[shard]), Timestamp: certifiedAt})
	}
	return topic
}

// listRandomProviders returns count providers with uneven capacities, of which some have no operator and some two.
func listRandomProviders(count int) []testProvider {
	random, providers := rand.New(rand.NewPCG(1, 2)), make([]testProvider, count)
	for i := range providers {
		providers[i] = testProvider{capacity: random.Uint64N(4) << random.IntN(5), tags: []string{fmt.Sprint(random.IntN(4))}, isReachable: random.IntN(4) > 0}
		for range []int{0, 1, 1, 1, 1, 2}[random.IntN(6)] {
			providers[i].operators = append(providers[i].operators, fmt.Sprint("operator-", random.IntN(1+random.IntN(count/4))))
		}
	}
	return providers
}

func getIndex(position Position) int { return int(position.Rank)*4 + position.Shard }

func (c *testTopic) getRecord(position Position) (record.Record, bool) {
	return c.records[getIndex(position)], true
}

// completeQuery returns query with the seed of trial, as a seeker would run it on the topic.
func (c *testTopic) completeQuery(query Query, trial int) Query {
	query.Seed, query.Shards, query.Filter.endorsements = deriveSeed(trial), c.shards, c.endorsements
	return query
}

// drawIndexes returns the members and the reserves of query for the seed of trial.
func (c *testTopic) drawIndexes(query Query, trial int, getRecord RecordSource) (members, reserves []int) {
	selections, _ := Draw(c.completeQuery(query, trial), c.shardCounts, drawnAt, getRecord)
	return splitIndexes(selections)
}

func splitIndexes(selections []Selection) (members, reserves []int) {
	for _, selection := range selections {
		if selection.IsReserve {
			reserves = append(reserves, getIndex(selection.Position))
		} else {
			members = append(members, getIndex(selection.Position))
		}
	}
	return members, reserves
}

// listTagRanks returns the ranks of tags in the shards for which isProven returns true.
func (c *testTopic) listTagRanks(tags []string, isProven func() bool) (tagRanks []snapshot.TagRanks) {
	for _, tag := range tags {
		ranks := snapshot.TagRanks{Tag: tag, Shards: make([]snapshot.TagProof, 4)}
		for shard, shardCount := range c.shardCounts {
			if !isProven() {
				continue
			}
			ranks.Shards[shard] = snapshot.TagProof{Path: []byte{0}, Ranks: certificate.NewBitmap(int(shardCount))}
			for rank := range shardCount {
				if slices.Contains(c.providers[getIndex(Position{shard, rank})].tags, tag) {
					ranks.Shards[shard].Ranks.Add(int(rank))
				}
			}
		}
		tagRanks = append(tagRanks, ranks)
	}
	return tagRanks
}

// listOptionQueries returns a query for each option, and one with all of them.
func listOptionQueries(count int) map[string]Query {
	issuers := []record.PublicKey{getIssuer(0)}
	return map[string]Query{
		"reserve_count":    {Count: count, Options: Options{ReserveCount: 1}},
		"any_tag":          {Count: count, Filter: Filter{AnyTags: []string{"0", "1", "absent"}}},
		"reachable":        {Count: count, Filter: Filter{Reachable: true}},
		"weight_cap":       {Count: count, Options: Options{WeightCap: 8}},
		"largest cap":      {Count: count, Options: Options{WeightCap: 1<<64 - 1}},
		"max_per_operator": {Count: count, Options: Options{MaxPerOperator: 1}, Filter: Filter{Issuers: issuers}},
		"all": {
			Count: count, Options: Options{ReserveCount: 1, WeightCap: 8, MaxPerOperator: 2},
			Filter: Filter{AnyTags: []string{"0", "1", "2"}, Reachable: true, Issuers: issuers},
		},
	}
}
