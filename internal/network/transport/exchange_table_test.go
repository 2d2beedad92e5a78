package transport

import (
	"net/netip"
	"testing"
	"time"
)

func TestExchangeExpiresOnlyAfterItsRetention(t *testing.T) {
	const step, storedAt = 100 * time.Millisecond, time.Minute
	stored := &exchange{callID: 1, route: Route{Remote: netip.MustParseAddrPort("127.0.0.1:1")}}
	for _, requestInterval := range []time.Duration{step, exchangeRetention - step, exchangeRetention, time.Hour} {
		for generationAge := time.Duration(0); generationAge < exchangeRetention; generationAge += step {
			for age, expected := range map[time.Duration]bool{exchangeRetention - 1: true, 3 * exchangeRetention: false} {
				table := newExchangeTable()
				table.expireUnused(storedAt - generationAge)
				table.storeExchange(stored)
				for now := storedAt + requestInterval; now < storedAt+age; now += requestInterval {
					table.expireUnused(now)
				}
				table.expireUnused(storedAt + age)
				if _, found := table.findExchange(stored.route.Remote, stored.callID); found != expected {
					t.Errorf("requestInterval=%v, generationAge=%v, age=%v: found=%t, expected %t", requestInterval, generationAge, age, found, expected)
				}
			}
		}
	}
}
