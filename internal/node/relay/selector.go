package relay

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"

	"example.com/cohortnet/internal/network/rpc"
)

const (
	// maxPenalty leaves a failing relay a thousandth of the calls, through which it recovers.
	maxPenalty = 32
	// maxAttributionCount bounds the destinations whose last relay is remembered.
	maxAttributionCount = 1024
)

var errNoRelay = errors.New("no relay is known")

// callFunc sends the request frame to destination and returns the response frame.
type callFunc func(ctx context.Context, destination netip.AddrPort, frame []byte) ([]byte, error)

// route is one relay. Selector.mutex guards penalty.
type route struct {
	call   callFunc
	weight float64
	// penalty rises with each call and halves with each success, so silence counts as a failure.
	penalty float64
}

// Selector draws a relay for each call. It repeats nothing: callers already hedge across
// destinations, and thereby across relays. The zero value is ready for concurrent use.
type Selector struct {
	mutex sync.Mutex
	// lastRoutes holds the relay that delivered the last response of each destination.
	lastRoutes map[netip.AddrPort]*route
}

// callRoute runs exchange with one of routes, and credits that relay if it returns a successful response frame.
func (s *Selector) callRoute(routes []*route, destination netip.AddrPort, exchange func(callFunc) ([]byte, error)) ([]byte, error) {
	if len(routes) == 0 {
		return nil, errNoRelay
	}
	selected := s.drawRoute(routes)
	response, err := exchange(selected.call)
	if err == nil {
		s.recordResponse(selected, destination, rpc.IsSuccess(response))
	}
	return response, err
}

// drawRoute selects a route with a probability proportional to weight/(1+penalty)², and counts a call against it.
func (s *Selector) drawRoute(routes []*route) (selected *route) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var lowestKey float64
	for _, r := range routes {
		if key := rand.ExpFloat64() * (1 + r.penalty) * (1 + r.penalty) / r.weight; selected == nil || key < lowestKey {
			selected, lowestKey = r, key
		}
	}
	selected.penalty = min(selected.penalty+1, maxPenalty)
	return selected
}

func (s *Selector) recordResponse(r *route, destination netip.AddrPort, isSuccess bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isSuccess {
		r.penalty = max(r.penalty-1, 0) / 2
	}
	if s.lastRoutes == nil || len(s.lastRoutes) >= maxAttributionCount {
		s.lastRoutes = map[netip.AddrPort]*route{}
	}
	s.lastRoutes[destination] = r
}

// ReportInvalid penalizes the relay that delivered the last response of destination. It reports whether there was one.
func (s *Selector) ReportInvalid(destination netip.AddrPort) (wasRelayed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r, wasRelayed := s.lastRoutes[destination]
	if wasRelayed {
		r.penalty = maxPenalty
	}
	return wasRelayed
}
