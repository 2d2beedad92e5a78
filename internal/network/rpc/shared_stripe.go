package rpc

import (
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// maxIndexLength fits the index of a cohort with 35,000 topics.
const maxIndexLength = 4 << 20

// Methods of shared stripes. They require epoch.Version4.
var (
	// PollState is answered by members.
	PollState = Method[message.StatePoll, message.StateBundle]{Kind: 175, Name: "poll-state", MaxRequestLength: 64, MaxResponseLength: maxIndexLength, Class: transport.ClassReplication}
	// FetchStateBundle waits for the server's next states.
	FetchStateBundle = Method[message.StateBundleRequest, message.StateBundle]{
		Kind: 176, Name: "fetch-state-bundle", MaxRequestLength: 6 << 10, MaxResponseLength: maxIndexLength, Class: transport.ClassReplication, Cost: 500 * time.Microsecond,
	}
	ProbeStripe = Method[message.StripeProbe, message.StripeStatus]{Kind: 177, Name: "probe-stripe", MaxRequestLength: 64, MaxResponseLength: 512, Class: transport.ClassLookup, Cost: 30 * time.Microsecond}
)
