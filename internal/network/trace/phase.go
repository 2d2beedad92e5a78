package trace

// Phase is what a lookup waits for. Where spans overlap, the highest value takes the time.
type Phase uint8

const (
	// Other is the time that no span covers.
	Other Phase = iota
	// PinWait is the search for a snapshot, apart from its accepted call: failed calls, hedge delays and backoff.
	PinWait
	// FetchWait is the same for records and tags.
	FetchWait
	// PinRoundTrip lasts from the start of the accepted call until its first data.
	PinRoundTrip
	// FetchRoundTrip is the same for records and tags.
	FetchRoundTrip
	// PinTransfer is the rest of the accepted call.
	PinTransfer
	// FetchTransfer is the same for records and tags.
	FetchTransfer
	// Verification checks certificates, Merkle proofs and signatures.
	Verification
	// Probes waits for the measurement of servers' round trips.
	Probes
	// Header obtains headers, descriptors and referrals.
	Header
	// Clock waits until the local clock is verified.
	Clock
	// PhaseCount is the number of phases.
	PhaseCount
)

var phaseNames = [PhaseCount]string{
	Other: "other", Header: "header", Clock: "clock", Probes: "probes", Verification: "verification",
	PinWait: "pin_wait", PinRoundTrip: "pin_round_trip", PinTransfer: "pin_transfer",
	FetchWait: "fetch_wait", FetchRoundTrip: "fetch_round_trip", FetchTransfer: "fetch_transfer",
}

// String returns the phase's name in the API and in reports.
func (p Phase) String() string { return phaseNames[p] }

// ListPhases returns all phases in the order in which a lookup typically passes them.
func ListPhases() [PhaseCount]Phase {
	return [...]Phase{Header, Clock, PinWait, PinRoundTrip, PinTransfer, Probes, FetchWait, FetchRoundTrip, FetchTransfer, Verification, Other}
}
