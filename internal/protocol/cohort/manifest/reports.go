package manifest

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// ErrUnverifiable reports a shard whose header or descriptor is still being fetched, or whose cohort
// a header unknown to the sender has ended, or whose timestamp is in the future. The sender can be honest.
var ErrUnverifiable = errors.New("report cannot be verified")

// reportPool holds the best verified proof of each leaf shard of a root cohort's topics.
type reportPool struct {
	peer *local.Peer
	// header created the root cohort.
	header     *epoch.Header
	topics     []record.TopicID
	parameters *epoch.Parameters
	best       map[epoch.ShardID]*snapshot.IndexProof
	// widths holds the total width of the elements of best, by timestamp.
	widths map[int64]int
}

func newReportPool(seat local.Seat) *reportPool {
	return &reportPool{
		peer: seat.Peer, header: seat.Header, topics: listTopics(seat), parameters: seat.Parameters,
		best: map[epoch.ShardID]*snapshot.IndexProof{}, widths: map[int64]int{},
	}
}

func (p *reportPool) addReport(report *snapshot.IndexProof) error {
	if !p.isImprovement(report) {
		return nil
	}
	claims, err := p.buildClaims(*report)
	if err == nil {
		err = certificate.Verify(claims...)
	}
	if err == nil {
		p.keepReport(*report)
	}
	return err
}

// keepReport replaces the report of the same shard.
func (p *reportPool) keepReport(report snapshot.IndexProof) {
	shard := report.Summary.Shard
	p.removeReport(shard)
	p.best[shard] = &report
	p.widths[report.Certificate.Checkpoint.Timestamp] += computeWidth(shard)
}

func (p *reportPool) removeReport(shard epoch.ShardID) {
	if held := p.best[shard]; held != nil {
		delete(p.best, shard)
		timestamp := held.Certificate.Checkpoint.Timestamp
		if p.widths[timestamp] -= computeWidth(shard); p.widths[timestamp] == 0 {
			delete(p.widths, timestamp)
		}
	}
}

func computeWidth(shard epoch.ShardID) int { return snapshot.RootWidth >> (2 * shard.Prefix.Depth()) }

func (p *reportPool) isImprovement(report *snapshot.IndexProof) bool {
	held, isHeld := p.best[report.Summary.Shard]
	return report.Summary.Shard.Prefix.IsValid() && p.isRetainable(report) && (!isHeld || report.CompareQuality(held, p.peer.Now, p.parameters.DefaultLease) > 0)
}

// isRetainable reports whether report can hold a live lease, and is not from the future, where it would outrank all later reports.
func (p *reportPool) isRetainable(report *snapshot.IndexProof) bool {
	return p.peer.Now-report.Certificate.Checkpoint.Timestamp <= p.parameters.MaxLease && !report.IsFromFuture(p.peer.Now)
}

// verifyReports checks that each report proves a leaf shard of one of p.topics, and keeps the improvements.
func (p *reportPool) verifyReports(reports []snapshot.IndexProof) error {
	var claims []certificate.Claim
	isClaimed := map[merkle.Hash]bool{}
	var errs []error
	for i := range reports {
		reportClaims, err := p.buildClaims(reports[i]) // continues after an error, to request every missing descriptor
		if digest := reports[i].Certificate.ComputeDigest(); err == nil && !isClaimed[digest] {
			isClaimed[digest] = true
			claims = append(claims, reportClaims...)
		}
		errs = append(errs, err)
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	if err := certificate.Verify(claims...); err != nil {
		return err
	}
	for i := range reports {
		if p.isImprovement(&reports[i]) {
			p.keepReport(reports[i])
		}
	}
	return nil
}

func (p *reportPool) checkScope(report *snapshot.IndexProof) error {
	if shard := report.Summary.Shard; !shard.Prefix.IsValid() || len(report.Summary.Manifest) > 0 || !slices.Contains(p.topics, shard.Topic) {
		return fmt.Errorf("%w: topic=%x, prefix=%d is no leaf shard of this root cohort", snapshot.ErrInvalid, shard.Topic[:4], shard.Prefix)
	}
	return nil
}

// buildClaims checks reports, which must share one certificate, and returns the signature checks that remain.
func (p *reportPool) buildClaims(reports ...snapshot.IndexProof) ([]certificate.Claim, error) {
	for i := range reports {
		if err := p.checkScope(&reports[i]); err != nil {
			return nil, err
		}
	}
	report := &reports[0]
	checkpoint := &report.Certificate.Checkpoint
	if report.IsFromFuture(p.peer.Now) {
		return nil, fmt.Errorf("%w: timestamp=%d is ahead of now=%d", ErrUnverifiable, checkpoint.Timestamp, p.peer.Now)
	}
	header := p.peer.Directory.FindHeader(checkpoint.Cohort.Generation)
	if header == nil || !p.wasInService(checkpoint) {
		return nil, fmt.Errorf("%w: cohort=%s is unknown or had ended at timestamp=%d", ErrUnverifiable, checkpoint.Cohort, checkpoint.Timestamp)
	}
	cohort := p.peer.Directory.FindCohort(checkpoint.Cohort)
	if cohort == nil {
		return nil, fmt.Errorf("%w: no descriptor of cohort=%s", ErrUnverifiable, checkpoint.Cohort)
	}
	for i := range reports {
		if err := reports[i].VerifyPath(header, reports[i].Summary.Shard); err != nil {
			return nil, err
		}
	}
	return report.Certificate.BuildClaims(header, cohort)
}

// wasInService reports whether checkpoint's cohort owned its shards at the checkpoint's timestamp or,
// for a seal, shortly before. The keys of an ended cohort must not vouch for the present.
func (p *reportPool) wasInService(checkpoint *snapshot.Checkpoint) bool {
	const readableSealSlotCount = 3
	since := checkpoint.Timestamp
	if checkpoint.IsSealed() {
		since -= readableSealSlotCount * p.parameters.RoundInterval
	}
	directory := p.peer.Directory
	for header := directory.GetLatestHeader(); header != nil; header = p.findPreviousHeader(header, checkpoint.Cohort) {
		if isListed := header.HasCohort(checkpoint.Cohort); isListed || header.ActivatesAt <= since {
			return isListed
		}
	}
	return false
}

// findPreviousHeader returns the predecessor of header. If that is missing, it also requests some earlier ones that
// can list cohort, because a new member would otherwise get only one per proposal that has an old report.
func (p *reportPool) findPreviousHeader(header *epoch.Header, cohort epoch.CohortID) *epoch.Header {
	const maxRequestCount = 8
	previous := p.peer.Directory.FindHeader(header.Generation - 1)
	for distance := uint64(2); previous == nil && distance <= maxRequestCount && header.Generation > cohort.Generation+distance; distance++ {
		p.peer.Directory.FindHeader(header.Generation - distance)
	}
	return previous
}

// selectReports returns the best cover of every topic.
func (p *reportPool) selectReports() []snapshot.IndexProof {
	tree := make(reportTree, 2*len(p.best))
	for shard, report := range p.best {
		// A late header can end a cohort before its last report, which would then fail every proposal for one longest lease.
		if checkpoint := &report.Certificate.Checkpoint; !p.isRetainable(report) {
			p.removeReport(shard)
		} else if p.peer.Now-checkpoint.Timestamp <= epoch.MaxSnapshotAge || p.wasInService(checkpoint) {
			tree.addReport(report)
		}
	}
	selected := make([]snapshot.IndexProof, 0, len(p.best))
	for _, topic := range p.topics {
		selected = tree.appendCover(selected, epoch.GetRootShard(topic), p.peer.Now, p.parameters.DefaultLease)
	}
	return selected
}

// hasAllReports reports whether every position of every topic has a report dated timestamp or later.
func (p *reportPool) hasAllReports(timestamp int64) bool {
	return p.measureWidth(timestamp) >= snapshot.RootWidth*len(p.topics)
}

// measureWidth returns the total width of the reports dated since or later. Overlapping layouts count twice,
// which only costs freshness.
func (p *reportPool) measureWidth(since int64) (width int) {
	for timestamp, added := range p.widths {
		if timestamp >= since {
			width += added
		}
	}
	return width
}

// prefetchDescriptors requests the descriptors of the cohorts that report under header.
func (p *reportPool) prefetchDescriptors(header *epoch.Header) {
	for _, topic := range p.topics {
		for _, leaf := range header.Layout.ListLeaves(topic) {
			p.peer.Directory.FindCohort(header.FindOwner(leaf))
		}
	}
}
