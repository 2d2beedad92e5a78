package ledger

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

// One block grants the most units that a cohort admits, at different times before a rotation.
func TestLargestStateGetsItsLeadWithoutDelayingARotation(t *testing.T) {
	t.Parallel()
	const capacity, unitCount = 100, 4
	for _, cohortCount := range []int{1, 16} {
		for delay := int64(0); delay < 20_000; delay += 5_000 {
			c := newSingleAuthorityChain(t, func(p *epoch.Parameters) {
				p.CohortCount, p.CohortCapacity, p.SplitThreshold, p.EpochDuration = cohortCount, capacity, 1<<14, epoch.DefaultParameters().EpochDuration
				p.MinRosterSize, p.ReplicaPoolSize = 60, 0
			})
			c.startNetwork(60)
			c.commitFor(c.Parameters().EpochDuration*3/5 + delay)
			var claims []Claim
			for index := range capacity {
				claims = append(claims, newLongClaim(100+index, unitCount))
			}
			previous, grantedAt := c.GetLatestHeader(), c.now
			c.commitClaims(claims)
			header, name := c.commitUntilHeader(), fmt.Sprintf("cohortCount=%d, delay=%d", cohortCount, delay)
			for !header.Layout.IsSplit(epoch.GetRootShard(getTestTopic())) {
				previous, header = header, c.commitUntilHeader()
			}
			if lead := header.ActivatesAt - c.now; lead < largeStateLead || header.ActivatesAt-grantedAt > 45_000 {
				t.Errorf("%s: lead=%d ms, activation %d ms after the grants, expected at least %d and at most 45000", name, lead, header.ActivatesAt-grantedAt, largeStateLead)
			}
			for range 2 {
				for index, info := range previous.Cohorts {
					rotatesAt := c.getRotation(previous).getRotationTime(info.Term)
					if header.Cohorts[index].Term.Generation == header.Generation && header.ActivatesAt > rotatesAt+urgentLead {
						t.Errorf("%s: cohort=%d rotates %d ms late", name, index, header.ActivatesAt-rotatesAt)
					}
				}
				previous, header = header, c.commitUntilHeader()
			}
			expectAtMost(t, name+": highest load", slices.Max(c.ListCohortLoads()), capacity)
		}
	}
}
