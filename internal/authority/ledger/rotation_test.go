package ledger

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func newRotationChain(t *testing.T, cohortCount int, epochDuration int64) *chain {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortCount, p.EpochDuration = cohortCount, epochDuration })
	c.startNetwork(20)
	return c
}

func TestCohortsRotateInEvenStepsOncePerEpoch(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

// With 16 cohorts, the added one rotates with cohort 0, unless an outage has made that one skip its phase.
func TestRotationThatRemovesItsOnlyCohortDrawsNoSeats(t *testing.T) {
	t.Parallel()
	const epochDuration, providersPerTopic = 300_000, 52
	for cohortCount, outageDuration := range map[int]int64{2: 0, 16: 260_000} {
		c := newSingleAuthorityChain(t, func(p *epoch.Parameters) {
			p.CohortCount, p.EpochDuration, p.CohortCapacity = cohortCount, epochDuration, 100
		})
		commitTickets := func(unitCount uint8) {
			var claims []Claim
			for index, topic := range listTestTopics(cohortCount+1, 0) {
				claims = append(claims, newTicketClaims(index*providersPerTopic, (index+1)*providersPerTopic, topic, unitCount)...)
			}
			for len(claims) > 0 {
				claims = c.commitClaims(claims)
			}
		}
		c.startNetwork(40)
		c.commitFor(epochDuration * 2 / 3)
		commitTickets(1)
		c.commitUntilHeader()
		c.advanceTime(outageDuration)
		header := c.commitUntilHeader()
		for slices.ContainsFunc(header.Cohorts[:cohortCount], func(info epoch.CohortInfo) bool {
			return info.Term.EndsAt < header.Cohorts[cohortCount].Term.EndsAt
		}) {
			header = c.commitUntilHeader()
		}
		commitTickets(0)
		next := c.commitUntilHeader()
		expectEqual(t, "cohort count", len(next.Cohorts), cohortCount)
		for index, info := range next.Cohorts {
			expectEqual(t, "Descriptor", info.Descriptor, header.Cohorts[index].Descriptor)
		}
		c.commitUntilEpoch()
	}
}
