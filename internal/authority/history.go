package authority

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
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
	// confirmsAt is the time by which every running peer has checked in since the start.
	confirmsAt time.Time

	mutex sync.Mutex
	// confirmingKeys holds roster peers that know no later header than the ledger. It is nil once they suffice.
	confirmingKeys map[record.PublicKey]bool
	// reported is the latest verified header that the ledger lacked, or nil.
	reported *epoch.SignedHeader
}

func newHistoryGuard(parameters *epoch.Parameters) *historyGuard {
	return &historyGuard{
		confirmsAt:     time.Now().Add(parameters.GetCheckInInterval() + headerReportAllowance),
		confirmingKeys: make(map[record.PublicKey]bool),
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

// guardBatch removes from batch what contributes to a header, unless l is the latest history as far as
// the authority can tell. It adds a header that l lacks.
func (g *historyGuard) guardBatch(l *ledger.Ledger, batch *ledger.Batch, now time.Time) {
	missing := g.findMissingHeader(l)
	if missing != nil || !g.isConfirmed(l, now) {
		batch.SeedShares, batch.HeaderSignature = nil, nil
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
			callContext, cancel := context.WithTimeout(ctx, headerReportInterval)
			_, _ = rpc.ReportHeader.Call(callContext, a.publisher.client, recipient.Address, latest) // a later report repeats it
			cancel()
		}
	}
}
