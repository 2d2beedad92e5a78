package consensus

import (
	"context"
	"slices"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

const (
	codeRejected = 1
	// votingPower must exceed 1: CometBFT's integer division would otherwise take the earliest of
	// three timestamps for their median, and skip block synchronization.
	votingPower = 1000
	// maxMempoolCountPerSender keeps a lying authority from filling the mempool.
	maxMempoolCountPerSender = 4
)

// application adapts the ledger to ABCI. CometBFT serializes all calls.
type application struct {
	abci.BaseApplication
	engine *Engine
	// mempoolCounts is reset by Commit and refilled by the recheck that follows it.
	mempoolCounts [epoch.MaxAuthorityCount]int
}

// Info reports the block after which CometBFT starts its replay.
func (a *application) Info(context.Context, *abci.RequestInfo) (response *abci.ResponseInfo, _ error) {
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		hash := l.Hash()
		response = &abci.ResponseInfo{LastBlockHeight: l.Height(), LastBlockAppHash: hash[:]}
	})
	return response, nil
}

// Query implements CometBFT's peer filter: only authorities may connect.
func (a *application) Query(_ context.Context, request *abci.RequestQuery) (*abci.ResponseQuery, error) {
	nodeID, isIDFilter := strings.CutPrefix(request.Path, "/p2p/filter/id/")
	if isIDFilter && !slices.ContainsFunc(a.engine.getAuthorities(), func(authority epoch.Authority) bool {
		return string(getNodeID(authority)) == nodeID
	}) {
		return &abci.ResponseQuery{Code: codeRejected}, nil
	}
	return &abci.ResponseQuery{}, nil
}

func (a *application) findSender(transaction []byte) (senderIndex int, err error) {
	a.engine.ViewLedger(func(l *ledger.Ledger) { senderIndex, err = l.CheckTransaction(transaction) })
	return senderIndex, err
}

// CheckTx admits the next batch of each authority to the mempool.
func (a *application) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if sender, err := a.findSender(request.Tx); err == nil && a.mempoolCounts[sender] < maxMempoolCountPerSender {
		a.mempoolCounts[sender]++
		return &abci.ResponseCheckTx{}, nil
	}
	return &abci.ResponseCheckTx{Code: codeRejected}, nil
}

// selectTransactions returns the first valid transaction of each authority.
func (a *application) selectTransactions(transactions [][]byte) (selected [][]byte) {
	var isIncluded [epoch.MaxAuthorityCount]bool
	for _, transaction := range transactions {
		if sender, err := a.findSender(transaction); err == nil && !isIncluded[sender] {
			isIncluded[sender] = true
			selected = append(selected, transaction)
		}
	}
	return selected
}

// PrepareProposal selects one batch per authority.
func (a *application) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return &abci.ResponsePrepareProposal{Txs: a.selectTransactions(request.Txs)}, nil
}

// ProcessProposal rejects a block with a transaction that the ledger would skip. CometBFT removes
// every committed transaction from the mempools, so a lying proposer could otherwise discard the
// other authorities' batches, which they replace only after a timeout.
func (a *application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if count := len(request.Txs); count > epoch.MaxAuthorityCount || len(a.selectTransactions(request.Txs)) < count {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock executes a block that is already decided and stored.
func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	e := a.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	previous := e.ledger.Authorities()
	e.ledger.ExecuteBlock(request.Time.UnixMilli(), request.Txs)
	close(e.committed)
	e.committed = make(chan struct{})

	hash := e.ledger.Hash()
	response := &abci.ResponseFinalizeBlock{AppHash: hash[:], TxResults: slices.Repeat([]*abci.ExecTxResult{{}}, len(request.Txs))}
	for index, authority := range e.ledger.Authorities() {
		if authority != previous[index] {
			response.ValidatorUpdates = append(response.ValidatorUpdates,
				abci.Ed25519ValidatorUpdate(previous[index].ConsensusKey[:], 0),
				abci.Ed25519ValidatorUpdate(authority.ConsensusKey[:], votingPower))
		}
	}
	return response, nil
}

// Commit discards what a restart no longer needs. If a snapshot is due, it saves one, and then lets
// CometBFT prune the blocks before the previous one.
func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	clear(a.mempoolCounts[:])
	e, response := a.engine, &abci.ResponseCommit{}
	e.ViewLedger(func(l *ledger.Ledger) {
		if l.Height()%min(truncationInterval, e.config.SnapshotInterval) == 0 {
			if err := truncateWriteAheadLog(e.getChainDirectory(), l.Height()); err != nil {
				e.config.Logger.Warn("write-ahead log not truncated", "height", l.Height(), "error", err)
			}
		}
		if l.Height()%e.config.SnapshotInterval != 0 {
			return
		}
		if err := e.snapshots.saveSnapshot(l.Height(), l.Encode()); err != nil {
			e.config.Logger.Error("ledger snapshot not saved; blocks are retained", "height", l.Height(), "error", err)
			return
		}
		response.RetainHeight = l.Height() - e.config.SnapshotInterval
	})
	return response, nil
}
