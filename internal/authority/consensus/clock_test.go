package consensus

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
)

func TestClockFollowsOnlyLastingOrConfirmedSteps(t *testing.T) {
	origin := time.Unix(1_800_000_000, 0)
	clock, elapsed := &steadyClock{origin: origin}, time.Duration(0)
	for _, step := range []struct {
		name                                            string
		delay, wallOffset, ledgerOffset, expectedOffset time.Duration
	}{
		{"forward step", time.Second, 4 * time.Hour, 0, 0},
		{"backward step", time.Second, -4 * time.Hour, 0, 0},
		{"small correction", time.Second, time.Second, 0, time.Second},
		{"step that the ledger confirms", time.Second, time.Hour, time.Hour, time.Hour},
		{"unconfirmed step", stepHoldTime / 2, 2 * time.Hour, time.Hour, time.Hour},
		{"lasting step", stepHoldTime / 2, 2 * time.Hour, time.Hour, 2 * time.Hour},
	} {
		elapsed += step.delay
		now := origin.Add(elapsed)
		if offset := clock.filterReading(now.Add(step.wallOffset), elapsed, now.Add(step.ledgerOffset)).Sub(now); offset != step.expectedOffset {
			t.Errorf("%s: offset=%s, expected %s", step.name, offset, step.expectedOffset)
		}
	}
}

func TestProposalFromTheFutureIsRejected(t *testing.T) {
	app := &application{engine: &Engine{}}
	for name, test := range map[string]struct {
		transactions [][]byte
		isAccepted   bool
	}{
		"current":      {[][]byte{encodeBlockTime(time.Now())}, true},
		"locked block": {[][]byte{encodeBlockTime(time.Now().Add(-time.Hour))}, true},
		"future":       {[][]byte{encodeBlockTime(time.Now().Add(time.Hour))}, false},
		"no time":      {nil, false},
		"short time":   {[][]byte{{1}}, false},
	} {
		response, err := app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Txs: test.transactions})
		if err != nil || response.IsAccepted() != test.isAccepted {
			t.Errorf("%s: response=%v, error=%v, expected isAccepted=%t", name, response, err, test.isAccepted)
		}
	}
}
