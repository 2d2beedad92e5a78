// Package address keeps track of a peer's external address.
//
// The authorities report it in their signed check-in replies, about once a minute. In between, the
// peer asks other peers, whose unsigned answers only trigger an early check-in. If the authorities do
// not confirm a change, the signatures of a cohort's majority can.
package address

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// CheckInterval leaves time for a check-in and a checkpoint within 10 s of an address change.
	CheckInterval = 3 * time.Second
	// observerCount peers must report the same new IP address before the authorities are asked.
	observerCount = 3
)

var errNoMajority = errors.New("no majority of the cohort observes the same IP address")

// Config holds the dependencies of a Tracker. All are required.
type Config struct {
	Network record.NetworkID
	Client  *rpc.Client
	// GetReportedAddress returns what the authorities last reported, and TriggerCheckIn asks them again.
	GetReportedAddress func() netip.AddrPort
	TriggerCheckIn     func()
	// SamplePeers returns serving peers in random order.
	SamplePeers func() []netip.AddrPort
	// ResolveCohort returns any cohort of the latest header.
	ResolveCohort func(context.Context) (*epoch.Cohort, error)
}

// Tracker is safe for concurrent use, except that calls of CheckAddress must not overlap.
type Tracker struct {
	config      Config
	attestation atomic.Pointer[attestation]

	// suspected is a new address that peers have reported. The cohort is asked about it from attestsAt on.
	suspected netip.AddrPort
	attestsAt time.Time
	backoff   request.Backoff
}

// attestation is an address that a cohort signed. It applies until the authorities report another one.
type attestation struct{ address, reported netip.AddrPort }

// NewTracker returns a tracker that follows the authorities until CheckAddress finds them outdated.
func NewTracker(config Config) *Tracker {
	return &Tracker{config: config, backoff: request.Backoff{Initial: CheckInterval, Max: time.Minute}}
}

// Serve answers the requests of other peers' trackers on mux, signing with key.
func Serve(mux *rpc.Mux, network record.NetworkID, key ed25519.PrivateKey) {
	rpc.ObserveAddress.Handle(mux, func(_ context.Context, from netip.AddrPort, _ *rpc.Empty) (*netip.AddrPort, error) {
		return &from, nil
	})
	rpc.AttestAddress.Handle(mux, func(_ context.Context, from netip.AddrPort, query *message.AddressRequest) (*message.AddressResponse, error) {
		return &message.AddressResponse{Address: from, Signature: record.SignMessage(key, query.ComputeDigest(network, from))}, nil
	})
}

// GetAddress returns the external address, or the zero value while it is unknown. Its port is 0 if
// the observers see different ones, as they do behind a symmetric NAT.
func (t *Tracker) GetAddress() netip.AddrPort {
	reported := t.config.GetReportedAddress()
	if attested := t.attestation.Load(); attested != nil {
		if attested.reported == reported {
			return attested.address
		}
		t.attestation.CompareAndSwap(attested, nil)
	}
	return reported
}

// CheckAddress looks for a change of the address. Call it every CheckInterval.
func (t *Tracker) CheckAddress(ctx context.Context) error {
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true})
	observed, err := t.observeAddress(ctx)
	switch {
	case err != nil:
		return err
	case observed == t.GetAddress():
		t.suspected = netip.AddrPort{}
		t.backoff.Reset()
	case observed.Addr() != t.suspected.Addr():
		t.suspected = observed
		t.config.TriggerCheckIn()
	case time.Now().After(t.attestsAt):
		t.attestsAt = time.Now().Add(t.backoff.NextDelay())
		t.config.TriggerCheckIn()
		return t.attestAddress(ctx)
	}
	return nil
}

// observeAddress returns the current address as soon as one peer reports it, or one that observerCount peers report.
func (t *Tracker) observeAddress(ctx context.Context) (observed netip.AddrPort, _ error) {
	ctx, cancel := context.WithTimeout(ctx, CheckInterval)
	defer cancel()
	client, current, countByIP := t.config.Client, t.GetAddress(), map[netip.Addr]int{}
	err := request.Execute(ctx, client.Engine(), request.Policy{HedgeDelay: CheckInterval / 8}, []request.Tier{request.NewTier(t.config.SamplePeers())},
		rpc.ObserveAddress.Prepare(client, &rpc.Empty{}), func(_ netip.AddrPort, response *netip.AddrPort) error {
			observed = *response
			if current.Port() == 0 {
				observed = netip.AddrPortFrom(observed.Addr(), 0)
			}
			countByIP[observed.Addr()]++
			if observed == current || countByIP[observed.Addr()] == observerCount {
				return nil
			}
			return request.ErrInsufficient
		})
	return observed, err
}

// attestAddress adopts the address, or else the IP address, that a majority of a cohort signs.
func (t *Tracker) attestAddress(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, CheckInterval)
	defer cancel()
	cohort, err := t.config.ResolveCohort(ctx)
	if err != nil {
		return err
	}
	var query message.AddressRequest
	_, _ = rand.Read(query.Nonce[:]) // never fails
	recipients := make([]netip.AddrPort, len(cohort.Members))
	for seatIndex, member := range cohort.Members {
		recipients[seatIndex] = member.Address
	}
	result := attestation{reported: t.config.GetReportedAddress()}
	countByAddress, countByIP := map[netip.AddrPort]int{}, map[netip.Addr]int{}
	rpc.AttestAddress.CallEach(ctx, t.config.Client, recipients, &query, func(seatIndex int, response *message.AddressResponse, err error) {
		if err != nil || ctx.Err() != nil ||
			!cohort.Members[seatIndex].IdentityKey.VerifySignature(query.ComputeDigest(t.config.Network, response.Address), response.Signature) {
			return
		}
		countByAddress[response.Address]++
		countByIP[response.Address.Addr()]++
		switch {
		case countByAddress[response.Address] > len(recipients)/2:
			result.address = response.Address
			cancel()
		case countByIP[response.Address.Addr()] > len(recipients)/2:
			result.address = netip.AddrPortFrom(response.Address.Addr(), 0)
		}
	})
	if !result.address.IsValid() {
		return errNoMajority
	}
	t.attestation.Store(&result)
	return nil
}
