package fence

import (
	"maps"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	// laterFenceDelay gives the fence without extensions, which ends a term earliest, time to complete first.
	laterFenceDelay = 6_000
	// searchRetention is how long a fence is kept after its last request.
	searchRetention = 60_000
	// A short term starts to collect extensions in its last 1/leadDivisor, after a punctual
	// directory has published the next header.
	leadDivisor = 5
)

// Agent performs all of one peer's roles: witness, coordinator of a witness cohort, and member that
// needs extensions or a fence. It is not safe for concurrent use.
type Agent struct {
	peer       *local.Peer
	witness    witness
	aggregator aggregator
	extensions map[epoch.Term]*extension
	searches   map[epoch.Term]*fenceSearch
}

// extension is a member's progress in extending one term.
type extension struct {
	heldSequence uint32
	next         *tally
}

func (e *extension) getSequence() uint32 {
	if e == nil {
		return 0
	}
	if e.next.isComplete() {
		return e.next.getSequence()
	}
	return e.heldSequence
}

// fenceSearch collects the two fences that a term can get: without extensions, and up to the current one.
type fenceSearch struct {
	earliest, current *tally
	startedAt         int64
	requestedAt       int64
}

// NewAgent returns the agent of peer. promises is the last value that savePromises, which must not
// return before it is durable, has stored.
func NewAgent(peer *local.Peer, promises Promises, savePromises func(Promises) error) *Agent {
	return &Agent{
		peer: peer,
		witness: witness{
			peer: peer, promises: promises, savePromises: savePromises,
			extensions: map[epoch.Term]uint32{}, signatures: map[epoch.WitnessStatement]certificate.Signature{},
		},
		aggregator: aggregator{peer: peer, collections: map[message.AggregateRequest]*collection{}},
		extensions: map[epoch.Term]*extension{},
		searches:   map[epoch.Term]*fenceSearch{},
	}
}

// ReportLostPromises makes the witness assume that earlier processes have fenced every term that they could have.
func (a *Agent) ReportLostPromises() {
	a.witness.hasLostPromises, a.witness.promises = true, Promises{}
}

// SignStatement answers HostRequest.Witness. It returns nil to refuse.
func (a *Agent) SignStatement(statement epoch.WitnessStatement) *certificate.Signature {
	return a.witness.signStatement(statement)
}

// ServeAggregate answers HostRequest.Aggregate. It returns nil if it holds no signature yet.
func (a *Agent) ServeAggregate(request message.AggregateRequest) *certificate.Multisignature {
	return a.aggregator.serveAggregate(request)
}

// IsExtended reports whether a member of the cohort with info may sign an unsealed checkpoint with timestamp.
func (a *Agent) IsExtended(info *epoch.CohortInfo, timestamp int64) bool {
	return timestamp <= info.Term.GetExtendedEnd(a.extensions[info.Term].getSequence())
}

// MaintainExtension collects the extensions that the cohort with info needs. The caller repeats the
// call at deadline, and after each new header, until the cohort seals.
func (a *Agent) MaintainExtension(info *epoch.CohortInfo) (deadline int64) {
	term, now := info.Term, a.peer.Now
	heldSequence := a.extensions[term].getSequence()
	extendedEnd := term.GetExtendedEnd(heldSequence)
	if max(now, extendedEnd) >= info.ExpiresAt || isEndedBy(a.peer.Directory, term, max(now, extendedEnd)) {
		return local.NoDeadline
	}
	if startsAt := term.EndsAt - a.getExtensionLead(term); now < startsAt {
		return startsAt
	}
	sequence := term.CountExtensions(now)
	if heldSequence >= sequence {
		return term.GetExtensionDate(heldSequence + 1)
	}
	if e := a.extensions[term]; e == nil || e.next.getSequence() != sequence {
		maps.DeleteFunc(a.extensions, func(other epoch.Term, e *extension) bool {
			return now > other.GetExtendedEnd(e.next.getSequence())+epoch.FenceMargin
		})
		// Members spread their polls over a part of the time that they can spare.
		delay := a.peer.Random.Int64N(1 + max(extendedEnd-now, 0)/8)
		a.extensions[term] = &extension{heldSequence, newTally(a.peer, epoch.WitnessStatement{Term: term, Sequence: sequence}, now+delay)}
	}
	next := a.extensions[term].next
	next.pollCoordinators()
	return next.pollAt
}

func (a *Agent) getExtensionLead(term epoch.Term) int64 {
	if first := a.peer.Directory.FindHeader(term.Generation); first != nil {
		return min(epoch.ExtensionLead, (term.EndsAt-first.ActivatesAt)/leadDivisor)
	}
	return epoch.ExtensionLead
}

// RequestFence returns an encoded fence of term, or nil. Collection proceeds while the caller
// repeats the call, about once a second.
func (a *Agent) RequestFence(term epoch.Term) []byte {
	now := a.peer.Now
	if !isEndedBy(a.peer.Directory, term, now) {
		return nil
	}
	maps.DeleteFunc(a.searches, func(_ epoch.Term, search *fenceSearch) bool { return now > search.requestedAt+searchRetention })
	search := a.searches[term]
	if search == nil {
		search = &fenceSearch{earliest: newTally(a.peer, epoch.WitnessStatement{Term: term, IsFence: true}, now), startedAt: now}
		a.searches[term] = search
	}
	search.requestedAt = now
	if search.earliest.isComplete() {
		return codec.Encode(&search.earliest.attestation)
	}
	search.earliest.pollCoordinators() // The other fence can complete first, because it polls other coordinators.
	if search.current.isComplete() {
		return codec.Encode(&search.current.attestation)
	}
	if sequence := term.CountExtensions(now); sequence > 0 {
		if search.current == nil || search.current.getSequence() != sequence {
			search.current = newTally(a.peer, epoch.WitnessStatement{Term: term, IsFence: true, Sequence: sequence}, search.startedAt+laterFenceDelay)
		}
		search.current.pollCoordinators()
	}
	return nil
}
