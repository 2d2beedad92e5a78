package consensus

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestProposalWithSkippedTransactionsIsRejected(t *testing.T) {
	genesis := &epoch.Genesis{}
	for index := range 2 {
		genesis.Authorities = append(genesis.Authorities, epoch.Authority{Key: record.GetPublicKey(fixture.DeriveKey("authority", index))})
	}
	app := &application{engine: &Engine{ledger: ledger.New(genesis)}}
	signBatch := func(index int) []byte {
		return (&ledger.Signer{SigningKey: fixture.DeriveKey("authority", index)}).SignBatch(app.engine.ledger, &ledger.Batch{})
	}
	for name, test := range map[string]struct {
		transactions [][]byte
		isAccepted   bool
	}{
		"empty":                    {nil, true},
		"one batch per authority":  {[][]byte{signBatch(1), signBatch(0)}, true},
		"repeated sender":          {[][]byte{signBatch(0), signBatch(0), signBatch(1)}, false},
		"invalid before the valid": {[][]byte{{0}, {1}, signBatch(1)}, false},
	} {
		response, err := app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Txs: append([][]byte{encodeBlockTime(time.Now())}, test.transactions...)})
		if err != nil || response.IsAccepted() != test.isAccepted {
			t.Errorf("%s: response=%v, error=%v, expected isAccepted=%t", name, response, err, test.isAccepted)
		}
	}
}
