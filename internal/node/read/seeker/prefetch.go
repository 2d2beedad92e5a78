package seeker

import (
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
)

const (
	// maxPrefetchCount bounds the candidates that one round trip of a filtered sample examines.
	maxPrefetchCount = 4096
	// maxScanCount is the number of further records, or scanFactor times the sample size if that is more, beyond which
	// hasRareMatches ends a call. Servers admit about this many before a lookup times out. See journal/sampling-options.md.
	maxScanCount, scanFactor = 16_384, 8
)

// countPrefetch returns how many candidates to fetch beyond those that the sample lacks.
func (l *Lookup) countPrefetch() int {
	if l.query.IsUnconditional() && len(l.pinned.Faults) > 0 {
		return 0 // A partial sample replaces no lapsed lease.
	}
	matchCount, _ := l.sampler.CountMatches()
	if l.query.IsUnconditional() || len(l.query.TagRanks) > 0 && len(l.fetched) == matchCount && !l.hasUnindexedOption() {
		// At 15% hourly churn one 50-sample in a hundred draws a lapsed lease.
		return 1 + (l.query.Count+l.query.ReserveCount)/50
	}
	return min(2*l.estimateRemainingCount(), maxPrefetchCount)
}

// estimateRemainingCount extrapolates how many more candidates the last draw needs.
func (l *Lookup) estimateRemainingCount() int {
	matchCount, sampleSize := l.sampler.CountMatches()
	return (len(l.fetched) + 1) / (matchCount + 1) * (sampleSize - matchCount)
}

// hasUnindexedOption reports whether the query rejects records by reachability, weight or operator.
func (l *Lookup) hasUnindexedOption() bool {
	return l.query.Filter.Reachable || l.query.WeightCap > 0 || l.query.MaxPerOperator > 0
}

// hasRareMatches reports whether the current call, which has fetched fetchedCount records, should end before its timeout.
// Samples with only a minimum capacity, an issuer or excluded IDs keep reading until the timeout.
func (l *Lookup) hasRareMatches(fetchedCount int) bool {
	limit := max(maxScanCount, scanFactor*(l.query.Count+l.query.ReserveCount))
	return l.hasUnindexedOption() && fetchedCount >= maxPrefetchCount &&
		l.estimateRemainingCount() > limit && l.sampler.CountCandidates()-len(l.fetched) > limit
}

func (l *Lookup) newRareMatchesFault() Fault {
	matchCount, sampleSize := l.sampler.CountMatches()
	return Fault{epoch.RootPrefix, ReasonRareMatches, fmt.Sprintf(
		"%d examined records filled %d of %d slots; relax the filter, weight_cap or max_per_operator, resume the sample, or replicate the topic",
		len(l.fetched), matchCount, sampleSize)}
}
