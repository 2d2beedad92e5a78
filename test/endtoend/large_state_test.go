package endtoend

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

// 4,096 records of four units each, with long leases, are the most that the directory admits to one cohort.
func TestCohortHandsOverTheLargestAdmittedState(t *testing.T) {
	long.Require(t)
	checkLargeHandover(t, 64)
}

// checkLargeHandover replaces a cohort in which each of keyCount keys has 64 records of 1.5 kB.
func checkLargeHandover(t *testing.T, keyCount int) {
	const cohortSize, topicCount = 4, 64
	parameters := epoch.LocalParameters()
	parameters.MaxLease = time.Hour.Milliseconds()
	runVirtualTest(t, parameters, cohortSize, func(t *testing.T, n *virtualNetwork) {
		n.saveLargeEntries(keyCount, topicCount, 100)
		n.StartEpoch(time.Minute, nil, listIndexes(cohortSize, 2*cohortSize))
		n.requireRecovery(3 * time.Minute)
		for index := range cohortSize {
			n.StopPeer(index)
		}
		advertiseTopic(t, n.providers[0], time.Minute)
		for index := range byte(topicCount) {
			result, err := n.observer.Seeker().Sample(t.Context(), record.TopicID{index}, seeker.SampleOptions{Count: 1})
			requireNoError(t, err)
			if result.Population != uint64(keyCount) {
				t.Fatalf("topic=%d has population=%d after the handover, expected %d", index, result.Population, keyCount)
			}
		}
	})
}

// With the usual lead of 6 s, listings fail until 18 s after the header.
func TestLargestAdmittedStateArrivesWithinItsLead(t *testing.T) {
	long.Require(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const cohortSize, largeStateLead = 10, 10 * time.Second
		parameters := epoch.LocalParameters()
		parameters.CohortSize, parameters.CohortCount, parameters.MaxLease = cohortSize, 1, time.Hour.Milliseconds()
		emulator, err := netem.New(netem.Config{Links: [][]netem.Link{{{Delay: 50 * time.Millisecond}}}})
		requireNoError(t, err)
		n := &virtualNetwork{Network: virtualnet.New(t, parameters, 0), t: t, logger: testnet.NewLogger(t, "observer")}
		n.Configure = func(config *node.Config) {
			conn := emulator.Wrap(config.Conn)
			conn.SetAccessLink(netem.AccessLink{UplinkBitsPerSecond: 10e6, DownlinkBitsPerSecond: 50e6})
			config.Conn = conn
		}
		for range 2 * cohortSize {
			n.AddPeer(node.ModeServe)
		}
		n.Configure = nil
		n.StartEpoch(headerLead, nil, listIndexes(0, cohortSize))
		time.Sleep(headerLead)
		n.observer = n.AddPeer(node.ModeSeek)
		n.addProviders()
		n.saveLargeEntries(64, 64, 20)
		time.Sleep(time.Minute)

		n.StartEpoch(largeStateLead, nil, listIndexes(cohortSize, 2*cohortSize))
		n.requireRecovery(0)
	})
}

// saveLargeEntries gives each of keyCount keys a record in each of topicCount topics.
func (n *virtualNetwork) saveLargeEntries(keyCount, topicCount, concurrency int) {
	submissions, ctx := errgroup.WithContext(n.t.Context())
	submissions.SetLimit(concurrency)
	for index := range keyCount * topicCount {
		entry := n.signLargeEntry(index%keyCount, record.TopicID{byte(index / keyCount)})
		submissions.Go(func() error { return testnet.SubmitUntilSaved(ctx, n.providers[index%len(n.providers)], entry) })
	}
	requireNoError(n.t, submissions.Wait())
}

func (n *virtualNetwork) signLargeEntry(keyIndex int, topic record.TopicID) snapshot.Entry {
	now, lease := time.Now().UnixMilli(), n.Genesis.Parameters.MaxLease
	signed, err := record.Sign(fixture.DeriveKey("provider", keyIndex), record.Content{
		Network: n.Genesis.NetworkID(), Topic: topic, IssuedAt: now, ExpiresAt: now + lease,
		Tags: slices.Repeat([]string{strings.Repeat("x", record.MaxTagLength)}, record.MaxTagCount), Payload: make([]byte, record.MaxPayloadLength),
	})
	requireNoError(n.t, err)
	request := message.TicketRequest{Topic: topic, UnitCount: uint8(epoch.CountUnits(len(signed.Bytes()), lease)), HasLongLease: lease >= epoch.LongLease}
	return snapshot.Entry{Record: signed, Ticket: codec.Encode(n.IssueTicket(signed.Provider(), request))}
}
