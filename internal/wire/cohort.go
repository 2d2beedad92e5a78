package wire

import "example.com/cohortnet/internal/snapshot"

// SubmitRequest asks the cohort that owns a record in Generation to save it.
type SubmitRequest struct {
	_            struct{} `cbor:",toarray"`
	Generation   uint64
	Registration snapshot.Registration
}

// SubmitResponse is a seat's answer to a SubmitRequest.
type SubmitResponse struct {
	_ struct{} `cbor:",toarray"`
	// Receipt is nil if no certificate covered the record within 3 s, or if the seat has sealed.
	Receipt *snapshot.Receipt
	// ActiveGeneration is an unverified hint. If it exceeds the request's, the seat has sealed.
	ActiveGeneration uint64
	// AckCount is an unverified hint: the number of votes for the seat's latest proposal.
	AckCount int
}

// Methods through which providers and authorities deal with cohorts.
var (
	// Submit waits up to 3 s for a receipt.
	Submit = Method[SubmitRequest, SubmitResponse]{Kind: 16, Name: "submit", MaxRequestLength: 8 << 10}
	// ReportShard is sent one-way to authorities. It carries a leaf shard above the split
	// threshold, a manifest, or a proof whose only purpose is its checkpoint's RecordCount.
	ReportShard = Method[snapshot.IndexProof, Empty]{Kind: 17, Name: "report-shard", MaxRequestLength: 32 << 10}
)
