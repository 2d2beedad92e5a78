package seat

import (
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// A request has waiverInterval ms to succeed. A waiver is renewed that long and minWaiverLead ms before its expiry.
const waiverInterval, minWaiverLead = 3_000, 4_000

// waiverIssuer certifies the waivers of a congested cohort. It has no voting window, so it
// works while rounds fail. Seats return the result to the providers that they cannot give a receipt.
type waiverIssuer struct {
	*membership
	*clock
	*outbox
	pool *mempool.Pool
	// proposedSlot is the latest slot in which the seat considered a proposal.
	proposedSlot int64
	// signed is the last waiver that the seat signed, and certified is that of latest.
	signed, certified overdue.Waiver
	// reportedUntil is the latest timestamp whose waivers the seat has reported to a restarted member. It signs no more of those.
	reportedUntil int64
	// request waits for its timestamp, and for the seat to become congested. It and the next two fields can be nil.
	request *overdue.Waiver
	tally   *tally
	latest  *snapshot.Certificate
}

func (w *waiverIssuer) getProposer(slot int64) int {
	return overdue.GetWaiverProposer(w.Cohort, slot/w.slotDuration())
}

func (w *waiverIssuer) isProposer(seat int, slot int64) bool {
	return w.Header.ProtocolVersion >= epoch.Version3 && slot >= w.startsAt && slot == w.roundDownToSlot(slot) && seat == w.getProposer(slot)
}

func (w *waiverIssuer) setLatest(signed *snapshot.Certificate) {
	if waiver, _ := overdue.ParseWaiver(&signed.Checkpoint, w.id); waiver.Timestamp > w.certified.Timestamp {
		w.latest, w.certified = signed, waiver
	}
}

func (w *waiverIssuer) advance() {
	if slot := w.roundDownToSlot(w.now); slot != w.proposedSlot {
		w.proposedSlot = slot
		w.proposeWaiver(slot)
	}
	if w.request != nil && w.awaitTime(w.request.Timestamp) {
		w.signWaiver(*w.request)
	}
}

// isRedundant reports whether a recent waiver serves as well as needed. A liar can issue one that covers no
// write, or never certify it.
func (w *waiverIssuer) isRedundant(needed overdue.Waiver) bool {
	interval, remaining := waiverInterval+needed.Extension/3, w.certified.GetExpiry()-needed.Timestamp
	isExpiring := remaining > 0 && remaining <= waiverInterval
	return remaining > minWaiverLead+interval && w.certified.CoversWaiver(needed) ||
		needed.Timestamp < w.signed.Timestamp+interval && w.signed.CoversWaiver(needed) && !isExpiring
}

func (w *waiverIssuer) proposeWaiver(slot int64) {
	if !w.isProposer(w.SeatIndex, slot) {
		return
	}
	if waiver, isNeeded := w.pool.ProposeWaiver(w.now, slot); isNeeded && !w.isRedundant(waiver) {
		w.tally = newTally(w.membership, w.clock, w.outbox, waiver.BuildCheckpoint(w.id))
		w.send(w.signEnvelope(&message.SeatMessage{Waiver: &w.tally.checkpoint}), selectSeats(w.seatCount(), w.tally.isAwaited)...)
	}
}

func (w *waiverIssuer) handleRequest(sender int, checkpoint *snapshot.Checkpoint) error {
	waiver, ok := overdue.ParseWaiver(checkpoint, w.id)
	if !ok || !w.isProposer(sender, waiver.Timestamp) {
		return fmt.Errorf("%w: waiver has timestamp=%d, age=%d", codec.ErrMalformed, waiver.Timestamp, waiver.Age)
	}
	// An early request cannot displace one that has yet to be considered, and a late one cannot displace a later one.
	isPreferred := w.request == nil || (waiver.Timestamp < w.request.Timestamp) == (w.now < w.request.Timestamp)
	if waiver.Timestamp > w.signed.Timestamp && waiver.Timestamp <= w.now+epoch.MaxClockDifference && isPreferred {
		w.request = &waiver
	}
	return nil
}

func (w *waiverIssuer) signWaiver(waiver overdue.Waiver) {
	if waiver.Timestamp <= w.reportedUntil || !w.pool.GrantWaiver(w.now, waiver) {
		return
	}
	w.signed = waiver
	w.request = nil
	digest := new(waiver.BuildCheckpoint(w.id)).ComputeDigest(w.Header.Network)
	vote := &message.Vote{Checkpoint: digest, Signature: w.SeatKey.Sign(digest[:])}
	w.sendAfterSync(w.signEnvelope(&message.SeatMessage{Vote: vote}), w.getProposer(waiver.Timestamp)) // the watermark records the loss
}

// reportWaivers returns message.SeatMessage.WaivedSince for a restarted member. That member has waited for
// restartDelay, so all that it signed is at least votingWindow old.
func (w *waiverIssuer) reportWaivers() (waivedSince *int64) {
	w.reportedUntil = w.now - votingWindow
	if watermark := w.pool.Flag.ComputeWatermark(w.now); watermark.IsWaived {
		return &watermark.HeldSince
	}
	return nil
}

// adoptWaivers takes another seat's result of reportWaivers.
func (w *waiverIssuer) adoptWaivers(waivedSince *int64) {
	if waivedSince != nil && w.Header.ProtocolVersion >= epoch.Version3 {
		w.pool.Flag.AdoptWaiver(*waivedSince)
	}
}

func (w *waiverIssuer) handleVote(envelope *message.Envelope, vote *message.Vote) {
	if w.tally == nil || vote.Checkpoint != w.tally.digest || vote.IsIncomplete {
		return
	}
	w.tally.addVote(envelope, vote)
	if !w.tally.hasQuorum() {
		return
	}
	// A provider calls every member once its waivers end, so a first one that leaves no time for its renewal adds load.
	if waiver, _ := overdue.ParseWaiver(&w.tally.checkpoint, w.id); w.now >= w.certified.GetExpiry() && waiver.GetExpiry()-w.now < minWaiverLead+waiverInterval {
		w.tally = nil
	} else if signed := w.tally.aggregate(); signed != nil {
		w.tally = nil
		w.setLatest(signed)
		w.announceCertificate(signed)
	}
}

func (w *waiverIssuer) acceptCertificate(sender int, signed *snapshot.Certificate) error {
	if timestamp := signed.Checkpoint.Timestamp; timestamp <= w.certified.Timestamp || timestamp > w.now+epoch.MaxClockDifference || !w.isProposer(sender, timestamp) {
		return nil
	}
	err := signed.Verify(w.Header, w.Cohort)
	if err == nil {
		w.setLatest(signed)
	}
	return err
}
