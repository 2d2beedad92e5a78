package member

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/message"
)

// A source address is refused while its accumulated cost exceeds maxBacklog. Cost drains in real time, so
// one address can sustain 2 invalid requests, 20 transfer requests or 500 transferred records per second.
const (
	invalidRequestCost  = 500 * time.Millisecond
	transferRequestCost = 50 * time.Millisecond
	transferRecordCost  = 2 * time.Millisecond
	maxBacklog          = 10 * time.Second
	maxSourceCount      = 1024
)

// requestSource separates forgeable requests from validated ones, so that an attacker cannot spend another peer's budget.
type requestSource struct {
	address   netip.AddrPort
	validated bool
}

// sourceLimiter bounds the expensive requests of each source address. The zero value is ready for use.
type sourceLimiter struct {
	mutex       sync.Mutex
	availableAt map[requestSource]time.Time
}

func computeCost(request *message.SeatRequest, response *message.SeatResponse, err error) (cost time.Duration) {
	if err != nil {
		return invalidRequestCost
	}
	if request.Version != nil || request.Handover != nil {
		cost = transferRequestCost
	}
	if response.Transfer != nil {
		cost += time.Duration(response.Transfer.Delta.CountRegistrations()) * transferRecordCost
	}
	return cost
}

func (l *sourceLimiter) isAllowed(source requestSource) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	availableAt, hasBacklog := l.availableAt[source]
	return !hasBacklog || time.Until(availableAt) <= maxBacklog
}

func (l *sourceLimiter) charge(source requestSource, cost time.Duration) {
	if cost == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(l.availableAt, func(_ requestSource, availableAt time.Time) bool { return availableAt.Before(now) })
	if l.availableAt == nil {
		l.availableAt = map[requestSource]time.Time{}
	}
	if availableAt, hasBacklog := l.availableAt[source]; hasBacklog {
		l.availableAt[source] = availableAt.Add(cost)
	} else if len(l.availableAt) < maxSourceCount {
		l.availableAt[source] = now.Add(cost)
	}
}
