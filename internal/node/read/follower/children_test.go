package follower

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/fetch"
)

// Anyone can send this request, and is charged rpc.FetchBundle.Cost for it.
func BenchmarkAttachPagesForUnknownBases(b *testing.B) {
	const shardCount, versionCount = 256, 12
	pin := &fetch.Pin{Header: (&epoch.Header{ProtocolVersion: epoch.Version4}).View()}
	for index := range epoch.Prefix(shardCount) {
		pin.Shards = append(pin.Shards, snapshot.ManifestEntry{Prefix: shardCount + index, Timestamp: 1})
	}
	f := &Follower{versions: slices.Repeat([]*Version{newVersion(pin, nil)}, versionCount)}
	next := newAnnouncement(pin, f.versions[0].bases)
	request := &message.BundleRequest{BaseRoots: slices.Repeat([]merkle.Hash{{1}}, shardCount)}
	for b.Loop() {
		f.attachPages(&message.BundleResponse{}, next, request)
	}
}
