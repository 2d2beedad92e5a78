package rpc

import (
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Read methods, which members and replicas answer alike.
var (
	Pin         = Method[message.PinRequest, message.PinResponse]{Kind: 1, Name: "pin", MaxRequestLength: 16 << 10, Class: transport.ClassLookup, IsShort: true}
	ProbeServer = Method[message.ServerProbe, message.Capacity]{Kind: 6, Name: "probe-server", MaxRequestLength: 64, Class: transport.ClassLookup, Cost: 30 * time.Microsecond, IsShort: true}
	FetchRanks  = Method[message.FetchRanksRequest, message.FetchRanksResponse]{Kind: 2, Name: "fetch-ranks", MaxRequestLength: 48 << 10, Class: transport.ClassRecords, Cost: 300 * time.Microsecond, IsShort: true}
	FetchKey    = Method[message.FetchKeyRequest, message.FetchKeyResponse]{Kind: 3, Name: "fetch-key", MaxRequestLength: 160, Class: transport.ClassRecords, IsShort: true}
	FetchTag    = Method[message.FetchTagRequest, message.FetchTagResponse]{Kind: 15, Name: "fetch-tag", MaxRequestLength: 4 << 10, Class: transport.ClassRecords, Cost: 100 * time.Microsecond}
	// FetchShardTree requires epoch.Version4.
	FetchShardTree = Method[message.FetchShardTreeRequest, message.FetchShardTreeResponse]{Kind: 155, Name: "fetch-shard-tree", MaxRequestLength: 128, MaxResponseLength: 20 << 10, Class: transport.ClassRecords}
	// ListVersions is ProbeServer with the server's versions. It requires epoch.Version4.
	ListVersions = Method[message.ServerProbe, message.VersionList]{Kind: 110, Name: "list-versions", MaxRequestLength: 64, MaxResponseLength: 1 << 10, Class: transport.ClassLookup, Cost: 30 * time.Microsecond, IsShort: true}

	// Poll is Pin for a follower. It returns the latest snapshot instead of one that all replicas hold.
	Poll = Method[message.PinRequest, message.PinResponse]{Kind: 7, Name: "poll", MaxRequestLength: 1 << 10, Class: transport.ClassReplication, IsShort: true}
	// FetchShardDelta is not short, because a request can need a hash of every entry of the shard.
	FetchShardDelta = Method[message.FetchShardDeltaRequest, message.FetchShardDeltaResponse]{Kind: 4, Name: "fetch-shard-delta", MaxRequestLength: 4 << 10, Class: transport.ClassReplication}
	FetchBundle     = Method[message.BundleRequest, message.BundleResponse]{Kind: 8, Name: "fetch-bundle", MaxRequestLength: 16 << 10, Class: transport.ClassReplication, Cost: 500 * time.Microsecond}
	// ProveKey is for a restarted provider, and only members answer it.
	ProveKey = Method[message.ProveKeyRequest, message.ProveKeyResponse]{Kind: 9, Name: "prove-key", MaxRequestLength: 128, Class: transport.ClassReplication}
	// ActivateReplica is called by a server whose topic needs more replicas. It fails until the replica runs.
	ActivateReplica = Method[message.ReplicaActivation, Empty]{Kind: 5, Name: "activate-replica", MaxRequestLength: 64, Class: transport.ClassReplication}
)

const (
	// A server sends a client without an address token at most amplificationFactor times the bytes
	// of its request. The transport pads small requests to unpaddedResponseLength/amplificationFactor.
	amplificationFactor    = 3
	unpaddedResponseLength = 3_300
	// MaxPaddedResponseLength is the size above which a second round trip is cheaper than padding.
	MaxPaddedResponseLength = 36_000
)

// MakePadding returns the padding with which a request to server obtains a response of responseLength
// bytes in one round trip.
func (c *Client) MakePadding(server netip.AddrPort, responseLength int) []byte {
	if responseLength <= unpaddedResponseLength || responseLength > MaxPaddedResponseLength || c.peers.Get(server).HasToken {
		return nil
	}
	return make([]byte, responseLength/amplificationFactor)
}
