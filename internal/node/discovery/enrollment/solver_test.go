package enrollment

import (
	"cmp"
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

// puzzleDirectory rejects the check-ins whose solution has fewer than bitCount zero bits.
type puzzleDirectory struct {
	*mockDirectory
	bitCount       int
	rejectionCount atomic.Int64
}

func (d *puzzleDirectory) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	if request, err := rpc.CheckIn.DecodeRequest(frame); err == nil && !NewPuzzle(d.genesis.NetworkID(), request.Key, d.bitCount).IsSolution(request.PuzzleNonce) {
		d.rejectionCount.Add(1)
		return nil, rpc.ErrRejected
	}
	return d.mockDirectory.Call(ctx, to, frame)
}

// Virtual time would stand still during the search for a solution.
func TestRaisedPuzzleBitsBlockNoKey(t *testing.T) {
	for name, test := range map[string]struct{ headerBitCount, requiredBitCount int }{
		"admitted key": {epoch.MaxPuzzleBits, 0}, "new key before the first header": {0, 18},
	} {
		d := &puzzleDirectory{mockDirectory: newMockDirectory(t), bitCount: test.requiredBitCount}
		d.genesis.Parameters.PuzzleBits = 1
		d.rewrite = func(int, *message.CheckInResponse) bool { return true }
		client, err := New(Config{Genesis: d.genesis, Client: rpc.NewClient(d, d.genesis.NetworkID()), IdentityKey: getPeerKey()})
		if err == nil && test.headerBitCount > 0 {
			header := &epoch.Header{Parameters: d.genesis.Parameters}
			header.Parameters.PuzzleBits = test.headerBitCount
			err = client.ApplyHeader(header)
		}
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		var running sync.WaitGroup
		running.Go(func() { client.Run(ctx) })
		if err := client.WaitAdmitted(ctx); err != nil || (d.rejectionCount.Load() > 0) != (test.requiredBitCount > 0) {
			t.Errorf("%s: error=%v, rejectionCount=%d, expected admission", name, err, d.rejectionCount.Load())
		}
		cancel()
		running.Wait()
	}
}

func TestLoweredPuzzleBitsEndTheRunningSearch(t *testing.T) {
	d := &puzzleDirectory{mockDirectory: newMockDirectory(t), bitCount: 8}
	d.genesis.Parameters.PuzzleBits = epoch.MaxPuzzleBits
	d.rewrite = func(int, *message.CheckInResponse) bool { return true }
	client, err := New(Config{Genesis: d.genesis, Client: rpc.NewClient(d, d.genesis.NetworkID()), IdentityKey: getPeerKey()})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { client.Run(ctx) })
	time.Sleep(100 * time.Millisecond)
	header := &epoch.Header{Parameters: d.genesis.Parameters}
	header.Parameters.PuzzleBits = d.bitCount
	if err := cmp.Or(client.ApplyHeader(header), client.WaitAdmitted(ctx)); err != nil {
		t.Errorf("error=%v, expected admission", err)
	}
}
