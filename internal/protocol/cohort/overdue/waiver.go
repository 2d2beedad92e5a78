package overdue

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// Durations after the timestamp and the extension of a waiver, in milliseconds.
const (
	// WaiverWindow is how long a member signs it.
	WaiverWindow = 5_000
	// waiverLifetime leaves a provider with a slow clock the time for a pass within the signers' loss intervals, which last one signingPeriod.
	waiverLifetime = signingPeriod - MaxPassDuration - epoch.MaxClockDifference
)

// MaxWaiverExtension bounds Waiver.Extension.
const MaxWaiverExtension = 15_000

// Waiver states that its signer has a loss interval from Age ms before Timestamp. With the signatures of a quorum,
// it replaces the acknowledgements of every provider at once.
type Waiver struct {
	Timestamp, Age int64
	// Extension, in ms, prolongs the waiver of a cohort that is too slow to renew it in time.
	Extension int64
	// IsForRenewals limits the waiver to the providers that only repeat the content of their last receipt.
	IsForRenewals bool
}

// GetWaiverProposer returns the only coordinator of cohort that may request a waiver in the slot with slotIndex,
// which bounds the signatures. It is not the one that starts that slot's first round.
func GetWaiverProposer(cohort *epoch.Cohort, slotIndex int64) (seatIndex int) {
	count := int64(min(len(cohort.Members), epoch.CoordinatorCount))
	return int((slotIndex + int64(cohort.Index) + count/2) % count)
}

// ParseWaiver returns the waiver that checkpoint encodes, if it is one of cohort.
func ParseWaiver(checkpoint *snapshot.Checkpoint, cohort epoch.CohortID) (w Waiver, ok bool) {
	w = Waiver{checkpoint.Timestamp, int64(checkpoint.Vector[0]), int64(checkpoint.Vector[2]), checkpoint.Vector[1] == 1}
	return w, w.Age <= maxHoldTime && w.Extension <= MaxWaiverExtension && *checkpoint == w.BuildCheckpoint(cohort)
}

// BuildCheckpoint returns what the members of cohort sign for w. Providers of every version can decode it.
func (w Waiver) BuildCheckpoint(cohort epoch.CohortID) snapshot.Checkpoint {
	checkpoint := snapshot.Checkpoint{Cohort: cohort, Kind: snapshot.KindWaiver, Timestamp: w.Timestamp, HasGap: true, Vector: snapshot.Vector{uint32(w.Age), 0, uint32(w.Extension)}}
	if w.IsForRenewals {
		checkpoint.Vector[1] = 1
	}
	return checkpoint
}

// GetExpiry returns when a provider must resume its escalation.
func (w Waiver) GetExpiry() int64 { return w.Timestamp + w.Extension + waiverLifetime }

// CoversEscalation reports whether w applies to a write that was first due for escalation at escalatedAt. Successive
// waivers can have different signers, so each must reach back that far, or far enough to expire every timer.
// scheduledAt is the escalation time of a punctual renewal of the saved record, or 0 if the write is no renewal.
func (w Waiver) CoversEscalation(escalatedAt, scheduledAt int64) bool {
	since := w.Timestamp - w.Age
	if w.IsForRenewals {
		return since <= min(escalatedAt, scheduledAt) // Its signers can infer the write only from the saved record.
	}
	return since <= escalatedAt || w.Age == maxHoldTime
}

// CoversWaiver reports whether w applies to the writes of other, apart from those of its first maxAgeDifference ms.
func (w Waiver) CoversWaiver(other Waiver) bool {
	const maxAgeDifference = 3_000
	return w.Timestamp-w.Age <= other.Timestamp-other.Age+maxAgeDifference && (other.IsForRenewals || !w.IsForRenewals)
}

// ProposeWaiver returns a waiver with timestamp that covers the escalations from since on, and those that the seat can
// have missed from earliestAt on.
func (t *Tracker) ProposeWaiver(earliestAt, since, timestamp int64, isForRenewals bool) Waiver {
	t.recordStall(timestamp)
	since = min(since, timestamp)
	age := min(timestamp-max(t.losses.getStartTime(since), min(earliestAt, since)), maxHoldTime)
	return Waiver{Timestamp: timestamp, Age: age, IsForRenewals: isForRenewals && timestamp-age <= since}
}

// RecordWaiver must precede the seat's signature of w, whose timestamp must have passed.
func (t *Tracker) RecordWaiver(w Waiver) {
	interval := loss{since: w.Timestamp - w.Age, until: w.Timestamp + w.Extension + signingPeriod, isWaiver: true}
	t.waivedAt = max(t.waivedAt, w.Timestamp)
	t.losses.addInterval(interval)
	if !w.IsForRenewals {
		t.generalLosses.addInterval(interval)
	}
}

// AdoptWaiver records that, before its restart, the seat may have signed a waiver whose interval starts at since.
func (t *Tracker) AdoptWaiver(since int64) {
	if startedAt := t.config.StartedAt; since <= startedAt {
		t.waivedAt = max(t.waivedAt, startedAt)
		t.addLoss(max(since, unknownTime), startedAt+MaxWaiverExtension+signingPeriod)
	}
}
