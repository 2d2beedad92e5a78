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
	// unseatedIDs caches the latest cohorts in which the peer has no seat.
	unseatedIDs []epoch.CohortID
	// retiredIDs includes the retirements that retired has not saved yet.
	retiredIDs       retiredSet
	retired          *retiredSeats
	discoveryLimiter *rate.Limiter
}

// retiredSeats durably lists the latest seats whose logs were deleted. Without it, a request after
// a restart would start such a seat again with an empty log. It is safe for concurrent use.
type retiredSeats struct {
	mutex sync.Mutex
	file  stateFile[[]epoch.CohortID]
	ids   retiredSet
}

// retiredSet holds the maxRememberedCount greatest IDs of retired seats. Once it is full, it
// also contains every smaller ID, so an eviction never lets a seat start again.
type retiredSet []epoch.CohortID

func compareIDs(a, b epoch.CohortID) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Index, b.Index))
}

func (s *retiredSet) addID(id epoch.CohortID) {
	*s = append(*s, id)
	slices.SortFunc(*s, compareIDs)
	*s = (*s)[max(len(*s)-maxRememberedCount, 0):]
}

func (s *retiredSet) containsID(id epoch.CohortID) bool {
	return slices.Contains(*s, id) || len(*s) >= maxRememberedCount && compareIDs(id, slices.MinFunc(*s, compareIDs)) < 0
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
		// A seat that an earlier process retired is older than this process, so it would catch up first.
		config.Logger.Warn("discarding the list of retired seats", "error", err)
		a.retired.ids = nil
	}
	a.retiredIDs = slices.Clone(a.retired.ids)
	a.loggedIDs, err = listLogs(config)
	for _, id := range a.loggedIDs {
		a.add(id)
		a.loggedHeaders[id.Generation] = peer.Directory.FindHeader(id.Generation)
	}
	return a, err
}

func (a *assignments) isKnown(id epoch.CohortID) bool {
	return a.isAssigned[id] || (slices.Contains(a.unseatedIDs, id) || a.retiredIDs.containsID(id)) && !slices.Contains(a.loggedIDs, id)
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
		delete(a.isAssigned, attempted.id)
		a.unseatedIDs = append(a.unseatedIDs[max(len(a.unseatedIDs)+1-maxRememberedCount, 0):], attempted.id)
		fallthrough
	case err == nil:
		a.loggedIDs = slices.DeleteFunc(a.loggedIDs, func(id epoch.CohortID) bool { return id == attempted.id })
	case a.peer.Now < attempted.expiresAt:
		a.pending = append(a.pending, attempted)
	default:
		delete(a.isAssigned, attempted.id)
	}
}

// retire marks id as finished, and returns the disk operation that records it.
func (a *assignments) retire(id epoch.CohortID) (save func() error) {
	delete(a.isAssigned, id)
	a.retiredIDs.addID(id)
	retired := a.retired
	return func() error {
		retired.mutex.Lock()
		defer retired.mutex.Unlock()
		retired.ids.addID(id)
		return retired.file.save(retired.ids)
	}
}
