package message

// SuspectCohort is a member's unverified hint for health probes.
type SuspectCohort struct {
	_ struct{} `cbor:",toarray"`
	// Index, if not nil, names a cohort in which the member's latest probe has failed or is overdue.
	Index *uint16
}
