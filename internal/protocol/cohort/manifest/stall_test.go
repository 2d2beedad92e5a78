package manifest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/testing/fixture"
)

const (
	stallsAt = startsAt + 3*slotInterval
	// staleAt is a time at which the stalled shards have been stale for several slots.
	staleAt = stallsAt + 2*epoch.MaxSnapshotAge
)

// startStalledNetwork returns a network in which the root cohort, of peers 0 to 3, continues, and the other cohort stalls at stallsAt.
func startStalledNetwork(t *testing.T, peers []fixture.Peer) *testNetwork {
	n := newTestNetwork(t, peers)
	n.Delay = 150
	n.addGeneration(startsAt, listSplits(1), peers[:4], peers[4:8])
	n.RunUntil(stallsAt + n.getCertificateDelay() - n.Delay)
	stalled := n.cohorts[1]
	last := n.certifyState(stalled, stallsAt-slotInterval)
	reporters, deadlines := stalled.reporters, make([]int64, len(stalled.reporters))
	stalled.reporters = nil
	n.AdvancePeer = func(index int) {
		if seat := index - 4; seat >= 0 && seat < len(reporters) && n.Now >= deadlines[seat] {
			deadlines[seat] = reporters[seat].SendReports(func(shard epoch.ShardID, _ int64) *snapshot.IndexProof { return stalled.state.Prove(last, shard) })
		}
		n.advancePeer(index)
	}
	return n
}

// requireWidth fails unless the peer at index serves a recent manifest of root that reports expectedWidth.
func (n *testNetwork) requireWidth(index int, root *testCohort, expectedWidth int) {
	n.t.Helper()
	proof := n.certifiers[index][root.id].View().GetIndexProof(topic, n.Now)
	if proof == nil || n.Now-proof.Certificate.Checkpoint.Timestamp > epoch.MaxSnapshotAge {
		n.t.Fatalf("time=%d: no recent manifest", n.Now-startsAt)
	}
	if width := snapshot.ComputeReportedWidth(proof.ListEntries()); width != expectedWidth {
		n.t.Fatalf("time=%d: reportedWidth=%d, expected %d", n.Now-startsAt, width, expectedWidth)
	}
}

func TestManifestKeepsAStalledShard(t *testing.T) {
	n := startStalledNetwork(t, fixture.NewPeers(8))
	n.IsBlocked = func(sender, _ int, _ *message.HostRequest) bool { return sender >= 4 }
	n.RunUntil(staleAt)
	n.requireWidth(3, n.cohorts[0], snapshot.RootWidth)
}

func TestCoordinatorKeepsAReportForOneLongestLease(t *testing.T) {
	n := startStalledNetwork(t, fixture.NewPeers(8))
	pool, expiresAt := n.certifiers[0][n.cohorts[0].id].reports, stallsAt-slotInterval+epoch.DefaultParameters().MaxLease
	n.Peers[0].Now = expiresAt
	if reportCount := len(pool.selectReports()); reportCount != 4 {
		t.Errorf("reportCount=%d at the end of the longest lease, expected 4", reportCount)
	}
	n.Peers[0].Now++
	if reportCount := len(pool.selectReports()); reportCount != 0 {
		t.Errorf("reportCount=%d after the longest lease, expected 0", reportCount)
	}
}

// The successor of the stalled cohort never certifies, and the new root cohort misses the first reports.
func TestNewRootCohortGetsTheStalledShards(t *testing.T) {
	const activatesAt = startsAt + 15*slotInterval
	peers := fixture.NewPeers(16)
	n := startStalledNetwork(t, peers)
	n.addGeneration(activatesAt, listSplits(1), peers[8:12], peers[12:])
	n.cohorts[3].reporters = nil
	n.IsBlocked = func(sender, _ int, _ *message.HostRequest) bool {
		return sender/4 == 1 && n.Now < activatesAt+slotInterval
	}
	n.RunUntil(activatesAt + 8*slotInterval)
	n.requireWidth(11, n.cohorts[2], snapshot.RootWidth)
}

// directoryWithoutCohort lacks the descriptor of one cohort.
type directoryWithoutCohort struct {
	local.Directory
	missing epoch.CohortID
}

func (d directoryWithoutCohort) FindCohort(id epoch.CohortID) *epoch.Cohort {
	if id == d.missing {
		return nil
	}
	return d.Directory.FindCohort(id)
}

func TestUnverifiableStaleReportDoesNotStopManifests(t *testing.T) {
	n := startStalledNetwork(t, fixture.NewPeers(8))
	n.IsBlocked = func(sender, _ int, _ *message.HostRequest) bool { return sender >= 4 }
	for _, peer := range n.Peers[2:4] {
		peer.Directory = directoryWithoutCohort{peer.Directory, n.cohorts[1].id}
	}
	for n.RunUntil(staleAt); n.Now < staleAt+10*slotInterval; n.RunUntil(n.Now + slotInterval) {
		n.requireWidth(3, n.cohorts[0], snapshot.RootWidth/2)
	}
}

// Seat 0 leads every slot with a manifest of the fresh shards alone.
func TestBackupRestoresTheShardsThatALiarOmits(t *testing.T) {
	n := startStalledNetwork(t, fixture.NewPeers(8))
	liar, advancePeer := n.certifiers[0][n.cohorts[0].id].coordinator, n.AdvancePeer
	n.AdvancePeer = func(index int) {
		timestamp := n.Now - n.Now%slotInterval
		for seat := range 4 {
			c := n.certifiers[seat][n.cohorts[0].id].coordinator
			c.plans = slices.DeleteFunc(c.plans, func(plan *slotPlan) bool { return plan.rank == 0 || c == liar })
		}
		if index == 0 && n.Now == timestamp+n.getCertificateDelay()+2*n.Delay {
			reports := slices.DeleteFunc(liar.reports.selectReports(), func(report snapshot.IndexProof) bool {
				return report.Certificate.Checkpoint.Timestamp < n.Now-epoch.MaxSnapshotAge
			})
			proposed, _ := liar.reports.buildIndex(reports)
			liar.turns = append(liar.turns, startTurn(liar.seat, timestamp, reports, proposed))
		}
		advancePeer(index)
	}
	for n.RunUntil(staleAt); n.Now < staleAt+10*slotInterval; n.RunUntil(n.Now + slotInterval/2) {
		n.requireWidth(3, n.cohorts[0], snapshot.RootWidth)
	}
}

// After an honest manifest, only liars certify: each lists one stale shard.
func TestViewKeepsTheBestManifestWhateverItsAge(t *testing.T) {
	const slotCount = 100
	view, random := &View{topics: []record.TopicID{topic}, defaultLease: epoch.DefaultParameters().DefaultLease}, rand.New(rand.NewPCG(1, 2))
	for slot := range int64(slotCount) {
		var entries []snapshot.ManifestEntry
		listed := random.IntN(4)
		for i, prefix := range epoch.RootPrefix.Children() {
			entries = append(entries, snapshot.ManifestEntry{Prefix: prefix, Incomplete: true})
			if slot == 0 || i == listed {
				entries[i] = snapshot.ManifestEntry{Prefix: prefix, Timestamp: startsAt}
			}
		}
		view = view.addCertified(certifiedIndex{
			certificate: &snapshot.Certificate{Checkpoint: snapshot.Checkpoint{Timestamp: startsAt + slot*slotInterval}},
			index:       snapshot.State{}.SetManifest(topic, entries), isValid: func() bool { return true },
		})
	}
	proof := view.GetIndexProof(topic, startsAt+slotCount*slotInterval)
	if proof.Certificate.Checkpoint.Timestamp != startsAt || len(view.certified) > slotCount/4 {
		t.Errorf("timestamp=%d, retainedCount=%d, expected the first manifest and few others", proof.Certificate.Checkpoint.Timestamp, len(view.certified))
	}
}

// A late header shows that the stalled cohort had been replaced before its last report, and its successor never certifies.
func TestReportOfAnEndedCohortFailsNoProposal(t *testing.T) {
	peers := fixture.NewPeers(12)
	n := startStalledNetwork(t, peers)
	n.IsBlocked = func(sender, _ int, _ *message.HostRequest) bool { return sender >= 4 }
	root := n.cohorts[0].id
	late := n.directory.AddGeneration(stallsAt-slotInterval, expiresAt, listSplits(1), peers[:4], peers[8:])
	late.Cohorts[root.Index] = n.directory.FindHeader(root.Generation).Cohorts[root.Index]
	for n.RunUntil(staleAt - staleAt%slotInterval); n.Now < staleAt+10*slotInterval; n.RunUntil(n.Now + slotInterval) {
		proof := n.certifiers[3][root].View().GetIndexProof(topic, n.Now)
		if age := n.Now - proof.Certificate.Checkpoint.Timestamp; age > slotInterval {
			t.Fatalf("time=%d: manifestAge=%d ms, expected a manifest in every slot", n.Now-startsAt, age)
		}
	}
}
