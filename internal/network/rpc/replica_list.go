package rpc

import (
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Methods that distribute replica lists.
var (
	// GetListPages is answered by every serving peer and every authority.
	GetListPages = Method[message.ListPagesRequest, message.ListPagesResponse]{
		Kind: 165, Name: "get-list-pages", MaxRequestLength: 64, MaxResponseLength: 64 << 10, Class: transport.ClassReplication,
	}
	// DescribeReplica is called by an authority, which introduces new seekers to running replicas.
	DescribeReplica = Method[message.ServerProbe, message.ReplicaStatus]{
		Kind: 170, Name: "describe-replica", MaxRequestLength: 64, MaxResponseLength: 1 << 10, Class: transport.ClassLookup,
	}
	OfferPage = Method[message.PageOffer, Empty]{
		Kind: 166, Name: "offer-page", MaxRequestLength: 1 << 10, MaxResponseLength: 1 << 10, Class: transport.ClassReplication,
	}
)
