package cohort

import (
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

// rebaseTimeout is how long after the start of its turn a proposer waits for a better base.
const rebaseTimeout = 1_000

// amendTurn adds the registrations that the member at seat requires to the turn's next attempt.
func (s *Seat) amendTurn(seat int, registrations []snapshot.Registration) error {
	t := s.turn
	isNew := func(entry snapshot.Entry) bool {
		known, isKnown := t.missing[entry.ComputePosition()]
		return (!isKnown || entry.Record.Supersedes(known.Record)) && !t.latest.proposed.records.Covers(s.layout(), entry)
	}
	// Most members report the same registrations, which need verifying only once.
	registrations = slices.DeleteFunc(slices.Clone(registrations[:min(len(registrations), maxMissingCount)]), func(registration snapshot.Registration) bool {
		entry, err := registration.Parse()
		return err == nil && !isNew(entry)
	})
	entries, err := s.verifyRegistrations(registrations)
	if err != nil {
		s.suspects.Add(seat)
		return err
	}
	for _, entry := range entries[:min(len(entries), maxRegistrationCount/2-len(t.missing))] {
		if _, isOwned := s.scope.FindShard(entry); isOwned && isNew(entry) && entry.GetRetention(s.config.Parameters).Contains(t.timestamp) {
			t.missing[entry.ComputePosition()], t.isAmended = entry, true
		}
	}
	return nil
}

// observeRequiredRoot counts the member at seat towards root, which becomes the turn's commonRoot
// once an honest member must be among those that named it.
func (s *Seat) observeRequiredRoot(seat int, root *merkle.Hash) {
	t := s.turn
	if root == nil || slices.Contains(t.rootHolders[*root], seat) {
		return
	}
	if t.rootHolders[*root] = append(t.rootHolders[*root], seat); len(t.rootHolders[*root]) > certificate.ComputeFaultLimit(s.seatCount()) {
		t.commonRoot = root
	}
}

// startAmendedAttempt proposes again with the missing entries. A proposer that is far behind first
// downloads the members' state, rather than sending all of them what they already hold.
func (s *Seat) startAmendedAttempt() {
	t := s.turn
	if t.commonRoot == nil {
		s.startAttempt(s.selectBase())
		return
	}
	switch base, isHeld := s.listVersions().find(*t.commonRoot); {
	case isHeld:
		s.startAttempt(base)
	case len(t.missing) > bulkThreshold && s.now < t.startedAt+rebaseTimeout:
		holders := t.rootHolders[*t.commonRoot]
		s.fetchVersion(holders[s.random.IntN(len(holders))], *t.commonRoot, &s.proposers[s.config.SeatIndex].pullLimiter)
	default:
		s.startAttempt(s.selectBase())
	}
}
