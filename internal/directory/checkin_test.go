package directory_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/admission"
	"example.com/cohortnet/internal/certificate"
	"example.com/cohortnet/internal/directory"
	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/fixture"
	"example.com/cohortnet/internal/record"
	"example.com/cohortnet/internal/store"
	"example.com/cohortnet/internal/transport"
	"example.com/cohortnet/internal/wire"
)

func TestLimitsReachThePeerAsErrors(t *testing.T) {
	n := newNetwork(t, 1, func(p *epoch.Parameters) { p.MaxKeysPerAddress, p.TopicSlotCount = 1, 1 })
	n.startAuthorities(0)
	first := n.startPeer(peerOptions{})
	first.newEntry(t, record.TopicID{1})
	if _, err := first.RequestTicket(newTestContext(t), record.TopicID{2}); !errors.Is(err, admission.ErrTopicLimit) {
		t.Errorf("second topic: error=%v, expected ErrTopicLimit", err)
	}
	second := n.startPeer(peerOptions{})
	waitUntil(t, "the second key was refused", func() bool { return errors.Is(second.Status().Err, admission.ErrKeyLimit) })

	startInvitedPeer := func(issuerKey ed25519.PrivateKey) *testPeer {
		invitation := admission.NewInvitation(1, time.Now().Add(time.Hour).UnixMilli())
		invitation.AddSignature(n.genesis.NetworkID(), issuerKey)
		return n.startPeer(peerOptions{invitation: invitation.EncodeText() + "\r\n"})
	}
	requireSuccess(t, startInvitedPeer(n.configs[0].Secret.DeriveSigningKey()).WaitAdmitted(newTestContext(t)))
	selfInvited := startInvitedPeer(first.config.IdentityKey)
	waitUntil(t, "the foreign invitation was refused", func() bool { return errors.Is(selfInvited.Status().Err, admission.ErrInvalidInvitation) })
}

func TestInvalidCheckInsAdmitNoKey(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	ctx, sender, authority := newTestContext(t), n.startPeer(peerOptions{}), n.genesis.Authorities[0]
	requireSuccess(t, sender.WaitAdmitted(ctx))
	challenge, err := wire.CheckIn.Call(ctx, sender.config.Client, authority.Address, &wire.CheckInRequest{})
	requireSuccess(t, err)

	for index, test := range []struct {
		name          string
		modify        func(request *wire.CheckInRequest, recipient *record.PublicKey)
		expected      wire.Outcome
		expectedError error
	}{
		{"other cookie", func(r *wire.CheckInRequest, _ *record.PublicKey) { r.Cookie[0] ^= 1 }, wire.OutcomeRetry, nil},
		{"signed for another authority", func(_ *wire.CheckInRequest, key *record.PublicKey) { key[0] ^= 1 }, 0, wire.ErrRejected},
		{"unsolved puzzle", func(r *wire.CheckInRequest, _ *record.PublicKey) {
			for admission.NewPuzzle(n.genesis, r.Key).IsSolution(r.PuzzleNonce) {
				r.PuzzleNonce++
			}
		}, 0, wire.ErrRejected},
		{"invitation proof of another key", func(r *wire.CheckInRequest, _ *record.PublicKey) {
			invitation := admission.NewInvitation(9, 1<<62)
			invitation.AddSignature(n.genesis.NetworkID(), n.configs[0].Secret.DeriveSigningKey())
			r.Invitation = invitation.BuildProof(authority.Key)
		}, 0, wire.ErrRejected},
		{"seat key without possession", func(r *wire.CheckInRequest, _ *record.PublicKey) {
			r.Seat = &wire.SeatOffer{Key: sender.config.SeatKey.PublicKey(), PossessionProof: certificate.GenerateKey().ProvePossession()}
		}, wire.OutcomePending, nil},
	} {
		key, recipient := fixture.DeriveKey("peer", index), authority.Key
		request := &wire.CheckInRequest{Key: record.GetPublicKey(key), Cookie: challenge.Cookie}
		request.PuzzleNonce, err = admission.NewPuzzle(n.genesis, request.Key).FindSolution(ctx)
		requireSuccess(t, err)
		test.modify(request, &recipient)
		copy(request.Signature[:], ed25519.Sign(key, request.ComputeDigest(n.genesis.NetworkID(), recipient)))
		response, err := wire.CheckIn.Call(ctx, sender.config.Client, authority.Address, request)
		if !errors.Is(err, test.expectedError) || err == nil && response.Outcome != test.expected {
			t.Errorf("%s: response=%+v, error=%v, expected outcome=%d, error=%v", test.name, response, err, test.expected, test.expectedError)
		}
	}
	n.startPeer(peerOptions{}).newEntry(t, record.TopicID{}) // commits after all earlier claims
	if count := n.authorities[0].Status().MemberCount; count != 2 {
		t.Errorf("MemberCount=%d, expected 2", count)
	}
}

type countingNetwork struct {
	transport.Network
	probeCount *atomic.Int64
}

func (n countingNetwork) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	if wire.Probe.Matches(request) {
		n.probeCount.Add(1)
	}
	return n.Network.Call(ctx, to, request)
}

func TestPublicNetworkNeverProbesPrivateAddresses(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.genesis.Parameters.AllowPrivateAddresses = false
	requireSuccess(t, n.genesis.Finalize())
	var probeCount atomic.Int64
	n.configs[0].WrapNetwork = func(inner transport.Network) transport.Network { return countingNetwork{inner, &probeCount} }
	n.startAuthorities(0)

	n.startPeer(peerOptions{}).newEntry(t, record.TopicID{})
	if rosterSize := n.authorities[0].Status().RosterSize; rosterSize != 0 || probeCount.Load() != 0 {
		t.Errorf("RosterSize=%d, probeCount=%d, expected 0 for a loopback peer", rosterSize, probeCount.Load())
	}
}

func TestStartRejectsDirectoryThatIsInUseOrForeign(t *testing.T) {
	n, other := newNetwork(t, 1, nil), newNetwork(t, 1, nil)
	n.startAuthorities(0)
	other.configs[0].Directory = n.configs[0].Directory
	if _, err := directory.Start(other.configs[0]); !errors.Is(err, store.ErrLocked) {
		t.Errorf("directory in use: error=%v, expected ErrLocked", err)
	}
	n.stopAuthorities(0)
	if _, err := directory.Start(other.configs[0]); err == nil || !strings.Contains(err.Error(), "another genesis") {
		t.Errorf("directory of another network: error=%v, expected it to name the genesis", err)
	}
}

func TestLaggingAuthorityShedsCheckInsAndThenAdmits(t *testing.T) {
	n := newNetwork(t, 1, nil)
	var lag atomic.Int64
	lag.Store(int64(time.Second))
	n.configs[0].WrapHandler = func(handler transport.Handler) transport.Handler {
		return func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
			return handler(transport.NewRequestContext(ctx, true, time.Now().Add(-time.Duration(lag.Load()))), from, request)
		}
	}
	n.startAuthorities(0)
	peer := n.startPeer(peerOptions{})
	waitUntil(t, "the check-in was shed", func() bool { return errors.Is(peer.Status().Err, wire.ErrOverloaded) })
	lag.Store(0)
	requireSuccess(t, peer.WaitAdmitted(newTestContext(t)))
}
