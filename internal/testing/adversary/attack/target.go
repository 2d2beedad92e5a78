package attack

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// target is the cohort under attack.
type target struct {
	Config
	id    epoch.CohortID
	scope snapshot.Scope
	// controlledSeats are those in Keys, and coordinators are those of them that have a lane.
	controlledSeats, coordinators []int
	honestSeats                   []int
}

func newTarget(config Config) *target {
	index := config.Cohort.Index
	t := &target{
		Config:          config,
		id:              config.Header.GetCohortID(index),
		scope:           snapshot.Scope{Parameters: &config.Header.Parameters, Header: config.Header, Index: index},
		controlledSeats: slices.Sorted(maps.Keys(config.Keys)),
	}
	coordinatorCount, _ := slices.BinarySearch(t.controlledSeats, epoch.CoordinatorCount)
	t.coordinators = t.controlledSeats[:coordinatorCount]
	for seat := range config.Cohort.Members {
		if !slices.Contains(config.LyingSeats, seat) {
			t.honestSeats = append(t.honestSeats, seat)
		}
	}
	return t
}

// getSlot returns the start of the slot at offset from the current one.
func (t *target) getSlot(offset int64) int64 {
	duration := t.Header.Parameters.RoundInterval
	return (t.Now()/duration + offset) * duration
}

func (t *target) selectSeats(subset Subset) []int {
	seats, quorumSize := slices.Clone(t.honestSeats), t.Cohort.Keys.QuorumSize()
	coordinatorCount, _ := slices.BinarySearch(seats, epoch.CoordinatorCount)
	neededCount := max(quorumSize-len(t.LyingSeats), 0)
	switch subset {
	case Everybody:
		return seats
	case Coordinators:
		return seats[:coordinatorCount]
	case NonCoordinators:
		return seats[coordinatorCount:]
	case RandomHalf:
		return slices.DeleteFunc(seats, func(int) bool { return t.Random.IntN(2) == 0 })
	case OneSeat:
		return seats[max(len(seats)-1, 0):]
	case FirstQuorum:
		return seats[:neededCount]
	case LastQuorum:
		return seats[len(seats)-neededCount:]
	case FastQuorum:
		slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(t.GetClockOffset(b), t.GetClockOffset(a)) })
		return seats[:neededCount]
	case BlockingSet:
		return seats[min(quorumSize-1, len(seats)):]
	}
	return nil
}

// selectRecipients returns the addresses of subset, and of the liars that t does not control.
func (t *target) selectRecipients(subset Subset) (recipients []netip.AddrPort) {
	for _, seat := range append(t.selectSeats(subset), t.LyingSeats...) {
		if _, isControlled := t.Keys[seat]; !isControlled {
			recipients = append(recipients, t.Cohort.Members[seat].Address)
		}
	}
	return recipients
}

// drawEntries returns the records of content that belong to the cohort.
func (t *target) drawEntries(content Content, timestamp int64) []snapshot.Entry {
	const manyRecordsCount = 24
	count := 1
	switch content {
	case ManyRecords:
		count = manyRecordsCount
	case PostdatedRecord:
		timestamp += snapshot.MaxIssueLead
	}
	entries := slices.DeleteFunc(t.DrawEntries(count, timestamp), func(entry snapshot.Entry) bool {
		_, isOwned := t.scope.FindShard(entry)
		return !isOwned || entry.Record.IssuedAt() > timestamp+snapshot.MaxIssueLead
	})
	if content == ForgedRecord && len(entries) > 0 {
		genuine := entries[0].Record
		if forged, err := genuine.Renew(genuine.IssuedAt()-1, [ed25519.SignatureSize]byte(genuine.Signature())); err == nil {
			entries[0].Record = forged
		}
	}
	return entries
}
