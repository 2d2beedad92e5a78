// Package transport carries requests, responses and one-way messages between
// peers over one UDP socket.
//
// Messages of up to 64 KiB travel as handshake-free datagrams with Reed-Solomon
// parity, so that a call to a peer without a connection takes one round trip.
// Larger messages use QUIC streams on the same socket. packet.go specifies the
// datagram format, and spec/transport.md the protocol and its limits.
//
// The transport authenticates nobody and promises no confidentiality: every
// message must prove itself. It does validate addresses: until a source has
// echoed a token, it is sent at most three times the bytes received from it.
//
// Load control has two parts, which both follow a message's Class. The admission stage
// sheds requests that the CPU or the egress cannot serve in time, and bounds each host's
// share. The scheduler sends all bytes, within a budget and at the measured rate of the uplink.
//
// Duplicate requests are suppressed for a few seconds, not across restarts or
// long partitions, so handlers must be idempotent.
package transport
