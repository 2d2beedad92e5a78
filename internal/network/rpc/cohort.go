package rpc

import (
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/transport"
)

// Methods through which providers and authorities deal with cohorts.
var (
	// Submit waits up to 3 s for a receipt.
	Submit = Method[message.SubmitRequest, message.SubmitResponse]{
		Kind: 16, Name: "submit", MaxRequestLength: 8 << 10, Class: transport.ClassControl, Cost: 500 * time.Microsecond,
	}
	// ReportShard is sent one-way to authorities. It carries a leaf shard above the split
	// threshold, a manifest, or a proof whose only purpose is its checkpoint's RecordCount.
	ReportShard = Method[snapshot.IndexProof, Empty]{
		Kind: 17, Name: "report-shard", MaxRequestLength: 32 << 10, Class: transport.ClassControl,
	}
)
