package consensus

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cometconsensus "github.com/cometbft/cometbft/consensus"
	consensustypes "github.com/cometbft/cometbft/consensus/types"
	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	typesproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cometstate "github.com/cometbft/cometbft/state"
	cometstore "github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/knownissue"
)

// runConsensusInBubble is synctest.Test for a CometBFT state machine, whose log file leaves goroutines that never end.
func runConsensusInBubble(t *testing.T, test func(*testing.T)) {
	// That file subscribes to SIGHUP, so the goroutine of os/signal must already run outside the bubble.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	defer signal.Stop(signals)
	defer func() {
		if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
			panic(cause)
		}
	}()
	synctest.Test(t, test)
}

// findStepAfterPrecommits returns the step of one of four authorities, 20 s after its start on an empty chain.
// A peer first relays precommitCount precommits of the others for block 1 of their lost chain, and withholds that block.
func findStepAfterPrecommits(t *testing.T, precommitCount int) (step consensustypes.RoundStepType) {
	runConsensusInBubble(t, func(t *testing.T) {
		genesis, signers := &epoch.Genesis{}, map[string]types.PrivValidator{}
		for index := range 4 {
			key := fixture.DeriveKey("consensus", index)
			genesis.Authorities = append(genesis.Authorities, epoch.Authority{ConsensusKey: record.GetPublicKey(key)})
			signers[cometkey.PrivKey(key).PubKey().Address().String()] = types.NewMockPVWithParams(cometkey.PrivKey(key), false, false)
		}
		document, err := newGenesisDocument(genesis, genesis.Authorities)
		requireSuccess(t, err)
		state, err := cometstate.MakeGenesisState(document)
		requireSuccess(t, err)
		settings, blocks := newCometConfig(t.TempDir(), netip.AddrPort{}), cometstore.NewBlockStore(dbm.NewMemDB())
		executor := cometstate.NewBlockExecutor(nil, log.NewNopLogger(), nil, nil, cometstate.EmptyEvidencePool{}, blocks)
		machine := cometconsensus.NewState(settings.Consensus, state, executor, blocks, &mempool.NopMempool{}, cometstate.EmptyEvidencePool{})
		const ownIndex = 3 // It does not propose in round 0.
		machine.SetPrivValidator(signers[state.Validators.Validators[ownIndex].Address.String()])
		events := types.NewEventBus()
		requireSuccess(t, events.Start())
		reactor := &comparingReactor{Reactor: cometconsensus.NewReactor(machine, false), blocks: blocks}
		reactor.SetEventBus(events)
		reactor.SetSwitch(p2p.NewSwitch(settings.P2P, nil))
		requireSuccess(t, reactor.Start())

		peer, hash := reactor.InitPeer(mock.NewPeer(net.IPv4(192, 0, 2, 1))), bytes.Repeat([]byte{1}, 32)
		for index := range precommitCount {
			address := state.Validators.Validators[index].Address
			vote := &typesproto.Vote{
				Type: typesproto.PrecommitType, Height: 1, Timestamp: time.Now(), ValidatorAddress: address, ValidatorIndex: int32(index),
				BlockID: typesproto.BlockID{Hash: hash, PartSetHeader: typesproto.PartSetHeader{Total: 1, Hash: hash}},
			}
			requireSuccess(t, signers[address.String()].SignVote(state.ChainID, vote))
			vote.ExtensionSignature = nil // The chain has no vote extensions.
			reactor.Receive(p2p.Envelope{Src: peer, ChannelID: cometconsensus.VoteChannel, Message: &consensusproto.Vote{Vote: vote}})
		}
		time.Sleep(20 * time.Second)
		step = machine.GetRoundState().Step
		requireSuccess(t, reactor.Stop())
		requireSuccess(t, events.Stop())
		time.Sleep(5 * time.Second) // The reactor's goroutines end at their next timer.
	})
	return step
}

// The commit step has no timeout, so an authority in it takes no part in deciding that height again.
func TestKnownIssueKeptChainStallsTheNewOne(t *testing.T) {
	if step := findStepAfterPrecommits(t, 0); step != consensustypes.RoundStepPrevote {
		t.Fatalf("step=%s without the precommits, expected a prevote", step)
	}
	var failure error
	if step := findStepAfterPrecommits(t, 3); step == consensustypes.RoundStepCommit {
		failure = fmt.Errorf("step=%s after 20 s: the authority waits for a block of the lost chain", step)
	}
	knownissue.Report(t, "N110", failure)
}
