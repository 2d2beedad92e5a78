package rpc

import (
	"example.com/cohortnet/internal/format/message"
)

// Seat carries every message between seats. Package cohort defines their meaning.
var Seat = Method[message.SeatRequest, message.SeatResponse]{Kind: 18, Name: "seat", MaxRequestLength: 8 << 20}
