package simulation

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// write is one record that a provider or the coalition signed.
type write struct {
	record.Record
	history *writeHistory
	// savedAt is the earliest time at which a receipt for the record could exist, or 0.
	savedAt int64
}

func (w *write) String() string {
	return fmt.Sprintf("%s issuedAt=%d lease=%d", w.history.name, w.IssuedAt()-startTime, w.Lease())
}

// writeHistory is the ground truth about one key and topic.
type writeHistory struct {
	name     string
	topic    record.TopicID
	position merkle.Key
	saved    []*write

	// tryingSince is since when the provider has held a ticket and tried to be listed, or 0 if it does not.
	tryingSince int64
	// connectedFrom is the end of the latest fault that separated the provider from a possible quorum.
	connectedFrom int64
	// confirmed holds the records for which the provider has received a receipt since tryingSince.
	confirmed []confirmedWrite
}

type confirmedWrite struct {
	*write
	confirmedAt int64
}

func (h *writeHistory) startTrying(now int64) { h.tryingSince = cmp.Or(h.tryingSince, now) }

func (h *writeHistory) stopTrying() {
	h.tryingSince = 0
	h.confirmed = nil
}

func (h *writeHistory) disconnectUntil(until int64) { h.connectedFrom = max(h.connectedFrom, until) }

// findLatestSaved returns the latest record that was saved before the given time, or nil.
func (h *writeHistory) findLatestSaved(before int64) (latest *write) {
	for _, w := range h.saved {
		if w.savedAt < before && (latest == nil || w.Supersedes(latest.Record)) {
			latest = w
		}
	}
	return latest
}

// isOwedListing reports whether a complete snapshot with timestamp must list the provider: it has been
// connected and trying for registrationBound, or since a receipt that left it time to renew.
func (h *writeHistory) isOwedListing(timestamp int64) bool {
	const registrationBound = 60_000
	since := max(h.tryingSince, h.connectedFrom)
	if h.tryingSince == 0 || timestamp-since >= registrationBound {
		return h.tryingSince != 0
	}
	return slices.ContainsFunc(h.confirmed, func(c confirmedWrite) bool {
		renewsAt := c.IssuedAt() + c.Lease()/3 - epoch.ClockAllowance
		return max(since, c.confirmedAt) <= renewsAt && c.confirmedAt+epoch.ClockAllowance < timestamp
	})
}
