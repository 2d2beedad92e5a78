package server

import (
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

// countingSource counts the calls of GetShard, each of which precedes the build of a tag index.
type countingSource struct {
	Source
	shards    map[merkle.Hash]snapshot.Shard
	callCount int
}

func (s *countingSource) GetShard(_ epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	s.callCount++
	shard, found := s.shards[root]
	return shard, found
}

func TestTagIndexesOutlastInvalidRequestsAndAlternatingVersions(t *testing.T) {
	parameters, topic := epoch.DefaultParameters(), record.TopicID{1}
	scope := snapshot.Scope{Parameters: &parameters, Header: &epoch.Header{Layout: epoch.Layout{CohortCount: 1}}}
	source := &countingSource{shards: map[merkle.Hash]snapshot.Shard{}}
	versions := []message.TaggedShard{{Prefix: epoch.RootPrefix, TagRoot: merkle.Hash{1}}}
	for _, tag := range []string{"gpu", "cpu"} {
		signed, err := record.Sign(fixture.DeriveKey("provider", 0), record.Content{Topic: topic, ExpiresAt: parameters.MinLease, Tags: []string{tag}})
		if err != nil {
			t.Fatal(err)
		}
		shard := snapshot.State{}.Merge(scope, []snapshot.Entry{{Record: signed}}, 0).GetShard(epoch.GetRootShard(topic))
		source.shards[shard.Root()] = shard
		versions = append(versions, message.TaggedShard{Prefix: epoch.RootPrefix, Root: shard.Root(), TagRoot: shard.BuildTagIndex().Root()})
	}
	service := &Service{config: Config{Member: source}, tagIndexes: newTagIndexCache()}
	for range 5 {
		for index, version := range versions {
			_, err := service.handleFetchTag(t.Context(), netip.AddrPort{}, &message.FetchTagRequest{Topic: topic, Shards: []message.TaggedShard{version}})
			if isValid := index > 0; isValid != (err == nil) {
				t.Fatalf("isValid=%t, err=%v", isValid, err)
			}
		}
	}
	if source.callCount != len(source.shards) {
		t.Errorf("buildCount=%d, expected %d", source.callCount, len(source.shards))
	}
}
