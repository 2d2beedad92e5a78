package authority

import (
	"context"
	"crypto/rand"
	"maps"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	probeTimeout            = 3 * time.Second
	maxConcurrentProbeCount = 4096
	maxQueuedProbeCount     = 1 << 15
	// A failed probe is repeated after minProbeDelay, doubling up to maxProbeDelay. A successful one
	// is repeated after maxProbeDelay. Probes follow check-ins, so a departed peer receives none.
	minProbeDelay = time.Second
	maxProbeDelay = 10 * time.Minute
	// These limit a key's changes of address, so that it cannot fill the probe queue by alternating between ports.
	addressChangeInterval = time.Minute
	addressChangeBurst    = 6
)

// presence is what the authority knows of one peer that offers a seat.
type presence struct {
	key         record.PublicKey // immutable
	address     netip.AddrPort   // immutable
	isReachable bool
	seenAt      time.Time
	nextProbeAt time.Time
	backoff     request.Backoff

	roundTrips         roundTripSamples
	sampleRequestCount uint8
}

// presenceTable decides the authority's presence votes. A peer is present while it checks in and
// answers probes. Probes come from a socket that the peer never contacted, so a NAT drops them.
type presenceTable struct {
	genesis              *epoch.Genesis
	probeClient          *rpc.Client
	probeQueue           chan *presence
	sampleQueue          chan *presence
	absenceTimeout       time.Duration
	addressChangeLimiter *limit.Keyed[record.PublicKey]
	// noticeCalls end when the endpoint of probeClient closes.
	noticeCalls errgroup.Group

	mutex        sync.Mutex
	peers        map[record.PublicKey]*presence
	outdatedKeys map[record.PublicKey]bool // the committed vote can differ from peers
	nextSweepAt  time.Time
}

func newPresenceTable(genesis *epoch.Genesis, probeClient *rpc.Client) *presenceTable {
	t := &presenceTable{
		genesis:              genesis,
		probeClient:          probeClient,
		probeQueue:           make(chan *presence, maxQueuedProbeCount),
		sampleQueue:          make(chan *presence, maxQueuedProbeCount),
		absenceTimeout:       genesis.Parameters.GetAbsenceTimeout(),
		addressChangeLimiter: limit.NewKeyed[record.PublicKey](1/addressChangeInterval.Seconds(), addressChangeBurst, maxQueuedProbeCount),
		peers:                make(map[record.PublicKey]*presence),
		outdatedKeys:         make(map[record.PublicKey]bool),
	}
	t.noticeCalls.SetLimit(maxConcurrentProbeCount)
	return t
}

// recordCheckIn notes that key offers a seat at address. committedVote is the authority's vote in the ledger.
func (t *presenceTable) recordCheckIn(key record.PublicKey, address, committedVote netip.AddrPort, now time.Time) {
	if !t.genesis.Parameters.IsDialable(address) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[key]
	if p == nil && len(t.peers) >= ledger.MaxMemberCount {
		return
	}
	hasMoved := p != nil && p.address != address
	if hasMoved && !t.addressChangeLimiter.Allow(key, 1) {
		return
	}
	if p == nil || hasMoved {
		p = &presence{key: key, address: address, isReachable: address == committedVote}
		p.backoff = request.Backoff{Initial: minProbeDelay, Max: maxProbeDelay}
		t.peers[key] = p
	}
	if now.Before(p.nextProbeAt) {
		t.queueSample(p, now)
	}
	p.seenAt = now
	if t.getVote(key).Address != committedVote {
		t.outdatedKeys[key] = true
	}
	if now.After(p.nextProbeAt) {
		select {
		case t.probeQueue <- p:
			p.nextProbeAt = now.Add(maxProbeDelay)
		default: // the next check-in tries again
		}
	}
}

// sendProbeNotice lets the peer at address find out whether it is reachable. A busy peer drops a single datagram from
// an unknown address, so this is a call. While too many wait for unreachable peers, it is a single datagram.
func (t *presenceTable) sendProbeNotice(address netip.AddrPort, nonce uint64) {
	if !t.genesis.Parameters.IsDialable(address) {
		return
	}
	notice := &message.ProbeNotice{Nonce: nonce}
	isStarted := t.noticeCalls.TryGo(func() error {
		ctx, cancel := withProbeOptions(context.Background())
		defer cancel()
		_, _ = rpc.NotifyProbe.Call(ctx, t.probeClient, address, notice) // Only the peer needs the outcome.
		return nil
	})
	if !isStarted {
		rpc.NotifyProbe.Send(t.probeClient, notice, address)
	}
}

// offersSeat reports whether key has checked in with a seat offer within the absence timeout, reachable or not.
func (t *presenceTable) offersSeat(key record.PublicKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[key] != nil
}

// getVote requires t.mutex.
func (t *presenceTable) getVote(key record.PublicKey) rules.PresenceVote {
	if p := t.peers[key]; p != nil && p.isReachable {
		return rules.PresenceVote{Key: key, Address: p.address, RoundTrip: p.roundTrips.getRoundTrip()}
	}
	return rules.PresenceVote{Key: key}
}

// sendProbes probes the queued peers until ctx ends.
func (t *presenceTable) sendProbes(ctx context.Context) {
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbeCount)
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case p := <-t.probeQueue:
			probes.Go(func() error {
				isAnswered := t.probePeer(ctx, p)
				if t.recordProbe(p, isAnswered); isAnswered {
					t.sampleRoundTrip(ctx, p)
				}
				return nil
			})
		case p := <-t.sampleQueue:
			probes.Go(func() error {
				t.sampleRoundTrip(ctx, p)
				return nil
			})
		}
	}
	_ = probes.Wait() // no probe returns an error
}

func withProbeOptions(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true}), probeTimeout)
}

func (t *presenceTable) probePeer(ctx context.Context, p *presence) (isAnswered bool) {
	ctx, cancel := withProbeOptions(ctx)
	defer cancel()
	var request message.ProbeRequest
	_, _ = rand.Read(request.Nonce[:]) // never fails
	sentAt := time.Now()
	response, err := rpc.Probe.Call(ctx, t.probeClient, p.address, &request)
	if err == nil {
		t.recordRoundTrip(p, time.Since(sentAt))
	}
	return err == nil && p.key.VerifySignature(request.ComputeDigest(t.genesis.NetworkID()), response.Signature)
}

func (t *presenceTable) recordProbe(p *presence, isAnswered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.isReachable != isAnswered {
		p.isReachable, t.outdatedKeys[p.key] = isAnswered, true
	}
	if isAnswered {
		p.backoff.Reset()
	} else {
		p.nextProbeAt = time.Now().Add(p.backoff.NextDelay())
	}
}

// takeVotes removes one batch of votes that differ from those of the authority at index in l.
// If the batch is lost, the next check-in or sweep finds the difference again.
func (t *presenceTable) takeVotes(l *ledger.Ledger, index int, now time.Time) (votes []rules.PresenceVote) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if overdue := now.Sub(t.nextSweepAt); overdue > t.absenceTimeout/4 {
		// The authority itself was stopped or paused. Its votes stand until peers could check in.
		t.nextSweepAt = now.Add(t.absenceTimeout)
	} else if overdue > 0 {
		t.removeAbsentPeers(l, index, now)
	}
	for key := range t.outdatedKeys {
		switch vote := t.getVote(key); {
		case len(votes) == rules.MaxPresenceVoteCount:
			return votes
		case vote.Address == l.GetPresenceVote(index, key) && (!vote.Address.IsValid() || !t.peers[key].hasOutdatedRoundTrip(l, index)):
			delete(t.outdatedKeys, key)
		case l.IsApplicableVote(vote): // otherwise the vote waits for the peer's admission
			votes = append(votes, vote)
			delete(t.outdatedKeys, key)
		}
	}
	return votes
}

// removeAbsentPeers requires t.mutex.
func (t *presenceTable) removeAbsentPeers(l *ledger.Ledger, index int, now time.Time) {
	t.nextSweepAt = now.Add(t.absenceTimeout / sweepsPerTimeout)
	maps.DeleteFunc(t.peers, func(_ record.PublicKey, p *presence) bool { return now.Sub(p.seenAt) > t.absenceTimeout })
	for key := range l.IterateReachableKeys(index) {
		if p := t.peers[key]; p == nil || p.hasOutdatedRoundTrip(l, index) {
			t.outdatedKeys[key] = true
		}
	}
}
