package seat

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// Durations in milliseconds.
const (
	// After restartDelay, every honest member's window has ended for all that the seat signed before its restart.
	restartDelay = votingWindow + maxClockDifference + 1
	// minQueryDelay and maxQueryDelay bound the time between two queries of one seat.
	minQueryDelay = 700
	maxQueryDelay = 3_000
	// lateStatusTimeout is how long a seat that has a quorum of replies waits for the others. If a third of
	// the cohort has returned to old disks, the quorum can lack every member that holds a saved batch.
	lateStatusTimeout = 800
	// sealProofTimeout replaces lateStatusTimeout while a member's claim to be sealed has no proof. A liar never gives one.
	sealProofTimeout = 3_000
)

// maxHeaderHolderCount is the number of members that a seat asks for the sealing header after each query.
const maxHeaderHolderCount = 3

// querier is a member's account of one restarted seat.
type querier struct {
	lastSentAt int64
	budget     tokenBucket
}

// recovery rebuilds the seat's obligations after a restart, whatever the age of its log. Each certificate
// that has the seat's vote also has an honest signer among any quorum of replies.
type recovery struct {
	*environment
	lifetime *lifetime
	history  *history
	voter    *voter

	nonce      [16]byte
	responders certificate.Bitmap
	queryTimer timer
	// silenceTimer runs from the last status, or first query of a seat.
	silenceTimer timer
	// quorumTimer runs from the reply that completes the quorum.
	quorumTimer timer
	// hasSealClaim is set once a status has claimed a seal order that the seat lacked.
	hasSealClaim bool
	// headerHolderCount counts the members that were asked for the sealing header since the last query.
	headerHolderCount int
	queriers          map[int]querier
}

func newRecovery(env *environment, lifetime *lifetime, history *history, voter *voter) *recovery {
	r := &recovery{
		environment: env, lifetime: lifetime, history: history, voter: voter,
		responders: certificate.NewBitmap(env.seatCount()), queriers: map[int]querier{},
	}
	binary.BigEndian.PutUint64(r.nonce[:], env.random.Uint64())
	binary.BigEndian.PutUint64(r.nonce[8:], env.random.Uint64())
	return r
}

func (r *recovery) getQueryTime() int64 { return r.ProcessStartedAt + restartDelay }

func (r *recovery) getQueryDelay() int64 {
	return min(minQueryDelay+max(r.now-r.getQueryTime(), 0)/2, maxQueryDelay)
}

func (r *recovery) advance() {
	r.ProcessStartedAt = min(r.ProcessStartedAt, r.now) // the clock can be set back
	if r.isCatchingUp && r.hasEnoughReplies() {
		r.adoptLock()
		r.isCatchingUp = false
		r.needsFlush = true
	}
	if !r.isCatchingUp || !r.awaitTime(r.getQueryTime()) || !r.awaitTimer(&r.queryTimer) || !r.awaitSilence() {
		return
	}
	r.startTimer(&r.queryTimer, r.getQueryDelay())
	r.headerHolderCount = 0
	query := r.signEnvelope(&message.SeatMessage{LaneQuery: &message.LaneQuery{Nonce: r.nonce, SentAt: r.now, Known: r.store.Known()}})
	r.send(query, selectSeats(r.seatCount(), func(seat int) bool { return !r.responders.Contains(seat) })...)
}

func (r *recovery) hasEnoughReplies() bool {
	count := r.responders.Count()
	return count == r.seatCount() || count >= r.quorumSize() && r.awaitTimer(&r.quorumTimer) && r.awaitSealProof()
}

// awaitSealProof keeps a quorum with old disks from resuming a sealed cohort before the seal or the sealing header arrives.
func (r *recovery) awaitSealProof() bool {
	startedAt := r.quorumTimer.startedAt
	return !r.hasSealClaim || r.lifetime.isSealed || r.lifetime.knowsSealingHeader() || r.awaitTimer(&timer{startedAt, startedAt + sealProofTimeout})
}

// awaitSilence delays a repeated query while first messages still arrive. After a common power loss every
// member asks every other, and repeats would multiply that load.
func (r *recovery) awaitSilence() bool {
	return r.awaitTime(r.queryTimer.startedAt+2*maxQueryDelay) || r.awaitTimer(&r.silenceTimer)
}

func (r *recovery) observeProgress() {
	r.silenceTimer = timer{r.now, r.now + r.getQueryDelay()}
}

// handleQuery also answers while the seat is catching up, or a cohort could not survive a common power loss.
func (r *recovery) handleQuery(sender int, query *message.LaneQuery) {
	account := r.queriers[sender]
	isFresh := query.SentAt > max(account.lastSentAt, r.now-2*restartDelay) && query.SentAt <= r.now+restartDelay
	if !isFresh || !account.budget.trySpend(r.now, r.getStatusLimit(), 1) {
		return
	}
	if account.lastSentAt == 0 {
		r.observeProgress()
	}
	account.lastSentAt = query.SentAt
	r.queriers[sender] = account
	if seal := r.lifetime.seal; seal != nil { // Certificates can be full.
		r.sendDeferrable(r.signEnvelope(&message.SeatMessage{Certificate: seal}), sender)
	}
	r.sendDeferrable(r.signEnvelope(&message.SeatMessage{LaneStatus: &message.LaneStatus{
		Nonce:        query.Nonce,
		Certificates: r.store.ListProofs(query.Known),
		Votes:        r.store.ListVotes(),
		IsSealed:     r.lifetime.isSealed,
	}}), sender)
}

func (r *recovery) handleStatus(sender int, status *message.LaneStatus) error {
	if !r.isCatchingUp || status.Nonce != r.nonce || r.responders.Contains(sender) {
		return nil
	}
	if err := r.history.acceptCertificates(status.Certificates); err != nil {
		return err
	}
	if err := r.adoptVotes(status.Votes); err != nil {
		return err
	}
	if status.IsSealed {
		r.requestSealingHeader(sender)
	}
	if r.lacksSealingHeader(status) {
		r.hasSealClaim = true
		return nil
	}
	r.responders.Add(sender)
	r.observeProgress()
	if r.responders.Count() == r.quorumSize() {
		r.startTimer(&r.quorumTimer, lateStatusTimeout)
	}
	return nil
}

// requestSealingHeader also asks holder itself, because it can be the only reachable peer that has the header.
func (r *recovery) requestSealingHeader(holder int) {
	r.lifetime.requestSealingHeader()
	if !r.lifetime.knowsSealingHeader() && r.headerHolderCount < maxHeaderHolderCount {
		r.headerHolderCount++
		r.output.HeaderHolders = append(r.output.HeaderHolders, r.Cohort.Members[holder].Address)
	}
}

// lacksSealingHeader reports whether status must not count yet, because the seat may have signed a seal too.
// Its certificates and votes still bind the seat, because the sender can be the only member with an intact log.
func (r *recovery) lacksSealingHeader(status *message.LaneStatus) bool {
	return status.IsSealed && !r.lifetime.isSealed
}

func (r *recovery) adoptLock() { r.voter.lock.RaiseFloor(r.store.Known()) }

func (r *recovery) adoptVotes(votes []message.SignedBatchID) error {
	if len(votes) > 2*r.laneCount() {
		return fmt.Errorf("%w: voteCount=%d, laneCount=%d", codec.ErrMalformed, len(votes), r.laneCount())
	}
	adopted := r.store.ListVotes()
	for _, vote := range votes {
		if slices.Contains(adopted, vote) {
			continue
		}
		if index := int(vote.ID.Lane); index >= r.laneCount() || !lane.IsSignedBy(r.Header.Network, r.id, &vote, r.Cohort.Members[index].IdentityKey) {
			return fmt.Errorf("%w: reported vote in lane=%d", record.ErrInvalidSignature, vote.ID.Lane)
		}
		// An honest status proves the sequence before each of its votes. A later vote would replace a
		// stored batch, whose certificate can still appear.
		if vote.ID.Sequence <= r.store.Known()[vote.ID.Lane]+1 {
			r.store.AdoptVote(vote)
		}
	}
	return nil
}
