package request

import (
	"net/netip"
	"sync"
)

// overduePeers counts each peer's calls that are in flight, overdue and without any data. A peer is penalized only when its
// request ends, so concurrent requests would otherwise spend the retry budget on the same silent peers. See journal/hedges.md.
// The zero value is ready for concurrent use.
type overduePeers struct {
	mutex      sync.Mutex
	callCounts map[netip.AddrPort]int
}

// addCalls adds those of calls that have received nothing. Only the goroutine that supervises their request may call it.
func (o *overduePeers) addCalls(calls ...*attempt) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.callCounts == nil {
		o.callCounts = map[netip.AddrPort]int{}
	}
	for _, call := range calls {
		if length, _ := call.getProgress(); length == 0 && !call.isOverdue {
			call.isOverdue = true
			o.callCounts[call.address]++
		}
	}
}

// removeCalls undoes addCalls.
func (o *overduePeers) removeCalls(calls ...*attempt) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, call := range calls {
		if !call.isOverdue {
			continue
		}
		call.isOverdue = false
		if o.callCounts[call.address]--; o.callCounts[call.address] == 0 {
			delete(o.callCounts, call.address)
		}
	}
}

func (o *overduePeers) containsPeer(address netip.AddrPort) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.callCounts[address] > 0
}
