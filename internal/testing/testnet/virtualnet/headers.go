package virtualnet

import (
	"net/netip"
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
	return n.StartEpochWithLayout(lead, epoch.Layout{CohortCount: len(peerIndexes), Splits: splits}, peerIndexes...)
}

// StartEpochWithLayout is StartEpoch for any layout with one cohort for each element of peerIndexes.
func (n *Network) StartEpochWithLayout(lead time.Duration, layout epoch.Layout, peerIndexes ...[]int) *epoch.Header {
	n.t.Helper()
	header := n.newHeader(lead, layout)
	n.authorities[0].descriptors = make([]*epoch.Descriptor, len(peerIndexes))
	for cohortIndex, members := range peerIndexes {
		n.createCohort(header, cohortIndex, members)
	}
	n.announceHeader(header)
	return header
}

// RotateCohort publishes the next header, which activates after lead. It gives the cohort at
// cohortIndex new members and a new term, and the other cohorts continue.
func (n *Network) RotateCohort(lead time.Duration, cohortIndex int, peerIndexes []int) *epoch.Header {
	n.t.Helper()
	latest := n.authorities[0].cache.GetLatestHeader()
	header := n.newHeader(lead, latest.Layout)
	copy(header.Cohorts, latest.Cohorts)
	n.createCohort(header, cohortIndex, peerIndexes)
	n.announceHeader(header)
	return header
}

func (n *Network) newHeader(lead time.Duration, layout epoch.Layout) *epoch.Header {
	parameters := n.Genesis.Parameters
	generation, activatesAt := n.authorities[0].cache.GetLatestGeneration()+1, time.Now().Add(lead).UnixMilli()
	return &epoch.Header{
		ProtocolVersion: n.ProtocolVersion, Network: n.Genesis.NetworkID(), Generation: generation, Epoch: generation,
		ActivatesAt: activatesAt, ExpiresAt: activatesAt + parameters.HeaderLifetime, Parameters: parameters, RosterSize: n.RosterSize,
		Layout: layout, Cohorts: make([]epoch.CohortInfo, layout.CohortCount), TicketSigners: n.Genesis.ListTicketSigners(nil),
	}
}

func (n *Network) createCohort(header *epoch.Header, cohortIndex int, peerIndexes []int) {
	term := epoch.Term{Generation: header.Generation, EndsAt: header.ActivatesAt + header.Parameters.EpochDuration}
	n.authorities[0].descriptors[cohortIndex] = n.buildDescriptor(header.Generation, cohortIndex, peerIndexes)
	header.Cohorts[cohortIndex] = epoch.NewCohortInfo(header, term, n.authorities[0].descriptors[cohortIndex])
}

// announceHeader serves header, and tells its seats and those of the previous one. Other peers learn only of a new cohort 0.
func (n *Network) announceHeader(header *epoch.Header) {
	var descriptors [][]byte
	seats := make(map[netip.AddrPort][]int)
	for cohortIndex, descriptor := range n.authorities[0].descriptors {
		descriptors = append(descriptors, codec.Encode(descriptor))
		for _, member := range descriptor.Members {
			seats[member.Address] = append(seats[member.Address], cohortIndex)
		}
	}
	signed := n.ServeHeader(header, descriptors)
	for _, address := range n.addresses {
		if header.IsCreatorOf(0) || len(seats[address])+len(n.authorities[0].previousSeats[address]) > 0 {
			rpc.Announce.Send(n.authorities[0].client, &message.Announcement{Generation: signed.Header.Generation, Header: signed, Seats: seats[address]}, address)
		}
	}
	n.authorities[0].previousSeats = seats
}

// ServeHeader makes the authorities sign header, and answer requests for it and its encoded descriptors.
func (n *Network) ServeHeader(header *epoch.Header, descriptors [][]byte) *epoch.SignedHeader {
	n.t.Helper()
	n.commitLists(header)
	header.HasSections = header.HasVersion4()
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
