package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// Durations in milliseconds.
const (
	// repeatDelay exceeds most round trips. It is the least time between two attempts of a round.
	repeatDelay = 400
	// collectionWindow is how long after its timestamp a round takes votes, which can wait in queues after signing.
	collectionWindow = 2 * votingWindow
	// lingerDuration is how long a round collects votes beyond the quorum. Each absent signer costs
	// every seeker a key.
	lingerDuration         = 100
	followUpLingerDuration = 40
	// After a round that took longer than maxFollowUpDelay, the next slot yields a receipt almost as soon as a follow-up would.
	maxFollowUpDelay = 650
	// contentDelay lets one attempt answer all members that ask for a batch.
	contentDelay = 50
	// After voteIdleTimeout without a vote, the missing ones are more likely lost than delayed.
	voteIdleTimeout = 100
)

const (
	// maxRepeatedLength is the length, in bytes, up to which a repeated request includes its batch.
	maxRepeatedLength = 1_000
	// A repeated request is duplicated for at most 1/duplicatedSeatDivisor of the seats. Loss explains no more.
	duplicatedSeatDivisor = 8
	// The votes of 1/earlyVoteDivisor of the seats show that the members are not busy. The others can have late clocks.
	earlyVoteDivisor = 4
)

// round is one seat's effort to certify a checkpoint for one timestamp. It raises its vector until
// that covers the locks of a quorum.
type round struct {
	*fanOut
	lifetime *lifetime
	history  *history

	slot   int64
	isSeal bool
	batch  *lane.Batch // can be nil
	// isUrgent is set if a checkpoint that holds the batch should follow at once.
	isUrgent   bool
	isFollowUp bool

	// tallies has one element per requested vector. request asks for the last one.
	tallies []*tally
	request message.VoteRequest
	// required joins the vectors that refusals have proven.
	required snapshot.Vector
	// lacksContent holds the members that asked for the batch after a request omitted it.
	lacksContent      certificate.Bitmap
	wasContentOmitted bool
	// resentCounts holds the further copies that each member has received.
	resentCounts []int
	raiseTimer   timer
	contentTimer timer
	startedAt    int64
	// deliveredAt is when the first request for the current vector should have left all uplinks, and
	// lastDeliveredAt when the latest one should.
	deliveredAt, lastDeliveredAt int64
	lastVoteAt                   int64
	// result is the best certificate so far, and quorumDelay is how long after deliveredAt it had its votes.
	result      *snapshot.Certificate
	quorumDelay int64
}

func (r *round) getTally() *tally { return r.tallies[len(r.tallies)-1] }

// propose requests the held vector, and reports whether that was possible.
func (r *round) propose() bool {
	version := r.store.ComputeVersion(r.store.Held(), r.slot)
	if version == nil {
		return false
	}
	r.request = message.VoteRequest{Timestamp: r.slot, IsSeal: r.isSeal, Vector: version.Vector, Certificates: r.listNewCertificates()}
	if r.batch != nil && !r.store.IsNext(r.batch.ID) {
		r.batch = nil // an earlier round has certified it
	}
	if r.batch != nil {
		r.request.Batch = new(lane.SignBatchID(r.Header.Network, r.id, r.batch.ID, r.IdentityKey))
		if !r.batch.IsLost { // members that have stored a batch vote for it without its content
			r.request.Content = r.batch.Compress(r.layout(), version.State)
		}
	}
	r.tallies = append(r.tallies, newTally(r.environment, r.lifetime.buildCheckpoint(version, r.isSeal, newBallotKey(&r.request).batch)))
	if len(r.tallies) == 1 {
		r.lacksContent = certificate.NewBitmap(r.seatCount())
		r.resentCounts = make([]int, r.seatCount())
		r.startedAt = r.now
		if r.batch != nil {
			r.sendNotice(&r.request, r.batch)
		}
		r.lastDeliveredAt = r.now + r.sendRequest(r.request, selectSeats(r.seatCount(), r.getTally().isAwaited), maxDirectDuration, r.isResponsive)
	} else {
		r.repeatRequest()
	}
	r.deliveredAt = r.lastDeliveredAt
	r.raiseTimer = timer{r.now, r.deliveredAt + repeatDelay}
	return true
}

// listNewCertificates returns the proofs of the batches that the latest checkpoint does not hold.
func (r *round) listNewCertificates() []snapshot.Certificate {
	var covered snapshot.Vector
	if latest := r.history.findLatestUnsealed(); latest != nil {
		covered = latest.Checkpoint.Vector
	}
	return r.store.ListProofs(covered)
}

func (r *round) handleVote(envelope *message.Envelope, vote *message.Vote) {
	if index := slices.IndexFunc(r.tallies, func(t *tally) bool { return t.digest == vote.Checkpoint }); index >= 0 {
		previousCount := r.tallies[index].countVotes()
		r.tallies[index].addVote(envelope, vote)
		if r.tallies[index].countVotes() > previousCount {
			r.lastVoteAt = r.now
		}
	}
}

// handleRefusal requires that the history has accepted the certificates of refusal.
func (r *round) handleRefusal(seat int, refusal *message.Refusal) {
	if refusal.NeedsContent && r.getTally().isAwaited(seat) && r.wasContentOmitted && r.resentCounts[seat] < r.getResendLimit(seat) {
		if r.lacksContent.Count() == 0 {
			r.contentTimer = timer{r.now, max(r.contentTimer.expiresAt, r.now+contentDelay)}
		}
		r.scheduleContent(seat)
	}
	for index := range refusal.Certificates {
		r.required = r.required.Join(refusal.Certificates[index].Checkpoint.GetFrontier())
	}
}

// canRaise reports whether the store holds a batch that a refusal requires and the request lacks.
func (r *round) canRaise() bool {
	for laneIndex, held := range r.store.Held() {
		if min(held, r.required[laneIndex]) > r.request.Vector[laneIndex] {
			return true
		}
	}
	return false
}

// isFinished reports whether no better certificate than result can come.
func (r *round) isFinished() bool {
	return r.result != nil && (r.result.Incomplete == nil || !r.getTally().canBecomeComplete())
}

// sendDueRequests raises the vector, repeats the request or delivers the batch, when each is due.
func (r *round) sendDueRequests() {
	switch {
	case r.getTally().hasCompleteQuorum():
	case r.canRaise() && r.awaitTimer(&r.raiseTimer) && r.propose():
	case r.awaitTime(r.getRepeatTime()):
		r.request.Certificates = nil // a member that lacks one fetches the batch with it
		r.repeatRequest()
	case r.lacksContent.Count() > 0 && r.awaitTimer(&r.contentTimer):
		r.lastDeliveredAt += r.sendContent()
		r.contentTimer = timer{r.now, r.lastDeliveredAt + repeatDelay}
	}
}

// getRepeatTime returns when the missing votes count as lost. If few have arrived, the members are more
// likely busy, so the delays double. Otherwise the round repeats as soon as votes stop, because clock
// differences can leave only 1 s in which all members vote.
func (r *round) getRepeatTime() int64 {
	repeatsAt := r.lastDeliveredAt + 2*repeatDelay + (r.lastDeliveredAt - r.deliveredAt)
	if earlyVoteDivisor*r.getTally().countVotes() > r.seatCount() {
		delay := max(repeatDelay, r.lastDeliveredAt-r.lastVoteAt) // grows while repeats bring no vote
		return min(repeatsAt, max(r.lastDeliveredAt+delay, r.lastVoteAt+voteIdleTimeout))
	}
	return repeatsAt
}

// repeatRequest asks the members that have not voted. Most have stored the batch, even if they refused.
func (r *round) repeatRequest() {
	request := r.request
	if r.batch != nil && r.batch.Content.Entries.GetStoredLength() > maxRepeatedLength {
		request.Content = nil
		r.wasContentOmitted = true
		r.presumeLostContent()
	}
	seats := selectSeats(r.seatCount(), func(seat int) bool { return r.getTally().isAwaited(seat) && !r.lacksContent.Contains(seat) })
	duration := r.resendRequest(request, seats)
	r.lastDeliveredAt = r.now + duration + r.sendContent()
}

// resendRequest returns the time that it takes to send request to seats. If few of those are responsive, they
// get two attempts, because the voting window may not have the time for another repeat.
func (r *round) resendRequest(request message.VoteRequest, seats []int) (duration int64) {
	responsive := slices.DeleteFunc(slices.Clone(seats), func(seat int) bool { return !r.isResponsive(seat) })
	if r.history.lacksSpareSigners() && len(responsive) <= r.seatCount()/duplicatedSeatDivisor {
		duration = r.sendRequest(request, responsive, maxDirectRepeatDuration, r.isResponsive)
	}
	return duration + r.sendRequest(request, seats, maxDirectRepeatDuration, r.isResponsive)
}

// isResponsive reports whether seat has voted recently.
func (r *round) isResponsive(seat int) bool {
	return r.hasSignedLatest(seat) || r.tallies[0].voters.Contains(seat)
}

// presumeLostContent spares a round trip for the few members that signed the last checkpoint and have not
// answered this round. Both of their relays have probably failed.
func (r *round) presumeLostContent() {
	if len(r.tallies) > 1 {
		return
	}
	seats := selectSeats(r.seatCount(), func(seat int) bool {
		return r.getTally().isAwaited(seat) && r.hasSignedLatest(seat) && r.resentCounts[seat] == 0
	})
	if len(seats) > r.countFirstCopies() || !r.getTally().hasMajority() {
		return
	}
	for _, seat := range seats {
		r.scheduleContent(seat)
	}
}

func (r *round) scheduleContent(seat int) {
	r.lacksContent.Add(seat)
	r.resentCounts[seat]++
}

// getResendLimit bounds the copies for seat, because a liar can ask without end. One of them can be lost.
func (r *round) getResendLimit(seat int) int {
	if r.hasSignedLatest(seat) {
		return 2
	}
	return 1
}

func (r *round) hasSignedLatest(seat int) bool {
	latest := r.history.findLatestUnsealed()
	return latest != nil && latest.HasSigner(seat)
}

// sendContent sends the whole request to the members that asked for it, and returns the time that takes.
func (r *round) sendContent() (duration int64) {
	duration = r.resendRequest(r.request, selectSeats(r.seatCount(), r.lacksContent.Contains))
	clear(r.lacksContent)
	return duration
}

// takeCertificate returns a certificate that improves on result, once it is due, or nil.
func (r *round) takeCertificate() *snapshot.Certificate {
	for _, t := range slices.Backward(r.tallies) {
		if !t.hasQuorum() || r.result != nil && !t.hasCompleteQuorum() || !r.awaitTime(t.quorumAt+r.getLingerDuration(t)) {
			continue
		}
		// Invalid votes can leave a quorum that is no longer complete, which then waits for more votes.
		aggregated := t.aggregate()
		if aggregated != nil && (aggregated.Incomplete == nil || r.result == nil && r.awaitTime(t.quorumAt+r.getLingerDuration(t))) {
			r.result = aggregated
			r.quorumDelay = t.quorumAt - r.deliveredAt
			return aggregated
		}
	}
	return nil
}

// needsFollowUp reports whether a checkpoint that holds the batch should follow its certificate at once.
func (r *round) needsFollowUp() bool { return r.isUrgent && r.now-r.startedAt <= maxFollowUpDelay }

// getLingerDuration returns how long after its quorum t is aggregated. Liars can answer first with the
// incomplete flag, so a mixed quorum waits for the honest votes.
func (r *round) getLingerDuration(t *tally) int64 {
	isMixed := !t.hasCompleteQuorum() && t.canBecomeComplete()
	switch {
	case t.countAwaited() == 0 || r.needsFollowUp() && !isMixed:
		return 0
	case r.needsFollowUp() || r.isFollowUp && !isMixed:
		return followUpLingerDuration
	case isMixed:
		return repeatDelay
	}
	return lingerDuration
}
