package risk

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestAddedCohortsKeepTheRiskOfTheNetwork(t *testing.T) {
	for _, test := range []struct{ initialShare, share float64 }{{0.2, 0.202}, {0.15, 0.15}, {0.25, 0.25}} {
		model, parameters := DefaultCohorts(), epoch.DefaultParameters()
		model.LiarShare = test.initialShare
		initial, err := model.FindSize(DefaultMaxStallProbability)
		if err != nil {
			t.Fatal(err)
		}
		parameters.CohortSize, model.LiarShare = initial.Size, test.share
		for model.Count++; model.Count <= epoch.MaxCohortCount; model.Count++ {
			enlarged, err := model.ComputeRisk(ComputeCohortSize(&parameters, model.Count))
			factor := float64(model.Count) / referenceCount
			if err != nil || factor*enlarged.StallProbability > initial.StallProbability || factor*enlarged.OverLimitProbability > initial.OverLimitProbability {
				t.Errorf("%+v has risk=%+v, initially %+v; err=%v", model, enlarged, initial, err)
			}
		}
	}
}

func TestOnlyAddedCohortsOfARealisticSizeAreEnlarged(t *testing.T) {
	for _, test := range []struct{ size, initialCount, count, expected int }{
		{160, 16, 16, 160}, {160, 4, 16, 160}, {160, 16, 64, 202}, {160, 16, 256, 238}, {160, 64, 64, 160}, {19, 4, 100, 19}, {1000, 16, 64, epoch.MaxCohortSize},
	} {
		if size := ComputeCohortSize(&epoch.Parameters{CohortSize: test.size, CohortCount: test.initialCount}, test.count); size != test.expected {
			t.Errorf("size=%d for %+v", size, test)
		}
	}
}
