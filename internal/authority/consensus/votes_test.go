package consensus

import (
	"crypto/ed25519"
	"testing"

	"github.com/cometbft/cometbft/crypto/tmhash"
	typesproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.com/cohortnet/internal/format/epoch"
)

// The other authorities can still lack the precommit with which this one has decided a block.
func TestPrecommitOfThePreviousHeightCanBeRepeated(t *testing.T) {
	e := &Engine{config: Config{Genesis: &epoch.Genesis{}, Directory: t.TempDir(), ConsensusKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}}
	validator, err := e.loadValidator()
	requireSuccess(t, err)
	log, err := openVoteLog(e.config.Directory)
	requireSuccess(t, err)
	block := typesproto.BlockID{Hash: tmhash.Sum(nil), PartSetHeader: typesproto.PartSetHeader{Total: 1, Hash: tmhash.Sum(nil)}}
	for _, vote := range []typesproto.Vote{{Type: typesproto.PrecommitType, Height: 1, BlockID: block}, {Type: typesproto.PrevoteType, Height: 2}} {
		vote.ValidatorAddress = validator.GetAddress()
		requireSuccess(t, validator.SignVote(getChainID(e.config.Genesis), &vote))
		requireSuccess(t, log.addVote(vote))
	}
	log, err = openVoteLog(e.config.Directory)
	requireSuccess(t, err)
	if votes := log.listVotes(1); len(votes) != 1 || len(votes[0].ExtensionSignature) > 0 {
		t.Errorf("votes=%v, expected the precommit without an extension signature", votes)
	}
}
