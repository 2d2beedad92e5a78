package simulation

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
)

// Each iteration of a search runs offspringCount mutations of the parentCount best strategies.
const (
	parentCount    = 4
	offspringCount = 16
)

// Trial is one run of a search.
type Trial struct {
	Plan   Plan
	Result Result
}

// Search evolves the strategy of base toward the highest Result.Damage, starting from base.Strategy.
// It yields the best trial after each iteration, and is deterministic.
func Search(base Plan) iter.Seq[Trial] {
	return func(yield func(Trial) bool) {
		random := rand.New(rand.NewPCG(base.Seed, 3))
		parents := []Trial{{base, Run(base, nil)}}
		for yield(parents[0]) {
			offspring := make([]Trial, offspringCount)
			var runs sync.WaitGroup
			for i := range offspring {
				plan := drawElement(random, parents...).Plan
				for range 1 + random.IntN(3) {
					plan.Strategy = plan.Strategy.mutate(random)
				}
				runs.Go(func() { offspring[i] = Trial{plan, Run(plan, nil)} })
			}
			runs.Wait()
			parents = append(parents, offspring...)
			slices.SortStableFunc(parents, func(a, b Trial) int {
				return cmp.Compare(b.Result.Damage.ComputeScore(), a.Result.Damage.ComputeScore())
			})
			parents = parents[:parentCount]
		}
	}
}

// Damage measures how close a run came to a stall or an exclusion.
type Damage struct {
	// MaxSnapshotAge is the greatest age of a topic's newest complete snapshot.
	MaxSnapshotAge int64
	// MaxSaveDelay is the longest wait of an honest provider for a receipt.
	MaxSaveDelay int64
	// MaxExcludedCount is the most honest providers that renewed on time and that one complete checkpoint lacked.
	MaxExcludedCount int
}

// ComputeScore returns the objective of a search.
func (d Damage) ComputeScore() int64 {
	const exclusionWeight = 60_000
	return d.MaxSnapshotAge + d.MaxSaveDelay + exclusionWeight*int64(d.MaxExcludedCount)
}
