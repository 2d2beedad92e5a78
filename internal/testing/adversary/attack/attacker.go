// Package attack implements lying coordinators that compose their own, validly signed messages and
// send them to any subset of a cohort at any time. A Strategy says which. The simulation and the
// liars of local test networks run the same Attacker.
//
// The package performs no I/O. Times are Unix milliseconds, and durations are milliseconds.
package attack

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
)

// minFiringInterval bounds the work of one tactic. Members sign for a coordinator no faster anyway.
const minFiringInterval = 600

// Keys are the private keys of one seat.
type Keys struct {
	Identity ed25519.PrivateKey
	Seat     *certificate.PrivateKey
}

// Environment connects an Attacker to a test network. No method may call the Attacker before it returns.
type Environment interface {
	handover.Directory
	Now() int64
	// Schedule calls run after delay, never concurrently with another call of the Attacker.
	Schedule(delay int64, run func())
	// SendEnvelope, SendHostRequest and SendWrite deliver a message one-way, from the controlled seat sender.
	SendEnvelope(sender int, recipients []netip.AddrPort, envelope *message.Envelope)
	SendHostRequest(sender int, recipients []netip.AddrPort, request *message.HostRequest)
	SendWrite(sender int, recipients []netip.AddrPort, request *message.SubmitRequest)
	// Fetch answers request from the seats whose memory the coalition can read. It never returns nil.
	Fetch(request *message.FetchRequest) *message.FetchResponse
	// DrawEntries returns up to count admitted entries, issued at issuedAt if the coalition can sign them.
	DrawEntries(count int, issuedAt int64) []snapshot.Entry
	// GetClockOffset returns the clock error of seat, or 0 if the coalition does not know it.
	GetClockOffset(seat int) int64
}

// Config describes a coalition's position in one cohort.
type Config struct {
	Environment
	// Header creates the cohort. Previous is the header before it, or nil.
	Header, Previous *epoch.Header
	Cohort           *epoch.Cohort
	// LyingSeats is ascending. Keys holds the keys of those seats that the Attacker controls.
	LyingSeats []int
	Keys       map[int]Keys
	Random     *rand.Rand
}

// Attacker runs tactics against one cohort. It is not safe for concurrent use.
type Attacker struct {
	// Tactics can be replaced between calls.
	Tactics []Tactic

	*target
	lanes     *laneAttacker
	manifests *manifestAttacker
	observed  recentValues[*message.Envelope]
	// nextSlot is the slot for which OnSlot is scheduled.
	nextSlot int64
	firedAt  map[Tactic]int64
}

// New returns an Attacker without tactics.
func New(config Config) *Attacker {
	t := newTarget(config)
	return &Attacker{target: t, lanes: newLaneAttacker(t), manifests: &manifestAttacker{target: t}, firedAt: map[Tactic]int64{}}
}

// ObserveEnvelope shows the Attacker an authentic message of another seat, with its decoded body.
func (a *Attacker) ObserveEnvelope(envelope *message.Envelope, body *message.SeatMessage) {
	a.scheduleNextSlot()
	switch {
	case body.Vote != nil:
		a.lanes.addVote(envelope.Sender, body.Vote)
		return
	case body.Refusal != nil:
		a.lanes.observeCertificates(body.Refusal.Certificates...)
	case body.Request != nil && body.Request.IsSeal:
		a.fireTactics(OnSealRequest, envelope.Sender)
	case body.Request != nil:
		a.fireTactics(OnRequest, envelope.Sender)
	case body.Certificate != nil:
		a.lanes.observeCertificates(*body.Certificate)
		a.fireTactics(OnCertificate, envelope.Sender)
	case body.LaneQuery != nil:
		a.fireTactics(OnRestart, envelope.Sender)
	}
	a.observed.add(a.Now(), envelope)
}

// ObserveHostRequest shows the Attacker a shard report or a manifest message of another seat.
func (a *Attacker) ObserveHostRequest(request *message.HostRequest) {
	a.manifests.observeRequest(request)
}

// scheduleNextSlot lets timers run only while the cohort is active, so an Attacker needs no shutdown.
func (a *Attacker) scheduleNextSlot() {
	const noSender = -1
	if slot := a.getSlot(1); slot > a.nextSlot {
		a.nextSlot = slot
		a.Schedule(slot-a.Now(), func() { a.fireTactics(OnSlot, noSender) })
	}
}

func (a *Attacker) fireTactics(trigger Trigger, sender int) {
	if len(a.coordinators) == 0 || slices.Contains(a.LyingSeats, sender) {
		return
	}
	for _, tactic := range a.Tactics {
		if tactic.Trigger == trigger && a.Now() >= a.firedAt[tactic]+minFiringInterval {
			a.firedAt[tactic] = a.Now()
			a.Schedule(tactic.Delay, func() { a.executeTactic(tactic) })
		}
	}
}

func (a *Attacker) executeTactic(tactic Tactic) {
	const replayedCount = 3
	sender := drawElement(a.Random, a.coordinators...)
	switch tactic.Action {
	case RequestVotes:
		a.lanes.requestVotes(sender, tactic)
	case ProposeManifest:
		a.manifests.proposeManifest(sender, tactic)
	case EscalateWrites:
		for _, entry := range a.drawEntries(tactic.Content, a.Now()) {
			a.SendWrite(sender, a.selectRecipients(tactic.Recipients), &message.SubmitRequest{Cohort: a.id, Registration: entry.Registration(), IsEscalated: true})
		}
	case ReplayMessages:
		envelopes := a.observed.listUntil(a.Now() - tactic.Age)
		for _, envelope := range envelopes[max(len(envelopes)-replayedCount, 0):] {
			a.SendEnvelope(sender, a.selectRecipients(tactic.Recipients), envelope)
		}
	}
}
