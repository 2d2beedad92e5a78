package authority_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestLimitsReachThePeerAsErrors(t *testing.T) {
	n := newNetwork(t, 1, func(p *epoch.Parameters) { p.MaxKeysPerAddress, p.TopicSlotCount = 1, 1 })
	n.startAuthorities(0)
	first := n.startPeer(peerOptions{})
	first.newEntry(t, record.TopicID{1})
	if _, err := first.RequestTicket(newTestContext(t), record.TopicID{2}, 1); !errors.Is(err, enrollment.ErrTopicLimit) {
		t.Errorf("second topic: error=%v, expected ErrTopicLimit", err)
	}
	second := n.startPeer(peerOptions{})
	waitUntil(t, "the second key was refused", func() bool { return errors.Is(second.Status().Err, enrollment.ErrKeyLimit) })

	startInvitedPeer := func(issuerKey ed25519.PrivateKey) *testPeer {
		invitation := enrollment.NewInvitation(1, time.Now().Add(time.Hour).UnixMilli())
		invitation.AddSignature(n.genesis.NetworkID(), issuerKey)
		return n.startPeer(peerOptions{invitation: invitation.EncodeText() + "\r\n"})
	}
	requireSuccess(t, startInvitedPeer(n.configs[0].Secret.DeriveSigningKey()).WaitAdmitted(newTestContext(t)))
	selfInvited := startInvitedPeer(first.config.IdentityKey)
	waitUntil(t, "the foreign invitation was refused", func() bool { return errors.Is(selfInvited.Status().Err, enrollment.ErrInvalidInvitation) })
}

func TestInvalidCheckInsAdmitNoKey(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	ctx, sender, authority := newTestContext(t), n.startPeer(peerOptions{}), n.genesis.Authorities[0]
	requireSuccess(t, sender.WaitAdmitted(ctx))
	challenge, err := rpc.CheckIn.Call(ctx, sender.config.Client, authority.Address, &message.CheckInRequest{})
	requireSuccess(t, err)

	for index, test := range []struct {
		name          string
		modify        func(request *message.CheckInRequest, recipient *record.PublicKey)
		expected      message.Outcome
		expectedError error
	}{
		{"other cookie", func(r *message.CheckInRequest, _ *record.PublicKey) { r.Cookie[0] ^= 1 }, message.OutcomeRetry, nil},
		{"signed for another authority", func(_ *message.CheckInRequest, key *record.PublicKey) { key[0] ^= 1 }, 0, rpc.ErrRejected},
		{"unsolved puzzle", func(r *message.CheckInRequest, _ *record.PublicKey) {
			for enrollment.NewPuzzle(n.genesis.NetworkID(), r.Key, n.genesis.Parameters.PuzzleBits).IsSolution(r.PuzzleNonce) {
				r.PuzzleNonce++
			}
		}, 0, rpc.ErrRejected},
		{"invitation proof of another key", func(r *message.CheckInRequest, _ *record.PublicKey) {
			invitation := enrollment.NewInvitation(9, 1<<62)
			invitation.AddSignature(n.genesis.NetworkID(), n.configs[0].Secret.DeriveSigningKey())
			r.Invitation = invitation.BuildProof(authority.Key)
		}, 0, rpc.ErrRejected},
		{"seat key without possession", func(r *message.CheckInRequest, _ *record.PublicKey) {
			r.Seat = &message.SeatOffer{Key: sender.config.SeatKey.PublicKey(), PossessionProof: certificate.GenerateKey().ProvePossession()}
		}, message.OutcomePending, nil},
	} {
		key, recipient := fixture.DeriveKey("peer", index), authority.Key
		request := &message.CheckInRequest{Key: record.GetPublicKey(key), Cookie: challenge.Cookie}
		request.PuzzleNonce, err = enrollment.NewPuzzle(n.genesis.NetworkID(), request.Key, n.genesis.Parameters.PuzzleBits).FindSolution(ctx)
		requireSuccess(t, err)
		test.modify(request, &recipient)
		copy(request.Signature[:], ed25519.Sign(key, request.ComputeDigest(n.genesis.NetworkID(), recipient)))
		response, err := rpc.CheckIn.Call(ctx, sender.config.Client, authority.Address, request)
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
	if rpc.Probe.Matches(request) {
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
	if _, err := authority.Start(other.configs[0]); !errors.Is(err, storage.ErrLocked) {
		t.Errorf("directory in use: error=%v, expected ErrLocked", err)
	}
	n.stopAuthorities(0)
	if _, err := authority.Start(other.configs[0]); err == nil || !strings.Contains(err.Error(), "another genesis") {
		t.Errorf("directory of another network: error=%v, expected it to name the genesis", err)
	}
}

// laggingSocket reports that each datagram has waited for lag.
type laggingSocket struct {
	transport.BatchConn
	lag *atomic.Int64
}

func (s laggingSocket) ReadBatch(deliver transport.DatagramHandler) error {
	return s.BatchConn.ReadBatch(func(datagram []byte, from transport.Route, arrivedAt time.Time) {
		deliver(datagram, from, arrivedAt.Add(-time.Duration(s.lag.Load())))
	})
}

func TestLaggingAuthorityShedsCheckInsAndThenAdmits(t *testing.T) {
	n := newNetwork(t, 1, nil)
	var lag atomic.Int64
	lag.Store(int64(3 * time.Second))
	socket, err := transport.ListenUDP(n.genesis.Authorities[0].Address)
	requireSuccess(t, err)
	n.configs[0].Conn = laggingSocket{transport.NewBatchConn(socket), &lag}
	n.startAuthorities(0)
	peer := n.startPeer(peerOptions{})
	waitUntil(t, "the check-in was shed", func() bool { return rpc.IsOverload(peer.Status().Err) })
	lag.Store(0)
	requireSuccess(t, peer.WaitAdmitted(newTestContext(t)))
}
