package endtoend

import (
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet"
)

// 2,048 records of four units each are the most that the directory admits to one cohort.
func TestCohortHandsOverTheLargestAdmittedState(t *testing.T) {
	long.Require(t)
	checkLargeHandover(t, 32)
}

// checkLargeHandover replaces a cohort in which each of keyCount keys has 64 records of 1.5 kB.
func checkLargeHandover(t *testing.T, keyCount int) {
	const cohortSize, topicCount = 4, 64
	parameters := epoch.LocalParameters()
	parameters.MaxLease = time.Hour.Milliseconds()
	runVirtualTest(t, parameters, cohortSize, func(t *testing.T, n *virtualNetwork) {
		submissions, ctx := errgroup.WithContext(t.Context())
		submissions.SetLimit(100)
		for index := range keyCount * topicCount {
			entry := n.signLargeEntry(index%keyCount, record.TopicID{byte(index / keyCount)})
			submissions.Go(func() error { return testnet.SubmitUntilSaved(ctx, n.providers[index%len(n.providers)], entry) })
		}
		requireNoError(t, submissions.Wait())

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

func (n *virtualNetwork) signLargeEntry(keyIndex int, topic record.TopicID) snapshot.Entry {
	now, lease := time.Now().UnixMilli(), n.Genesis.Parameters.MaxLease
	signed, err := record.Sign(fixture.DeriveKey("provider", keyIndex), record.Content{
		Network: n.Genesis.NetworkID(), Topic: topic, IssuedAt: now, ExpiresAt: now + lease,
		Tags: slices.Repeat([]string{strings.Repeat("x", record.MaxTagLength)}, record.MaxTagCount), Payload: make([]byte, record.MaxPayloadLength),
	})
	requireNoError(n.t, err)
	request := message.TicketRequest{Topic: topic, UnitCount: uint8(epoch.CountUnits(len(signed.Bytes()), lease))}
	return snapshot.Entry{Record: signed, Ticket: codec.Encode(n.IssueTicket(signed.Provider(), request))}
}
