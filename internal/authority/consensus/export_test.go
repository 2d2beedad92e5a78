package consensus

import "github.com/cometbft/cometbft/p2p"

// GetPeerSet returns the connections of the running node.
func (e *Engine) GetPeerSet() *p2p.PeerSet {
	peers, _ := e.node.Load().Switch().Peers().(*p2p.PeerSet)
	return peers
}

// StopRecovery ends monitorProgress, which needs Config.Client.
func (e *Engine) StopRecovery() { e.cancel() }

// HasReported reports whether peer has sent a position.
func HasReported(peer p2p.Peer) bool { return getComparedPeer(peer).reported.Load() != nil }
