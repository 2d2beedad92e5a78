package authority

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestReachabilityWarnsOnlyIfCohortsAreTooSmallForTheMeasuredShare(t *testing.T) {
	const hostCount = 1000
	threeQuarters := &Sizing{LiarShare: 0.2, ReachableShare: 0.75} // With the liars, 800 hosts are reachable.
	for name, test := range map[string]struct {
		sizing                 *Sizing
		isPrivate              bool
		cohortSize, rosterSize int
		expectedWarning        string
	}{
		"as assumed":                {threeQuarters, false, 499, 800, ""},
		"fewer than assumed":        {threeQuarters, false, 499, 790, "25.3% of the seats instead of 25%"},
		"too few for any size":      {threeQuarters, false, 499, 500, "no cohort_size suffices"},
		"empty roster":              {threeQuarters, false, 499, 0, "100% of the seats"},
		"no sizing file":            {nil, false, 160, 800, "set cohort_size=499"},
		"size has been raised":      {nil, false, 499, 800, ""},
		"small size, all reachable": {nil, false, 4, 1000, ""},
		"private network":           {nil, true, 4, 500, ""},
		"no liars":                  {&Sizing{}, false, 4, 0, ""},
	} {
		parameters := epoch.DefaultParameters()
		parameters.CohortSize, parameters.CohortCount, parameters.AllowPrivateAddresses = test.cohortSize, 16, test.isPrivate
		actual := compareReachability(test.sizing, &parameters, test.rosterSize, hostCount)
		if !strings.Contains(actual.Warning, test.expectedWarning) || (actual.Warning == "") != (test.expectedWarning == "") {
			t.Errorf("%s: reachability=%+v, expected warning=%q", name, actual, test.expectedWarning)
		}
	}
}
