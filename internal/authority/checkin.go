package authority

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

// deferralRetryAfter, in milliseconds, is about the time in which the directory relieves a cohort.
const deferralRetryAfter = 5_000

// handleCheckIn serves a peer that knows of no roster sample. If there is one, the peer only keeps a seat offer that the ledger stores.
func (a *Authority) handleCheckIn(ctx context.Context, from netip.AddrPort, request *message.CheckInRequest) (*message.CheckInResponse, error) {
	response, err := a.handleSampledCheckIn(ctx, from, &message.SampledCheckInRequest{CheckIn: *request})
	if response == nil {
		return nil, err
	}
	return &response.CheckIn, err
}

// handleSampledCheckIn answers from the committed ledger and never waits for a block; the peer polls.
func (a *Authority) handleSampledCheckIn(_ context.Context, from netip.AddrPort, sampledRequest *message.SampledCheckInRequest) (*message.SampledCheckInResponse, error) {
	now, request := time.Now(), &sampledRequest.CheckIn
	from = netip.AddrPortFrom(from.Addr().Unmap().WithZone(""), from.Port())
	sampledResponse := &message.SampledCheckInResponse{
		CheckIn: message.CheckInResponse{Cookie: a.cookieKey.issueCookie(from, now), ObservedAddress: from}, Token: sampledRequest.Token, Role: message.RoleRosterHost,
	}
	response, runs := &sampledResponse.CheckIn, a.runs
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		if replacements := a.engine.ListAppliedReplacements(l); len(replacements) > request.KnownReplacementCount {
			response.Replacements = replacements
		}
	})
	if len(response.Replacements) > 0 || !a.cookieKey.isValidCookie(request.Cookie, from, now) {
		return sampledResponse, nil
	}
	offeredSeat := request.Seat
	claim, err := a.verifyCheckIn(request, from.Addr())
	if err != nil {
		return nil, err
	}
	var seatAddress netip.AddrPort
	var isStored bool // Only the ledger bounds the keys, so the authority keeps nothing of others.
	if request.Seat != nil {
		seatAddress = netip.AddrPortFrom(from.Addr(), cmp.Or(request.Seat.Port, from.Port()))
	}
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		if a.history.recordCheckIn(l, claim.Key, request.CachedGeneration) {
			response.Announcements = []message.Announcement{{Generation: message.HeaderRequestGeneration}}
		}
		if offeredSeat != nil && request.Seat == nil {
			// A host can get its addresses seconds apart. If the other one stays away, the peer becomes absent.
			l.KeepReachableSeat(claim, offeredSeat.Key)
		}
		if l.IsSampled() {
			a.applySample(l, sampledRequest, claim, sampledResponse, now)
			runs = a.providerRuns
		}
		isStored = l.GetAdmission(claim.Key).ExpiresAt > 0
		err = a.answerClaim(l, claim, request.Seat, response)
		if err == nil && request.Seat != nil && (response.Outcome <= message.OutcomeGranted || response.ExpiresAt > 0) {
			a.history.recordPeer(l, seatAddress)
			a.presence.recordCheckIn(claim.Key, seatAddress, l.GetPresenceVote(a.signer.FindIndex(l), claim.Key), now)
			if isPrimary(l.Authorities(), a.signer.FindIndex(l), claim.Key[:]) {
				a.offers.recordCheckIn(seatAddress, request.RunID)
			}
		}
	})
	if response.ExpiresAt > 0 && isStored {
		response.IsKeyShared = runs.recordRun(request.Key, request.RunID, now)
	}
	if sampledRequest.ProbeNonce != 0 && seatAddress.IsValid() && !response.Reachable {
		a.presence.sendProbeNotice(seatAddress, sampledRequest.ProbeNonce)
	}
	if request.Ticket == nil {
		response.Announcements = append(response.Announcements, a.publisher.listAnnouncements(seatAddress, request, now)...)
	}
	response.Timestamp = time.Now().UnixMilli()
	response.Signature = record.SignMessage(a.signer.SigningKey, response.ComputeDigest(a.config.Genesis.NetworkID(), request))
	return sampledResponse, err
}

// verifyCheckIn checks everything in request except the costly proof of possession.
func (a *Authority) verifyCheckIn(request *message.CheckInRequest, source netip.Addr) (*ledger.Claim, error) {
	genesis := a.config.Genesis
	if err := a.verifyPuzzle(request); err != nil {
		return nil, err
	}
	if !request.Key.VerifySignature(request.ComputeDigest(genesis.NetworkID(), a.key), request.Signature[:]) {
		return nil, fmt.Errorf("%w: check-in of key=%s", record.ErrInvalidSignature, request.Key)
	}
	if source.Is4() != a.description.Address.Addr().Is4() {
		request.Seat = nil // hosts with only the network's IP version could not reach this seat
	}
	claim := &ledger.Claim{Key: request.Key, Address: source, Versions: request.Versions}
	if request.Ticket != nil {
		claim.Topic = &request.Ticket.Topic
		claim.UnitCount, claim.WithdrawnAt = request.Ticket.UnitCount, request.Ticket.WithdrawnAt
		claim.HasLongLease = request.Ticket.HasLongLease
	}
	if request.Seat != nil {
		claim.SeatKey = &request.Seat.Key
	}
	if proof := request.Invitation; proof != nil {
		if err := enrollment.VerifyInvitation(genesis, proof, request.Key); err != nil {
			return nil, err
		}
		grant := &proof.Grant
		claim.Invitation = &rules.Invitation{Key: grant.Key, MaxKeyCount: grant.MaxKeyCount, ExpiresAt: grant.ExpiresAt}
		claim.Issuers = grant.ListIssuers()
		if request.Seat == nil { // no cap or probe needs the address, which differs by authority behind a NAT pool
			claim.Address = netip.IPv4Unspecified()
		}
	}
	return claim, nil
}

// verifyPuzzle exempts an admitted key, whose solution can predate a rise of puzzle_bits.
func (a *Authority) verifyPuzzle(request *message.CheckInRequest) (err error) {
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		bitCount, isExempt := l.Parameters().PuzzleBits, request.Invitation != nil || l.HasSolvedPuzzle(request.Key)
		if !isExempt && !enrollment.NewPuzzle(a.config.Genesis.NetworkID(), request.Key, bitCount).IsSolution(request.PuzzleNonce) {
			err = fmt.Errorf("%w: nonce=%d does not solve the puzzle with puzzle_bits=%d", rpc.ErrRejected, request.PuzzleNonce, bitCount)
		}
	})
	return err
}

// answerClaim fills in response, and queues the authority's vote if claim needs one.
func (a *Authority) answerClaim(l *ledger.Ledger, claim *ledger.Claim, seat *message.SeatOffer, response *message.CheckInResponse) error {
	index := a.signer.FindIndex(l)
	if index < 0 {
		return fmt.Errorf("%w: key=%s is not a current authority", rpc.ErrUnavailable, a.key)
	}
	a.activity.recordCheckIn(claim.Key, l.HasInactivityVote(index, claim.Key))
	a.claims.recordTicketRequest(l, claim)
	admitted := l.GetAdmission(claim.Key)
	response.ExpiresAt, response.Reachable = admitted.ExpiresAt, admitted.Reachable
	response.IsSeatNeeded = seat == nil && l.IsSeatNeeded(claim.Key)
	if !a.isCurrent(l) {
		if l.IsIdle(claim) {
			return fmt.Errorf("%w: the ledger at height=%d is not current", rpc.ErrUnavailable, l.Height()) // The peer keeps its status and its token.
		}
		response.Outcome = message.OutcomePending
		return nil
	}
	response.Outcome = a.reservations.EvaluateClaim(l, claim)
	switch {
	case response.Outcome == message.OutcomeBanned && l.NeedsVotes(claim):
		_ = a.claims.addClaim(queuedClaim{claim: claim}) // The peer must learn of its ban, and its next check-in repeats the claim.
		return nil
	case (response.Outcome == message.OutcomePending || response.Outcome == message.OutcomeDirectoryFull) && l.IsIdle(claim):
		response.Outcome, response.ExpiresAt = message.OutcomeGranted, l.Time()+l.Parameters().TicketLifetime
		return nil
	case response.Outcome == message.OutcomePending:
		queued := queuedClaim{
			claim: claim, isPrimary: isPrimary(l.Authorities(), index, claim.Key[:]),
			isAdmitted: admitted.ExpiresAt > 0, subnetKeyCount: l.CountSubnetKeys(claim.Address),
		}
		if seat != nil && (admitted.SeatKey == nil || *admitted.SeatKey != seat.Key) {
			queued.possessionProof, response.RetryAfter = &seat.PossessionProof, a.claims.estimateDelay()
		}
		return a.claims.addClaim(queued)
	case response.Outcome == message.OutcomeDeferred:
		response.RetryAfter = deferralRetryAfter
		return nil
	case response.Outcome == message.OutcomeGranted && claim.Topic != nil && !claim.IsRelease() && !claim.IsChange():
		if delay := l.GetIssueTime(claim) - time.Now().UnixMilli(); delay > 0 {
			response.Outcome = message.OutcomeDeferred
			response.RetryAfter = uint16(min(delay, maxRetryAfter))
			return nil
		}
		response.Ticket = l.GetTicket(claim)
		return a.signTicket(l, claim, response.Ticket)
	default:
		return nil
	}
}

func (a *Authority) signTicket(l *ledger.Ledger, claim *ledger.Claim, ticket *epoch.Ticket) error {
	genesis := a.config.Genesis
	signerIndex := slices.Index(genesis.ListTicketSigners(l.Replacements()), a.key)
	if active := a.publisher.resolver.GetActiveHeader(l.Time()); active != nil && signerIndex >= len(active.TicketSigners) {
		return fmt.Errorf("%w: generation=%d does not accept tickets of this successor yet", rpc.ErrUnavailable, active.Generation)
	}
	digest := ticket.ComputeDigest(genesis.NetworkID(), claim.Key, *claim.Topic)
	ticket.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(signerIndex, a.signer.SigningKey, digest)}
	return nil
}
