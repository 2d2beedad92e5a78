package manifest

import (
	"bytes"
	"compress/flate"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// liarStrategy is what the lying members of a largeTopic's root cohort do. None helps an honest coordinator.
type liarStrategy string

const (
	strategySilent liarStrategy = "silent"
	// strategyWithhold takes its turns, and shows their certificates only to the coordinators.
	strategyWithhold liarStrategy = "withhold"
	// strategyPreempt is strategyWithhold with a turn in every slot.
	strategyPreempt liarStrategy = "preempt"
	// strategyAlternate takes a turn in every slot, and withholds the certificate of every other one.
	strategyAlternate liarStrategy = "alternate"
	// strategyPad sends the longest valid proposal in every slot, and no certificate.
	strategyPad liarStrategy = "pad"
)

// advanceLiar starts the turn that member's strategy adds to the slot.
func (n *largeTopic) advanceLiar(member *rootMember) {
	c := member.coordinator
	if c == nil || n.strategy == strategyWithhold {
		return
	}
	for _, plan := range c.plans {
		if c.schedulePlan(plan); !plan.hasReports {
			continue
		}
		plan.startsAt, plan.endsAt = 0, 0 // ends the plan
		reports := c.reports.selectReports()
		index, err := c.reports.buildIndex(reports)
		switch {
		case err != nil || len(reports) == 0:
		case n.strategy == strategyPreempt || n.strategy == strategyAlternate:
			c.turns = append(c.turns, startTurn(c.seat, plan.timestamp, reports, index))
		case n.strategy == strategyPad:
			request := signMessage(c.seat, message.ManifestMessage{Timestamp: plan.timestamp, Proposal: buildPaddedProposal(reports)})
			c.seat.Peer.Send(c.seat.Cohort, planRelays(c.seat, request.Manifest).listRelays(), request)
		default:
			n.t.Errorf("unknown strategy=%q", n.strategy)
		}
	}
}

// buildPaddedProposal returns the reports whole and uncompressed.
func buildPaddedProposal(reports []snapshot.IndexProof) *message.ManifestProposal {
	var buffer bytes.Buffer
	writer, _ := flate.NewWriter(&buffer, flate.NoCompression)
	_, _ = writer.Write(codec.Encode(reports))
	_ = writer.Close()
	return &message.ManifestProposal{Compressed: buffer.Bytes()}
}

// isWithheld reports whether sender, which can be nil, lies by not sending request to seat.
func (n *largeTopic) isWithheld(sender *rootMember, seat int, request *message.HostRequest) bool {
	m := request.Manifest
	if sender == nil || !sender.isLiar || m == nil {
		return false
	}
	members := n.roots[sender.seat.ID]
	switch {
	case len(members) == 0 || m.Proposer != nil:
		return true
	case m.Vote != nil:
		return !members[seat].isLiar
	case m.Decision != nil && n.strategy == strategyAlternate:
		return m.Timestamp/slotInterval%2 == 0 || seat >= epoch.CoordinatorCount
	case m.Decision != nil:
		return seat >= epoch.CoordinatorCount
	}
	return !members[m.Sender].isLiar
}

// startLiars adds the liars of the root cohort c. They have the fastest links.
func (n *largeTopic) startLiars(c *shardCohort) {
	for seat := range largeSeatCount {
		if n.strategy == strategySilent || c.signers.Contains(seat) {
			continue
		}
		member := &rootMember{Certifier: NewCertifier(n.newSeat(c, seat, n.identities[seat])), cohort: c, reportedAt: map[int]int64{}, isLiar: true}
		member.endpoint = endpoint{region: 1, uplinkRate: 125_000, downlinkRate: 125_000}
		member.voter.verifyProposal = n.shareVerification(member.reports)
		n.roots[c.id][seat] = member
	}
	for _, member := range slices.Clone(n.roots[c.id]) {
		if member != nil && member.isLiar {
			n.advanceMember(member)
		}
	}
}
