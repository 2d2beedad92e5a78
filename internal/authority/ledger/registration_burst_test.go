package ledger

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/testing/long"
)

// burstFigures describes the worst moments of a registration. Loads are in percent of cohort_capacity.
type burstFigures struct {
	maxLoad, maxStateSize, maxDeferredCount int
	maxTicketDelay                          int64
}

// runRegistrationBurst registers the providers of scenarios/meshwork-target.json within 420 s, and logs each change of the layout.
func runRegistrationBurst(t testing.TB) (*workload, burstFigures) {
	const duration, settleDuration, step, hotCount = 420_000, 30_000, 1_000, 250_000
	w := newWorkload(t, 1)
	w.commitUnanimously(newRosterBatch(1_000))
	w.rosterSize, w.hasLongLeases = 1_000, true
	var smallTopics []int
	topics := listTestTopics(1_000, 0)
	for rank := range topics {
		smallTopics = append(smallTopics, slices.Repeat([]int{rank}, 6_680/(rank+1))...)
	}
	w.random.Shuffle(len(smallTopics), func(i, j int) { smallTopics[i], smallTopics[j] = smallTopics[j], smallTopics[i] })
	var figures burstFigures
	for elapsed, addedCount := 0, 0; elapsed < duration+settleDuration; elapsed += step {
		previous, countDue := w.GetLatestHeader(), func(count int) int {
			return min(elapsed+step, duration)*count/duration - min(elapsed, duration)*count/duration
		}
		w.runStreams(step, testBlockInterval,
			eventStream{countDue(hotCount), func() { w.addProviders(1, getTestTopic(), 1) }},
			eventStream{countDue(len(smallTopics)), func() { w.addProviders(1, topics[smallTopics[addedCount]], 1); addedCount++ }})
		active := w.demand.layouts[w.listUpcomingHeaders()[0].Generation]
		load := 100 * slices.Max(active.loads) / w.Parameters().CohortCapacity
		figures.maxLoad, figures.maxStateSize = max(figures.maxLoad, load), max(figures.maxStateSize, slices.Max(active.stateSizes))
		figures.maxDeferredCount = max(figures.maxDeferredCount, len(w.waitingClaims))
		for _, issuesAt := range w.state.TicketQueues {
			figures.maxTicketDelay = max(figures.maxTicketDelay, issuesAt-w.state.Time)
		}
		if header := w.GetLatestHeader(); len(header.Layout.ListChangedCohorts(&previous.Layout)) > 0 {
			t.Logf("%d s: shardCount=%d, splitTopicCount=%d, cohortCount=%d, handoverCount=%d, highest load=%d%%", elapsed/step, len(header.Layout.ListLeaves(getTestTopic())),
				len(header.Layout.ListSplitTopics()), len(header.Cohorts), len(listCreatedCohorts(header)), load)
		}
	}
	return w, figures
}

func TestDirectoryKeepsUpWithTheTargetsRegistration(t *testing.T) {
	long.Require(t)
	t.Parallel()
	w, figures := runRegistrationBurst(t)
	t.Logf("%+v", figures)
	changes := w.takeChanges("registration")
	expectEqual(t, "maxLeafCount", changes.maxLeafCount, 64)
	expectAtMost(t, "maxCohortCount", changes.maxCohortCount, 76)
	expectAtMost(t, "highest load at any time", figures.maxLoad, 150)
	expectAtMost(t, "largest state", figures.maxStateSize, 3*w.Parameters().CohortCapacity)
	expectAtMost(t, "highest load at the end", slices.Max(w.ListCohortLoads()), w.Parameters().CohortCapacity)
}
