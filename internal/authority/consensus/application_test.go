package consensus

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/knownissue"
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

// No other authority has seen these claims, but an honest batch is as large during a flood.
func TestKnownIssueLyingAuthorityEnlargesBlocks(t *testing.T) {
	signer := &ledger.Signer{SigningKey: fixture.DeriveKey("authority", 0)}
	genesis := &epoch.Genesis{Authorities: []epoch.Authority{{Key: record.GetPublicKey(signer.SigningKey)}}}
	app := &application{engine: &Engine{ledger: ledger.New(genesis)}}
	batch := signer.SignBatch(app.engine.ledger, &ledger.Batch{Claims: make([]ledger.Claim, rules.MaxClaimCount)})
	response, failure := app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Txs: [][]byte{encodeBlockTime(time.Now()), batch}})
	requireSuccess(t, failure)
	if response.IsAccepted() {
		failure = fmt.Errorf("a block with %d bytes of fabricated claims is accepted", len(batch))
	}
	knownissue.Report(t, "large-blocks", failure)
}

// Authorities of version 2 would compute other consensus parameters.
func TestBlocksHoldNoEvidenceFromVersion3On(t *testing.T) {
	for _, version := range []int{epoch.MinProtocolVersion, epoch.Version3} {
		genesis := &epoch.Genesis{Authorities: make([]epoch.Authority, 1), Parameters: epoch.DefaultParameters(), ProtocolVersion: version}
		app := &application{engine: &Engine{ledger: ledger.New(genesis), committed: make(chan struct{})}}
		response, err := app.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 1, Txs: [][]byte{encodeBlockTime(time.Now())}})
		requireSuccess(t, err)
		updated := types.DefaultConsensusParams().Update(response.ConsensusParamUpdates)
		requireSuccess(t, updated.ValidateBasic())
		if maxBytes := updated.Evidence.MaxBytes; (maxBytes == 0) != (version == epoch.Version3) {
			t.Errorf("version=%d: evidence maxBytes=%d", version, maxBytes)
		}
	}
}

func TestFullDiskIsNotReportedAsCorruption(t *testing.T) {
	load := func() (err error) {
		defer recoverDatabaseError(&err)
		panic(fmt.Sprintf("failed to reset the offline state sync height write 000001.log: %s", syscall.ENOSPC))
	}
	if err := new(Engine).explainLoadFailure(load()); errors.Is(err, ErrCorruptChain) {
		t.Errorf("err=%v, expected no advice to remove the chain", err)
	}
}

func TestVoteOnANewBlockEndsJoiningWhateverTheClockWasAtTheStart(t *testing.T) {
	genesis := &epoch.Genesis{Authorities: make([]epoch.Authority, 1), Parameters: epoch.DefaultParameters()}
	e := &Engine{ledger: ledger.New(genesis), committed: make(chan struct{}), startedAt: time.Now().Add(time.Hour)}
	e.isJoining.Store(true)
	for index, age := range []time.Duration{time.Minute, 0} {
		height := int64(index + 1)
		e.votedHeight.Store(height)
		e.clock = steadyClock{origin: e.startedAt.Round(0)}
		_, err := (&application{engine: e}).FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: height, Txs: [][]byte{encodeBlockTime(time.Now().Add(-age))}})
		if err != nil || e.IsJoining() != (age > 0) {
			t.Errorf("age=%s: isJoining=%t, err=%v", age, e.IsJoining(), err)
		}
	}
}
