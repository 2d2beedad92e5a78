package authority

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	maxQueuedReportCount = 1024
	// A source whose report fails verification is ignored until its reportWindow ends, which bounds
	// the pairings spent on forgeries. After maxIgnoredSourceCount of them, so is every source without a seat.
	reportWindow          = time.Second
	maxIgnoredSourceCount = 256
)

// reportQueue holds verified load reports, at most one per shard.
type reportQueue struct {
	// verificationMutex makes concurrent copies of a report cost one verification.
	verificationMutex sync.Mutex
	isIgnored         map[netip.AddrPort]bool
	windowStartedAt   time.Time

	mutex   sync.Mutex
	reports map[epoch.ShardID]*snapshot.IndexProof
}

func newReportQueue() *reportQueue {
	return &reportQueue{isIgnored: make(map[netip.AddrPort]bool), reports: make(map[epoch.ShardID]*snapshot.IndexProof)}
}

func (a *Authority) handleReport(_ context.Context, from netip.AddrPort, report *snapshot.IndexProof) (_ *rpc.Empty, err error) {
	q := a.reports
	q.verificationMutex.Lock()
	defer q.verificationMutex.Unlock()
	if time.Since(q.windowStartedAt) > reportWindow {
		q.windowStartedAt = time.Now()
		clear(q.isIgnored)
	}
	if q.isIgnored[from] || len(q.isIgnored) >= maxIgnoredSourceCount && !a.publisher.hasSeat(from) {
		return nil, rpc.ErrOverloaded
	}
	a.engine.ViewLedger(func(l *ledger.Ledger) { err = q.addReport(l, report) })
	if err != nil {
		q.isIgnored[from] = true
	}
	return &rpc.Empty{}, err
}

func (q *reportQueue) addReport(l *ledger.Ledger, report *snapshot.IndexProof) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.reports) >= maxQueuedReportCount || q.reports[report.Summary.Shard] != nil || !l.IsInformativeReport(report) {
		return nil
	}
	if err := l.VerifyReport(report); err != nil {
		return err
	}
	q.reports[report.Summary.Shard] = report
	return nil
}

// listReports returns one batch of reports. A report stays queued until l reflects it.
func (q *reportQueue) listReports(l *ledger.Ledger) (reports []snapshot.IndexProof) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for shard, report := range q.reports {
		if !l.IsInformativeReport(report) {
			delete(q.reports, shard)
		} else if len(reports) < ledger.MaxReportCount {
			reports = append(reports, *report)
		}
	}
	return reports
}
