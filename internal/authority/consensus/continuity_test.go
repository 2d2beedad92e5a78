package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

func TestPauseBetweenBlocksEndsTheContinuousDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		genesis := &epoch.Genesis{Parameters: epoch.DefaultParameters(), Authorities: make([]epoch.Authority, 4)}
		e := &Engine{ledger: ledger.New(genesis), committed: make(chan struct{})}
		for _, step := range []struct{ pause, before, after time.Duration }{
			{0, 0, 0},
			{time.Second, 0, time.Second},
			{maxBlockGap, time.Second, time.Second + maxBlockGap},
			{maxBlockGap + time.Second, 0, 0},
			{time.Second, 0, time.Second},
		} {
			time.Sleep(step.pause)
			before := e.GetContinuousDuration(e.ledger)
			_, err := (&application{engine: e}).FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 1, Txs: [][]byte{encodeBlockTime(time.Now())}})
			requireSuccess(t, err)
			if after := e.GetContinuousDuration(e.ledger); before != step.before || after != step.after {
				t.Errorf("before=%s, after=%s, expected %+v", before, after, step)
			}
		}
	})
}
