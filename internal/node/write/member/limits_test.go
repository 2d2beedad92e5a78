package member

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/storage"
)

func TestLimiterRefusesOnlyTheExpensiveSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter sourceLimiter
		source := requestSource{address: netip.MustParseAddrPort("127.0.0.1:1")}
		other := requestSource{address: netip.MustParseAddrPort("127.0.0.1:2")}
		for range maxBacklog/invalidRequestCost + 1 {
			limiter.charge(source, computeCost(nil, nil, rpc.ErrRejected))
		}
		if limiter.isAllowed(source) || !limiter.isAllowed(other) || !limiter.isAllowed(requestSource{source.address, true}) {
			t.Fatal("expected only the source to be refused")
		}
		time.Sleep(invalidRequestCost)
		if !limiter.isAllowed(source) {
			t.Fatal("source is still refused after its backlog fell to the limit")
		}
	})
}

func TestRetiredSeatsSurviveRestart(t *testing.T) {
	directory, id := t.TempDir(), epoch.CohortID{Generation: 3, Index: 2}
	before, err := loadRetiredSeats(storage.OS{}, directory)
	if err == nil {
		err = before.add(id)
	}
	if err != nil {
		t.Fatal(err)
	}
	after, err := loadRetiredSeats(storage.OS{}, directory)
	if err != nil || !after.contains(id) || after.contains(epoch.CohortID{Generation: 3}) {
		t.Fatalf("retired seats after restart=%+v, error=%v", after, err)
	}
}
