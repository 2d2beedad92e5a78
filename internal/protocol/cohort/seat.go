// Package cohort is the protocol of one cohort seat, as a state machine without I/O.
//
// A cohort's state is a mergeable map, so its members need no consensus log. Each round a
// coordinator proposes a checkpoint for a timestamp T, and a member signs if the checkpoint covers
// everything that the member signed before its own clock reached T. Any two quorums share an honest
// member, so a certificate covers every receipt issued before T, up to the clock allowance.
//
// A generation ends with a sealed checkpoint, which covers everything that its signers ever signed.
// The next generation imports the seals of its predecessors, and lists those it lacks as gaps.
//
// The driver passes time and messages to Tick, HandleRequest, HandleResponse, Submit and
// ObserveHeader, one call at a time. After each call it runs Tick and sends TakeMessages. It makes
// GetDurableState durable before it releases a response that holds a vote.
// All times are Unix milliseconds, and all durations are milliseconds.
package cohort

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// Directory provides verified headers and descriptors without blocking. A method returns nil if
// the value is not available yet; the driver then fetches it, and the seat asks again later.
type Directory interface {
	FindHeader(generation uint64) *epoch.Header
	FindCohort(id epoch.CohortID) *epoch.Cohort
}

// DurableState is what a seat must remember across a restart.
type DurableState struct {
	// Records covers every checkpoint that the seat signed and every seal that it imported.
	Records snapshot.State
	// Sealed is set once the seat signs only sealed checkpoints.
	Sealed bool
	// Gaps lists the predecessors whose seals Records lacks, sorted by source.
	Gaps []snapshot.Gap
	// CertifiedAt is the latest certified timestamp. An older value is safe, so it need not be synced.
	CertifiedAt int64
}

// Config describes one seat.
type Config struct {
	Parameters  *epoch.Parameters
	Header      *epoch.Header
	Cohort      *epoch.Cohort
	SeatIndex   int
	IdentityKey ed25519.PrivateKey
	SeatKey     *certificate.PrivateKey
	Directory   Directory
	// RandomSeed must be unpredictable, and different after each restart.
	RandomSeed [32]byte
	// State comes from disk, or from NewDurableState.
	State DurableState
	// ProcessStartedAt is when the process last lost its memory. Unless that was before the
	// generation began, State can be older than the seat's votes, and the seat catches up first.
	ProcessStartedAt int64
	// LocalPredecessors holds the records of the same peer's earlier seats, which saves a download.
	LocalPredecessors map[epoch.CohortID]snapshot.State
	// FanOutBurst is the number of bytes that the seat can spend on proposals at once. Zero selects
	// the default. Tests lower it so that small cohorts use relays.
	FanOutBurst int64
}

// Message is a request that the driver sends to each recipient.
type Message struct {
	Recipients []netip.AddrPort
	Request    *message.SeatRequest
	// Timeout is how long the driver waits for each response. It is 0 for a one-way message.
	Timeout int64

	onResponse func(recipientIndex int, response *message.SeatResponse) error
}

// Seat is one member's part in one cohort of one generation. It is not safe for concurrent use.
type Seat struct {
	config Config
	id     epoch.CohortID
	scope  snapshot.Scope
	random *rand.Rand

	now      int64
	deadline int64
	outbox   []*Message

	durable DurableState
	history history
	view    *View

	ballots   map[ballotKey]*ballot
	proposers [epoch.ProposerCount]proposerAccount
	verified  verifiedCache
	pending   pendingPool
	reports   reportPool
	round     round
	turn      *turn
	fanOut    byteBudget
	clockLags clockLags
	// decisionDelays holds the times from the latest proposals to their certificates.
	decisionDelays [3]int64
	// promptDecisionAt is when the latest of them that took at most one round interval ended.
	promptDecisionAt int64
	// hasFailedTurn is set from a turn without a quorum until the next certificate.
	hasFailedTurn  bool
	congestedUntil int64
	suspects       certificate.Bitmap // seats whose votes were invalid
	recovery       recovery
	catchUp        *catchUp
	importer       importer
	successor      successor
	prunedAt       int64
}

// NewSeat returns the seat that config describes.
func NewSeat(now int64, config Config) *Seat {
	config.FanOutBurst = cmp.Or(config.FanOutBurst, defaultFanOutBurst)
	source := rand.NewChaCha8(config.RandomSeed)
	s := &Seat{
		config:    config,
		id:        epoch.CohortID{Generation: config.Header.Generation, Index: config.Cohort.Index},
		scope:     snapshot.Scope{Parameters: config.Parameters, Header: config.Header, Index: config.Cohort.Index},
		random:    rand.New(source),
		now:       now,
		durable:   config.State,
		history:   newHistory(config.State.Records),
		ballots:   map[ballotKey]*ballot{},
		pending:   newPendingPool(),
		verified:  verifiedCache{},
		clockLags: clockLags{},
		suspects:  certificate.NewBitmap(len(config.Cohort.Members)),
		successor: successor{sealAt: math.MaxInt64},
	}
	s.view = &View{scope: s.scope, IsSealed: config.State.Sealed}
	s.reports = newReportPool(s.scope)
	s.startImport(config.LocalPredecessors)
	s.config.State, s.config.LocalPredecessors = DurableState{}, nil // release the old trees
	if config.ProcessStartedAt >= config.Header.ActivatesAt-2*epoch.ClockAllowance {
		s.catchUp = newCatchUp(config.ProcessStartedAt, len(config.Cohort.Members), source)
	}
	return s
}

// GetDurableState returns the state that must be on disk before a vote leaves the process.
func (s *Seat) GetDurableState() DurableState { return s.durable }

// View returns what the seat serves. It returns a new pointer whenever that changes.
func (s *Seat) View() *View { return s.view }

// TakeMessages returns and clears the messages to send.
func (s *Seat) TakeMessages() []*Message {
	messages := s.outbox
	s.outbox = nil
	return messages
}

// Tick performs the work that is due at now, and returns the time at which more will be.
func (s *Seat) Tick(now int64) (deadline int64) {
	s.deadline = math.MaxInt64
	s.setTime(now)
	if s.catchUp != nil {
		s.tickCatchUp()
	}
	s.tickImport()
	if s.catchUp == nil && s.isProposer(s.config.SeatIndex) {
		s.tickRound()
		s.tickTurn()
	}
	s.tickGossip()
	s.tickRetirement()
	s.tickPruning()
	return s.deadline
}

// HandleRequest processes a request from another seat. An error means that the request is invalid.
func (s *Seat) HandleRequest(now int64, request *message.SeatRequest) (*message.SeatResponse, error) {
	s.setTime(now)
	response := &message.SeatResponse{}
	var err error
	switch {
	case request.Proposal != nil:
		err = s.handleProposal(request.Proposal, response)
	case request.Decision != nil:
		err = s.handleDecision(request.Decision)
	case request.Registrations != nil:
		err = s.handleGossip(request.Registrations)
	case request.Report != nil:
		err = s.handleReport(request.Report)
	case request.Version != nil:
		response.Transfer = s.serveVersion(request.Version)
	case request.Handover != nil:
		response.Transfer = s.serveHandover(request.Handover)
	case request.StatusNonce != nil:
		response.Status = s.signStatus(*request.StatusNonce)
	case request.GetCertificate:
		if latest := s.view.getLatest(); latest != nil {
			response.Certificate = latest.certificate
		}
	default:
		err = fmt.Errorf("%w: seat request has no message", codec.ErrMalformed)
	}
	return response, err
}

// HandleResponse processes the response of outgoing.Recipients[recipientIndex]. The driver does not
// report failed calls; the seat retries on its own timers. An error means that the response is invalid.
func (s *Seat) HandleResponse(now int64, outgoing *Message, recipientIndex int, response *message.SeatResponse) error {
	s.setTime(now)
	return outgoing.onResponse(recipientIndex, response)
}

func (s *Seat) setTime(now int64) {
	s.now = now
	if !s.durable.Sealed && s.isDue(s.successor.sealAt) {
		s.beginSealing()
	}
}

// isDue reports whether the time at has come, and otherwise schedules a Tick for it.
func (s *Seat) isDue(at int64) bool {
	if at > s.now {
		s.deadline = min(s.deadline, at)
	}
	return at <= s.now
}

// fireTimer reports whether interval has passed since *firedAt, and if so restarts the timer.
func (s *Seat) fireTimer(firedAt *int64, interval int64) bool {
	hasFired := *firedAt+interval <= s.now || *firedAt > s.now // the second case is a clock step
	if hasFired {
		*firedAt = s.now
	}
	s.isDue(*firedAt + interval)
	return hasFired
}

func (s *Seat) tickPruning() {
	const pruneInterval = 2_000
	if s.fireTimer(&s.prunedAt, pruneInterval) {
		s.history.prune(s.now)
		s.pruneBallots()
		s.prunePending()
		s.pruneVerified()
		s.pruneReports()
		s.view = s.view.prune(s.now)
	}
}

func (s *Seat) seatCount() int { return len(s.config.Cohort.Members) }

func (s *Seat) layout() *epoch.Layout { return &s.config.Header.Layout }

func (s *Seat) isProposer(seat int) bool {
	return seat >= 0 && seat < min(epoch.ProposerCount, s.seatCount())
}

func (s *Seat) signDigest(digest merkle.Hash) []byte {
	return ed25519.Sign(s.config.IdentityKey, digest[:])
}

func (s *Seat) isSignedBy(seat int, digest merkle.Hash, signature []byte) bool {
	return s.config.Cohort.Members[seat].IdentityKey.VerifySignature(digest[:], signature)
}
