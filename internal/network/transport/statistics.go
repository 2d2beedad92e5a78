package transport

import "sync/atomic"

// Statistics holds an endpoint's cumulative counters. Byte counts are UDP payload bytes, QUIC
// included; IP and UDP headers add 28 (IPv4) or 48 (IPv6) bytes per datagram.
type Statistics struct {
	SentBytes         uint64 `json:"sent_bytes"`
	ReceivedBytes     uint64 `json:"received_bytes"`
	SentDatagrams     uint64 `json:"sent_datagrams"`
	ReceivedDatagrams uint64 `json:"received_datagrams"`
	// MalformedDatagrams counts invalid headers and requests with a wrong checksum.
	MalformedDatagrams uint64 `json:"malformed_datagrams"`
	// Retransmissions counts the transmissions of this endpoint's datagram calls after their first.
	Retransmissions uint64 `json:"retransmissions"`
	// Overloads counts the requests, connections and transmissions that a local limit rejected.
	Overloads uint64 `json:"overloads"`
	// ShedWrites counts the requests of ClassControl that were not handled for lack of CPU time or memory, through no fault of their sender,
	// and all binding requests that were not.
	// During a sustained overflow of the receive buffer, each run of dropped datagrams counts as one.
	ShedWrites uint64 `json:"shed_writes"`
	// Dials counts outbound QUIC handshakes.
	Dials uint64 `json:"dials"`
}

type counters struct {
	sentBytes, receivedBytes, sentDatagrams, receivedDatagrams        atomic.Uint64
	malformedDatagrams, retransmissions, overloads, shedWrites, dials atomic.Uint64
}

// Statistics returns the current counter values.
func (e *Endpoint) Statistics() Statistics {
	return Statistics{
		SentBytes:          e.counters.sentBytes.Load(),
		ReceivedBytes:      e.counters.receivedBytes.Load(),
		SentDatagrams:      e.counters.sentDatagrams.Load(),
		ReceivedDatagrams:  e.counters.receivedDatagrams.Load(),
		MalformedDatagrams: e.counters.malformedDatagrams.Load(),
		Retransmissions:    e.counters.retransmissions.Load(),
		Overloads:          e.counters.overloads.Load(),
		ShedWrites:         e.counters.shedWrites.Load() + getOverflowCount(e.conn),
		Dials:              e.counters.dials.Load(),
	}
}
