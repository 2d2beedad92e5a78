package consensus

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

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
	// maxNewBlockAge separates a block that is being decided from one that a lagging node votes on while it catches up.
	maxNewBlockAge = 10 * time.Second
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
	if text, isAddressFilter := strings.CutPrefix(request.Path, "/p2p/filter/addr/"); isAddressFilter {
		address, _ := netip.ParseAddrPort(text) // an invalid one counts as a stranger's
		if !a.engine.admitConnection(address) {
			return &abci.ResponseQuery{Code: codeRejected}, nil
		}
	}
	nodeID, isIDFilter := strings.CutPrefix(request.Path, "/p2p/filter/id/")
	if _, isPeer := a.engine.listPeers()[p2p.ID(nodeID)]; isIDFilter && !isPeer {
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

// PrepareProposal dates the block and selects one batch per authority, as far as they fit.
func (a *application) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	transactions := append([][]byte{encodeBlockTime(a.engine.Now())}, a.selectTransactions(request.Txs)...)
	for len(transactions) > 1 && types.ComputeProtoSizeForTxs(types.ToTxs(transactions)) > request.MaxTxBytes {
		transactions = transactions[:len(transactions)-1]
	}
	return &abci.ResponsePrepareProposal{Txs: transactions}, nil
}

// ProcessProposal rejects a block from the future, or with a batch that the ledger would skip. CometBFT
// removes every committed transaction from the mempools, so a lying proposer could otherwise discard
// the other authorities' batches, which they replace only after a timeout.
func (a *application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	blockTime, batches, err := splitBlock(request.Txs)
	if err != nil || blockTime > a.engine.Now().Add(MaxTimeLead).UnixMilli() ||
		len(batches) > epoch.MaxAuthorityCount || len(a.selectTransactions(batches)) < len(batches) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock executes a block that is already decided and stored.
func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	blockTime, batches, err := splitBlock(request.Txs)
	if err != nil {
		return nil, err
	}
	e := a.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	previous := e.ledger.Authorities()
	if blockTime-e.ledger.Time() > maxBlockGap.Milliseconds() {
		e.continuousSince = blockTime
	}
	e.ledger.ExecuteBlock(blockTime, batches)
	e.ledgerTime.Store(e.ledger.Time())
	if request.Height == e.votedHeight.Load() && e.Now().Sub(time.UnixMilli(blockTime)) < maxNewBlockAge {
		e.isJoining.Store(false)
	}
	close(e.committed)
	e.committed = make(chan struct{})

	hash, current := e.ledger.Hash(), e.ledger.Authorities()
	response := &abci.ResponseFinalizeBlock{
		AppHash:          hash[:],
		TxResults:        slices.Repeat([]*abci.ExecTxResult{{}}, len(request.Txs)),
		ValidatorUpdates: append(buildValidatorUpdates(previous, current, 0), buildValidatorUpdates(current, previous, votingPower)...),
	}
	if e.ledger.Policy().HasVersion3() {
		response.ConsensusParamUpdates = buildEvidenceBan()
	}
	return response, nil
}

// buildValidatorUpdates assigns power to the elements of authorities that are not in excluded.
func buildValidatorUpdates(authorities, excluded epoch.AuthoritySet, power int64) (updates []abci.ValidatorUpdate) {
	for _, authority := range authorities {
		if excluded.FindIndex(authority.Key) < 0 {
			updates = append(updates, abci.Ed25519ValidatorUpdate(authority.ConsensusKey[:], power))
		}
	}
	return updates
}

// Commit discards what a restart no longer needs. If a snapshot is due, it starts to save one. Once that is on
// disk, it lets CometBFT prune the blocks before the previous one.
func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	clear(a.mempoolCounts[:])
	e, response := a.engine, &abci.ResponseCommit{}
	e.ViewLedger(func(l *ledger.Ledger) {
		if l.Height()%min(truncationInterval, e.config.SnapshotInterval) == 0 {
			if err := truncateWriteAheadLog(e.getChainDirectory(), l.Height()); err != nil {
				e.config.Logger.Warn("write-ahead log not truncated", "height", l.Height(), "error", err)
			}
		}
		if interval := e.getSnapshotInterval(l.Height()); l.Height()%interval == 0 {
			e.startSave(l, l.Height()-interval)
		}
	})
	response.RetainHeight = e.saver.retainHeight.Swap(0)
	return response, nil
}
