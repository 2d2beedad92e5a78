// Package host runs everything that one peer does for cohorts, as a single state machine: its
// seats, their manifests and logs, and its role as a witness. The node and the simulation drive the
// same Host.
//
// The driver passes inputs one at a time. After one or several, and at Output.Deadline, it calls
// Advance and performs the output. Given the same inputs and seed, the outputs are the same.
// All times are Unix milliseconds, and all durations are milliseconds.
package host

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/cohort/fence"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/protocol/cohort/migration"
	"example.com/cohortnet/internal/protocol/cohort/seat"
	"example.com/cohortnet/internal/storage"
)

// ErrNoSeat reports a request for a seat that the peer does not hold, has retired or is still starting.
var ErrNoSeat = errors.New("no running seat")

// Config holds a host's dependencies. The functions are optional.
type Config struct {
	Network record.NetworkID
	// Parameters are those of the genesis.
	Parameters  *epoch.Parameters
	IdentityKey ed25519.PrivateKey
	SeatKey     *certificate.PrivateKey
	Directory   local.Directory
	FS          storage.FS
	// Path is the directory that holds the host's files.
	Path string
	// RandomSeed must be unpredictable, and different after each restart.
	RandomSeed [32]byte
	Logger     *slog.Logger
	// GetUptime returns the monotonic time since New, for a driver whose clock can be corrected.
	GetUptime func() int64
	// GetUplinkRate is seat.Config.GetUplinkRate.
	GetUplinkRate func() int64
	// GetAbstention is seat.Config.GetAbstention.
	GetAbstention func() int64
	// GetShedWriteCount returns the number of writes that the driver has discarded under overload.
	GetShedWriteCount func() uint64
}

// Output is the work that Advance hands to the driver.
type Output struct {
	// Messages go one-way to their Recipients, if any. The host has delivered the local copies.
	Messages []seat.Message
	// Fetches are answered through HandleFetchResponse, and Calls through HandleResponse.
	Fetches []Fetch
	Calls   []local.Call
	// Writes can run concurrently with each other and with inputs. CompleteWrite takes each result.
	Writes   []Write
	Offenses []seat.Offense
	// HeaderHolders joins each seat.Output.HeaderHolders.
	HeaderHolders []netip.AddrPort
	// ClaimedTime is the latest seat.Output.ClaimedTime.
	ClaimedTime int64
	Deadline    int64
}

// Fetch is a call of the seat in Cohort.
type Fetch struct {
	seat.Call
	Cohort epoch.CohortID
}

// Write is a disk operation.
type Write struct {
	// Run blocks until the data is durable.
	Run      func() error
	complete func(error)
}

// A host with a seat asks to be called within maxIdleDuration ms. After minSuspensionDuration without a call, its process was suspended.
const maxIdleDuration, minSuspensionDuration = 2_000, 3_000

// Host is not safe for concurrent use.
type Host struct {
	config         Config
	peer           *local.Peer
	witnesses      *fence.Agent
	assignments    *assignments
	seats          []*hostedSeat       // in the order of their start
	sealers        []*migration.Sealer // the seats of protocol version 1
	retiredViews   []retiredView
	output         Output
	view           *View
	shedWriteCount uint64
	// storageError is the result of the latest disk operation.
	storageError error
}

// New returns a host that resumes the seats with a log in config.Path.
func New(now int64, config Config) (*Host, error) {
	h := &Host{config: config, view: &View{}}
	h.peer = &local.Peer{
		Network: config.Network, IdentityKey: config.IdentityKey, SeatKey: config.SeatKey, Directory: config.Directory,
		Random: rand.New(rand.NewChaCha8(config.RandomSeed)), StartedAt: now, Now: now,
	}
	promiseFile := newStateFile[fence.Promises](&config, promiseFileName)
	promises, err := promiseFile.load()
	h.witnesses = fence.NewAgent(h.peer, promises, func(promises fence.Promises) error {
		h.setStorageError(promiseFile.save(promises))
		return h.storageError
	})
	if err != nil {
		config.Logger.Warn("the list of fenced terms is unreadable; the peer extends no term that began before its start", "error", err)
		h.witnesses.ReportLostPromises()
	}
	if h.assignments, err = loadAssignments(&config, h.peer); err != nil {
		return nil, err
	}
	return h, nil
}

// View returns what the host serves. It returns a new pointer after each Advance that changed it.
func (h *Host) View() *View { return h.view }

// IsIdle reports whether the host has no running, starting or just retired seat, and so needs no input but requests.
func (h *Host) IsIdle() bool { return len(h.assignments.isAssigned) == 0 && len(h.retiredViews) == 0 }

// Assign starts the peer's seat in the cohort with id, if its descriptor lists the peer. Repeated calls have no effect.
func (h *Host) Assign(now int64, id epoch.CohortID) {
	h.setTime(now)
	h.assignments.add(id)
}

// ObserveDirectory tells the host that a header or a descriptor has arrived.
func (h *Host) ObserveDirectory(now int64) {
	h.setTime(now)
	h.assignments.retryAt = now
	for _, s := range h.seats {
		s.observeDirectory()
	}
}

// HandleFetchResponse processes the response to fetch, or nil if the call failed.
func (h *Host) HandleFetchResponse(now int64, fetch Fetch, response *message.FetchResponse) {
	h.setTime(now)
	if s := h.findSeat(fetch.Cohort); s != nil {
		s.core.HandleResponse(now, fetch.ID, response)
		s.markDue()
	}
}

// ExtendFetch is seat.Seat.ExtendCall for fetch.
func (h *Host) ExtendFetch(fetch Fetch) bool {
	s := h.findSeat(fetch.Cohort)
	return s != nil && s.core.ExtendCall(fetch.ID)
}

// HandleResponse processes the response of call.Recipients[index].
func (h *Host) HandleResponse(now int64, call local.Call, index int, response *message.HostResponse) {
	h.setTime(now)
	call.HandleResponse(index, response)
	if call.Request.IsPing {
		h.markSeatsDue()
	}
}

// CompleteWrite processes err, the result of write.Run.
func (h *Host) CompleteWrite(now int64, write Write, err error) {
	h.setTime(now)
	h.setStorageError(err)
	write.complete(err)
}

// Advance performs the work that is due at now.
func (h *Host) Advance(now int64) Output {
	h.setTime(now)
	h.reportShedWrites()
	for isPending := true; isPending; isPending = h.routeCalls() {
		h.output.Deadline = h.assignments.startSeats(h.startSeat)
		for _, s := range h.seats {
			h.output.Deadline = min(h.output.Deadline, s.advance(&h.output), now+maxIdleDuration)
		}
		for _, sealer := range h.sealers {
			h.output.Deadline = min(h.output.Deadline, sealer.Advance())
		}
	}
	h.retireSeats()
	h.publishView()
	output := h.output
	h.output = Output{}
	return output
}

func (h *Host) setTime(now int64) {
	if now < h.peer.Now { // deadlines from before a backward clock step are too late
		h.markSeatsDue()
	}
	if now-h.peer.Now >= minSuspensionDuration {
		for _, s := range h.seats {
			s.core.ObserveSuspension(h.peer.Now, now)
		}
	}
	h.peer.Now = now
	if h.config.GetUptime != nil {
		h.peer.StartedAt = now - h.config.GetUptime()
	}
}

func (h *Host) markSeatsDue() {
	for _, s := range h.seats {
		s.markDue()
	}
}

// reportShedWrites tells every seat, because the cohort of an unread write is unknown.
func (h *Host) reportShedWrites() {
	if h.config.GetShedWriteCount == nil {
		return
	}
	if count := h.config.GetShedWriteCount(); count != h.shedWriteCount {
		h.shedWriteCount = count
		for _, s := range h.seats {
			s.core.ObserveShedWrite(h.peer.Now)
		}
	}
}

// routeCalls moves queued calls to the output, and answers those that are addressed to the peer itself.
func (h *Host) routeCalls() (hasLocalInput bool) {
	for _, call := range h.peer.TakeCalls() {
		if !call.IsLocal {
			h.output.Calls = append(h.output.Calls, call)
			continue
		}
		hasLocalInput = true
		if response, err := h.HandleRequest(h.peer.Now, call.Request); err == nil && call.Timeout > 0 {
			call.HandleResponse(0, response)
		}
	}
	return hasLocalInput
}

func (h *Host) findSeat(id epoch.CohortID) *hostedSeat {
	for _, s := range h.seats {
		if s.id == id {
			return s
		}
	}
	return nil
}

func (h *Host) findSealer(id epoch.CohortID) *migration.Sealer {
	for _, sealer := range h.sealers {
		if sealer.Seat().ID == id {
			return sealer
		}
	}
	return nil
}

func (h *Host) retireSeats() {
	for _, s := range h.seats {
		if s.isRemovable() {
			h.retireSeat(s.id, s.writer.log)
			h.retiredViews = append(h.retiredViews, retiredView{s.core.View(), s.getView().Manifests, h.peer.Now + seat.RetiredViewRetention})
		}
	}
	h.retiredViews = slices.DeleteFunc(h.retiredViews, func(v retiredView) bool { return h.peer.Now >= v.dropAt })
	for _, retired := range h.retiredViews {
		h.output.Deadline = min(h.output.Deadline, retired.dropAt)
	}
	for _, sealer := range h.sealers {
		if sealer.IsRetired() {
			h.retireSeat(sealer.Seat().ID, newSeatLog(&h.config, sealer.Seat().ID))
		}
	}
	h.seats = slices.DeleteFunc(h.seats, func(s *hostedSeat) bool { return !h.assignments.isAssigned[s.id] })
	h.sealers = slices.DeleteFunc(h.sealers, func(s *migration.Sealer) bool { return !h.assignments.isAssigned[s.Seat().ID] })
}

func (h *Host) retireSeat(id epoch.CohortID, log *seatLog) {
	saveRetirement := h.assignments.retire(id)
	// The log goes even if the disk is too full for the list. Catch-up protects a seat that starts again.
	run := func() error { return errors.Join(saveRetirement(), log.remove()) }
	h.output.Writes = append(h.output.Writes, Write{Run: run, complete: func(error) {}})
}

// setStorageError logs only changes, so that a full disk does not flood the log.
func (h *Host) setStorageError(err error) {
	switch {
	case err != nil && h.storageError == nil:
		h.config.Logger.Warn("seats withhold their votes because a disk operation failed", "error", err)
	case err == nil && h.storageError != nil:
		h.config.Logger.Info("seats can write to the disk again")
	}
	h.storageError = err
}

// Close releases the logs. No Write may be running, and no input may follow.
func (h *Host) Close() {
	for _, s := range h.seats {
		s.writer.log.close()
	}
}
