package endtoend

import (
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/long"
)

const (
	rotatingCohortCount = 4
	rotatingCohortSize  = 4
	rotationStep        = 15 * time.Second
)

// rotatingNetwork gives each cohort peers that held no seat before, so its witnesses include retired ones.
type rotatingNetwork struct {
	*virtualNetwork
	members [rotatingCohortCount][]int
}

func (n *rotatingNetwork) replaceMembers(cohortIndex int) []int {
	for range rotatingCohortSize {
		n.AddPeer(node.ModeServe)
	}
	n.members[cohortIndex] = listIndexes(len(n.Peers)-rotatingCohortSize, len(n.Peers))
	return n.members[cohortIndex]
}

// runRotationTest runs test after the topic was split over four cohorts and each of them has rotated by itself.
func runRotationTest(t *testing.T, test func(*testing.T, *rotatingNetwork)) {
	parameters := newOutageParameters()
	parameters.EpochDuration = rotatingCohortCount*rotationStep.Milliseconds() + epoch.ExtensionLead
	runVirtualTest(t, parameters, rotatingCohortSize, func(t *testing.T, base *virtualNetwork) {
		n := &rotatingNetwork{virtualNetwork: base}
		for index := range n.members {
			n.replaceMembers(index)
		}
		n.StartEpoch(headerLead, []epoch.ShardID{epoch.GetRootShard(topicID)}, n.members[:]...)
		n.observeListings(rotationStep)
		for index := range n.members {
			n.RotateCohort(headerLead, index, n.replaceMembers(index))
			if failedAfter := n.observeListings(rotationStep); failedAfter > 0 {
				t.Fatalf("a listing failed %v after the rotation of cohort=%d was announced", failedAfter, index)
			}
		}
		test(t, n)
	})
}

func TestStaggeredTermsAreExtendedWithoutTheAuthorities(t *testing.T) {
	long.Require(t)
	runRotationTest(t, func(t *testing.T, n *rotatingNetwork) {
		n.SetAuthoritiesDown(true)
		if failedAfter := n.observeListings(3 * time.Minute); failedAfter > 0 {
			t.Errorf("listings failed until %v of the outage", failedAfter)
		}
	})
}

func TestStatusReportsTheFirstExpiryOfACohort(t *testing.T) {
	long.Require(t)
	runRotationTest(t, func(t *testing.T, n *rotatingNetwork) {
		member := n.Peers[n.members[rotatingCohortCount-1][0]]
		oldest := member.Resolver().GetLatestHeader().Cohorts[0]
		if expiresAt := member.Status().HeaderExpiresAt.UnixMilli(); expiresAt != oldest.ExpiresAt {
			t.Errorf("headerExpiresAt=%d, expected %d of the oldest cohort", expiresAt, oldest.ExpiresAt)
		}
	})
}

func TestOneLostCohortIsFencedWhileTheOthersContinue(t *testing.T) {
	long.Require(t)
	runRotationTest(t, func(t *testing.T, n *rotatingNetwork) {
		lost := n.Peers[n.members[1][0]].Resolver().GetLatestHeader()
		isAffected := func(p *node.Peer) bool {
			return lost.Layout.FindCohort(lost.Layout.FindShard(topicID, epoch.ComputePosition(topicID, p.ID()))) == 0
		}
		for !slices.ContainsFunc(n.providers, isAffected) { // The keys are random.
			if added := n.AddPeer(node.ModeProvide); isAffected(added) {
				n.providers = append(n.providers, added)
			}
		}
		for _, index := range n.members[0] {
			n.StopPeer(index)
		}
		n.RotateCohort(headerLead, 0, n.replaceMembers(0))
		advertiseTopic(t, n.providers[slices.IndexFunc(n.providers, isAffected)], time.Minute)
		if delay := time.Since(time.UnixMilli(lost.Cohorts[0].Term.EndsAt)); delay < epoch.FenceMargin*time.Millisecond || delay > recoveryTimeout {
			t.Errorf("a write is saved %v after the end of the term, expected from the fence margin to timeout=%v", delay, recoveryTimeout)
		}
		n.requireRecovery(time.Duration(lost.Parameters.MaxLease)*time.Millisecond + visibilityBound)
	})
}
