package member

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/wire"
)

// A source address is refused while it owes more than maxDebt. Debt is paid off in real time, so
// one address can sustain 2 invalid requests or 500 transferred records per second.
const (
	invalidRequestCost = 500 * time.Millisecond
	transferRecordCost = 2 * time.Millisecond
	maxDebt            = 10 * time.Second
	maxDebtorCount     = 1024
)

// sourceLimiter bounds the expensive requests of each source address. The zero value is ready for use.
type sourceLimiter struct {
	mutex  sync.Mutex
	paidAt map[netip.AddrPort]time.Time
}

func computeCost(response *wire.SeatResponse, err error) (cost time.Duration) {
	if err != nil {
		return invalidRequestCost
	}
	if response.Transfer != nil {
		for _, change := range response.Transfer.Delta.Changes {
			cost += time.Duration(len(change.Delta.Puts)) * transferRecordCost
		}
	}
	return cost
}

func (l *sourceLimiter) isAllowed(source netip.AddrPort) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	paidAt, hasDebt := l.paidAt[source]
	return !hasDebt || time.Until(paidAt) <= maxDebt
}

func (l *sourceLimiter) charge(source netip.AddrPort, cost time.Duration) {
	if cost == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(l.paidAt, func(_ netip.AddrPort, paidAt time.Time) bool { return paidAt.Before(now) })
	if l.paidAt == nil {
		l.paidAt = map[netip.AddrPort]time.Time{}
	}
	if paidAt, hasDebt := l.paidAt[source]; hasDebt {
		l.paidAt[source] = paidAt.Add(cost)
	} else if len(l.paidAt) < maxDebtorCount {
		l.paidAt[source] = now.Add(cost)
	}
}
