package consensus

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"time"

	cometconfig "github.com/cometbft/cometbft/config"
	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
)

// newCometConfig returns the settings of a node that has no RPC server, peer exchange or indexer.
func newCometConfig(chainDirectory string, listenAddress netip.AddrPort) *cometconfig.Config {
	c := cometconfig.DefaultConfig().SetRoot(chainDirectory)
	c.Moniker = "authority"
	c.FilterPeers = true
	c.RPC.ListenAddress = ""
	c.TxIndex.Indexer = "null"
	c.Storage.DiscardABCIResponses = true
	c.Mempool.MaxTxBytes = rules.MaxTransactionLength
	c.Mempool.CacheSize = 2 * maxMempoolCountPerSender * epoch.MaxAuthorityCount // the ledger rejects older batches

	c.P2P.ListenAddress = "tcp://" + listenAddress.String()
	c.P2P.PexReactor = false
	c.P2P.AddrBook = "address-book.json"
	c.P2P.AddrBookStrict = false
	c.P2P.AllowDuplicateIP = true
	c.P2P.MaxNumInboundPeers = getSocketLimit()
	c.P2P.FlushThrottleTimeout = 5 * time.Millisecond

	// A block follows a transaction at once. Empty blocks only keep the ledger's time current.
	c.Consensus.CreateEmptyBlocksInterval = time.Second
	c.Consensus.TimeoutCommit = minBlockInterval
	// Short timeouts limit the cost of a stopped proposer. They grow with each failed round.
	c.Consensus.TimeoutPropose = time.Second
	c.Consensus.TimeoutPrevote = 200 * time.Millisecond
	c.Consensus.TimeoutPrecommit = 200 * time.Millisecond
	c.Consensus.PeerGossipSleepDuration = 40 * time.Millisecond
	c.Consensus.WalPath = filepath.Join(writeAheadLogDirectory, writeAheadLogName)
	return c
}

// GetSpareSocketCount returns the connections that another listener may hold without taking the files that the node needs.
func GetSpareSocketCount() int { return getSocketLimit() / 4 }

func getChainID(genesis *epoch.Genesis) string {
	network := genesis.NetworkID()
	return fmt.Sprintf("cohortnet-2-%x", network[:16])
}

// newGenesisDocument derives CometBFT's genesis from cohortnet's, so operators exchange one file.
func newGenesisDocument(genesis *epoch.Genesis, authorities epoch.AuthoritySet) (*types.GenesisDoc, error) {
	document := &types.GenesisDoc{
		GenesisTime:     time.Unix(0, 0).UTC(),
		ChainID:         getChainID(genesis),
		ConsensusParams: types.DefaultConsensusParams(),
	}
	document.ConsensusParams.Evidence = newEvidenceParameters(document.ConsensusParams.Evidence.MaxBytes)
	const blockOverhead = 2 << 20 // header, commit and evidence
	document.ConsensusParams.Block.MaxBytes = int64(len(genesis.Authorities))*rules.MaxTransactionLength + blockOverhead
	for _, authority := range authorities {
		document.Validators = append(document.Validators,
			types.GenesisValidator{PubKey: cometkey.PubKey(authority.ConsensusKey[:]), Power: votingPower})
	}
	return document, document.ValidateAndComplete()
}
