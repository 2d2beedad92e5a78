package authority

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

// newTestGeneration returns a generation that creates one cohort, in which the first seatCount addresses sit.
func newTestGeneration(number uint64, seatCount int) *generation {
	g := &generation{assignments: make(map[netip.AddrPort]assignment)}
	g.signed.Header = epoch.Header{Generation: number, Cohorts: []epoch.CohortInfo{{Generation: number}}}
	for index := range seatCount {
		g.assignments[memnet.GetAddress(index)] = assignment{seats: []int{0}}
	}
	return g
}

func TestEachSeatReceivesOneCopyOfHeader(t *testing.T) {
	const authorityCount, seatCount = 4, 40
	for _, runningCount := range []int{authorityCount, 1} {
		synctest.Test(t, func(t *testing.T) {
			var network memnet.Network
			var copyCounts [seatCount]atomic.Int32
			for index := range seatCount {
				mux := rpc.NewMux(record.NetworkID{})
				rpc.Announce.Handle(mux, func(_ context.Context, _ netip.AddrPort, announcement *message.Announcement) (*message.AnnounceResponse, error) {
					if announcement.Header != nil {
						copyCounts[index].Add(1)
					}
					return &message.AnnounceResponse{NeedsHeader: copyCounts[index].Load() == 0}, nil
				})
				network.SetHandler(index, mux.Serve)
			}
			g := newTestGeneration(1, seatCount)
			var publishers sync.WaitGroup
			for index := range runningCount {
				p := &publisher{client: rpc.NewClient(&network, record.NetworkID{})}
				recipients := listRecipients([]*generation{g}, make(epoch.AuthoritySet, authorityCount), index)
				publishers.Go(func() { p.sendAnnouncements(t.Context(), g, recipients) })
			}
			publishers.Wait()
			for index := range copyCounts {
				if copyCount := copyCounts[index].Load(); copyCount != 1 {
					t.Errorf("runningCount=%d: seat=%d has copyCount=%d, expected 1", runningCount, index, copyCount)
				}
			}
		})
	}
}

func TestCheckInResponseHasOnlyHeadersThatSeatLacks(t *testing.T) {
	p := &publisher{generations: []*generation{newTestGeneration(1, 1), newTestGeneration(2, 1), newTestGeneration(3, 1)}}
	request := &message.CheckInRequest{KnownGeneration: 1, CachedGeneration: 2}
	for peerIndex, expected := range []string{"map[2:false 3:true]", "map[]"} {
		hasHeader := make(map[uint64]bool)
		for _, announcement := range p.listAnnouncements(memnet.GetAddress(peerIndex), request, time.Now()) {
			hasHeader[announcement.Generation] = announcement.Header != nil
		}
		if fmt.Sprint(hasHeader) != expected {
			t.Errorf("peerIndex=%d: hasHeader=%v by generation, expected %s", peerIndex, hasHeader, expected)
		}
	}
}
