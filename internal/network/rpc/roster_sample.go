package rpc

import (
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Methods between peers and authorities in a network with a roster sample.
var (
	SampledCheckIn = Method[message.SampledCheckInRequest, message.SampledCheckInResponse]{
		Kind: 206, Name: "sampled-check-in", MaxRequestLength: CheckIn.MaxRequestLength + 64, Class: CheckIn.Class, Cost: CheckIn.Cost,
	}
	NotifyProbe = Method[message.ProbeNotice, Empty]{Kind: 207, Name: "notify-probe", MaxRequestLength: 16, Class: transport.ClassControl, IsShort: true}
)
