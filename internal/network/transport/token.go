package transport

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"
)

// tokenPeriod is the minimum lifetime of a token: it is valid in its period of issue and in the next.
const tokenPeriod = time.Hour

// tokenKey issues and checks address-validation tokens. A token covers the IP
// address but not the port, so that it outlasts a NAT rebinding.
type tokenKey [16]byte

func generateTokenKey() (key tokenKey) {
	_, _ = rand.Read(key[:]) // Never fails.
	return key
}

func (k *tokenKey) issueToken(address netip.Addr, uptime time.Duration) uint64 {
	return k.computeToken(address, uint64(uptime/tokenPeriod))
}

func (k *tokenKey) isValidToken(token uint64, address netip.Addr, uptime time.Duration) bool {
	period := uint64(uptime / tokenPeriod)
	if period&1 != token&1 {
		period--
	}
	return token == k.computeToken(address, period)
}

// computeToken returns 63 bits of SHA-256(key, address, period) and the lowest bit of period.
// The input has a fixed length and the output is truncated, so length extension does not apply.
func (k *tokenKey) computeToken(address netip.Addr, period uint64) uint64 {
	var input [40]byte
	addressBytes := address.As16()
	copy(input[:], k[:])
	copy(input[16:], addressBytes[:])
	binary.BigEndian.PutUint64(input[32:], period)
	digest := sha256.Sum256(input[:])
	return binary.BigEndian.Uint64(digest[:])&^1 | period&1
}
