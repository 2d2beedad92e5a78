package message

import (
	"errors"
	"runtime"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// A shard table of unreported shards takes one byte for each entry, and a proposal is compressed.
func TestProposalOfManifestsIsRejectedInBoundedMemory(t *testing.T) {
	const maxLength, maxExpansion = 512_000, 16
	manifest := make([]snapshot.ManifestEntry, snapshot.RootWidth)
	for i := range manifest {
		manifest[i] = snapshot.ManifestEntry{Prefix: epoch.Prefix(snapshot.RootWidth + i), Incomplete: true}
	}
	report := snapshot.IndexProof{Summary: snapshot.State{}.SetCompactManifest(record.TopicID{}, manifest).GetSummary(epoch.GetRootShard(record.TopicID{}))}
	proposal := NewManifestProposal(slices.Repeat([]snapshot.IndexProof{report}, maxLength/len(codec.Encode(&report))-1))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := proposal.DecodeReports(maxLength)
	runtime.ReadMemStats(&after)
	if allocatedLength := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, codec.ErrMalformed) || allocatedLength > maxExpansion*maxLength {
		t.Errorf("proposalLength=%d: err=%v, allocatedLength=%d", proposal.Length(), err, allocatedLength)
	}
}
