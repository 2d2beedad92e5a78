package endtoend

import (
	"fmt"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// outageHeaderLead is long enough for peers to defer their fetches of a descriptor.
const outageHeaderLead = 12 * time.Second

// findRefusalsAfterActivation returns an error if listings are refused once the handover to a new header should have ended.
func (n *issueNetwork) findRefusalsAfterActivation() error {
	time.Sleep(outageHeaderLead + 2*visibilityBound)
	if refusedCount, _ := n.countListings(2 * time.Second); refusedCount > 0 {
		return fmt.Errorf("%d listings were refused, although all peers run", refusedCount)
	}
	return nil
}

func TestCohortStartsAfterAnOutageThatFollowsItsAnnouncement(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), issueCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.StartEpoch(outageHeaderLead, nil, listIndexes(issueCohortSize, 2*issueCohortSize))
		time.Sleep(100 * time.Millisecond)
		n.SetAuthoritiesDown(true)
		time.Sleep(outageHeaderLead + 2*visibilityBound)
		if recoveryTime := n.observeListings(2 * time.Second); recoveryTime > 0 {
			t.Errorf("recoveryTime=%v, expected only complete listings", recoveryTime)
		}
	})
}

// The authorities announce the header, and answer no request for its descriptor.
func TestKnownIssueHeaderWithoutItsDescriptorHaltsTheCohort(t *testing.T) {
	runIssueTest(t, "N217", func(n *issueNetwork) error {
		n.SetAuthoritiesDown(true)
		n.StartEpoch(outageHeaderLead, nil, listIndexes(issueCohortSize, 2*issueCohortSize))
		return n.findRefusalsAfterActivation()
	})
}

// The seeker obtains the last header before the outage, and no serving peer does.
func TestKnownIssueClientWithAHeaderThatServersLackIsRefused(t *testing.T) {
	runIssueTest(t, "N218", func(n *issueNetwork) error {
		n.SetAuthoritiesDown(true)
		header := *n.Peers[0].Resolver().GetLatestHeader()
		header.Generation, header.Epoch, header.ActivatesAt = 2, 2, time.Now().Add(outageHeaderLead).UnixMilli()
		cohort, _ := n.Peers[0].Resolver().GetCachedCohort(n.Peers[0].Resolver().GetLatestHeader(), 0)
		descriptor := cohort.Descriptor
		descriptor.Epoch = header.Epoch
		term := epoch.Term{Generation: header.Generation, EndsAt: header.ActivatesAt + header.Parameters.EpochDuration}
		header.Cohorts = []epoch.CohortInfo{epoch.NewCohortInfo(&header, term, &descriptor)}
		_, err := n.observer.Resolver().AddHeader(n.ServeHeader(&header, [][]byte{codec.Encode(&descriptor)}))
		requireNoError(n.t, err)
		return n.findRefusalsAfterActivation()
	})
}
