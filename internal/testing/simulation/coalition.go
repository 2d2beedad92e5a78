package simulation

import (
	"crypto/ed25519"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

// attackerKeyCount admitted keys belong to the adaptive coalition.
const attackerKeyCount = 64

// startTimerTactics fires OnTimer for every active cohort, once per round.
func (s *simulation) startTimerTactics() {
	s.schedule(s.genesis.Parameters.RoundInterval, s.startTimerTactics)
	header := s.getActiveHeader()
	for index := range header.Layout.CohortCount {
		s.fireTactics(OnTimer, epoch.CohortID{Generation: header.Generation, Index: index})
	}
}

// fireTactics schedules the tactics with trigger against the cohort with id.
func (s *simulation) fireTactics(trigger Trigger, id epoch.CohortID) {
	for _, tactic := range s.plan.Strategy {
		if tactic.Trigger == trigger {
			s.schedule(tactic.Delay, func() { s.executeTactic(tactic, id) })
		}
	}
}

func (s *simulation) executeTactic(tactic Tactic, id epoch.CohortID) {
	var proposers []int
	for seat, n := range s.members[id] {
		if n.liar != nil && seat < epoch.ProposerCount {
			proposers = append(proposers, seat)
		}
	}
	seats := s.selectSeats(tactic.Recipients, id)
	if len(proposers) == 0 || len(seats) == 0 {
		return
	}
	proposer := drawElement(s.random, proposers...)
	if tactic.Content != DistinctRecords {
		s.proposeAsLiar(tactic, id, proposer, seats)
		return
	}
	for _, seat := range seats {
		s.proposeAsLiar(tactic, id, proposer, []int{seat})
	}
}

// selectSeats returns the honest seats in subset.
func (s *simulation) selectSeats(subset Subset, id epoch.CohortID) (seats []int) {
	for seat, n := range s.members[id] {
		isProposer := seat < epoch.ProposerCount
		isSelected := subset == Everybody || subset == Proposers && isProposer || subset == NonProposers && !isProposer || subset == RandomHalf && s.random.IntN(2) == 0
		if isSelected && n.liar == nil && n.process.findSeat(id) != nil {
			seats = append(seats, seat)
		}
	}
	return seats
}

// proposeAsLiar reads the recipients' private state, and sends them a proposal that covers it.
func (s *simulation) proposeAsLiar(tactic Tactic, id epoch.CohortID, proposer int, seats []int) {
	members, parameters, network := s.members[id], &s.genesis.Parameters, s.directory.Network
	timestamp := s.now + tactic.TimestampOffset
	base := members[seats[0]].process.findSeat(id).seat.GetDurableState()
	var entries []snapshot.Entry
	for _, seat := range seats[1:] {
		entries = append(entries, members[seat].process.findSeat(id).seat.GetDurableState().Records.ListUncovered(parameters, base.Records, timestamp)...)
	}
	if tactic.Content != NoRecord {
		index := s.plan.ProviderCount + s.random.IntN(attackerKeyCount)
		entry := s.directory.NewEntry(index, s.topics[0], timestamp+tactic.IssueOffset, parameters.MaxLease)
		if s.monitor.writes[string(entry.Record.Bytes())] == nil {
			s.monitor.observeIssue(&provider{index: index}, entry)
		}
		entries = append(entries, entry)
	}
	scope := snapshot.Scope{Parameters: parameters, Header: s.directory.FindHeader(id.Generation), Index: id.Index}
	state := base.Records.Merge(scope, entries, timestamp).Advance(parameters, timestamp)
	checkpoint := snapshot.Checkpoint{Cohort: id, Timestamp: timestamp, Sealed: base.Sealed, Gaps: base.Gaps, Root: state.Root(), RecordCount: state.RecordCount()}
	proposal := &message.Proposal{Proposer: proposer, Checkpoint: checkpoint, BaseRoot: base.Records.Root()}
	for _, entry := range state.ListUncovered(parameters, base.Records, timestamp) {
		proposal.Registrations = append(proposal.Registrations, entry.Registration())
	}
	liar := members[proposer]
	proposalDigest, digest := proposal.ComputeDigest(network), checkpoint.ComputeDigest(network)
	proposal.Signature = ed25519.Sign(liar.IdentityKey, proposalDigest[:])

	keys := s.directory.FindCohort(id).Keys
	collector := certificate.NewCollector(keys, digest[:])
	for seat, n := range members {
		if n.liar != nil {
			collector.Add(seat, n.SeatKey.Sign(digest[:]))
		}
	}
	request := rpc.Seat.EncodeRequest(liar.encoder, &message.SeatRequest{Cohort: id, Proposal: proposal})
	for _, seat := range seats {
		s.sendRequest(liar, members[seat].Address, request, 0, func(frame []byte) {
			response, err := rpc.Seat.DecodeResponse(frame)
			if err != nil || response.Vote == nil {
				return
			}
			collector.Add(seat, *response.Vote)
			if collector.Count() == keys.QuorumSize() {
				multisignature, _ := collector.Aggregate()
				s.decideAsLiar(tactic, &message.Decision{Proposer: proposer, Certificate: snapshot.Certificate{Checkpoint: checkpoint, Multisignature: multisignature}})
			}
		})
	}
}

func (s *simulation) decideAsLiar(tactic Tactic, decision *message.Decision) {
	id := decision.Certificate.Checkpoint.Cohort
	liar, digest := s.members[id][decision.Proposer], decision.ComputeDigest(s.directory.Network)
	decision.Signature = ed25519.Sign(liar.IdentityKey, digest[:])
	request := rpc.Seat.EncodeRequest(liar.encoder, &message.SeatRequest{Cohort: id, Decision: decision})
	for _, seat := range s.selectSeats(tactic.DecisionRecipients, id) {
		s.sendRequest(liar, s.members[id][seat].Address, request, tactic.DecisionDelay, nil)
	}
}

// measureExclusion counts the honest providers that have been saved and that the complete checkpoint c lacks.
func (m *monitor) measureExclusion(c *candidate) {
	excludedCount := 0
	for _, p := range m.simulation.providers {
		held := c.contents[p.index]
		if p.firstSavedAt != 0 && p.firstSavedAt+visibilityDelay < c.Timestamp && findOwner(c.header, p.issued[0]) == c.Cohort && (held == nil || !held.Record.IsLive(c.Timestamp)) {
			excludedCount++
		}
	}
	damage := &m.simulation.result.Damage
	damage.MaxExcludedCount = max(damage.MaxExcludedCount, excludedCount)
}
