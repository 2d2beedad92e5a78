package record

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// SignMessage returns what crypto/ed25519.Sign returns, in about half the time.
func SignMessage(privateKey, message []byte) []byte { return ed25519.Sign(privateKey, message) }
