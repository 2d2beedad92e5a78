package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func getTestTopic() record.TopicID { return record.TopicID{1} }

// certifyState returns the test topic's proof under a certificate of its root cohort in the latest generation.
func (c *chain) certifyState(state snapshot.State) snapshot.IndexProof {
	header, root := c.GetLatestHeader(), epoch.GetRootShard(getTestTopic())
	cohort := c.getCohort(header, header.Layout.FindCohort(root))
	checkpoint := snapshot.Checkpoint{
		Cohort:    epoch.CohortID{Generation: header.Generation, Index: cohort.Index},
		Timestamp: max(c.now, header.ActivatesAt), Root: state.Root(), RecordCount: state.RecordCount(),
	}
	digest := checkpoint.ComputeDigest(header.Network)
	collector := certificate.NewCollector(cohort.Keys, digest[:])
	for seat, member := range cohort.Members {
		collector.Add(seat, deriveSeatKey(member.IdentityKey).Sign(digest[:]))
	}
	multisignature, _ := collector.Aggregate()
	return *state.Prove(&snapshot.Certificate{Checkpoint: checkpoint, Multisignature: multisignature}, root)
}

func (c *chain) certifyUnsplitTopic(recordCount int) snapshot.IndexProof {
	var entries []snapshot.Entry
	for provider := range recordCount {
		entries = append(entries, fixture.NewDirectory().NewEntry(provider, getTestTopic(), c.now, c.genesis.Parameters.MaxLease))
	}
	return c.certifyState(snapshot.State{}.Merge(snapshot.Scope{Parameters: &c.genesis.Parameters, Header: c.GetLatestHeader()}, entries, c.now))
}

// certifyManifest gives the leaves counts in order, and the last count to all further leaves.
func (c *chain) certifyManifest(isIncomplete bool, counts ...uint32) snapshot.IndexProof {
	var manifest []snapshot.ManifestEntry
	for i, leaf := range c.GetLatestHeader().Layout.ListLeaves(getTestTopic()) {
		manifest = append(manifest,
			snapshot.ManifestEntry{Prefix: leaf.Prefix, Count: counts[min(i, len(counts)-1)], Timestamp: c.now, Incomplete: isIncomplete})
	}
	return c.certifyState(snapshot.State{}.SetManifest(getTestTopic(), manifest))
}

func (c *chain) submitReport(report snapshot.IndexProof) {
	c.commitBlock(Batch{Reports: []snapshot.IndexProof{report}}, 0)
}

func (c *chain) expectNextLayout(expectedEpoch uint64, expectedLeafCount int) {
	c.t.Helper()
	previous, header := c.GetLatestHeader(), c.commitUntilHeader()
	expectEqual(c.t, "Epoch", header.Epoch, expectedEpoch)
	expectEqual(c.t, "leaf count", len(header.Layout.ListLeaves(getTestTopic())), expectedLeafCount)
	expectEqual(c.t, "split count", len(header.Layout.Splits), (expectedLeafCount-1)/3)
	expectEqual(c.t, "descriptors are unchanged", header.Cohorts[0].Descriptor == previous.Cohorts[0].Descriptor, header.Epoch == previous.Epoch)
	if c.now < previous.ActivatesAt || header.ActivatesAt < max(previous.ActivatesAt+minGenerationDuration, c.now+splitLead) {
		c.t.Errorf("header with ActivatesAt=%d was published at %d, after one with ActivatesAt=%d", header.ActivatesAt, c.now, previous.ActivatesAt)
	}
}

func TestTopicSplitsAtOnceAndMergesWithHysteresis(t *testing.T) {
	c := newChain(t, nil) // split_threshold=100
	c.commitUnanimously(newJoinBatch(0, 8))
	c.commitUntilHeader()
	c.submitReport(c.certifyUnsplitTopic(100))
	c.expectNextLayout(2, 1)
	c.submitReport(c.certifyUnsplitTopic(500))
	c.expectNextLayout(2, 16)
	c.submitReport(c.certifyManifest(false, 101, 30))
	c.expectNextLayout(2, 19)

	c.submitReport(c.certifyManifest(false, 13)) // four siblings hold more than half the threshold
	c.expectNextLayout(3, 19)
	c.submitReport(c.certifyManifest(true, 0))
	c.expectNextLayout(4, 19)
	c.submitReport(c.certifyManifest(false, 5))
	c.expectNextLayout(5, 4)
	c.expectNextLayout(6, 4) // the new leaves have no counts yet
	c.submitReport(c.certifyManifest(false, 0))
	c.expectNextLayout(7, 1)
	expectEqual(t, "observation count", len(c.state.Load.Shards), 0)
}

func TestNearlyFullLeavesSplitInTheSameGeneration(t *testing.T) {
	c := newChain(t, nil)
	c.commitUnanimously(newJoinBatch(0, 8))
	c.commitUntilHeader()
	c.submitReport(c.certifyUnsplitTopic(101))
	c.expectNextLayout(1, 4)
	c.submitReport(c.certifyManifest(false, 101, 95, 51, 50))
	c.expectNextLayout(1, 13)
}

func TestForgedReportCausesNoSplit(t *testing.T) {
	c := newChain(t, nil)
	c.commitUnanimously(newJoinBatch(0, 8))
	c.commitUntilHeader()
	inflated, unsigned := c.certifyUnsplitTopic(10), c.certifyUnsplitTopic(101)
	inflated.Summary.Count = 101
	unsigned.Certificate.Multisignature = inflated.Certificate.Multisignature
	c.submitReport(inflated)
	c.submitReport(unsigned)
	c.expectNextLayout(2, 1)
}

func TestCohortCountFollowsLoad(t *testing.T) {
	c := newChain(t, func(p *epoch.Parameters) { p.CohortCapacity = 10 })
	c.commitUnanimously(newJoinBatch(0, 32))
	c.commitUntilHeader()
	for _, step := range []struct{ recordCount, expected int }{
		{20, 2},
		{21, 2}, // a change of at most an eighth is not recorded
		{23, 3},
		{56, 7}, // more than doubles
		{90, 8}, // the roster has no peers for more seats
		{40, 8},
		{1, 4}, // at most halves
		{19, 3}, {1, 2}, {1, 2},
	} {
		c.submitReport(c.certifyUnsplitTopic(step.recordCount))
		expectEqual(t, "CohortCount", c.commitUntilHeader().Layout.CohortCount, step.expected)
	}
}
