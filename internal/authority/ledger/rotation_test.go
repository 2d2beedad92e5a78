package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func newRotationChain(t *testing.T, cohortCount int, epochDuration int64) *chain {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortCount, p.EpochDuration = cohortCount, epochDuration })
	c.startNetwork(20)
	return c
}

func TestCohortsRotateInEvenStepsOncePerEpoch(t *testing.T) {
	for _, test := range []struct {
		cohortCount, stepCount int
		epochDuration          int64
	}{{16, 16, 300_000}, {4, 4, 300_000}, {32, 16, 160_000}, {16, 4, 40_000}, {16, 1, 16_000}} {
		c := newRotationChain(t, test.cohortCount, test.epochDuration)
		c.commitUntilEpoch()
		first := c.commitUntilEpoch() // the first terms have different lengths
		previous := first
		for range test.stepCount {
			header := c.commitUntilHeader()
			expectEqual(t, "step duration", header.ActivatesAt-previous.ActivatesAt, test.epochDuration/int64(test.stepCount))
			expectEqual(t, "created cohort count", len(listCreatedCohorts(header)), test.cohortCount/test.stepCount)
			for _, index := range listCreatedCohorts(header) {
				sealed := previous.Cohorts[index]
				expectEqual(t, "cohort lifetime", header.ActivatesAt-sealed.ActivatesAt, test.epochDuration)
				// A cohort can be fenced only once no cohort of its term continues.
				expectEqual(t, "EndsTerm", header.EndsTerm(sealed.Term), true)
				expectEqual(t, "extensions due at publication", sealed.Term.CountExtensions(c.now), 0)
			}
			previous = header
		}
		expectEqual(t, "Epoch after all steps", previous.Epoch, first.Epoch+1)
	}
}

func TestRotationIsStaggeredAgainAfterAnOutage(t *testing.T) {
	for _, outageDuration := range []int64{100_000, 600_000} {
		c := newRotationChain(t, 16, 300_000)
		previous := c.commitUntilEpoch()
		c.advanceTime(outageDuration)
		overdue := c.commitUntilHeader()
		for index, info := range previous.Cohorts {
			expectEqual(t, "an overdue cohort continues", info.Term.EndsAt < c.now && !overdue.IsCreatorOf(index), false)
		}
		for range 16 {
			expectEqual(t, "created cohort count", len(listCreatedCohorts(c.commitUntilHeader())), 1)
		}
	}
}
