package transport

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// A peer stays in the table for at least peerRetention, unless peerGenerationSize others are used meanwhile.
	peerRetention      = 5 * time.Minute
	peerGenerationSize = 2048
)

// PeerState is what a client knows about one server. The zero value describes an unknown server.
type PeerState struct {
	// RoundTrip is the smoothed round-trip time, without the server's processing time.
	RoundTrip time.Duration
	// HasToken reports that a large response takes one round trip instead of two.
	HasToken bool
	// RetryAt is the time before which the server has asked not to be called again.
	RetryAt time.Time
	Reputation
}

// Reputation is what the request engine has concluded from a server's responses.
type Reputation struct {
	// ReplyTime is the shortest recent time until a response started, or zero. Unlike
	// PeerState.RoundTrip, it does not depend on the processing time that the server reports.
	ReplyTime time.Duration
	// ByteTime is the transfer time per byte of the last large response, or zero.
	ByteTime time.Duration
	// From FailedAt until AvoidedUntil, in Unix nanoseconds, the server is asked last.
	FailedAt, AvoidedUntil int64
	// SuccessCount counts the valid responses with data since the last failure.
	SuccessCount uint8
	HasFailed    bool
	// IsPreselected is set for a server that was chosen as near before it was measured. It is no sample for Paths.
	IsPreselected bool
}

// IsAvoided reports whether the server has recently failed or reported overload.
func (r Reputation) IsAvoided() bool {
	return r.AvoidedUntil != 0 && time.Now().UnixNano() < r.AvoidedUntil
}

// peerEntry holds times as offsets from PeerTable.origin. Zero means never.
type peerEntry struct {
	roundTrip                roundTripEstimator
	token                    uint64
	tokenReceivedAt, retryAt time.Duration
	// backoff is the retransmission timeout that calls have reached since the last reply.
	backoff    time.Duration
	reputation Reputation
}

func (p *peerEntry) hasToken(now time.Duration) bool {
	return p.token != 0 && now-p.tokenReceivedAt < tokenPeriod
}

// path holds the parameters with which a call starts.
type path struct {
	roundTrip roundTripEstimator
	token     uint64 // Zero if the client holds none.
	backoff   time.Duration
}

// PeerTable holds the state of recently called servers. It is bounded and safe for concurrent use.
type PeerTable struct {
	origin     time.Time
	firstReply chan struct{}

	mutex     sync.Mutex
	entries   rotatingCache[netip.AddrPort, *peerEntry]
	rotatedAt time.Duration
	// overall covers all servers and is the estimate for an unknown one.
	overall roundTripEstimator
	paths   Paths
}

// NewPeerTable returns an empty table.
func NewPeerTable() *PeerTable {
	table := &PeerTable{origin: time.Now().Add(-time.Nanosecond), firstReply: make(chan struct{})}
	table.entries.costLimit = peerGenerationSize
	return table
}

// Get returns the state of the server at address.
func (t *PeerTable) Get(address netip.AddrPort) PeerState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, found := t.entries.getValue(address)
	if !found {
		return PeerState{}
	}
	return PeerState{
		RoundTrip:  entry.roundTrip.smoothed,
		HasToken:   entry.hasToken(time.Since(t.origin)),
		Reputation: entry.reputation,
		RetryAt:    t.convertOffset(entry.retryAt),
	}
}

// FirstReply returns a channel that is closed once the table holds a round trip.
func (t *PeerTable) FirstReply() <-chan struct{} { return t.firstReply }

// GetPaths returns the summary of all round trips.
func (t *PeerTable) GetPaths() Paths {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.paths
}

// UpdateReputation calls update, which must not use the table, on the reputation of address.
func (t *PeerTable) UpdateReputation(address netip.AddrPort, update func(*Reputation)) {
	t.updateEntry(address, func(entry *peerEntry, _ time.Duration) { update(&entry.reputation) })
}

// RecordRoundTrip adds a sample for address. An Endpoint does so for its own table.
func (t *PeerTable) RecordRoundTrip(address netip.AddrPort, sample time.Duration) {
	t.updateEntry(address, func(entry *peerEntry, _ time.Duration) { t.addSample(entry, sample) })
}

// recordReply stores the token and the round-trip time of a reply from address, and returns the new path.
func (t *PeerTable) recordReply(address netip.AddrPort, token uint64, roundTrip time.Duration) (updated path) {
	t.updateEntry(address, func(entry *peerEntry, now time.Duration) {
		entry.backoff = 0
		entry.token = token
		entry.tokenReceivedAt = now
		t.addSample(entry, roundTrip)
		updated = path{roundTrip: entry.roundTrip, token: token}
	})
	return updated
}

func (t *PeerTable) hasRepliedWithin(address netip.AddrPort, age time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, found := t.entries.getValue(address)
	return found && entry.token != 0 && time.Since(t.origin)-entry.tokenReceivedAt <= age
}

// recordTimeout makes later calls start at backoff, so that retries do not multiply the datagrams to a silent server (RFC 6298, section 5).
func (t *PeerTable) recordTimeout(address netip.AddrPort, backoff time.Duration) {
	t.updateEntry(address, func(entry *peerEntry, _ time.Duration) { entry.backoff = max(entry.backoff, backoff) })
}

func (t *PeerTable) recordOverload(address netip.AddrPort, retryAfter time.Duration) {
	t.updateEntry(address, func(entry *peerEntry, now time.Duration) { entry.retryAt = now + retryAfter })
}

func (t *PeerTable) getPath(address netip.AddrPort) path {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch entry, found := t.entries.getValue(address); {
	case !found:
		return path{roundTrip: t.overall}
	case entry.hasToken(time.Since(t.origin)):
		return path{entry.roundTrip, entry.token, entry.backoff}
	default:
		return path{roundTrip: t.overall, backoff: entry.backoff}
	}
}

func (t *PeerTable) updateEntry(address netip.AddrPort, update func(entry *peerEntry, now time.Duration)) {
	now := time.Since(t.origin)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now-t.rotatedAt >= peerRetention {
		t.entries.rotateGenerations()
		t.rotatedAt = now
	}
	entry, found := t.entries.getValue(address)
	if !found {
		entry = new(peerEntry)
		t.entries.setValue(address, entry, 1)
	}
	update(entry, now)
}

// addSample requires t.mutex.
func (t *PeerTable) addSample(entry *peerEntry, sample time.Duration) {
	if t.paths.PeerCount == 0 {
		close(t.firstReply)
	}
	t.paths.addSample(sample, entry.roundTrip.smoothed == 0 && (!entry.reputation.IsPreselected || t.paths.PeerCount == 0))
	entry.roundTrip.addSample(sample)
	// The cap limits how far one slow server can delay retransmissions to the others.
	t.overall.addSample(min(sample, t.overall.getRetransmissionTimeout()))
}

func (t *PeerTable) convertOffset(offset time.Duration) time.Time {
	if offset == 0 {
		return time.Time{}
	}
	return t.origin.Add(offset)
}
