package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	cometconsensus "github.com/cometbft/cometbft/consensus"
	roundtypes "github.com/cometbft/cometbft/consensus/types"
	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	typesproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const (
	recentVotesFileName = "recent-votes"
	// maxRecentVoteCount covers the rounds, also of the previous height, in which another authority can still be waiting.
	maxRecentVoteCount = 16
	maxVoteLength      = 1024
)

// voteLog keeps the authority's latest votes outside the chain directory. CometBFT repeats a vote only from its
// write-ahead log, and last-vote.json forbids a second one, so a lost vote can stall its height for good.
// The file is not synced, because it serves only availability. A voteLog is safe for concurrent use.
type voteLog struct {
	path string

	mutex sync.Mutex
	votes []*typesproto.Vote
}

// openVoteLog keeps the votes that precede any damage.
func openVoteLog(directory string) (*voteLog, error) {
	log := &voteLog{path: filepath.Join(directory, recentVotesFileName)}
	data, err := os.ReadFile(log.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for reader := protoio.NewDelimitedReader(bytes.NewReader(data), maxVoteLength); ; {
		vote := &typesproto.Vote{}
		if _, err := reader.ReadMsg(vote); err != nil {
			return log, nil //nolint:nilerr // the end of the file, or a torn write
		}
		log.votes = append(log.votes, vote)
	}
}

func (l *voteLog) addVote(vote typesproto.Vote) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	vote.ExtensionSignature = nil // the validator adds one, which a chain without vote extensions rejects
	l.votes = append(l.votes[max(len(l.votes)+1-maxRecentVoteCount, 0):], &vote)
	var encoded bytes.Buffer
	for _, kept := range l.votes {
		if _, err := protoio.NewDelimitedWriter(&encoded).WriteMsg(kept); err != nil {
			return err
		}
	}
	// Without truncation the file system does not flush the file. Older votes that remain at its end do no harm.
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded.Bytes())
	return errors.Join(err, file.Close())
}

func (l *voteLog) removeVotes() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.votes = nil
	return os.RemoveAll(l.path)
}

// listVotes returns the well-formed votes for height.
func (l *voteLog) listVotes(height int64) (votes []*types.Vote) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, encoded := range l.votes {
		if vote, err := types.VoteFromProto(encoded); err == nil && vote.ValidateBasic() == nil && vote.Height == height {
			votes = append(votes, vote)
		}
	}
	return votes
}

// repeatVotes gives the consensus state the authority's votes that it lacks. It verifies them like those of a peer.
func (e *Engine) repeatVotes() error {
	running := e.node.Load()
	if running == nil || running.ConsensusReactor().WaitSync() {
		return nil
	}
	environment, err := running.ConfigureRPC() // the only accessor of the consensus state
	if err != nil {
		return err
	}
	state, isState := environment.ConsensusState.(*cometconsensus.State)
	if !isState {
		return fmt.Errorf("the consensus state has type=%T", environment.ConsensusState)
	}
	height := state.GetLastHeight() + 1
	if height < e.storedVoteHeight.Load()-1 {
		return nil // A quorum has decided that block. If it is lost, its votes would make the nodes wait for it forever.
	}
	for _, vote := range e.votes.listVotes(height) {
		if _, err := state.AddVote(vote, ""); err != nil {
			return err
		}
	}
	return e.endPrevoteStep(running, state)
}

// endPrevoteStep precommits nil, which is always safe, if state has missed the start of its prevote timeout. CometBFT starts
// that only when a new prevote arrives, and an earlier prevote of this authority can have arrived before the step began.
func (e *Engine) endPrevoteStep(running *runningNode, state *cometconsensus.State) error {
	round, address := state.GetRoundState(), cometkey.PrivKey(e.config.ConsensusKey).PubKey().Address()
	if round.Step != roundtypes.RoundStepPrevote || !round.Votes.Prevotes(round.Round).HasTwoThirdsAny() {
		return nil
	}
	index, _ := state.GetState().Validators.GetByAddress(address)
	vote := &types.Vote{Type: typesproto.PrecommitType, Height: round.Height, Round: round.Round, ValidatorAddress: address, ValidatorIndex: index}
	if index < 0 {
		return nil
	}
	if _, err := types.SignAndCheckVote(vote, running.PrivValidator(), getChainID(e.config.Genesis), false); err != nil {
		e.config.Logger.Debug("precommit not signed", "height", round.Height, "error", err) // repeatVotes has repeated the earlier one
		return nil
	}
	_, err := state.AddVote(vote, "")
	return err
}
