package testnet

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
)

// Timeout is long enough for any single step of a test on a heavily loaded machine.
const Timeout = 90 * time.Second

const pollInterval = 100 * time.Millisecond

// NewContext returns a context that ends after Timeout, or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition, and fails the test if it does not hold within timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(pollInterval) {
		if time.Since(start) > timeout {
			t.Fatalf("timeout=%v waiting until %s", timeout, description)
		}
	}
}

// WaitForSuccess repeats attempt until it returns nil, and fails the test with its last error after Timeout.
func WaitForSuccess(t testing.TB, attempt func() error) {
	t.Helper()
	for start, err := time.Now(), attempt(); err != nil; err = attempt() {
		if time.Since(start) > Timeout {
			t.Fatalf("timeout=%v; last attempt: %v", Timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// WaitForCohorts returns once a new seeker has had a complete answer from every cohort.
func (n *Network) WaitForCohorts() {
	n.t.Helper()
	observer := n.AddSeeker()
	n.requireNoError(observer.WaitReady(NewContext(n.t)))
	cohortCount := n.Genesis.Parameters.CohortCount
	for index := range cohortCount {
		topic := record.TopicID{byte((256*index + cohortCount - 1) / cohortCount)} // the start of the cohort's range
		WaitForSuccess(n.t, func() error {
			_, err := observer.Seeker().Sample(n.t.Context(), topic, seeker.SampleOptions{Count: 1})
			return err
		})
	}
	n.requireNoError(observer.Close())
}

// AddProviders starts count peers in peer.ModeProvide and returns once each is saved under topic.
// The provider at index i has capacity i and the tag "even" or "odd".
func (n *Network) AddProviders(topic string, count int) []*node.Peer {
	n.t.Helper()
	providers := make([]*node.Peer, count)
	group, ctx := errgroup.WithContext(NewContext(n.t))
	for index := range providers {
		providers[index] = n.AddPeer(func(config *node.Config) { config.Mode = node.ModeProvide })
		group.Go(func() error {
			_, err := providers[index].Advertise(ctx, topic, provider.Advertisement{
				Addresses: []string{fmt.Sprint("/ip4/127.0.0.1/tcp/", 4000+index)},
				Tags:      []string{[...]string{"even", "odd"}[index%2]},
				Capacity:  uint64(index),
			})
			return err
		})
	}
	n.requireNoError(group.Wait())
	return providers
}
