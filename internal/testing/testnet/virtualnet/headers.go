package virtualnet

import (
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

// StartEpoch publishes the next header, which activates after lead. It has splits, and one cohort for
// each element of peerIndexes.
func (n *Network) StartEpoch(lead time.Duration, splits []epoch.ShardID, peerIndexes ...[]int) *epoch.Header {
	n.t.Helper()
	parameters := n.Genesis.Parameters
	generation, activatesAt := n.authorities[0].cache.GetLatestGeneration()+1, time.Now().Add(lead).UnixMilli()
	header := &epoch.Header{
		ProtocolVersion: epoch.ProtocolVersion, Network: n.Genesis.NetworkID(), Generation: generation, Epoch: generation,
		ActivatesAt: activatesAt, ExpiresAt: activatesAt + parameters.HeaderLifetime, Parameters: parameters,
		Layout: epoch.Layout{CohortCount: len(peerIndexes), Splits: splits}, TicketSigners: n.Genesis.ListTicketSigners(nil),
	}
	term := epoch.Term{Generation: generation, EndsAt: activatesAt + parameters.EpochDuration}
	var descriptors [][]byte
	seats := make([][]int, len(n.Peers))
	for cohortIndex, members := range peerIndexes {
		descriptor := n.buildDescriptor(generation, cohortIndex, members)
		header.Cohorts = append(header.Cohorts, epoch.NewCohortInfo(header, term, descriptor))
		descriptors = append(descriptors, codec.Encode(descriptor))
		for _, peerIndex := range members {
			seats[peerIndex] = append(seats[peerIndex], cohortIndex)
		}
	}
	signed := n.ServeHeader(header, descriptors)
	for peerIndex, address := range n.addresses {
		rpc.Announce.Send(n.authorities[0].client, &message.Announcement{Header: *signed, Seats: seats[peerIndex]}, address)
	}
	return header
}

// ServeHeader makes the authorities sign header, and answer requests for it and its encoded descriptors.
func (n *Network) ServeHeader(header *epoch.Header, descriptors [][]byte) *epoch.SignedHeader {
	n.t.Helper()
	signed := &epoch.SignedHeader{Header: *header}
	for _, a := range n.authorities {
		signed.Signatures = append(signed.Signatures, epoch.SignAsAuthority(a.index, a.key, header.ComputeDigest()))
	}
	for _, a := range n.authorities {
		_, err := a.cache.AddHeader(signed)
		n.requireNoError(err)
		for index, encoded := range descriptors {
			_, err := a.cache.AddDescriptor(header, index, encoded)
			n.requireNoError(err)
		}
	}
	return signed
}

func (n *Network) buildDescriptor(epochNumber uint64, cohortIndex int, peerIndexes []int) *epoch.Descriptor {
	descriptor := &epoch.Descriptor{Epoch: epochNumber, Index: cohortIndex}
	for _, index := range peerIndexes {
		peer := n.Peers[index]
		descriptor.Members = append(descriptor.Members, epoch.Member{Address: n.addresses[index], IdentityKey: peer.ID(), SeatKey: peer.Keys().Seat.PublicKey()})
	}
	var err error
	descriptor.AggregateKey, err = certificate.AggregateKeys(descriptor.ListSeatKeys())
	n.requireNoError(err)
	return descriptor
}
