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

// endpointKey authenticates the values that an endpoint recognizes without storing them.
type endpointKey [16]byte

func generateEndpointKey() (key endpointKey) {
	_, _ = rand.Read(key[:]) // Never fails.
	return key
}

// issueToken returns an address-validation token. It covers no port, so that it outlasts a NAT rebinding.
func (k *endpointKey) issueToken(address netip.Addr, uptime time.Duration) uint64 {
	return k.computeToken(address, uint64(uptime/tokenPeriod))
}

func (k *endpointKey) isValidToken(token uint64, address netip.Addr, uptime time.Duration) bool {
	period := uint64(uptime / tokenPeriod)
	if period&1 != token&1 {
		period--
	}
	return token != 0 && token == k.computeToken(address, period)
}

// computeToken returns 63 bits of a tag and the lowest bit of period.
func (k *endpointKey) computeToken(address netip.Addr, period uint64) uint64 {
	return k.computeTag(kindToken, netip.AddrPortFrom(address, 0), period)&^1 | period&1
}

// computeCallID returns startedAt, an uptime in microseconds, followed by 32 bits of a tag.
func (k *endpointKey) computeCallID(startedAt uint32, to netip.AddrPort, kind packetKind) uint64 {
	return uint64(startedAt)<<32 | k.computeTag(kind, to, uint64(startedAt))>>32
}

func (k *endpointKey) isValidCallID(callID uint64, to netip.AddrPort, kind packetKind) bool {
	return callID == k.computeCallID(uint32(callID>>32), to, kind)
}

func getCallAge(callID uint64, uptime time.Duration) time.Duration {
	return (time.Duration(int32(uint32(uptime.Microseconds())-uint32(callID>>32))) * time.Microsecond).Abs()
}

// computeTag returns 64 bits of the SHA-256 hash of the key and its arguments. The input has a
// fixed length and the output is truncated, so length extension does not apply.
func (k *endpointKey) computeTag(purpose packetKind, address netip.AddrPort, counter uint64) uint64 {
	var buffer [43]byte
	addressBytes := address.Addr().As16()
	input := append(append(buffer[:0], k[:]...), addressBytes[:]...)
	input = binary.BigEndian.AppendUint16(input, address.Port())
	input = binary.BigEndian.AppendUint64(input, counter)
	digest := sha256.Sum256(append(input, byte(purpose)))
	return binary.BigEndian.Uint64(digest[:])
}
