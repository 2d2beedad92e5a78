package rpc

import (
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// Read methods, which members and replicas answer alike.
var (
	Pin             = Method[message.PinRequest, message.PinResponse]{Kind: 1, Name: "pin", MaxRequestLength: 16 << 10}
	FetchRanks      = Method[message.FetchRanksRequest, message.FetchRanksResponse]{Kind: 2, Name: "fetch-ranks", MaxRequestLength: 48 << 10}
	FetchKey        = Method[message.FetchKeyRequest, snapshot.KeyProof]{Kind: 3, Name: "fetch-key", MaxRequestLength: 128}
	FetchShardDelta = Method[message.FetchShardDeltaRequest, message.FetchShardDeltaResponse]{Kind: 4, Name: "fetch-shard-delta", MaxRequestLength: 4 << 10}
	// Recruit is sent one-way by a server whose topic needs more replicas.
	Recruit = Method[message.RecruitRequest, Empty]{Kind: 5, Name: "recruit", MaxRequestLength: 64}
)
