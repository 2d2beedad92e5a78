package provider_test

import (
	"context"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet"
)

// The advertisement between the two withdrawals must not discard the ticket that a withdrawal may still use.
func TestWithdrawalAfterPendingAdvertisementNeedsNoAuthority(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Parameters: func(p *epoch.Parameters) { p.CohortCount = 1 }})
	s := &subject{t: t, network: network, directory: t.TempDir()}
	s.restartPeer()
	s.advertiseTopic(provider.Advertisement{})
	network.StopAuthorities()
	_, err := s.Withdraw(testnet.NewContext(t), topic)
	s.requireNoError(err)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, _ = s.Advertise(ctx, topic, provider.Advertisement{}) // It waits for a new ticket.

	ctx, cancel = context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err = s.Withdraw(ctx, topic)
	s.requireNoError(err)
}
