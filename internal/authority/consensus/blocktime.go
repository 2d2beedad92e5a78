package consensus

import (
	"encoding/binary"
	"fmt"
	"time"

	typesproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// A block's time is its proposer's clock, carried as the first transaction. Authorities reject a time
// that is ahead of their own, so more than two thirds of the clocks vouch for it. There is no lower
// bound: a locked block must stay acceptable, and an early time only leaves the ledger's unchanged.
//
// CometBFT's own block time, the median of the previous block's vote timestamps, is not used. Half of
// the clocks can move it into the future, and no later block is valid until then.
const (
	// MaxTimeLead is the most by which a block's time may be ahead of a voter's clock.
	MaxTimeLead = 2 * epoch.ClockAllowance * time.Millisecond
	// minBlockInterval is the least time between blocks, so CometBFT's time never overtakes a clock.
	minBlockInterval = 100 * time.Millisecond
	blockTimeLength  = 8
)

func encodeBlockTime(blockTime time.Time) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(blockTime.UnixMilli()))
}

// splitBlock separates a block's time, in Unix milliseconds, from the authorities' batches.
func splitBlock(transactions [][]byte) (blockTime int64, batches [][]byte, _ error) {
	if len(transactions) == 0 || len(transactions[0]) != blockTimeLength {
		return 0, nil, fmt.Errorf("%w: the block does not start with its time", codec.ErrMalformed)
	}
	return int64(binary.BigEndian.Uint64(transactions[0])), transactions[1:], nil
}

// clocklessValidator derives vote timestamps from the height. types.SignAndCheckVote adopts them.
type clocklessValidator struct{ types.PrivValidator }

func (v clocklessValidator) SignVote(chainID string, vote *typesproto.Vote) error {
	vote.Timestamp = time.UnixMilli(vote.Height * minBlockInterval.Milliseconds()).UTC()
	return v.PrivValidator.SignVote(chainID, vote)
}
