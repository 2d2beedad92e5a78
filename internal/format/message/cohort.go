package message

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// SubmitRequest asks the cohort that owns a record to save it.
type SubmitRequest struct {
	_ struct{} `cbor:",toarray"`
	// IsEscalated asks any member to hold the record, and to acknowledge that at once with an empty response.
	// It comes first, so that a server can read it without decoding the request.
	IsEscalated  bool
	Cohort       epoch.CohortID
	Registration snapshot.Registration
	// ReceiptSince, unless it is 0, is the earliest issue time of a stored record whose receipt answers the
	// request at once. A provider that waits has signed several records, and any of them may be the saved one.
	ReceiptSince int64
}

// SubmitResponse is a seat's answer to a SubmitRequest.
type SubmitResponse struct {
	_ struct{} `cbor:",toarray"`
	// Receipt is nil if no certificate covered the record within 3 s, or if the seat has sealed.
	// Its Key.Record is empty if that is the record of the request.
	Receipt *snapshot.Receipt
	// ActiveGeneration is an unverified hint. If it exceeds the request's, the seat has sealed.
	ActiveGeneration uint64
	// AckCount is an unverified hint: the number of votes for the seat's latest proposal.
	AckCount int
	// Certificate, in place of a receipt, is the coordinator's latest one, or nil. It can prove that the earlier owners have stopped.
	// In the reply of a replaced cohort to an escalation, it is the seal.
	Certificate *snapshot.Certificate
}
