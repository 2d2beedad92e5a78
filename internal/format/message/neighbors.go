package message

// MaxNeighborCount bounds the members per cohort in the response to a NeighborRequest.
const MaxNeighborCount = 4

// NeighborRequest asks a server for the members that are nearest to it. The response is a Referrals without replicas.
type NeighborRequest struct {
	_ struct{} `cbor:",toarray"`
	// Indexes selects up to MaxReferralCohortCount cohorts of the server's latest header.
	Indexes []uint16
}
