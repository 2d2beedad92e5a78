package transport

import (
	"fmt"
	"net/netip"
	"time"
)

// flowPeriod is how long a destination counts towards Config.MaxFlowCount.
const flowPeriod = time.Minute

// addFlow fails if to is a new destination and Config.MaxFlowCount is reached.
func (e *Endpoint) addFlow(to netip.AddrPort) error {
	if e.flows == nil {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	expireEntries(e.flows, e.getUptime()-flowPeriod, func(usedAt time.Duration) time.Duration { return usedAt })
	if !e.flows.Contains(to) && e.flows.Len() >= e.config.MaxFlowCount {
		return fmt.Errorf("%w: too many recent destinations: maxFlowCount=%d", ErrOverloaded, e.config.MaxFlowCount)
	}
	e.flows.Add(to, e.getUptime())
	return nil
}
