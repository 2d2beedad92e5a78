package rpc

import "example.com/cohortnet/internal/format/message"

// AttestAddress is ObserveAddress with a signature.
var AttestAddress = Method[message.AddressRequest, message.AddressResponse]{Kind: 50, Name: "attest-address", MaxRequestLength: 32}
