package rpc

import (
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Methods between peers and authorities. Kinds 70-79 are used among authorities.
var (
	CheckIn = Method[message.CheckInRequest, message.CheckInResponse]{
		Kind: 60, Name: "check-in", MaxRequestLength: 8 << 10, Class: transport.ClassControl, Cost: 200 * time.Microsecond,
	}
	Probe = Method[message.ProbeRequest, message.ProbeResponse]{
		Kind: 61, Name: "probe", MaxRequestLength: 64, Class: transport.ClassControl, IsShort: true,
	}
	FindWithdrawal = Method[message.FindWithdrawalRequest, message.FindWithdrawalResponse]{
		Kind: 69, Name: "find-withdrawal", MaxRequestLength: 128, Class: transport.ClassControl, Cost: 50 * time.Microsecond,
	}
	Announce = Method[message.Announcement, message.AnnounceResponse]{
		Kind: 62, Name: "announce", MaxRequestLength: 512 << 10, Class: transport.ClassControl, Cost: 500 * time.Microsecond,
	}
)
