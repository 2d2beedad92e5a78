package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

const (
	// maxDecisionCount bounds the bans, unbans and revocations that every header repeats.
	maxDecisionCount = 128
	// maxDecisionsLength exceeds the encoding of all decisions. It bounds the work for a header that is not yet verified.
	maxDecisionsLength = 32 << 10
)

// decision is a proposal that changed the policy. From protocol version 3 on, headers list the latest decision on
// each subject, so the peers retain them when all ledgers are restored from backups.
type decision struct {
	_         struct{} `cbor:",toarray"`
	DecidedAt int64
	Proposal  Proposal
}

// mergeDecisions returns, newest first, the latest decision on each parameter and on the maxDecisionCount
// other subjects that were decided last. Of two with the same time and subject, that of preferred remains.
func mergeDecisions(preferred, others []decision) []decision {
	merged, isListed, exclusionCount := slices.Concat(preferred, others), make(map[string]bool), 0
	slices.SortStableFunc(merged, func(a, b decision) int { return cmp.Compare(b.DecidedAt, a.DecidedAt) })
	return slices.DeleteFunc(merged, func(d decision) bool {
		subject := d.Proposal.GetSubject()
		if isListed[subject] {
			return true
		}
		isListed[subject] = true
		if d.Proposal.Action == ActionSet {
			return false
		}
		exclusionCount++
		return exclusionCount > maxDecisionCount
	})
}

// recordDecision follows the application of proposal. The protocol version is not recorded, because it depends on the roster.
func (l *Ledger) recordDecision(proposal *Proposal) {
	if g := &l.state.Governance; !g.Policy.HasVersion3() && !l.acceptsDecisions() {
		g.Decisions = nil
	} else if proposal.Name != ProtocolVersionName {
		g.Decisions = mergeDecisions([]decision{{DecidedAt: l.state.Time, Proposal: *proposal}}, g.Decisions)
	}
}

// hasUnpublishedDecisions reports whether a restore would lose a decision, because latest does not list it.
func (l *Ledger) hasUnpublishedDecisions(latest *epoch.Header) bool {
	decisions := l.state.Governance.Decisions
	return l.Policy().HasVersion3() && len(decisions) > 0 && !bytes.Equal(latest.GetDecisions(), codec.Encode(decisions))
}

// acceptsDecisions reports whether a restart is under way, during which the decisions of reported headers count.
func (l *Ledger) acceptsDecisions() bool {
	return l.state.Restart != nil && l.state.Time < l.state.Restart.ExpiresAt
}

// includeDecisions returns the ledger's decisions with those of header, if it accepts them.
func (l *Ledger) includeDecisions(header *epoch.Header) []decision {
	var reported []decision
	own, encoded := l.state.Governance.Decisions, header.GetDecisions()
	if !l.acceptsDecisions() || len(encoded) > maxDecisionsLength || codec.Decode(encoded, &reported) != nil {
		return own
	}
	return mergeDecisions(own, reported)
}

func (l *Ledger) lacksDecisions(header *epoch.Header) bool {
	return !slices.Equal(l.includeDecisions(header), l.state.Governance.Decisions)
}

// applyRestoredDecisions brings the policy into line with the decisions that another history's headers have added.
func (l *Ledger) applyRestoredDecisions() {
	g := &l.state.Governance
	if !g.HasRestoredDecisions {
		return
	}
	g.HasRestoredDecisions = false
	var assignments []Proposal
	for _, d := range slices.Backward(g.Decisions) {
		if d.Proposal.Action == ActionSet {
			assignments = append(assignments, d.Proposal)
		} else if g.Policy.CheckProposal(&d.Proposal) == nil {
			g.Policy.applyProposal(&d.Proposal)
		}
	}
	// Values can depend on each other, and those of two histories can be incompatible.
	if g.Policy.CheckAssignments(assignments...) == nil {
		for i := range assignments {
			g.Policy.applyProposal(&assignments[i])
		}
	}
	l.enforcePolicy()
}
