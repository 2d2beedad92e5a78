package enrollment

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/fixture"
)

// sampledDirectory keeps its peer outside the roster. The probes of its first probingCount authorities arrive.
type sampledDirectory struct {
	*mockDirectory
	client       *Client
	probingCount atomic.Int64
	hasTicket    atomic.Bool
	// isJoining makes the peer's seat offer wait for its votes.
	isJoining atomic.Bool
	// tokenCount is the number of requests with the token of their recipient.
	tokenCount   atomic.Int64
	storedTokens atomic.Pointer[[]byte]
}

func (d *sampledDirectory) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	d.callCount.Add(1)
	index := int(to.Port()) - 1
	request, err := rpc.SampledCheckIn.DecodeRequest(frame)
	if err != nil {
		return nil, err
	}
	response := &message.SampledCheckInResponse{
		CheckIn: message.CheckInResponse{Outcome: message.OutcomeGranted, ObservedAddress: getTestAddress(9), ExpiresAt: testExpiresAt},
		Token:   message.HostToken{FirstSeenAt: int64(1 + index)},
	}
	if request.Token == response.Token {
		d.tokenCount.Add(1)
	}
	if request.CheckIn.Ticket != nil {
		response.CheckIn.Ticket = d.signTicket(index, testExpiresAt)
		d.hasTicket.Store(true)
	}
	if d.hasTicket.Load() {
		response.Role = message.RoleProvider
	}
	if d.isJoining.Load() {
		response.CheckIn.Outcome, response.CheckIn.ExpiresAt, response.Role = message.OutcomePending, 0, message.RoleRosterHost
	}
	if index < int(d.probingCount.Load()) {
		_, _ = d.client.handleProbeNotice(ctx, to, &message.ProbeNotice{Nonce: request.ProbeNonce})
	}
	time.Sleep(time.Millisecond)
	digest := response.CheckIn.ComputeDigest(d.genesis.NetworkID(), &request.CheckIn)
	response.CheckIn.Signature = ed25519.Sign(fixture.DeriveKey("authority", index), digest)
	return rpc.SampledCheckIn.EncodeResponse(response), nil
}

func (d *sampledDirectory) publishSample(t *testing.T, number uint32, threshold uint64) {
	sample := &epoch.RosterSample{Number: number, Seed: [32]byte{byte(number)}, Threshold: threshold}
	if err := d.client.ApplyHeader(&epoch.Header{ProtocolVersion: epoch.Version4, Sample: sample}); err != nil {
		t.Fatal(err)
	}
}

// expectCalls waits for duration, and then compares the calls per authority since the previous comparison.
func (d *sampledDirectory) expectCalls(t *testing.T, duration time.Duration, expected int64) {
	t.Helper()
	time.Sleep(duration)
	if count := d.callCount.Swap(0); count != 4*expected {
		t.Errorf("callCount=%d within %v, expected %d for each of 4 authorities", count, duration, expected)
	}
}

// startSampledClient returns once a peer that no sample selects has checked in.
func startSampledClient(t *testing.T, probingCount int64, storedTokens ...byte) *sampledDirectory {
	d := &sampledDirectory{mockDirectory: newMockDirectory(t)}
	d.probingCount.Store(probingCount)
	network := d.genesis.NetworkID()
	var err error
	d.client, err = New(Config{
		Genesis: d.genesis, Client: rpc.NewClient(d, network), Mux: rpc.NewMux(network), IdentityKey: getPeerKey(), SeatKey: certificate.GenerateKey(),
		StoredTokens: storedTokens, StoreTokens: func(encoded []byte) { d.storedTokens.Store(&encoded) },
	})
	if err != nil {
		t.Fatal(err)
	}
	d.publishSample(t, 1, 0)
	go d.client.Run(t.Context())
	if err := d.client.WaitAdmitted(t.Context()); err != nil {
		t.Fatal(err)
	}
	d.expectCalls(t, time.Second, 1)
	return d
}

func TestIdlePeerOnlyRenewsItsTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startSampledClient(t, 4)
		d.publishSample(t, 2, 0)
		d.expectCalls(t, 15*time.Minute, 0)
		d.expectCalls(t, 5*time.Minute, 1)
		if count := d.tokenCount.Load(); count != 4 {
			t.Errorf("tokenCount=%d, expected 4", count)
		}
	})
}

func TestOnlyAReachablePeerFollowsItsSelection(t *testing.T) {
	for probingCount, expectedCallCount := range map[int64]int64{1: 0, 2: 1} {
		synctest.Test(t, func(t *testing.T) {
			d := startSampledClient(t, probingCount)
			if isReachable := d.client.Status().Reachable; isReachable != (expectedCallCount > 0) {
				t.Errorf("probingCount=%d: Reachable=%t", probingCount, isReachable)
			}
			time.Sleep(initialAttemptCount * probeNoticeTimeout)
			d.callCount.Store(0)
			d.publishSample(t, 2, epoch.FullThreshold)
			d.expectCalls(t, d.genesis.Parameters.GetSampleLead()/2, expectedCallCount)
		})
	}
}

func TestPeerWhoseProbesStopIsNoLongerReachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startSampledClient(t, 4)
		d.probingCount.Store(0)
		d.client.TriggerCheckIn()
		if d.expectCalls(t, time.Minute, reachableAttemptCount); d.client.Status().Reachable {
			t.Error("Reachable=true without probes")
		}
	})
}

func TestTicketShortensTheIdleInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startSampledClient(t, 4)
		if _, err := d.client.RequestTicket(t.Context(), record.TopicID{}, 1); err != nil {
			t.Fatal(err)
		}
		d.expectCalls(t, time.Second, 1)
		d.expectCalls(t, 3*time.Minute, 0)
		d.expectCalls(t, 2*time.Minute, 1)
	})
}

func TestTokensOutlastARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := *startSampledClient(t, 4).storedTokens.Load()
		for length, expected := range map[int]int64{len(stored): 4, len(stored) - 1: 0} {
			if count := startSampledClient(t, 4, stored[:length]...).tokenCount.Load(); count != expected {
				t.Errorf("length=%d of %d: tokenCount=%d, expected %d", length, len(stored), count, expected)
			}
		}
	})
}

func TestLostFirstProbeIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startSampledClient(t, 0)
		d.probingCount.Store(4)
		if d.expectCalls(t, time.Minute, 1); !d.client.Status().Reachable {
			t.Error("Reachable=false after the second probe")
		}
	})
}

// The ledger has no entry of an idle peer, so the authorities state no expiry while its seat offer is pending.
func TestPeerStaysAdmittedWhileItJoinsASample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startSampledClient(t, 4)
		d.isJoining.Store(true)
		d.publishSample(t, 2, epoch.FullThreshold)
		time.Sleep(d.genesis.Parameters.GetSampleLead())
		if status := d.client.Status(); !status.Admitted || status.Err != nil || d.callCount.Load() == 0 {
			t.Errorf("Admitted=%t, Err=%v after callCount=%d", status.Admitted, status.Err, d.callCount.Load())
		}
	})
}
