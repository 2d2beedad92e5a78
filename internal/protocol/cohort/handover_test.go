package cohort

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestSplitAndMergeKeepRecords(t *testing.T) {
	c, first := newCluster(t, testSeatCount)
	for provider := range 40 {
		c.submit(first[provider%testSeatCount], provider, testLease)
	}
	split := c.addGeneration(testSeatCount, []epoch.ShardID{epoch.GetRootShard(testTopic)})
	c.runFor(9_000)
	c.assertTopic(split[0], 40, true)
	if entries := split[0].View().GetIndexProof(testTopic, c.now).ListEntries(); len(entries) != 4 {
		t.Fatalf("shardCount=%d, expected 4", len(entries))
	}
	if response, _ := c.propose(first[0], first[1], func(p *snapshot.Checkpoint) { p.Sealed = false }); response.Vote != nil || response.Missing != nil {
		t.Fatal("sealed seat considered an unsealed checkpoint")
	}

	merged := c.addGeneration(testSeatCount, nil)
	c.runFor(5_000)
	c.assertTopic(merged[0], 40, true)
	c.runFor(versionRetention + 2*retirementPollInterval)
	if !first[0].IsRetired() || !split[0].IsRetired() || merged[0].IsRetired() {
		t.Fatal("expected exactly the sealed seats to retire")
	}
}

func TestSuccessorOfStalledCohort(t *testing.T) {
	c, first := newCluster(t, testSeatCount)
	c.save(first[0], 0, testLease)
	c.setOffline(first[5:], true)
	second := c.addGeneration(testSeatCount, nil)
	entry := c.submit(second[0], 1, testLease)
	c.runFor(30_000)
	c.assertTopic(second[0], 2, false)
	if err := c.verifyReceipt(second[0], entry); !errors.Is(err, snapshot.ErrProvisional) {
		t.Fatalf("before the fence: error=%v, expected ErrProvisional", err)
	}

	c.setOffline(first[5:6], false)
	c.runFor(20_000)
	c.assertTopic(second[0], 2, false)
	if err := c.verifyReceipt(second[0], entry); err != nil {
		t.Fatalf("after the fence: %v", err)
	}

	third := c.addGeneration(testSeatCount, nil)
	c.runFor(30_000)
	c.assertTopic(third[0], 2, false)
	if first[0].IsRetired() {
		t.Fatal("seat retired while a successor lacks its seal")
	}

	c.setOffline(first, false)
	c.runFor(8_000)
	c.assertTopic(third[0], 2, true)
}

func TestFencedGapEndsAfterLongestLease(t *testing.T) {
	c, first := newCluster(t, testSeatCount)
	c.parameters.MaxLease = c.parameters.MinLease
	c.setOffline(first[6:], true)
	second := c.addGeneration(testSeatCount, nil)
	c.runFor(c.parameters.MaxLease)
	c.assertTopic(second[0], 0, false)
	c.runFor(20_000)
	c.assertTopic(second[0], 0, true)
}

func TestStateIsDownloadedOnceDespiteLongPause(t *testing.T) {
	c, first := newCluster(t, testSeatCount)
	const providerCount = maxProposedCount
	for provider := range providerCount {
		c.submit(first[0], provider, testLease)
	}
	c.runFor(40_000)
	source := first[0]
	header := c.directory.AddGeneration(c.now+60_000, c.now+c.parameters.HeaderLifetime, nil, fixture.NewPeers(testSeatCount))
	poll := func(offer message.TransferOffer) *message.Transfer {
		return source.serveHandover(&message.HandoverRequest{Successor: epoch.CohortID{Generation: header.Generation}, Offer: offer})
	}
	var limiter bulkLimiter
	download := poll(limiter.buildOffer(c.now, nil))
	if count := download.Delta.CountRegistrations(); count != providerCount || poll(limiter.buildOffer(c.now, nil)) != nil {
		t.Fatalf("first download has %d registrations; expected %d, and no second download while it is unanswered", count, providerCount)
	}
	base, err := source.applyTransfer(download, nil, snapshot.SelectAllShards)
	if err != nil {
		t.Fatal(err)
	}
	c.save(source, providerCount, testLease)
	c.runFor(2 * versionRetention)
	if delta := poll(limiter.buildOffer(c.now, stateList{base})).Delta; delta.CountRegistrations() != 1 {
		t.Errorf("late poll has %d registrations, expected 1", delta.CountRegistrations())
	}
}

func TestSplitTransfersOnlyInheritedRecords(t *testing.T) {
	c, first := newCluster(t, testSeatCount)
	const providerCount = 40
	for provider := range providerCount {
		c.submit(first[0], provider, testLease)
	}
	c.runFor(4_000)
	peers, config := fixture.NewPeers(testSeatCount), first[0].config
	config.Header = c.directory.AddGeneration(c.now, c.now+c.parameters.HeaderLifetime, []epoch.ShardID{epoch.GetRootShard(testTopic)}, peers, peers)
	config.Cohort = c.directory.FindCohort(epoch.CohortID{Generation: config.Header.Generation})
	successor := NewSeat(c.now, config)
	importAs := func(index int) (snapshot.State, error) {
		request := &message.HandoverRequest{Successor: epoch.CohortID{Generation: config.Header.Generation, Index: index}}
		return successor.applyTransfer(first[0].serveHandover(request), nil, selectInheritedShards(successor.layout(), 0))
	}

	state, err := importAs(0)
	if err != nil || state.Root() != first[0].durable.Records.Root() {
		t.Fatalf("transfer does not have the source's root: error=%v", err)
	}
	successor.mergeRecords(state, c.now)
	transferredCount := len(state.ListUncovered(&c.parameters, snapshot.State{}, c.now))
	if mergedCount := int(successor.durable.Records.RecordCount()); mergedCount != transferredCount || mergedCount%providerCount == 0 {
		t.Errorf("mergedCount=%d, transferredCount=%d; expected the same part of %d records", mergedCount, transferredCount, providerCount)
	}
	// This transfer has the right root too, but stubs in place of the seat's own records.
	if _, err := importAs(1); !errors.Is(err, snapshot.ErrInvalid) {
		t.Errorf("transfer for the other cohort: error=%v, expected ErrInvalid", err)
	}
}
