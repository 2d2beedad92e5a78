package endtoend

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

func TestProviderWithLongTicketCanShortenItsLease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		parameters := epoch.LocalParameters()
		parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize = 4, 1, 4
		n := virtualnet.NewWithLedger(t, parameters)
		for range parameters.CohortSize {
			n.AddPeer(node.ModeServe)
		}
		time.Sleep(visibilityBound)
		advertiser := n.AddPeer(node.ModeProvide)
		observer, err := enrollment.New(enrollment.Config{Genesis: n.Genesis, Client: advertiser.Client(), IdentityKey: advertiser.Keys().Identity})
		requireNoError(t, err)
		go observer.Run(t.Context())
		// Both leases need one unit, so only MinLease tells their tickets apart.
		for index, lease := range []time.Duration{5 * time.Minute, 3 * time.Minute, 5 * time.Minute} {
			startedAt := time.Now()
			advertisement := provider.Advertisement{Addresses: []string{"/ip4/127.0.0.1/tcp/4000"}, Lease: lease}
			confirmation, err := advertiser.Advertise(testnet.NewContext(t), topicName, advertisement)
			requireNoError(t, err)
			if duration := time.Since(startedAt); confirmation.Record.Lease() != lease.Milliseconds() || duration > visibilityBound {
				t.Errorf("lease=%d ms was saved after %v, expected %v", confirmation.Record.Lease(), duration, lease)
			}
			// The directory returns the ticket that the provider holds.
			ticket, err := observer.RequestLongTicket(testnet.NewContext(t), topicID, 1)
			requireNoError(t, err)
			if (ticket.MinLease == epoch.LongLease) != (index == 0) {
				t.Errorf("ticket has minLease=%d after request=%d", ticket.MinLease, index)
			}
		}
	})
}
