package simulation

import (
	"cmp"
	"iter"
	"math"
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

// Search evolves the strategy of base toward a violation, or else the highest Result.Damage, starting from base.Strategy.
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
					plan.Strategy = plan.Strategy.Mutate(random)
				}
				runs.Go(func() { offspring[i] = Trial{plan, Run(plan, nil)} })
			}
			runs.Wait()
			parents = append(parents, offspring...)
			slices.SortStableFunc(parents, func(a, b Trial) int {
				return cmp.Compare(b.computeScore(), a.computeScore())
			})
			parents = parents[:parentCount]
		}
	}
}

// Damage measures how close a run came to a stall or an exclusion.
type Damage struct {
	// MaxSnapshotAge is the greatest age of the newest complete snapshot that a lookup found.
	MaxSnapshotAge int64
	// MeanOfferAge is the mean age of the snapshot that a single member offered. An unusable one counts as unusableOfferAge.
	MeanOfferAge int64
	// MaxSaveDelay is the longest wait of an honest provider for a receipt.
	MaxSaveDelay int64
	// FlaggedCount is the number of checkpoints that an honest member flagged as incomplete.
	FlaggedCount int64
	// HonestByteCount is the total length of the messages that honest peers sent.
	HonestByteCount int64
}

// computeScore returns the objective of a search. Flags and traffic weigh little: they only lead the
// search across strategies that delay nothing yet.
func (t *Trial) computeScore() int64 {
	const offerWeight, flagWeight, bytesPerPoint = 10, 100, 5_000
	if t.Result.Violation != nil {
		return math.MaxInt64
	}
	damage := t.Result.Damage
	return damage.MaxSnapshotAge + offerWeight*damage.MeanOfferAge + damage.MaxSaveDelay + flagWeight*damage.FlaggedCount + damage.HonestByteCount/int64(t.Plan.PeerCount)/bytesPerPoint
}
