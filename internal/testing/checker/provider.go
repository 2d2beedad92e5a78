package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"example.com/cohortnet/internal/testing/history"
)

// infiniteTime is later than every event, and far from overflow.
const infiniteTime history.Time = math.MaxInt64 / 2

// write is one record that a provider issued.
type write struct {
	provider   *provider
	sequence   int64
	withdrawal bool
	isVerified bool // its signature is known to be valid
	tags       []string
	expiresAt  history.Time
	issuedAt   history.Time
	savedAt    history.Time // infiniteTime if it was not saved

	// The earliest issuedAt and savedAt among this write and those sorted after it.
	suffixIssuedAt, suffixSavedAt history.Time
}

// provider is the ground truth about one key on one topic.
type provider struct {
	topic    *topic
	key      publicKey
	index    int // in topic.providers
	position int
	faulty   bool
	writes   []*write           // ascending by sequence
	presence []history.Presence // ascending by time
	intents  []history.Intent

	inclusionPeriods []period
}

// liveness is what the history implies about a provider in the snapshot of a
// complete lookup. Concurrent writes leave it open which record that holds.
type liveness struct {
	required bool // every admissible snapshot holds a record that is live at return
	possible bool // some admissible snapshot counts it
	lapsing  bool // some admissible snapshot counts a record that lapses before return
}

func (p *provider) sortWrites() {
	slices.SortFunc(p.writes, func(a, b *write) int { return cmp.Compare(a.sequence, b.sequence) })
	issuedAt, savedAt := infiniteTime, infiniteTime
	for _, write := range slices.Backward(p.writes) {
		issuedAt, savedAt = min(issuedAt, write.issuedAt), min(savedAt, write.savedAt)
		write.suffixIssuedAt, write.suffixSavedAt = issuedAt, savedAt
	}
}

// findSupersedingTime returns when a write with a higher sequence was first saved.
func (p *provider) findSupersedingTime(sequence int64) history.Time {
	next := sort.Search(len(p.writes), func(index int) bool { return p.writes[index].sequence > sequence })
	if next == len(p.writes) {
		return infiniteTime
	}
	return p.writes[next].suffixSavedAt
}

// getLiveness considers every record that a snapshot may hold if it includes
// all writes saved by visibleAt and none issued after returnedAt.
func (p *provider) getLiveness(visibleAt, returnedAt history.Time) liveness {
	visibleCount := sort.Search(len(p.writes), func(index int) bool { return p.writes[index].suffixSavedAt > visibleAt })
	first := max(visibleCount-1, 0)
	for first > 0 && p.writes[first-1].sequence == p.writes[first].sequence {
		first-- // Either record may win a tie.
	}
	result := liveness{required: visibleCount > 0}
	for _, write := range p.writes[first:] {
		if write.suffixIssuedAt > returnedAt {
			break
		}
		counted := !write.withdrawal && write.expiresAt > visibleAt.Add(-clockAllowance)
		live := counted && write.expiresAt > returnedAt.Add(leaseMargin)
		result.required = result.required && live
		result.possible = result.possible || counted
		result.lapsing = result.lapsing || (counted && !live)
	}
	return result
}

func (p *provider) isOnline(at history.Time) bool {
	next := sort.Search(len(p.presence), func(index int) bool { return p.presence[index].Time > at })
	return next == 0 || p.presence[next-1].Online
}
