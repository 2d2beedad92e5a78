package authority

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/replicalist"
	"example.com/cohortnet/internal/testing/testnet/linknet"
)

// newTestLists returns listCount lists with length hosts each, from firstIndex on.
func newTestLists(listCount, firstIndex, length int) map[epoch.ListID]publishedList {
	var addresses epoch.AddressList
	for slot := range length {
		addresses = append(addresses, linknet.GetAddress(firstIndex+slot))
	}
	info, _ := epoch.BuildListPages(addresses)
	lists := make(map[epoch.ListID]publishedList)
	for index := range listCount {
		lists[epoch.ListID{Stripe: epoch.StripeID{Topic: record.TopicID{byte(index)}}}] = publishedList{info: info, addresses: addresses}
	}
	return lists
}

func newTestOfferSender(t *testing.T) *offerSender {
	return newOfferSender(linknet.New(t).NewClient(record.NetworkID{}), replicalist.New(replicalist.Config{}))
}

// Hosts that change their addresses can cause draws more often than an authority sends the pages of one.
func TestPagesOfSupersededDrawsAreNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const drawCount, listCount, pageCount = 5, 10, 10
		const drawDuration = listCount * pageCount * minOffersPerPage * time.Second / offersPerSecond
		s := newTestOfferSender(t)
		var senders sync.WaitGroup
		for generation := range drawCount {
			time.Sleep(drawDuration / 10)
			offers := s.replaceLists(uint64(generation), newTestLists(listCount, 100+generation, pageCount*epoch.ListPageLength))
			senders.Go(func() { s.seedPages(t.Context(), offers, 0, 1) })
		}
		startedAt := time.Now()
		if senders.Wait(); time.Since(startedAt) > drawDuration*11/10 || time.Since(startedAt) < drawDuration*8/10 {
			t.Errorf("the offers ended %v after the last draw, expected %v", time.Since(startedAt), drawDuration)
		}
	})
}

func TestHostThatKeepsRestartingDelaysNoOtherOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, liar, honest := newTestOfferSender(t), linknet.GetAddress(100), linknet.GetAddress(101)
		s.replaceLists(1, newTestLists(1, 100, 2))
		for runID := range uint32(maxQueuedHostCount) {
			s.recordCheckIn(liar, runID)
		}
		s.recordCheckIn(honest, 0)
		expectQueueLength := func(expected int) {
			t.Helper()
			if len(s.hostQueue) != expected {
				t.Errorf("queueLength=%d, expected %d", len(s.hostQueue), expected)
			}
		}
		expectQueueLength(2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		s.sendQueuedOffers(ctx)
		s.recordCheckIn(liar, maxQueuedHostCount)
		s.recordCheckIn(honest, 0)
		expectQueueLength(1)
	})
}
