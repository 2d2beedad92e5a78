package risk

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

const (
	// referenceCount cohorts of referenceSize seats have the default risk.
	referenceCount, referenceSize = 16, 160
	// minEnlargedSize excludes the small cohorts of test networks.
	minEnlargedSize = 64
)

// maxCounts holds, for the sizes 169, 172 and so on, the number of cohorts with 20.2% liars that is at most as likely to
// include a stalled or corrupt one as the reference is with 20%. It is a table because authorities
// must agree on it, and floating-point results differ between processors.
var maxCounts = [...]int{18, 20, 22, 25, 29, 33, 37, 42, 47, 53, 60, 68, 76, 86, 97, 110, 124, 140, 158, 178, 201, 226, 255, 287}

// getReferenceSize returns the size at which cohortCount cohorts have the default risk.
func getReferenceSize(cohortCount int) int {
	const firstSize, sizeStep = 169, 3
	if cohortCount <= referenceCount {
		return referenceSize
	}
	index, _ := slices.BinarySearch(maxCounts[:], cohortCount)
	return firstSize + sizeStep*index
}

// ComputeCohortSize returns the size of each of cohortCount cohorts, so that the network's risk remains that for which
// parameters were chosen. The logarithm of a cohort's risk is nearly proportional to its size for any share
// of liars, so every size grows by the same factor. An enlarged size is 3f+1.
func ComputeCohortSize(parameters *epoch.Parameters, cohortCount int) int {
	initialSize, size := getReferenceSize(parameters.CohortCount), getReferenceSize(cohortCount)
	if size <= initialSize || parameters.CohortSize < minEnlargedSize {
		return parameters.CohortSize
	}
	scaled := (parameters.CohortSize*size + initialSize - 1) / initialSize
	return min((scaled+1)/3*3+1, epoch.MaxCohortSize)
}
