package readnet

import (
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// CertifyUnheldManifest returns a current, valid manifest with the counts of entries, whose shard roots no server holds.
func (n *Network) CertifyUnheldManifest(entries []snapshot.ManifestEntry) *snapshot.IndexProof {
	now := time.Now().UnixMilli()
	header, manifest := n.directory.GetActiveHeader(now), slices.Clone(entries)
	for index := range manifest {
		manifest[index].Timestamp = now
		manifest[index].Root[0] ^= 1
	}
	state := snapshot.State{}.SetManifestUnder(header, n.Topic, manifest)
	checkpoint := snapshot.NewCheckpoint(header, resolver.FindRootCohort(header, n.Topic), now, state.Root())
	return state.Prove(n.signCheckpoint(checkpoint), epoch.GetRootShard(n.Topic))
}
