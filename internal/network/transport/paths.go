package transport

import (
	"time"
)

// Paths summarizes the round-trip times of all servers. It is zero until a server has answered.
type Paths struct {
	// Mean and Deviation describe the round trip to a new server. They rest on PeerCount servers.
	Mean, Deviation time.Duration
	PeerCount       int
}

// addSample takes one round trip. Only a server's first one is an unbiased sample of all servers.
func (p *Paths) addSample(sample time.Duration, isFirst bool) {
	const averagedCount = 16
	if !isFirst {
		return
	}
	sample = min(sample, maxRetransmissionTimeout)
	if p.PeerCount > 0 {
		p.Deviation += ((sample - p.Mean).Abs() - p.Deviation) / time.Duration(min(p.PeerCount, averagedCount))
	}
	p.PeerCount++
	p.Mean += (sample - p.Mean) / time.Duration(min(p.PeerCount, averagedCount))
}
