package cohort

import (
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// turnDuration is how long a proposer collects votes for one timestamp.
	turnDuration = 4_000
	// retryInterval is the shortest time between requests to members that were not ready, and between
	// amended proposals. It grows with the age of the turn.
	retryInterval = 150
	// maxAttemptCount bounds the proposals of one turn.
	maxAttemptCount = 5
)

// turn is a proposer's effort to certify one timestamp. Amended proposals keep the timestamp, so
// the set that they must cover stops growing, whatever other proposers do meanwhile.
type turn struct {
	timestamp    int64
	startedAt    int64
	retriedAt    int64
	attemptCount int
	servedCount  int
	latest       *attempt
	// missing holds the entries that members required beyond the proposer's own.
	missing   map[merkle.Key]snapshot.Entry
	isAmended bool
	// rootHolders lists, by root, the members that required a state.
	rootHolders map[merkle.Hash][]int
	commonRoot  *merkle.Hash
	// quorate is an attempt with a quorum of unverified votes. It collects more until decidesAt.
	quorate   *attempt
	decidesAt int64
}

// attempt is one proposal and its votes. An earlier attempt of a turn can still win.
type attempt struct {
	proposal message.Proposal // unsigned
	// entries holds the inputs of proposal whole, for members that cannot expand its renewals.
	entries   []snapshot.Entry
	proposed  *proposedState
	collector *certificate.Collector
	// retrySeats were not ready to vote, and unservedSeats lack the inputs.
	retrySeats, unservedSeats []int
	deliveryCounts            []int // by seat
	redeliversAt              int64
}

// describeCheckpoint returns the seat's own claims for timestamp, without root and record count.
func (s *Seat) describeCheckpoint(timestamp int64) snapshot.Checkpoint {
	return snapshot.Checkpoint{
		Cohort:     s.id,
		Timestamp:  timestamp,
		Sealed:     s.durable.Sealed,
		Recovering: s.isRecovering(timestamp),
		Gaps:       s.claimGaps(timestamp),
	}
}

func (s *Seat) startTurn() {
	s.turn = &turn{
		timestamp:   s.selectTimestamp(),
		startedAt:   s.now,
		retriedAt:   s.now,
		missing:     map[merkle.Key]snapshot.Entry{},
		rootHolders: map[merkle.Hash][]int{},
	}
	s.startAttempt(s.selectBase())
}

func (s *Seat) startAttempt(base snapshot.State) {
	t := s.turn
	s.history.addVersion(s.now, base)
	proposal, proposed := s.buildProposal(base)
	added := proposed.records.ListUncovered(s.config.Parameters, base, t.timestamp)
	proposal.Registrations, proposal.Renewals = base.CompressEntries(s.layout(), added)
	digest := proposal.Checkpoint.ComputeDigest(s.config.Header.Network)
	t.latest = &attempt{
		proposal:       proposal,
		entries:        added,
		proposed:       proposed,
		collector:      certificate.NewCollector(s.config.Cohort.Keys, digest[:]),
		deliveryCounts: make([]int, s.seatCount()),
	}
	t.attemptCount++
	t.isAmended = false

	s.distributeProposal(t.latest, proposal, selectSeats(s.config.Cohort, func(int) bool { return true }))
}

// getPendingQuota returns how many pending registrations a proposal adds to uncertifiedCount signed
// ones. Every later proposal must repeat those, so during an outage they must not accumulate.
func (s *Seat) getPendingQuota(uncertifiedCount int) int {
	switch {
	case s.hasFailedTurn:
		return 0
	case s.now-s.durable.CertifiedAt > 2*s.config.Parameters.RoundInterval:
		return max(congestedProposedCount-uncertifiedCount, 0)
	case s.now < s.congestedUntil:
		return max(congestedProposedCount-uncertifiedCount, congestedProposedCount/2)
	case s.round.rank > 0:
		return max(maxProposedCount-uncertifiedCount, maxProposedCount/16) // usually repeats a failed proposal
	default:
		return max(maxProposedCount-uncertifiedCount, maxProposedCount/2)
	}
}

// selectBase returns the state that most members hold: the latest certified one, unless this seat,
// and probably the others, have since signed or merged many records.
func (s *Seat) selectBase() snapshot.State {
	latest := s.view.getLatest()
	if latest == nil || latest.certificate.Checkpoint.Timestamp > s.turn.timestamp ||
		len(s.durable.Records.ListUncovered(s.config.Parameters, latest.records, s.now)) > 3*maxProposedCount/2 {
		return s.history.getObligation(s.turn.timestamp)
	}
	return latest.records
}

// buildProposal returns the turn's next state, and its proposal without entries.
func (s *Seat) buildProposal(base snapshot.State) (message.Proposal, *proposedState) {
	timestamp := s.turn.timestamp
	entries := s.durable.Records.ListUncovered(s.config.Parameters, base, timestamp)
	entries = append(entries, s.selectPending(timestamp, s.getPendingQuota(len(entries)))...)
	for _, entry := range s.turn.missing {
		entries = append(entries, entry)
	}
	entries = slices.DeleteFunc(entries, func(e snapshot.Entry) bool { return !e.GetRetention(s.config.Parameters).Contains(timestamp) })

	proposal := message.Proposal{Proposer: s.config.SeatIndex, Checkpoint: s.describeCheckpoint(timestamp), BaseRoot: base.Root()}
	if !s.durable.Sealed {
		proposal.Reports = s.listReports()
	}
	proposed := s.buildState(base, entries, proposal.Reports, &proposal.Checkpoint)
	proposal.Checkpoint.Root, proposal.Checkpoint.RecordCount = proposed.indexed.Root(), proposed.records.RecordCount()
	return proposal, proposed
}

// requestVotes signs proposal, a form of a, and sends it to seats. It appends those that need the
// inputs to *seatsWithoutInputs.
func (s *Seat) requestVotes(a *attempt, proposal message.Proposal, seats []int, seatsWithoutInputs *[]int) {
	if len(seats) == 0 {
		return
	}
	t, sentAt := s.turn, s.now
	proposal.Signature = s.signDigest(proposal.ComputeDigest(s.config.Header.Network))
	request := &message.SeatRequest{Cohort: s.id, Proposal: &proposal}
	s.call(s.config.Cohort, seats, request, turnDuration, func(seat int, response *message.SeatResponse) error {
		if response.LocalTime > 0 {
			s.clockLags[seat] = sentAt - response.LocalTime
		}
		switch {
		case s.turn != t || s.suspects.Contains(seat) || response.IsCatchingUp:
		case response.Vote != nil:
			s.addVote(a, seat, *response.Vote)
		case len(response.Missing) > 0:
			s.observeRequiredRoot(seat, response.RequiredRoot)
			return s.amendTurn(seat, response.Missing)
		case response.NeedsInputs:
			if response.RejectsRenewals {
				a.proposal.Registrations, a.proposal.Renewals = encodeEntries(a.entries), nil
			}
			*seatsWithoutInputs = append(*seatsWithoutInputs, seat)
		default:
			a.retrySeats = append(a.retrySeats, seat)
		}
		return nil
	})
}

// addVote waits briefly for the votes beyond a quorum. Every verifier of the certificate pays for
// each absent signer's key, which more than doubles the cost of a bare quorum.
func (s *Seat) addVote(a *attempt, seat int, vote certificate.Signature) {
	t := s.turn
	a.collector.Add(seat, vote)
	if a.collector.Count() < s.config.Cohort.Keys.QuorumSize() {
		return
	}
	if t.quorate = a; t.decidesAt == 0 {
		t.decidesAt = s.now + min((s.now-t.startedAt+minTimestampLag)/2, s.config.Parameters.RoundInterval/16)
	}
	if a.collector.Count() == s.seatCount() || s.isDue(t.decidesAt) {
		s.concludeAttempt(a)
	}
}

// concludeAttempt ends the turn if a quorum of the votes of a is valid.
func (s *Seat) concludeAttempt(a *attempt) {
	s.turn.quorate = nil
	if s.decide(a, s.config.Cohort.Keys.QuorumSize()) {
		s.turn = nil
	}
}

// decide publishes the votes of a if at least minSignerCount of them are valid.
func (s *Seat) decide(a *attempt, minSignerCount int) bool {
	if a.collector.Count() < minSignerCount {
		return false
	}
	multisignature, invalidSeats := a.collector.Aggregate()
	for _, seat := range invalidSeats {
		s.suspects.Add(seat)
	}
	if a.collector.Count() < minSignerCount {
		return false
	}
	decision := &message.Decision{
		Proposer:    s.config.SeatIndex,
		Certificate: snapshot.Certificate{Checkpoint: a.proposal.Checkpoint, Multisignature: multisignature},
	}
	decision.Signature = s.signDigest(decision.ComputeDigest(s.config.Header.Network))
	s.acceptDecision(decision, a.proposed, s.turn.startedAt)
	return true
}

func (s *Seat) tickTurn() {
	if t := s.turn; t != nil && t.quorate != nil && s.isDue(min(t.decidesAt, t.startedAt+turnDuration)) {
		s.concludeAttempt(t.quorate)
	}
	t := s.turn
	switch {
	case t == nil:
	case s.isDue(t.startedAt+turnDuration) || s.now < t.timestamp:
		s.abandonTurn()
	case s.now > t.startedAt-minTimestampLag+maxProposalAge || !s.fireTimer(&t.retriedAt, max(retryInterval, (t.retriedAt-t.startedAt)/4)):
	case t.quorate != nil:
	case s.selectTimestamp()+retryInterval < t.timestamp:
		s.startTurn() // the responses have shown that this seat's clock is ahead
	case t.isAmended && t.attemptCount < maxAttemptCount:
		s.startAmendedAttempt()
	default:
		s.retryAttempt(t.latest)
	}
}

// abandonTurn ends a turn that reached no quorum. Its votes can still fence a sealed cohort.
func (s *Seat) abandonTurn() {
	a := s.turn.latest
	if checkpoint := &a.proposal.Checkpoint; checkpoint.Sealed && !checkpoint.IsProvisional() && s.successor.fence == nil {
		s.decide(a, computeFenceSize(s.seatCount()))
	}
	s.view = s.view.setAckCount(a.collector.Count())
	s.turn, s.hasFailedTurn = nil, s.durable.CertifiedAt < s.turn.timestamp
	// Responses are not authenticated, so a suspect may be an honest member that a quorum needs.
	clear(s.suspects)
}
