package rpc

import (
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Methods through which providers deal with cohorts.
var (
	// Submit waits up to 3 s for a receipt.
	Submit = Method[message.SubmitRequest, message.SubmitResponse]{
		Kind: 16, Name: "submit", MaxRequestLength: 8 << 10, Class: transport.ClassControl, Cost: 500 * time.Microsecond,
		// An array of four that starts with true. Only an escalation obliges a member.
		WritePrefix: "\x84\xf5",
		IsWrite:     true,
		// The shortest record and ticket are longer.
		MinBindingLength: 270,
	}
)
