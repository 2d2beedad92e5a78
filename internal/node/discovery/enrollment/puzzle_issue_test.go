package enrollment

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/knownissue"
)

// Virtual time would stand still during the search, so the work of a harder puzzle bounds the wait.
func TestKnownIssuePuzzleLoweredBeforeTheFirstHeaderIsIgnored(t *testing.T) {
	const requiredBitCount, referenceBitCount = 8, 20
	d := &puzzleDirectory{mockDirectory: newMockDirectory(t), bitCount: requiredBitCount}
	d.genesis.Parameters.PuzzleBits = epoch.MaxPuzzleBits
	d.rewrite = func(int, *message.CheckInResponse) bool { return true }
	client, err := New(Config{Genesis: d.genesis, Client: rpc.NewClient(d, d.genesis.NetworkID()), IdentityKey: getPeerKey()})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { client.Run(ctx) })
	running.Go(func() {
		defer cancel()
		_, _ = NewPuzzle(record.NetworkID{}, record.PublicKey{}, referenceBitCount).FindSolution(ctx) // fails only after the admission
	})
	var failure error
	if err := client.WaitAdmitted(ctx); err != nil {
		failure = fmt.Errorf("no admission with puzzle_bits=%d during a search for %d bits: %w", requiredBitCount, referenceBitCount, err)
	}
	knownissue.Report(t, "N204", failure)
}
