package consensus

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	cometconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cometstore "github.com/cometbft/cometbft/store"
	prototypes "github.com/cosmos/gogoproto/types"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

const (
	// positionChannel is not among CometBFT's channels. A release without protocol version 3 does not have it.
	positionChannel   = 0x70
	positionInterval  = time.Second
	maxPositionLength = 1024
	// positionTimeout is the time without a position after which a connection is replaced.
	positionTimeout = 20 * time.Second
	// comparedPeerKey is the key of a peer's *comparedPeer.
	comparedPeerKey = "cohortnet.comparedPeer"
)

// position describes the end of an authority's chain to a peer.
type position struct {
	_      struct{} `cbor:",toarray"`
	Height int64
	// Time and ReplacementCount are those of the ledger.
	Time             int64
	ReplacementCount int
	// BlockHash is empty if the sender does not store the block at Height.
	BlockHash []byte
	// HasConflict states that an earlier position of the recipient is on another chain.
	HasConflict bool
}

// conflictsWith reports whether p and other cannot be on one chain. hashAtOther is the hash that the chain
// of p has at other.Height, or empty. The times also reveal a chain that has no stored height in common.
func (p *position) conflictsWith(other *position, hashAtOther []byte) bool {
	if p.Height == 0 || other.Height == 0 {
		return false
	}
	return other.Height <= p.Height && other.Time > p.Time || other.Height >= p.Height && other.Time < p.Time ||
		len(hashAtOther) > 0 && len(other.BlockHash) > 0 && !bytes.Equal(hashAtOther, other.BlockHash)
}

// comparedPeer holds what a connection has shown of a peer's chain. Neither chain is replaced while it lasts.
type comparedPeer struct {
	p2p.Peer
	reported     atomic.Pointer[position]
	reportedAt   atomic.Pointer[time.Time]
	firstReport  chan struct{}
	isOtherChain atomic.Bool
}

// IsRunning ends CometBFT's gossip to a peer on another chain.
func (p *comparedPeer) IsRunning() bool { return !p.isOtherChain.Load() && p.Peer.IsRunning() }

// comparingReactor gossips votes and blocks only to peers whose chain can be the same. A quorum that has lost its
// blocks decides those heights again, and CometBFT stops for good at a commit of the first chain, even across restarts.
type comparingReactor struct {
	*cometconsensus.Reactor
	engine *Engine
	blocks *cometstore.BlockStore
}

// GetChannels implements p2p.Reactor.
func (r *comparingReactor) GetChannels() []*p2p.ChannelDescriptor {
	return append(r.Reactor.GetChannels(),
		&p2p.ChannelDescriptor{ID: positionChannel, Priority: 6, RecvMessageCapacity: maxPositionLength, MessageType: &prototypes.BytesValue{}})
}

// InitPeer implements p2p.Reactor.
func (r *comparingReactor) InitPeer(peer p2p.Peer) p2p.Peer {
	compared := &comparedPeer{Peer: peer, firstReport: make(chan struct{})}
	compared.reportedAt.Store(new(time.Now()))
	peer.Set(comparedPeerKey, compared)
	return r.Reactor.InitPeer(peer)
}

// AddPeer implements p2p.Reactor.
func (r *comparingReactor) AddPeer(peer p2p.Peer) {
	if sendsPositions(peer) {
		go r.exchangePositions(getComparedPeer(peer))
	} else {
		r.Reactor.AddPeer(peer)
	}
}

// Receive implements p2p.Reactor.
func (r *comparingReactor) Receive(envelope p2p.Envelope) {
	encoded, isPosition := envelope.Message.(*prototypes.BytesValue)
	if !isPosition {
		r.Reactor.Receive(envelope)
		return
	}
	reported, peer := &position{}, getComparedPeer(envelope.Src)
	peer.reportedAt.Store(new(time.Now()))
	if err := codec.Decode(encoded.Value, reported); err != nil {
		r.Switch.StopPeerForError(envelope.Src, err)
	} else if peer.reported.Swap(reported) == nil {
		close(peer.firstReport)
	}
}

func sendsPositions(peer p2p.Peer) bool {
	information, _ := peer.NodeInfo().(p2p.DefaultNodeInfo)
	return information.HasChannel(positionChannel)
}

// isDisconnected reports whether an element of the switch's peer set only prevents a new connection.
func isDisconnected(peer p2p.Peer) bool {
	return !peer.IsRunning() || sendsPositions(peer) && time.Since(*getComparedPeer(peer).reportedAt.Load()) > positionTimeout
}

func getComparedPeer(peer p2p.Peer) *comparedPeer {
	compared, _ := peer.Get(comparedPeerKey).(*comparedPeer) // InitPeer precedes every other use of a peer
	return compared
}

// exchangePositions starts the gossip to peer after the first comparison, and runs until the connection ends.
func (r *comparingReactor) exchangePositions(peer *comparedPeer) {
	startGossip := sync.OnceFunc(func() { r.Reactor.AddPeer(peer) })
	for firstReport := peer.firstReport; ; {
		// The switch removes peers by ID, so the failure of a duplicate connection can remove this one, which then gets no broadcasts.
		if !r.Switch.Peers().Has(peer.ID()) && peer.Peer.IsRunning() {
			r.Switch.StopPeerGracefully(peer.Peer)
		}
		own := r.buildPosition()
		if reported := peer.reported.Load(); reported != nil {
			if own.conflictsWith(reported, r.findBlockHash(reported.Height)) {
				peer.isOtherChain.Store(true)
			}
			startGossip()
		}
		own.HasConflict = peer.isOtherChain.Load()
		peer.TrySend(p2p.Envelope{ChannelID: positionChannel, Message: &prototypes.BytesValue{Value: codec.Encode(own)}})
		select {
		case <-peer.Quit():
			return
		case <-firstReport:
			firstReport = nil
		case <-time.After(positionInterval):
		}
	}
}

func (r *comparingReactor) buildPosition() (own *position) {
	r.engine.ViewLedger(func(l *ledger.Ledger) {
		own = &position{Height: l.Height(), Time: l.Time(), ReplacementCount: len(l.Replacements())}
	})
	own.BlockHash = r.findBlockHash(own.Height)
	return own
}

// findBlockHash returns nil if neither the block at height nor the next one is stored.
func (r *comparingReactor) findBlockHash(height int64) []byte {
	if block := r.blocks.LoadBlockMeta(height); block != nil {
		return block.BlockID.Hash
	}
	if next := r.blocks.LoadBlockMeta(height + 1); next != nil {
		return next.Header.LastBlockID.Hash
	}
	return nil
}

// countPeers returns the number of authorities that are connected, and whose latest position satisfies matches.
func (e *Engine) countPeers(authorities epoch.AuthoritySet, matches func(*position) bool) (peerCount int) {
	running := e.node.Load()
	if running == nil {
		return 0
	}
	for _, authority := range authorities {
		if peer := running.Switch().Peers().Get(getNodeID(authority)); peer != nil {
			if reported := getComparedPeer(peer).reported.Load(); reported != nil && matches(reported) {
				peerCount++
			}
		}
	}
	return peerCount
}
