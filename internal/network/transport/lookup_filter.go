package transport

import (
	"encoding/binary"
	"math"
)

// LookupFilter selects, by their call IDs, the requests of ClassLookup and below that an overloaded
// server ignores. All fragments of a request share its outcome. The zero value ignores none.
type LookupFilter struct {
	// multiplier is odd and secret. Calls whose hash is below threshold are ignored.
	multiplier, threshold uint32
}

// newLookupFilter returns the filter that passes passShare of all calls.
func newLookupFilter(secret uint32, passShare float64) LookupFilter {
	if passShare >= 1 {
		return LookupFilter{}
	}
	return LookupFilter{secret | 1, uint32((1 - passShare) * math.MaxUint32)}
}

func (f LookupFilter) dropsCall(callID uint64) bool {
	return (uint32(callID>>32)*f.multiplier+uint32(callID))*f.multiplier < f.threshold
}

// DropsDatagram reports whether a socket may discard datagram. It relies on the sender's lookupFlag.
// A sender gains nothing by omitting that, because admission applies dropsCall by the server's own table.
func (f LookupFilter) DropsDatagram(datagram []byte) bool {
	return len(datagram) >= headerSize && datagram[0] == protocolVersion && datagram[1]&lookupFlag != 0 &&
		f.dropsCall(binary.BigEndian.Uint64(datagram[callIDOffset:]))
}
