package simulation

import (
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// monitor sees every honest vote. It assumes the strongest attacker: a checkpoint counts as
// certified as soon as its honest votes plus all of the cohort's liars make a quorum, whether or
// not anyone assembles the certificate.
type monitor struct {
	simulation *simulation
	// writes holds every record that a provider has signed, by its encoding.
	writes             map[string]*write
	recordsBySignature map[string][]byte
	proposals          map[proposalKey]*message.Proposal
	saved              []*write
	candidates         map[merkle.Hash]*candidate
	certified          []*candidate
	// rolledBack holds, by cohort, the nodes that have not voted since their disk was rolled back.
	rolledBack map[epoch.CohortID][]*node
}

type proposalKey struct {
	proposer         int
	checkpointDigest merkle.Hash
}

// write is one record.
type write struct {
	snapshot.Entry
	provider *provider
	// savedAt is the earliest time at which a receipt for the record could exist, or 0.
	savedAt int64
}

// candidate is a checkpoint with at least one honest vote.
type candidate struct {
	snapshot.Checkpoint
	header *epoch.Header
	// contents is the reference model of the state: the record of each provider, by index, or nil.
	contents    []*write
	records     snapshot.State
	signers     []*node
	isCertified bool
}

func (c *candidate) isReceipt() bool { return !c.Sealed && !c.IsProvisional() }

func (c *candidate) owns(w *write) bool { return findOwner(c.header, w.Entry) == c.Cohort }

func newMonitor(s *simulation) *monitor {
	return &monitor{
		simulation:         s,
		writes:             map[string]*write{},
		recordsBySignature: map[string][]byte{},
		proposals:          map[proposalKey]*message.Proposal{},
		candidates:         map[merkle.Hash]*candidate{},
		rolledBack:         map[epoch.CohortID][]*node{},
	}
}

func (m *monitor) observeIssue(p *provider, entry snapshot.Entry) {
	m.writes[string(entry.Record.Bytes())] = &write{Entry: entry, provider: p}
	m.recordsBySignature[string(entry.Record.Signature())] = entry.Record.Bytes()
}

// observeVote checks an honest vote that is about to leave the driver's process.
func (m *monitor) observeVote(driver *seatDriver, proposal *message.Proposal) {
	s := m.simulation
	digest := proposal.Checkpoint.ComputeDigest(s.directory.Network)
	c := m.candidates[digest]
	if c == nil {
		c = &candidate{Checkpoint: proposal.Checkpoint, header: s.directory.FindHeader(driver.id.Generation)}
		m.candidates[digest] = c
		m.rebuildContents(c, m.listInputs(driver, m.proposals[proposalKey{proposal.Proposer, digest}]))
		m.checkRecomputation(c)
	}
	m.checkDurability(driver, c)
	m.rolledBack[driver.id] = slices.DeleteFunc(m.rolledBack[driver.id], func(n *node) bool { return n == driver.node })
	if slices.Contains(c.signers, driver.node) {
		return
	}
	s.recordEvent("vote", "node=%d %v", driver.index, checkpointFormatter{&c.Checkpoint})
	c.signers = append(c.signers, driver.node)
	if !c.isCertified && len(c.signers)+m.countLiars(c.Cohort) >= certificate.ComputeQuorumSize(len(s.members[c.Cohort])) {
		m.observeCertificate(c)
	}
}

// observeInputs keeps an authentic proposal, because the vote can answer a later copy without inputs.
func (m *monitor) observeInputs(driver *seatDriver, proposal *message.Proposal) {
	if len(proposal.Route) > 0 {
		m.simulation.result.Coverage["relayed proposal"]++
	}
	network, members := m.simulation.directory.Network, m.simulation.directory.FindCohort(driver.id).Members
	if digest := proposal.ComputeDigest(network); proposal.Proposer >= 0 && proposal.Proposer < len(members) &&
		members[proposal.Proposer].IdentityKey.VerifySignature(digest[:], proposal.Signature) {
		m.proposals[proposalKey{proposal.Proposer, proposal.Checkpoint.ComputeDigest(network)}] = proposal
	}
}

// listInputs returns the registrations that the voter received with proposal or held in its base.
// It identifies a renewal by its signature, independently of the code that expands renewals.
func (m *monitor) listInputs(driver *seatDriver, proposal *message.Proposal) []snapshot.Registration {
	registrations := append(m.listBaseRegistrations(driver, proposal), proposal.Registrations...)
	for _, group := range proposal.Renewals {
		for _, renewal := range group.Renewals {
			m.simulation.result.Coverage["compressed renewal"]++
			registrations = append(registrations, snapshot.Registration{Record: m.recordsBySignature[string(renewal.Signature[:])]})
		}
	}
	return registrations
}

// listBaseRegistrations returns the contents of the state on which the voter built the proposal.
func (m *monitor) listBaseRegistrations(driver *seatDriver, proposal *message.Proposal) []snapshot.Registration {
	request := &message.SeatRequest{Cohort: driver.id, Version: &message.VersionRequest{Root: proposal.BaseRoot, Offer: message.TransferOffer{AllowsBulk: true}}}
	for _, n := range m.simulation.members[driver.id] {
		if holder := n.process.findSeat(driver.id); holder != nil {
			if response, err := holder.seat.HandleRequest(n.getLocalTime(), request); err == nil && response.Transfer != nil {
				return response.Transfer.Delta.ListRegistrations()
			}
		}
	}
	// Nobody holds the base any more, so the voter reached the root from its own records.
	delta := driver.seat.GetDurableState().Records.ComputeDelta(snapshot.State{}, snapshot.SelectAllShards)
	return delta.ListRegistrations()
}

func (m *monitor) observeCertificate(c *candidate) {
	s := m.simulation
	c.isCertified = true
	s.recordEvent(classifyCheckpoint(&c.Checkpoint), "%v", checkpointFormatter{&c.Checkpoint})
	if !c.Sealed && c.IsComplete() {
		m.checkCompleteness(c)
		m.measureExclusion(c)
	}
	if c.isReceipt() {
		m.checkExclusivity(c)
		for _, w := range c.contents {
			if w != nil && w.savedAt == 0 {
				w.savedAt, m.saved = s.now, append(m.saved, w)
			}
		}
	}
	m.certified = append(m.certified, c)
}

func classifyCheckpoint(checkpoint *snapshot.Checkpoint) string {
	switch {
	case checkpoint.Sealed && len(checkpoint.Gaps) > 0:
		return "certified: seal with gaps"
	case checkpoint.Sealed:
		return "certified: seal"
	case checkpoint.IsProvisional():
		return "certified: provisional"
	case len(checkpoint.Gaps) > 0:
		return "certified: fenced gaps"
	case checkpoint.Recovering:
		return "certified: recovering"
	}
	return "certified: complete"
}

func (m *monitor) countLiars(id epoch.CohortID) (count int) {
	for _, n := range m.simulation.members[id] {
		if n.liar != nil {
			count++
		}
	}
	return count
}

// admitRollback reports whether every cohort of n tolerates one more fault, and if so records it.
func (m *monitor) admitRollback(n *node) bool {
	var affected []epoch.CohortID
	for id, members := range m.simulation.members {
		if slices.Contains(members, n) && !slices.Contains(m.rolledBack[id], n) {
			if m.countLiars(id)+len(m.rolledBack[id]) >= computeFaultTolerance(len(members)) {
				return false
			}
			affected = append(affected, id)
		}
	}
	for _, id := range affected {
		m.rolledBack[id] = append(m.rolledBack[id], n)
	}
	return true
}
