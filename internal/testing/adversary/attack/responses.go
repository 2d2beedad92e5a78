package attack

import (
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// Respond answers the request or the query in body, which the honest seat sender sent to the
// controlled seats in responders.
func (a *Attacker) Respond(responses Responses, responders []int, sender int, body *message.SeatMessage) {
	reply := func(buildReply func(Keys) *message.SeatMessage) {
		for _, seat := range responders {
			envelope := message.SignEnvelope(a.Header.Network, a.id, seat, a.Keys[seat].Identity, buildReply(a.Keys[seat]))
			a.SendEnvelope(seat, []netip.AddrPort{a.Cohort.Members[sender].Address}, envelope)
		}
	}
	switch request := body.Request; {
	case body.LaneQuery != nil && responses.Status != NoStatus:
		status := &message.LaneStatus{Nonce: body.LaneQuery.Nonce}
		if responses.Status == RaisingStatus {
			status.Certificates = a.lanes.store.ListProofs(a.lanes.publicVector)
		}
		reply(func(Keys) *message.SeatMessage { return &message.SeatMessage{LaneStatus: status} })
	case request == nil || responses.Vote == NoVote:
	case responses.Vote == RaisingRefusal || responses.Vote == ContentRefusal:
		refusal := &message.Refusal{Timestamp: request.Timestamp, NeedsContent: responses.Vote == ContentRefusal}
		if responses.Vote == RaisingRefusal {
			refusal.Certificates = a.lanes.store.ListProofs(request.Vector)
		}
		reply(func(Keys) *message.SeatMessage { return &message.SeatMessage{Refusal: refusal} })
	default:
		for _, checkpoint := range a.listPlausibleCheckpoints(request) {
			vote := message.Vote{Checkpoint: checkpoint.ComputeDigest(a.Header.Network), IsIncomplete: responses.Vote == IncompleteVote}
			// An invalid vote signs the other flag, so only a pairing check exposes it.
			digest := checkpoint.ComputeVoteDigest(a.Header.Network, responses.Vote != BlindVote)
			reply(func(keys Keys) *message.SeatMessage {
				vote.Signature = keys.Seat.Sign(digest[:])
				return &message.SeatMessage{Vote: &vote}
			})
		}
	}
}

// listPlausibleCheckpoints is ListCheckpoints without the provisional checkpoint, where none can occur.
func (a *Attacker) listPlausibleCheckpoints(request *message.VoteRequest) []snapshot.Checkpoint {
	a.lanes.observeCertificates(request.Certificates...)
	a.lanes.fetchBatches()
	version := a.lanes.store.ComputeVersion(request.Vector, request.Timestamp)
	if version == nil {
		return nil
	}
	checkpoints := ListCheckpoints(a.lanes.store, version, request)
	if request.IsSeal || len(version.Gaps) > 0 || request.Timestamp < a.Header.ActivatesAt+epoch.MaxSnapshotAge {
		return checkpoints
	}
	return checkpoints[:1]
}

// ServeBatches answers request from the coalition's copy of the lanes, which includes its hidden batches.
func (a *Attacker) ServeBatches(request *message.LaneRequest) *message.FetchResponse {
	a.lanes.fetchBatches()
	batches, _ := a.lanes.store.ServeBatches(request)
	return &message.FetchResponse{Batches: batches}
}
