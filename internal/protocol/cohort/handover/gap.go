package handover

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/message"
)

// importLag bounds, in milliseconds, how much later than a checkpoint one that it imports can be dated.
const importLag = 5_000

// ListGaps returns the gaps that can hide a live record at timestamp. Once it returns none, it returns
// none for every larger inheritance and later timestamp.
func (a *Ancestry) ListGaps(inheritance Inheritance, timestamp int64) (gaps []message.Gap) {
	resolver := gapResolver{a, inheritance, map[message.Gap][]message.Gap{}}
	for _, gap := range resolver.resolveAll(nil, a.initialGaps, a.scope.Header.Generation) {
		if timestamp < a.getGapEnd(gap) {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// AreSettled reports whether gaps is not empty, and each element has been served for one longest lease and the recovery
// period at timestamp. Every connected provider has then had to renew, so a state without its record is flagged.
func (a *Ancestry) AreSettled(gaps []message.Gap, timestamp int64) bool {
	isOpen := func(gap message.Gap) bool { return timestamp < gap.RecoversAt+a.scope.Parameters.MaxLease }
	return len(gaps) > 0 && !slices.ContainsFunc(gaps, isOpen)
}

// getGapEnd returns the time by which every lease that gap can hide has expired.
func (a *Ancestry) getGapEnd(gap message.Gap) int64 {
	return max(gap.FencedAt+a.scope.Parameters.MaxLease+importLag, gap.RecoversAt)
}

// gapResolver replaces gaps by what remains of them after the imports.
type gapResolver struct {
	*Ancestry
	inheritance Inheritance
	resolved    map[message.Gap][]message.Gap
}

// resolveAll appends what remains of gaps, which belong to a cohort of generation, to remaining.
func (r gapResolver) resolveAll(remaining, gaps []message.Gap, generation uint64) []message.Gap {
	for _, gap := range gaps {
		if gap.Source.Generation >= generation {
			continue // only a captured cohort certifies a cycle
		}
		for _, part := range r.resolveGap(gap) {
			if !slices.Contains(remaining, part) {
				remaining = append(remaining, part)
			}
		}
	}
	return remaining
}

// resolveGap returns what remains of gap under the most favorable import of its source. The state holds
// the records of every import, so each one alone is a sound account. Their intersection is not: two seals
// can name the same missing records by different ancestors.
func (r gapResolver) resolveGap(gap message.Gap) []message.Gap {
	if remaining, found := r.resolved[gap]; found {
		return remaining
	}
	expanded := gap
	expanded.IsExpanded = true
	var accounts [][]message.Gap
	if gap.IsExpanded {
		accounts = append(accounts, []message.Gap{r.inheritance.applyFences(gap)})
	}
	for _, summary := range r.inheritance.Imports {
		if summary.Key.Source != gap.Source {
			continue
		}
		var remaining []message.Gap
		if summary.Key.Kind != KindSeal {
			remaining = append(remaining, r.inheritance.applyFences(expanded))
		}
		accounts = append(accounts, r.resolveAll(remaining, r.inheritRecovery(summary.Gaps, gap), gap.Source.Generation))
	}
	r.resolved[gap] = []message.Gap{gap}
	if len(accounts) > 0 {
		r.resolved[gap] = slices.MinFunc(accounts, func(a, b []message.Gap) int {
			return cmp.Or(cmp.Compare(r.getLatestEnd(a), r.getLatestEnd(b)), cmp.Compare(len(a), len(b)))
		})
	}
	return r.resolved[gap]
}

// inheritRecovery returns the gaps of the source of parent. From protocol version 4, those that were derived from
// headers, and that no cohort may have served, get the RecoversAt of parent.
func (r gapResolver) inheritRecovery(gaps []message.Gap, parent message.Gap) []message.Gap {
	if !r.scope.Header.HasVersion4() {
		return gaps
	}
	gaps = slices.Clone(gaps)
	for index := range gaps {
		gaps[index].RecoversAt = cmp.Or(gaps[index].RecoversAt, parent.RecoversAt)
	}
	return gaps
}

func (r gapResolver) getLatestEnd(gaps []message.Gap) (endsAt int64) {
	for _, gap := range gaps {
		endsAt = max(endsAt, r.getGapEnd(gap))
	}
	return endsAt
}
