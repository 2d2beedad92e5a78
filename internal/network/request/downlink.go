package request

import "time"

// EstimateDownlinkRate returns the bytes per second of the faster of the last two large responses, or 0 before the first.
// It is a lower bound: their senders may be slower than the downlink, and other responses may have shared it.
func (e *Engine) EstimateDownlinkRate() float64 {
	if byteTime := e.link.getFastestByteTime(); byteTime > 0 {
		return float64(time.Second) / float64(byteTime)
	}
	return 0
}
