package fence

import (
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	// Half of firstPollInterval lets a coordinator finish the collection that the first poll started.
	firstPollInterval = time.Second
	maxPollInterval   = 4 * time.Second
)

// tally assembles the attestation of one statement from the best aggregate of each witness cohort.
type tally struct {
	peer        *local.Peer
	attestation epoch.Attestation
	witnesses   witnessSet // nil until the descriptors are available
	pollAt      int64
	backoff     request.Backoff
	// cursor selects the coordinators of the next poll. It starts at the same value in all peers, which
	// therefore share a few collections instead of starting one at every coordinator.
	cursor int
}

func newTally(peer *local.Peer, statement epoch.WitnessStatement, startsAt int64) *tally {
	return &tally{
		peer: peer, attestation: epoch.Attestation{Statement: statement},
		pollAt: startsAt, backoff: request.Backoff{Initial: firstPollInterval, Max: maxPollInterval, Random: peer.Random},
		cursor: int(statement.ComputeDigest(peer.Network)[0]),
	}
}

func (t *tally) getSequence() uint32 { return t.attestation.Statement.Sequence }

// isComplete is false for a nil tally.
func (t *tally) isComplete() bool {
	return t != nil && t.witnesses != nil && t.witnesses.hasQuorum(&t.attestation)
}

// pollCoordinators asks two coordinators of each witness cohort, if a poll is due: the one whose
// collection the previous poll started, and the next.
func (t *tally) pollCoordinators() {
	if t.peer.Now < t.pollAt {
		return
	}
	t.pollAt = t.peer.Now + t.backoff.NextDelay().Milliseconds()
	if t.witnesses == nil {
		t.witnesses = findWitnesses(t.peer.Directory, t.attestation.Statement.Term)
		t.attestation.Aggregates = make([]certificate.Multisignature, len(t.witnesses))
	}
	t.cursor++
	for index, cohort := range t.witnesses {
		query := &message.HostRequest{Aggregate: &message.AggregateRequest{Statement: t.attestation.Statement, CohortIndex: index}}
		count := local.CountCoordinators(cohort)
		t.peer.Call(cohort, slices.Compact([]int{t.cursor % count, (t.cursor + 1) % count}), query, callTimeout, func(_ int, response *message.HostResponse) {
			t.addAggregate(index, response.Aggregate)
		})
	}
}

func (t *tally) addAggregate(cohortIndex int, aggregate *certificate.Multisignature) {
	held := &t.attestation.Aggregates[cohortIndex]
	if aggregate == nil || aggregate.Signers.Count() <= held.Signers.Count() || t.isComplete() {
		return
	}
	digest := t.attestation.Statement.ComputeDigest(t.peer.Network)
	if certificate.Verify(certificate.Claim{Keys: t.witnesses[cohortIndex].Keys, Message: digest[:], Multisignature: *aggregate}) == nil {
		*held = *aggregate
	}
}
