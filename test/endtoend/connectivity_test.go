package endtoend

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestPeersBehindNATAdvertiseAndSeekWithoutSeats(t *testing.T) {
	t.Parallel()
	network := testnet.New(t, testnet.Options{PeerCount: 4, Parameters: func(p *epoch.Parameters) { p.CohortSize, p.EpochDuration = 16, 8_000 }})
	network.StartAuthorities()
	var hidden []*node.Peer
	for range 6 {
		hidden = append(hidden, network.AddPeer(func(c *node.Config) { c.Conn = newNATRouter(t) }))
	}
	for _, p := range hidden {
		advertiseTopic(t, p, 0)
	}
	firstEpoch := network.Peers[0].Resolver().GetLatestHeader().Epoch
	testnet.WaitUntil(t, testnet.Timeout, "cohorts are reshuffled", func() bool { return network.Peers[0].Status().Epoch > firstEpoch })
	for index, p := range hidden {
		waitForRecord(t, p, hidden[(index+1)%len(hidden)].ID(), 0)
		if status := p.Status(); status.Reachable || status.SeatCount > 0 {
			t.Errorf("reachable=%t, seatCount=%d behind NAT", status.Reachable, status.SeatCount)
		}
	}
}

// This test checks a deadline, so it does not compete with the other networks of the package.
func TestChangedExternalAddressIsSuperseded(t *testing.T) {
	network, router := testnet.Start(t, testnet.Options{}), newNATRouter(t)
	laptop, seeker := network.AddPeer(func(c *node.Config) { c.Conn, c.Mode = router, node.ModeProvide }), network.AddSeeker()
	advertiseTopic(t, laptop, 0)

	expected := []string{fmt.Sprint("/ip4/127.0.0.1/udp/", router.changeAddress(t))}
	testnet.WaitUntil(t, visibilityBound, "the new address is found", func() bool {
		found, _ := findRecord(t.Context(), seeker, laptop.ID())
		return found != nil && slices.Equal(found.Addresses(), expected)
	})
}

// A suspended machine's timers stop, and its wall clock jumps when it resumes. Here the wall
// clock stops instead, which hides the elapsed time from the provider in the same way.
func TestProviderRegistersAgainAfterSleepingPastItsLease(t *testing.T) {
	t.Parallel()
	network, router := testnet.Start(t, testnet.Options{}), newNATRouter(t)
	var suspendedAt atomic.Pointer[time.Time]
	laptop, seeker := network.AddPeer(func(c *node.Config) {
		c.Conn = router
		c.Now = func() time.Time {
			if frozen := suspendedAt.Load(); frozen != nil {
				return *frozen
			}
			return time.Now()
		}
	}), network.AddSeeker()
	first := advertiseTopic(t, laptop, 6*time.Second)

	router.isOffline.Store(true)
	suspendedAt.Store(new(time.Now()))
	time.Sleep(time.Until(time.UnixMilli(first.ExpiresAt())))
	waitForAbsence(t, seeker, laptop.ID())
	suspendedAt.Store(nil)
	router.isOffline.Store(false)
	waitForRecord(t, seeker, laptop.ID(), first.IssuedAt())
}

func TestLateRenewalWarnsBeforeExpiry(t *testing.T) {
	t.Parallel()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, logFile.Close()) })
	network, router := testnet.Start(t, testnet.Options{}), newNATRouter(t)
	laptop := network.AddPeer(func(c *node.Config) { c.Conn, c.Logger = router, slog.New(slog.NewTextHandler(logFile, nil)) })
	advertiseTopic(t, laptop, 12*time.Second)

	router.isOffline.Store(true)
	testnet.WaitUntil(t, testnet.Timeout, "the warning is logged", func() bool {
		text, _ := os.ReadFile(logFile.Name())
		return strings.Contains(string(text), "renewal is late")
	})
	status := laptop.Status()
	if !status.Registrations[0].Saved || status.Writes.LateRenewals == 0 || status.Writes.RenewalLag < 3*time.Second ||
		!strings.Contains(strings.Join(status.Warnings, ""), topicName) {
		t.Errorf("registrations=%+v, writes=%+v, warnings=%q", status.Registrations, status.Writes, status.Warnings)
	}
}

func TestAdvertiseWithoutPeersNamesBothCountsAndRetriesUntilTheyStart(t *testing.T) {
	t.Parallel()
	network := testnet.New(t, testnet.Options{})
	early := network.AddPeer(setProvideMode)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := early.Advertise(ctx, topicName, provider.Advertisement{})
	if !errors.Is(err, provider.ErrNotSaved) || !strings.Contains(err.Error(), "ackCount=0, quorumSize=5") {
		t.Fatalf("err=%v", err)
	}
	network.StartAuthorities()
	waitForRecord(t, network.AddSeeker(), early.ID(), 0)
}

func TestEveryPeerRestartsWhileAllAuthoritiesAreDown(t *testing.T) {
	t.Parallel()
	seekerDirectory := t.TempDir()
	configureSeeker := func(c *node.Config) { c.Mode, c.Directory = node.ModeSeek, seekerDirectory }
	network := testnet.Start(t, testnet.Options{PeerCount: 12})
	key := advertiseTopic(t, network.Peers[0], 0).Provider()
	seeker := network.AddPeer(configureSeeker)
	waitForRecord(t, seeker, key, 0)
	requireNoError(t, seeker.Close())

	network.StopAuthorities()
	for _, p := range network.Peers {
		requireNoError(t, p.Close())
	}
	restartedAt := time.Now().UnixMilli()
	for index := range network.Peers {
		network.RestartPeer(index)
	}
	waitForRecord(t, network.AddPeer(configureSeeker), key, restartedAt)
	waitForRecord(t, network.AddPeer(func(c *node.Config) {
		c.Mode, c.BootstrapAddresses = node.ModeSeek, []netip.AddrPort{network.Peers[1].Address()}
	}), key, restartedAt)
}

func TestFlowCountIsBounded(t *testing.T) {
	t.Parallel()
	const maxFlowCount = 30
	network := testnet.Start(t, testnet.Options{PeerCount: 42, Parameters: func(p *epoch.Parameters) { p.CohortCount, p.RoundInterval = 6, 1_500 }})
	router := newNATRouter(t)
	laptop := network.AddPeer(func(c *node.Config) { c.Conn, c.MaxFlowCount = router, maxFlowCount })
	advertiseTopic(t, laptop, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for index := range 256 {
		_, _ = laptop.Seeker().DescribeTopic(ctx, [32]byte{byte(index * 43)}) // refused once the limit is reached
	}
	_, err := laptop.Withdraw(testnet.NewContext(t), topicName) // open flows keep working
	if flowCount := router.flowCount.Load(); err != nil || flowCount > maxFlowCount {
		t.Errorf("flowCount=%d, maxFlowCount=%d, err=%v", flowCount, maxFlowCount, err)
	}
}

func TestWrongClocksAreCorrected(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	for _, clockError := range []time.Duration{-48 * time.Hour, -3 * time.Second, 30 * time.Second, 48 * time.Hour} {
		startPeer := func(mode node.Mode) *node.Peer {
			return network.AddPeer(func(c *node.Config) { c.Mode, c.Now = mode, func() time.Time { return time.Now().Add(clockError) } })
		}
		start := time.Now()
		saved, seeker := advertiseTopic(t, startPeer(node.ModeProvide), 0), startPeer(node.ModeSeek)
		if issuedAt := time.UnixMilli(saved.IssuedAt()); issuedAt.Before(start.Add(-time.Second)) || time.Until(issuedAt) > time.Second {
			t.Errorf("clockError=%v: issuedAt=%v, start=%v", clockError, issuedAt, start)
		}
		waitForRecord(t, seeker, saved.Provider(), 0)
		if offset := seeker.Status().ClockOffset; (offset + clockError).Abs() > time.Second {
			t.Errorf("clockError=%v: offset=%v", clockError, offset)
		}
	}
}
