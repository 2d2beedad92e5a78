package seat

import (
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// maxAttemptCount bounds the requests of one seat for one timestamp.
const maxAttemptCount = 32

// ballotKey identifies what a request asks members to sign.
type ballotKey struct {
	timestamp int64
	vector    snapshot.Vector
	batch     snapshot.BatchID
	isSeal    bool
}

func newBallotKey(request *message.VoteRequest) ballotKey {
	key := ballotKey{timestamp: request.Timestamp, vector: request.Vector, isSeal: request.IsSeal}
	if request.Batch != nil {
		key.batch = request.Batch.ID
	}
	return key
}

// pendingRequest is a request that waits for its timestamp or for data.
type pendingRequest struct {
	*message.VoteRequest
	// contentLength is the length of the envelope that carried Content.
	contentLength int
	// isRefused is set once the lock has refused the request. The member still stores its batch, so that
	// the request for the raised vector need not carry it again.
	isRefused bool
	batch     *proposedBatch
}

// computeVerificationCost returns what the batch of r is charged against the verification limit.
func (r *pendingRequest) computeVerificationCost() int {
	entries := &r.Content.Handover
	return max(r.contentLength, pairingCost) + pairingCost*(len(entries.Imports)+pairingsPerFence*len(entries.Fences))
}

// requester is a member's account of one seat that asks it for votes.
type requester struct {
	seat int
	// Each budget bounds one cost that the seat can cause. limit.go has their limits.
	signatureBudget, verificationBudget, relayBudget, replyBudget, repeatBudget tokenBucket
	fetchTimer                                                                  timer

	// latest is the latest request, and attempts has a bit for each attempt received with its timestamp.
	latest   ballotKey
	attempts uint32
	// batchTimestamp is that of the latest request with a batch.
	batchTimestamp int64
	claimant
	// lastSignature identifies the last received request, whose second relayed copy needs no verification.
	lastSignature message.IdentitySignature
	pending       *pendingRequest
}

// registerAttempt reports whether request is neither a replay nor for an outdated timestamp.
func (r *requester) registerAttempt(request *message.VoteRequest) bool {
	if request.Timestamp > r.latest.timestamp {
		r.latest = ballotKey{timestamp: request.Timestamp}
		r.attempts = 0
	}
	if request.Timestamp < r.latest.timestamp || r.attempts&(1<<request.Attempt) != 0 {
		return false
	}
	r.attempts |= 1 << request.Attempt
	return true
}

// enqueue makes a registered request the pending one, unless a later attempt asks for something else.
func (r *requester) enqueue(request *message.VoteRequest, length int) {
	key := newBallotKey(request)
	if isOvertaken := r.attempts>>request.Attempt > 1; isOvertaken && key != r.latest {
		return
	}
	r.latest = key
	if request.IsNotice {
		return
	}
	if r.pending == nil || key != newBallotKey(r.pending.VoteRequest) {
		previous := r.pending
		r.pending = &pendingRequest{VoteRequest: request}
		if previous != nil && previous.batch != nil && previous.batch.ID == key.batch {
			r.pending.batch = previous.batch
		}
	}
	if request.Content != nil {
		r.pending.Content = request.Content
		r.pending.contentLength = length
	}
}

// describeBatch records what a coordinator needs to know of the batch that request must have.
func (r *requester) describeBatch(now int64, store *lane.Store, request *message.VoteRequest) {
	r.batchTimestamp = request.Timestamp
	r.registerClaims(now, store, request)
}

// checkRequest rejects a request that no honest seat sends, whatever its state and its clock.
func (e *environment) checkRequest(sender int, request *message.VoteRequest) error {
	isValid := request.Timestamp >= e.startsAt && request.Timestamp%e.slotDuration() == 0 && request.Attempt < maxAttemptCount &&
		(request.IsSeal || e.isCoordinator(sender)) && (len(request.Relays) == 0 || e.mayUseRelays(sender) && len(request.Relays) == countRelays(e.seatCount()))
	if batch := request.Batch; batch != nil {
		isValid = isValid && !request.IsSeal && int(batch.ID.Lane) == sender && batch.ID.Sequence == request.Vector[sender]+1
	}
	if !isValid {
		return fmt.Errorf("%w: vote request has timestamp=%d, attempt=%d, isSeal=%t, hasBatch=%t",
			codec.ErrMalformed, request.Timestamp, request.Attempt, request.IsSeal, request.Batch != nil)
	}
	return nil
}
