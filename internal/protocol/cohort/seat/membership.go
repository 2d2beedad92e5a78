package seat

import (
	"cmp"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
)

// Durations in milliseconds.
const (
	// votingWindow is how long after a checkpoint's timestamp a member signs it.
	votingWindow = 3_000
	// directoryRetryDelay is the time after which a seat asks again for a header or a descriptor.
	directoryRetryDelay = 200
)

// membership describes a seat and its cohort. It is immutable.
type membership struct {
	Config
	id       epoch.CohortID
	info     *epoch.CohortInfo
	scope    snapshot.Scope
	ancestry *handover.Ancestry
	// startsAt is the cohort's first slot.
	startsAt int64
	hasLog   bool
}

func newMembership(config Config) *membership {
	header, index := config.Header, config.Cohort.Index
	m := &membership{
		Config: config,
		id:     header.GetCohortID(index),
		info:   &header.Cohorts[index],
		scope:  snapshot.Scope{Parameters: &header.Parameters, Header: header, Index: index},
		hasLog: len(config.Log) > 0,
	}
	m.ancestry = handover.NewAncestry(m.scope, config.Previous)
	m.startsAt = m.roundUpToSlot(header.ActivatesAt)
	m.Log = nil
	return m
}

// mayHaveVotedBefore reports whether an earlier process can have signed for this seat.
func (m *membership) mayHaveVotedBefore() bool {
	return m.hasLog || m.ProcessStartedAt >= m.startsAt-epoch.MaxClockDifference
}

func (m *membership) seatCount() int { return len(m.Cohort.Members) }

func (m *membership) quorumSize() int { return m.Cohort.Keys.QuorumSize() }

func (m *membership) laneCount() int { return min(m.seatCount(), epoch.CoordinatorCount) }

func (m *membership) isCoordinator(seat int) bool { return seat < epoch.CoordinatorCount }

func (m *membership) layout() *epoch.Layout { return &m.Header.Layout }

func (m *membership) slotDuration() int64 { return m.scope.Parameters.RoundInterval }

func (m *membership) roundDownToSlot(timestamp int64) int64 {
	return timestamp - timestamp%m.slotDuration()
}

func (m *membership) roundUpToSlot(timestamp int64) int64 {
	return m.roundDownToSlot(timestamp + m.slotDuration() - 1)
}

// getLatestHeader returns the header that has the current ticket signers and bans.
func (m *membership) getLatestHeader() *epoch.Header {
	return cmp.Or(m.Directory.GetLatestHeader(), m.Header)
}
