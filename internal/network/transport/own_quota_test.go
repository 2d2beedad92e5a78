package transport_test

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

// One host downloads a tenth of the budget, which is eight times its share, while lookups fill the egress.
func TestResponseWithItsOwnQuotaIsExemptFromTheHostShare(t *testing.T) {
	for _, isExempt := range []bool{false, true} {
		runVirtualTest(t, fmt.Sprint("isExempt=", isExempt), func(t *testing.T) {
			const duration, responseSize = 16 * time.Second, 30_000
			network, config := newVirtualNetwork(t, 0), configureServer()
			respond := config.Handler
			config.Handler = func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
				if isExempt && transport.Class(request[0]) == transport.ClassRound {
					transport.ExemptFromHostShare(ctx)
				}
				return respond(ctx, from, request)
			}
			server := network.startEndpoint(serverPort, config)
			seekers, members := network.startClients(1000, 300, transport.Config{}), network.startClients(100, 1, transport.Config{})
			defer workload{seekers, server, transport.ClassRecords, sampleSize, 3 * budgetBitsPerSecond / sampleBits, duration}.startCalls(t)()
			time.Sleep(duration / 4)
			fetches := workload{members, server, transport.ClassRound, responseSize, budgetBitsPerSecond / 10 / 8 / responseSize, duration * 3 / 4}.startCalls(t)()
			if isServed := fetches.countFailures() <= fetches.callCount/3; isServed != isExempt {
				t.Errorf("%d of %d fetches failed", fetches.countFailures(), fetches.callCount)
			}
		})
	}
}
