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

func (l *voteLog) clearVotes() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.votes = nil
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
	e.lostBlockHeight = 0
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
	round := state.GetRoundState()
	for _, vote := range e.votes.listVotes(height) {
		if isPrecommitForMissingBlock(round, vote) {
			e.lostBlockHeight = height // With a quorum of these, the nodes would wait for that block forever.
			continue
		}
		if _, err := state.AddVote(vote, ""); err != nil {
			return err
		}
	}
	return e.voteForNil(running, state)
}

// isPrecommitForMissingBlock reports whether round can still need vote, and has neither vote nor its block.
func isPrecommitForMissingBlock(round *roundtypes.RoundState, vote *types.Vote) bool {
	if vote.Type != typesproto.PrecommitType || vote.BlockID.IsZero() || vote.Height != round.Height || vote.Round < round.Round {
		return false
	}
	hash := vote.BlockID.Hash
	return !hasVote(round.Votes.Precommits(vote.Round), vote.ValidatorIndex) &&
		!round.ProposalBlock.HashesTo(hash) && !round.LockedBlock.HashesTo(hash) && !round.ValidBlock.HashesTo(hash)
}

// voteForNil casts a vote for no block, which is always safe, if state waits for a vote that CometBFT will not cast. It
// does not repeat a signature that the validator refused. It also starts its prevote timeout only when a new prevote arrives, and an
// earlier prevote of this authority can have arrived before the step began.
func (e *Engine) voteForNil(running *runningNode, state *cometconsensus.State) error {
	round, address := state.GetRoundState(), cometkey.PrivKey(e.config.ConsensusKey).PubKey().Address()
	index, _ := state.GetState().Validators.GetByAddress(address)
	vote := &types.Vote{Height: round.Height, Round: round.Round, ValidatorAddress: address, ValidatorIndex: index}
	switch prevotes, precommits := round.Votes.Prevotes(round.Round), round.Votes.Precommits(round.Round); {
	case index < 0:
		return nil
	case round.Step == roundtypes.RoundStepPrevote && prevotes.HasTwoThirdsAny(),
		round.Step == roundtypes.RoundStepPrecommit && !hasVote(precommits, index):
		vote.Type = typesproto.PrecommitType
	case round.Step == roundtypes.RoundStepPrevote && !hasVote(prevotes, index):
		vote.Type = typesproto.PrevoteType
	default:
		return nil
	}
	if _, err := types.SignAndCheckVote(vote, running.PrivValidator(), getChainID(e.config.Genesis), false); err != nil {
		e.config.Logger.Debug("vote not signed", "height", round.Height, "error", err) // an earlier vote or CanContinue forbids it
		return nil
	}
	_, err := state.AddVote(vote, "")
	return err
}

func hasVote(votes *types.VoteSet, validatorIndex int32) bool {
	return votes.BitArray().GetIndex(int(validatorIndex)) // accepts nil and an index beyond the last
}
