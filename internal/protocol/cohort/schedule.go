package cohort

import (
	"math"
	"math/rand/v2"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// A round has this many turns for coordinators, followed by this many for reserves.
	coordinatorTurnCount = 4
	reserveTurnCount     = 2
	// propagationDelay is how long a backup allows for a registration to reach the other coordinators.
	propagationDelay = 400
)

// round is a proposer's schedule for the current round.
type round struct {
	startsAt int64
	// proposalTimeout is how long the seat waits for the certificate of an earlier proposer.
	proposalTimeout int64
	proposers       []int // by rank
	// earlierSeats holds the proposers ranked before this one that have not proposed yet.
	earlierSeats []int
	rank         int
	// delay is the time from the start of the round to this seat's turn.
	delay       int64
	isTurnTaken bool
	// manifestQualities rates the manifests that this seat could build when the round started.
	manifestQualities []snapshot.Quality
	hasProposal       bool
}

// observeProposal postpones the seat's turn, once per earlier proposer, to let that proposal finish.
func (r *round) observeProposal(proposer int) {
	r.hasProposal = true
	if index := slices.Index(r.earlierSeats, proposer); index >= 0 {
		r.earlierSeats = slices.Delete(r.earlierSeats, index, index+1)
		r.delay += r.proposalTimeout
	}
}

// deriveSeed returns a seed for choices that all seats must make alike.
func deriveSeed(id epoch.CohortID) uint64 { return id.Generation<<16 | uint64(id.Index) }

// orderProposers returns the proposers of a round by rank. The first rotates among the
// coordinators, which spreads the fan-out cost evenly. The backups are shuffled, so no run of liars
// persists. The last ranks rotate among the reserves.
func orderProposers(id epoch.CohortID, roundIndex int64, seatCount int) []int {
	coordinatorCount := min(seatCount, epoch.CoordinatorCount)
	order := rand.New(rand.NewPCG(deriveSeed(id), uint64(roundIndex))).Perm(coordinatorCount)
	primary := slices.Index(order, int((id.Generation+uint64(roundIndex))%uint64(coordinatorCount)))
	order[0], order[primary] = order[primary], order[0]
	order = order[:min(coordinatorCount, coordinatorTurnCount)]
	reserveCount := min(seatCount, epoch.ProposerCount) - coordinatorCount
	for turnIndex := range int64(min(reserveCount, reserveTurnCount)) {
		order = append(order, coordinatorCount+int((roundIndex*reserveTurnCount+turnIndex)%int64(reserveCount)))
	}
	return order
}

// getRoundOrigin returns the start of round 0.
func (s *Seat) getRoundOrigin() int64 {
	switch {
	case s.durable.Sealed && s.successor.sealAt != math.MaxInt64:
		return s.successor.sealAt
	case len(s.reports.topics) > 0:
		// A root cohort runs half a round late, just after the shards' reports arrive.
		return s.config.Header.ActivatesAt + s.config.Parameters.RoundInterval/2
	default:
		return s.config.Header.ActivatesAt
	}
}

func (s *Seat) tickRound() {
	origin, interval := s.getRoundOrigin(), s.config.Parameters.RoundInterval
	hasExpired := s.now >= s.config.Header.ExpiresAt && !s.durable.Sealed
	if s.successor.seal != nil || hasExpired || !s.isDue(origin) {
		return
	}
	roundIndex := (s.now - origin) / interval
	if startsAt := origin + roundIndex*interval; startsAt != s.round.startsAt {
		s.startRound(roundIndex, startsAt)
	}
	r := &s.round
	s.isDue(r.startsAt + interval)
	if r.isTurnTaken || s.isAwaitingSeals() || !s.isDue(max(r.startsAt, s.importer.importedAt)+r.delay) {
		return
	}
	r.isTurnTaken = true
	// A seat whose own turn failed blames the network rather than the other proposers. It yields to
	// them, so that an overloaded cohort does not multiply its own load.
	isEligible := !s.hasFailedTurn || r.rank == 0 || !r.hasProposal && (r.rank == 1 || r.rank == coordinatorTurnCount)
	if isEligible && s.turn == nil && !slices.ContainsFunc(s.view.certified, s.isAdequate) {
		s.startTurn()
	}
}

// getProposalTimeout grows when rounds are slow, because backups would then add load but no progress.
// It follows the fastest recent round, which a liar that delays its own rounds does not affect.
func (s *Seat) getProposalTimeout() int64 {
	interval := s.config.Parameters.RoundInterval
	return min(max(3*slices.Min(s.decisionDelays[:])/2, interval/4), 2*interval/3)
}

func (s *Seat) recordDecisionDelay(proposedAt int64) {
	copy(s.decisionDelays[1:], s.decisionDelays[:])
	s.decisionDelays[0] = s.now - proposedAt
}

func (s *Seat) startRound(roundIndex, startsAt int64) {
	order := orderProposers(s.id, roundIndex, s.seatCount())
	rank, interval := slices.Index(order, s.config.SeatIndex), s.config.Parameters.RoundInterval
	if rank < 0 {
		s.round = round{startsAt: startsAt, isTurnTaken: true}
		return
	}
	s.round = round{
		startsAt:          startsAt,
		proposalTimeout:   s.getProposalTimeout(),
		proposers:         order,
		earlierSeats:      order[:rank],
		rank:              rank,
		delay:             int64(rank) * interval * 2 / 15, // 200 ms apart by default
		manifestQualities: s.rateManifests(),
	}
}

// canImproveManifests reports whether c omits a report that the seat held when the round started.
// A later report counts only if it fills a hole or replaces a much older one, as after a handover.
func (s *Seat) canImproveManifests(c *certifiedState) bool {
	currentQualities := s.rateManifests()
	for i, topic := range s.reports.topics {
		isImprovedBy := func(own snapshot.Quality, ratedAt, minGain int64) bool {
			quality := snapshot.RateEntries(c.indexed.GetSummary(epoch.GetRootShard(topic)).Manifest, ratedAt)
			quality.OldestTimestamp += minGain
			return own.IsBetterThan(quality)
		}
		if isImprovedBy(s.round.manifestQualities[i], s.round.startsAt, propagationDelay) ||
			isImprovedBy(currentQualities[i], s.now, 3*s.config.Parameters.RoundInterval/2) {
			return true
		}
	}
	return false
}

// isAdequate reports whether c makes this seat's own proposal in the current round unnecessary.
func (s *Seat) isAdequate(c *certifiedState) bool {
	checkpoint := &c.certificate.Checkpoint
	timestamp := checkpoint.Timestamp
	if s.durable.Sealed || timestamp < s.round.startsAt-s.getTimestampLag() {
		return false
	}
	own := s.describeCheckpoint(timestamp)
	if own.IsComplete() && !checkpoint.IsComplete() || checkpoint.IsProvisional() && !own.IsProvisional() || s.canImproveManifests(c) {
		return false
	}
	cutoff := s.round.startsAt - propagationDelay
	isOmitted := func(entry snapshot.Entry) bool { return !c.records.Covers(s.layout(), entry) }
	regular, early := s.listPending(cutoff, timestamp)
	// A backlog drains at one full proposal per round. More would overload a cohort after an outage.
	// A liar can inflate addedCount, so only a backup that has a backlog itself yields.
	if s.round.rank > 0 && min(c.addedCount, len(regular)) >= congestedProposedCount {
		return true
	}
	if len(early) <= maxEarlyCount {
		regular = append(regular, early...)
	}
	return len(s.history.getObligation(cutoff).ListUncovered(s.config.Parameters, c.records, timestamp)) == 0 &&
		!slices.ContainsFunc(regular, isOmitted)
}
