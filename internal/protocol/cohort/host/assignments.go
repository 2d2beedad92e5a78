package host

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	// Starting a seat needs headers and a descriptor from the network. After startTimeout, the next
	// announcement or request for the seat starts it again.
	startTimeout       = 40_000
	startRetryInterval = 500
	// maxRememberedCount bounds the lists of retired seats and of cohorts without a seat.
	maxRememberedCount = 1024
	// Requests for unknown seats can cause discoveryRate descriptor downloads per second.
	discoveryRate  = 2
	discoveryBurst = 16
)

// errNotSeated ends the attempts to start a seat.
var errNotSeated = errors.New("the cohort does not list the peer, or ended long ago")

// assignment is a seat that has not started yet.
type assignment struct {
	id epoch.CohortID
	// expiresAt is 0 before the first attempt, which can wait long for the driver's clock.
	expiresAt int64
}

// assignments decides which seats to start.
type assignments struct {
	peer    *local.Peer
	pending []assignment
	retryAt int64
	// isAssigned holds the seats that are pending or running.
	isAssigned map[epoch.CohortID]bool
	// loggedIDs lists the logs that an earlier process left and that no seat has opened.
	loggedIDs []epoch.CohortID
	// loggedHeaders holds the headers that created those cohorts, by generation. The directory drops expired ones.
	loggedHeaders map[uint64]*epoch.Header
	// finishedIDs lists the latest cohorts in which the peer has no seat, or a retired one.
	finishedIDs      []epoch.CohortID
	retired          *retiredSeats
	discoveryLimiter *rate.Limiter
}

// retiredSeats durably lists the latest seats whose logs were deleted. Without it, a request after
// a restart would start such a seat again with an empty log. It is safe for concurrent use.
type retiredSeats struct {
	mutex sync.Mutex
	file  stateFile[[]epoch.CohortID]
	ids   []epoch.CohortID
}

func appendBounded(ids []epoch.CohortID, id epoch.CohortID) []epoch.CohortID {
	return append(ids[max(len(ids)+1-maxRememberedCount, 0):], id)
}

func loadAssignments(config *Config, peer *local.Peer) (a *assignments, err error) {
	a = &assignments{
		peer:             peer,
		isAssigned:       map[epoch.CohortID]bool{},
		loggedHeaders:    map[uint64]*epoch.Header{},
		retired:          &retiredSeats{file: newStateFile[[]epoch.CohortID](config, retiredFileName)},
		discoveryLimiter: rate.NewLimiter(discoveryRate, discoveryBurst),
	}
	if a.retired.ids, err = a.retired.file.load(); err != nil {
		return nil, err
	}
	a.finishedIDs = slices.Clone(a.retired.ids)
	a.loggedIDs, err = listLogs(config)
	for _, id := range a.loggedIDs {
		a.add(id)
		a.loggedHeaders[id.Generation] = peer.Directory.FindHeader(id.Generation)
	}
	return a, err
}

func (a *assignments) isKnown(id epoch.CohortID) bool {
	return a.isAssigned[id] || slices.Contains(a.finishedIDs, id) && !slices.Contains(a.loggedIDs, id)
}

func (a *assignments) add(id epoch.CohortID) {
	if !a.isKnown(id) {
		a.isAssigned[id] = true
		a.pending = append(a.pending, assignment{id: id})
		a.retryAt = a.peer.Now
	}
}

// discover adds id, which an unauthenticated request named, if a header lists it.
func (a *assignments) discover(id epoch.CohortID) {
	if a.isKnown(id) {
		return
	}
	header := a.peer.Directory.FindHeader(id.Generation)
	if header != nil && header.HasCohort(id) && a.discoveryLimiter.AllowN(time.UnixMilli(a.peer.Now), 1) {
		a.add(id)
	}
}

// startSeats calls startSeat for each pending seat, if a retry is due, and returns the time of the next.
func (a *assignments) startSeats(startSeat func(id epoch.CohortID, hasLog bool) error) (deadline int64) {
	if len(a.pending) > 0 && (a.peer.Now >= a.retryAt || a.peer.Now < a.retryAt-startRetryInterval) {
		a.retryAt = a.peer.Now + startRetryInterval
		attempted := a.pending
		a.pending = nil
		for _, next := range attempted {
			next.expiresAt = cmp.Or(next.expiresAt, a.peer.Now+startTimeout)
			a.recordAttempt(next, startSeat(next.id, slices.Contains(a.loggedIDs, next.id)))
		}
	}
	if len(a.pending) == 0 {
		return local.NoDeadline
	}
	return a.retryAt
}

func (a *assignments) recordAttempt(attempted assignment, err error) {
	switch {
	case errors.Is(err, errNotSeated):
		a.finish(attempted.id)
		fallthrough
	case err == nil:
		a.loggedIDs = slices.DeleteFunc(a.loggedIDs, func(id epoch.CohortID) bool { return id == attempted.id })
	case a.peer.Now < attempted.expiresAt:
		a.pending = append(a.pending, attempted)
	default:
		delete(a.isAssigned, attempted.id)
	}
}

func (a *assignments) finish(id epoch.CohortID) {
	delete(a.isAssigned, id)
	a.finishedIDs = appendBounded(a.finishedIDs, id)
}

// retire marks id as finished, and returns the disk operation that records it.
func (a *assignments) retire(id epoch.CohortID) (save func() error) {
	a.finish(id)
	retired := a.retired
	return func() error {
		retired.mutex.Lock()
		defer retired.mutex.Unlock()
		retired.ids = appendBounded(retired.ids, id)
		return retired.file.save(retired.ids)
	}
}
