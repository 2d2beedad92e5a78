package resolver

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

const (
	cohortSize     = 160
	cohortCount    = 2
	peerCount      = cohortSize * cohortCount
	authorityIndex = peerCount
)

// fixture is one authority and the addresses of peerCount peers, which are silent until startPeer.
type fixture struct {
	t         testing.TB
	network   memnet.Network
	genesis   *epoch.Genesis
	key       ed25519.PrivateKey
	authority *Resolver
	// uploadCount is the number of descriptors that the authority has sent.
	uploadCount        atomic.Int64
	authorityCallCount atomic.Int64
	// leadTime is the delay from publishEpoch to activation.
	leadTime time.Duration
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	f.genesis = &epoch.Genesis{
		Version:     epoch.GenesisVersion,
		Authorities: []epoch.Authority{{Key: record.GetPublicKey(f.key), Address: memnet.GetAddress(authorityIndex)}},
		Parameters:  epoch.DefaultParameters(),
	}
	f.check(f.genesis.Finalize())
	mux := rpc.NewMux(f.genesis.NetworkID())
	f.authority = New(Config{Genesis: f.genesis, Now: time.Now, Mux: mux})
	f.network.SetHandler(authorityIndex, func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
		f.authorityCallCount.Add(1)
		frame := mux.Serve(ctx, from, request)
		if response, err := rpc.Resolve.DecodeResponse(frame); err == nil && len(response.Descriptor) > 0 {
			f.uploadCount.Add(1)
		}
		return frame
	})
	return f
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Error(err)
	}
}

// publishEpoch gives the authority the next epoch. Peer i sits in cohort i/cohortSize.
func (f *fixture) publishEpoch() *epoch.SignedHeader {
	number, now := f.authority.GetLatestGeneration()+1, time.Now().Add(f.leadTime).UnixMilli()
	signed := &epoch.SignedHeader{Header: epoch.Header{
		Network: f.genesis.NetworkID(), Generation: number, Epoch: number,
		ActivatesAt: now, ExpiresAt: now + f.genesis.Parameters.HeaderLifetime,
		Layout: epoch.Layout{CohortCount: cohortCount},
	}}
	var encodings [][]byte
	for index := range cohortCount {
		descriptor := epoch.Descriptor{Epoch: number, Index: index}
		for _, offset := range rand.Perm(cohortSize) {
			descriptor.Members = append(descriptor.Members, epoch.Member{Address: memnet.GetAddress(index*cohortSize + offset)})
		}
		encodings = append(encodings, codec.Encode(descriptor))
		signed.Header.AddCohort(&descriptor)
	}
	signed.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, f.key, signed.Header.ComputeDigest())}
	header, err := f.authority.AddHeader(signed)
	f.check(err)
	for index, encoded := range encodings {
		_, err := f.authority.AddDescriptor(header, index, encoded)
		f.check(err)
	}
	return signed
}

func (f *fixture) newConfig(directory string) Config {
	return Config{Genesis: f.genesis, Now: time.Now, Client: rpc.NewClient(&f.network, f.genesis.NetworkID()), FS: storage.OS{}, Directory: directory}
}

func (f *fixture) startPeer(index int, directory string) *Resolver {
	config := f.newConfig(directory)
	config.Mux = rpc.NewMux(f.genesis.NetworkID())
	r := New(config)
	f.network.SetHandler(index, config.Mux.Serve)
	return r
}

// seatPeer gives r, the resolver of the peer at index, the latest header and its own descriptor.
func (f *fixture) seatPeer(r *Resolver, index int) {
	header, err := r.AddHeader(f.authority.GetSignedHeader(f.authority.GetLatestGeneration()))
	f.check(err)
	_, encoded := f.authority.GetCachedCohort(header, index/cohortSize)
	_, err = r.AddDescriptor(header, index/cohortSize, encoded)
	f.check(err)
	r.SetSeated(true)
}

func (f *fixture) startSeatedPeers() (peers []*Resolver) {
	for index := range peerCount {
		peers = append(peers, f.startPeer(index, ""))
		f.seatPeer(peers[index], index)
	}
	return peers
}

// corruptPeers replaces every stride-th peer with a liar of one of four kinds.
func (f *fixture) corruptPeers(stride int) {
	forged := *f.authority.GetSignedHeader(1)
	forged.Header.Generation = 99
	for index := 0; index < peerCount; index += stride {
		var silentAddresses []netip.AddrPort
		for i := range hintCount {
			silentAddresses = append(silentAddresses, memnet.GetAddress(1000+index*hintCount+i))
		}
		responses := [][]byte{
			nil,
			rpc.Resolve.EncodeResponse(&message.ResolveResponse{Holders: silentAddresses, Peers: silentAddresses}),
			rpc.Resolve.EncodeResponse(&message.ResolveResponse{Headers: []epoch.HeaderUpdate{{Whole: &forged}}}),
			rpc.Resolve.EncodeResponse(&message.ResolveResponse{Descriptor: codec.Encode(epoch.Descriptor{Epoch: 1})}),
		}
		f.network.SetHandler(index, func(context.Context, netip.AddrPort, []byte) []byte { return responses[index/stride%len(responses)] })
	}
}
