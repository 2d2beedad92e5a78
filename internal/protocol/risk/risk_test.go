package risk

import (
	"errors"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

// computeExactTail is the hypergeometric tail in rational arithmetic.
func computeExactTail(size, minimum, attackerCount, population int64) float64 {
	favorable := new(big.Int)
	for count := minimum; count <= size; count++ {
		term := new(big.Int).Binomial(attackerCount, count)
		favorable.Add(favorable, term.Mul(term, new(big.Int).Binomial(population-attackerCount, size-count)))
	}
	tail, _ := new(big.Rat).SetFrac(favorable, new(big.Int).Binomial(population, size)).Float64()
	return tail
}

func assertClose(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if math.IsNaN(actual) || math.Abs(actual-expected) > relativeTolerance*expected {
		t.Errorf("%s=%g, expected %g", name, actual, expected)
	}
}

func TestHypergeometricTailMatchesRationalArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		population := 1 + random.IntN(300)
		size, attackerCount := 1+random.IntN(population), random.IntN(population+1)
		minimum := 1 + random.IntN(size)
		expected := computeExactTail(int64(size), int64(minimum), int64(attackerCount), int64(population))
		assertClose(t, "tail", computeHypergeometricTail(size, minimum, attackerCount, population), expected, 1e-9)
	}
}

func TestBinomialTailIsTheLimitOfLargePopulations(t *testing.T) {
	for _, minimum := range []int{1, 32, 54, 107, 160} {
		assertClose(t, "tail", computeBinomialTail(160, minimum, 0.2), computeExactTail(160, int64(minimum), 2e14, 1e15), 1e-9)
	}
	assertClose(t, "tail without attackers", computeBinomialTail(10, 1, 0), 0, 0)
	assertClose(t, "tail of only attackers", computeBinomialTail(10, 10, 1), 1, 0)
}

func TestCaptureCount(t *testing.T) {
	for _, test := range []struct {
		share          float64
		size, expected int
	}{{1.0 / 3, 50, 17}, {1.0 / 3, 48, 16}, {1.0 / 3, 1, 1}, {0.5, 50, 25}, {0.28, 25, 7}, {0, 9, 1}, {1, 9, 9}} {
		risk, err := Quorum{AttackerShare: 0.2, CaptureShare: test.share}.ComputeRisk(test.size)
		if err != nil || risk.CaptureCount != test.expected {
			t.Errorf("%+v: captureCount=%d, err=%v", test, risk.CaptureCount, err)
		}
	}
}

func TestFindSizeReturnsTheSmallestSufficientQuorum(t *testing.T) {
	const maxProbability = 1e-4
	found, err := Quorum{AttackerShare: 0.2, CaptureShare: 1.0 / 3, Population: 30_000}.FindSize(maxProbability)
	if err != nil {
		t.Fatal(err)
	}
	for size := int64(1); size <= int64(found.Size); size++ {
		isSufficient := computeExactTail(size, (size+2)/3, 6_000, 30_000) <= maxProbability
		if isSufficient != (size == int64(found.Size)) {
			t.Errorf("size=%d has isSufficient=%t, but FindSize returned %d", size, isSufficient, found.Size)
		}
	}
}

func TestDefaultModelGivesTheDefaultCohortSize(t *testing.T) {
	risk, err := DefaultCohorts().FindSize(DefaultMaxStallProbability)
	if err != nil || risk.Size != epoch.DefaultParameters().CohortSize {
		t.Fatalf("risk=%+v, err=%v", risk, err)
	}
	stallProbability := computeExactTail(160, 54, 212e12, 1e15)
	assertClose(t, "stall", risk.StallProbability, stallProbability, 1e-9)
	assertClose(t, "any stall", risk.AnyStallProbability, 1-math.Pow(1-stallProbability, 16), 1e-9)
	assertClose(t, "forge", risk.ForgeProbability, computeExactTail(160, 107, 2e14, 1e15), 1e-9)
}

func TestInvalidModelsAreRejected(t *testing.T) {
	for _, model := range []Quorum{{AttackerShare: math.NaN()}, {AttackerShare: 20}, {CaptureShare: -1}, {Population: 49}, {Population: -1}} {
		if _, err := model.ComputeRisk(50); !errors.Is(err, ErrInvalidArgument) {
			t.Errorf("%+v: err=%v, expected ErrInvalidArgument", model, err)
		}
	}
	if _, err := DefaultCohorts().FindSize(0); !errors.Is(err, ErrInvalidArgument) {
		t.Errorf("risk limit 0: err=%v, expected ErrInvalidArgument", err)
	}
	if _, err := (Cohorts{LiarShare: 0.4, Count: 1}).FindSize(0.01); !errors.Is(err, ErrUnattainable) {
		t.Errorf("40%% liars: err=%v, expected ErrUnattainable", err)
	}
}
