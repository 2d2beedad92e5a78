package authority

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// headerReportInterval is the time between two reports of the latest header to another authority.
	headerReportInterval = time.Second
	// headerReportAllowance is the time in which a peer that is asked for its latest header supplies it.
	headerReportAllowance = 3 * time.Second
)

// historyGuard keeps an authority from signing headers on a ledger that was restored from a backup. The
// authority cannot tell a restore from a restart, so only others can show it. It is safe for concurrent use.
type historyGuard struct {
	// reportDelay is the time within which every running peer checks in and shows its latest header.
	reportDelay time.Duration
	startedAt   time.Time

	mutex sync.Mutex
	// confirmsAt is reportDelay after the start, or after the latest pause of the chain if that is earlier.
	confirmsAt time.Time
	// confirmingKeys holds roster peers that know no later header than the ledger. It is nil once they suffice.
	confirmingKeys map[record.PublicKey]bool
	// reported is the latest verified header that the ledger lacked, or nil.
	reported *epoch.SignedHeader
	// peers holds the latest serving peers that checked in during a restart.
	peers []netip.AddrPort
}

func newHistoryGuard(parameters *epoch.Parameters) *historyGuard {
	reportDelay, now := parameters.GetCheckInInterval()+headerReportAllowance, time.Now()
	return &historyGuard{reportDelay: reportDelay, startedAt: now, confirmsAt: now.Add(reportDelay), confirmingKeys: make(map[record.PublicKey]bool)}
}

// recordContinuity ends the wait if the chain has run for reportDelay, in which the peers could show the other
// authorities a later header. A rolling restart therefore delays no header.
func (g *historyGuard) recordContinuity(duration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if duration > g.reportDelay {
		g.confirmsAt = time.Time{}
	}
}

// recordCheckIn reports whether the peer with key, whose latest header has generation, must show that header.
func (g *historyGuard) recordCheckIn(l *ledger.Ledger, key record.PublicKey, generation uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if latest := l.GetLatestHeader(); generation > 0 && (latest == nil || generation > latest.Generation) {
		return g.reported == nil || generation > g.reported.Header.Generation
	}
	if g.confirmingKeys != nil && generation > 0 && l.GetAdmission(key).Reachable {
		g.confirmingKeys[key] = true
	}
	return false
}

// recordPeer remembers the address of a peer that offers seats, if the authority may need descriptors from it.
func (g *historyGuard) recordPeer(l *ledger.Ledger, address netip.AddrPort) {
	const maxPeerCount = 16
	if l.GetRestartTime() == 0 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !slices.Contains(g.peers, address) {
		g.peers = append(g.peers[max(len(g.peers)+1-maxPeerCount, 0):], address)
	}
}

func (g *historyGuard) listPeers() []netip.AddrPort {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return resolver.SampleAddresses(g.peers, len(g.peers))
}

// recordHeader keeps the verified header signed, unless the one that it holds matters more.
func (g *historyGuard) recordHeader(l *ledger.Ledger, signed *epoch.SignedHeader) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.reported == nil || signed.Header.Generation > g.reported.Header.Generation || l.LacksHeader(&signed.Header) && !l.LacksHeader(&g.reported.Header) {
		g.reported = signed
	}
}

func (g *historyGuard) getReported() *epoch.SignedHeader {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.reported
}

// findMissingHeader returns a header that l lacks, or nil. If the ledger cannot restart, the
// header counts only until every record that its cohorts can have saved has expired.
func (g *historyGuard) findMissingHeader(l *ledger.Ledger) *epoch.SignedHeader {
	reported := g.getReported()
	if reported == nil || !l.LacksHeader(&reported.Header) {
		return nil
	}
	if !l.CanRestart(&reported.Header) && l.Time() > reported.Header.ExpiresAt+l.Parameters().MaxLease {
		return nil
	}
	return reported
}

// isConfirmed reports whether the peers have had their chance to show a later header. A ledger without a
// header needs no delay, because its first roster consists of peers that have checked in.
func (g *historyGuard) isConfirmed(l *ledger.Ledger, now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if l.GetLatestHeader() == nil || 2*len(g.confirmingKeys) > l.RosterSize() || now.After(g.confirmsAt) {
		g.confirmingKeys = nil
	}
	return g.confirmingKeys == nil
}

// checkAuthorityChange returns ledger.ErrNotReady while l can be an old ledger. After a change of its authorities, it
// would take the network's headers for those of a superseded set.
func (g *historyGuard) checkAuthorityChange(l *ledger.Ledger, now time.Time) error {
	g.mutex.Lock()
	// A ledger without a header can be one that was restored from the keys, unless a quorum has just voted for a change.
	canBeRestored := l.GetLatestHeader() == nil && now.Before(g.confirmsAt) && !l.HasReplacementSince(g.startedAt.UnixMilli())
	g.mutex.Unlock()
	if canBeRestored || !g.isConfirmed(l, now) || g.findMissingHeader(l) != nil {
		return fmt.Errorf("%w: the peers must first confirm that the ledger is current, which takes up to one check-in interval", ledger.ErrNotReady)
	}
	return nil
}

// guardBatch removes from batch what contributes to a header, unless l is the latest history as far as
// the authority can tell. It adds a header that l lacks.
func (g *historyGuard) guardBatch(l *ledger.Ledger, batch *ledger.Batch, now time.Time) {
	missing := g.findMissingHeader(l)
	if missing != nil || !g.isConfirmed(l, now) {
		batch.SeedShares = nil
		// An honest signer has vouched for the draft, whose activation time is fixed.
		if missing != nil || l.GetDraftSignatureCount() < l.Authorities().WeakQuorumSize() {
			batch.HeaderSignature = nil
		}
	}
	if missing != nil && l.CanRestart(&missing.Header) {
		batch.Import = &ledger.History{Headers: []epoch.SignedHeader{*missing}}
	}
}

// findProblem returns "" unless l is known to have missed headers.
func (g *historyGuard) findProblem(l *ledger.Ledger) string {
	if restartsAt := l.GetRestartTime(); restartsAt != 0 {
		return fmt.Sprintf("the ledger was older than the network's headers, as after a restore from backups; new headers start at about %s",
			time.UnixMilli(restartsAt).UTC().Format(time.RFC3339))
	}
	if missing := g.findMissingHeader(l); missing != nil {
		return fmt.Sprintf("the ledger lacks the signed header with generation=%d; this authority signs no header until it has caught up, "+
			"or until the authorities restart the directory, for which all must run this release", missing.Header.Generation)
	}
	return ""
}

// handleReportHeader takes a header from anyone, because it proves itself.
func (a *Authority) handleReportHeader(_ context.Context, _ netip.AddrPort, signed *epoch.SignedHeader) (*rpc.Empty, error) {
	header, isNew := &signed.Header, false
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		isNew = l.LacksHeader(header) || l.GetRestartTime() != 0 && header.Generation > a.publisher.resolver.GetLatestGeneration()
	})
	if !isNew {
		return &rpc.Empty{}, nil
	}
	if _, err := a.config.Genesis.VerifyHeader(signed); err != nil {
		return nil, err
	}
	if err := a.engine.AdoptAppliedReplacements(header.Replacements); err != nil {
		return nil, err
	}
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		a.history.recordHeader(l, signed)
		a.publishReportedHeader(l)
	})
	return &rpc.Empty{}, nil
}

// publishReportedHeader lets new peers find the running cohorts while l issues no header of its own.
func (a *Authority) publishReportedHeader(l *ledger.Ledger) {
	if reported := a.history.getReported(); reported != nil && (l.GetRestartTime() != 0 || a.engine.IsSuperseded(l)) {
		_, _ = a.publisher.resolver.AddHeader(reported) // fails if the ledger has published another history
	}
}

// fetchReportedCohorts obtains the descriptors of a header that publishReportedHeader serves, until ctx ends.
// Without them the authority could refer new peers only to the members in its backup.
func (a *Authority) fetchReportedCohorts(ctx context.Context) {
	published := a.publisher.resolver
	for request.Sleep(ctx, headerReportInterval) == nil {
		var isWaiting bool
		a.engine.ViewLedger(func(l *ledger.Ledger) { isWaiting = l.GetRestartTime() != 0 })
		header := published.GetLatestHeader()
		if !isWaiting || header == nil {
			continue
		}
		fetcher := resolver.New(resolver.Config{Genesis: a.config.Genesis, Now: time.Now, Client: a.publisher.client})
		for index := range header.Cohorts {
			if cohort, _ := published.GetCachedCohort(header, index); cohort != nil {
				continue
			}
			fetchContext, cancel := context.WithTimeout(ctx, headerReportAllowance)
			if _, err := fetcher.GetCohort(fetchContext, header, index, a.history.listPeers()...); err == nil {
				_, encoded := fetcher.GetCachedCohort(header, index)
				_, _ = published.AddDescriptor(header, index, encoded) // the fetcher has verified it
			}
			cancel()
		}
	}
}

// reportHeaders shows the latest header to the other authorities in random order, until ctx ends. One with
// an old ledger may not even know that this one exists.
func (a *Authority) reportHeaders(ctx context.Context) {
	for request.Sleep(ctx, headerReportInterval) == nil {
		var latest *epoch.SignedHeader
		var recipient epoch.Authority
		a.engine.ViewLedger(func(l *ledger.Ledger) {
			if headers, authorities := l.Headers(), l.Authorities(); len(headers) > 0 {
				latest, recipient = new(headers[len(headers)-1]), authorities[rand.N(len(authorities))]
			}
		})
		if latest != nil && recipient.Key != a.key {
			a.reportHeader(ctx, recipient.Address, latest)
		}
	}
}

// reportHeader sends signed unless the authority at address confirms that it has issued it. A later report repeats a failed one.
func (a *Authority) reportHeader(ctx context.Context, address netip.AddrPort, signed *epoch.SignedHeader) {
	if signed.Header.HasSections {
		callContext, cancel := context.WithTimeout(ctx, headerReportInterval)
		defer cancel()
		id := &message.HeaderID{Generation: signed.Header.Generation, Digest: signed.Header.ComputeDigest()}
		if hasHeader, err := rpc.HasHeader.Call(callContext, a.publisher.client, address, id); callContext.Err() != nil || err == nil && *hasHeader {
			return
		}
	}
	ctx, cancel := context.WithTimeout(ctx, headerReportInterval)
	defer cancel()
	_, _ = rpc.ReportHeader.Call(ctx, a.publisher.client, address, signed)
}

// handleHasHeader consults only the recent headers of the ledger. The resolver also holds reported ones.
func (a *Authority) handleHasHeader(_ context.Context, _ netip.AddrPort, id *message.HeaderID) (*bool, error) {
	return new(slices.ContainsFunc(a.publisher.getGenerations(), func(g *generation) bool {
		return g.signed.Header.Generation == id.Generation && g.digest == id.Digest
	})), nil
}
