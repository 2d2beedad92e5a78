package cohort

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// reportPool holds the shard certificates from which a root cohort builds its manifests.
type reportPool struct {
	topics []record.TopicID
	best   map[epoch.ShardID]snapshot.IndexProof
}

func newReportPool(scope snapshot.Scope) reportPool {
	return reportPool{scope.ListManifestTopics(), map[epoch.ShardID]snapshot.IndexProof{}}
}

// buildManifest returns the best cover of shard by reports. Any cover by fresh certified shards is
// a correct snapshot, whichever layout they come from, so the previous generation's reports bridge
// a handover. Positions without a report get an incomplete entry.
func buildManifest(layout *epoch.Layout, shard epoch.ShardID, reports []snapshot.IndexProof, timestamp int64) []snapshot.ManifestEntry {
	whole := []snapshot.ManifestEntry{{Prefix: shard.Prefix, Incomplete: true}}
	hasDeeperReport := false
	for i := range reports {
		switch reported := reports[i].Summary.Shard; {
		case reported == shard:
			whole = reports[i].ListEntries()
		case reported.Prefix > shard.Prefix && reported.Topic == shard.Topic && reported.Prefix.Overlaps(shard.Prefix):
			hasDeeperReport = true
		}
	}
	isSplit := layout.IsSplit(shard)
	if !isSplit && !hasDeeperReport {
		return whole
	}
	var parts []snapshot.ManifestEntry
	for _, child := range shard.Prefix.Children() {
		parts = append(parts, buildManifest(layout, epoch.ShardID{Topic: shard.Topic, Prefix: child}, reports, timestamp)...)
	}
	wholeQuality, partsQuality := snapshot.RateEntries(whole, timestamp), snapshot.RateEntries(parts, timestamp)
	if partsQuality.IsBetterThan(wholeQuality) || partsQuality == wholeQuality && isSplit {
		return parts
	}
	return whole
}

// listReports returns the fresh reports in shard order.
func (s *Seat) listReports() []snapshot.IndexProof {
	s.pruneReports()
	return slices.SortedFunc(maps.Values(s.reports.best), func(a, b snapshot.IndexProof) int {
		return a.Summary.Shard.Compare(b.Summary.Shard)
	})
}

// rateManifests returns the quality of the manifest that the seat could build now for each topic.
func (s *Seat) rateManifests() (qualities []snapshot.Quality) {
	reports := s.listReports()
	for _, topic := range s.reports.topics {
		qualities = append(qualities, snapshot.RateEntries(buildManifest(s.layout(), epoch.GetRootShard(topic), reports, s.now), s.now))
	}
	return qualities
}

func (s *Seat) handleReport(report *snapshot.IndexProof) error {
	if s.durable.Sealed || !s.isProposer(s.config.SeatIndex) {
		return nil
	}
	if held, isHeld := s.reports.best[report.Summary.Shard]; isHeld && report.CompareQuality(&held, s.now) <= 0 {
		return nil
	}
	isVerified, err := s.verifyReports([]snapshot.IndexProof{*report})
	if isVerified {
		s.reports.best[report.Summary.Shard] = *report
	}
	return err
}

// verifyReports checks that each report proves a leaf shard of one of the seat's split topics.
// It returns false without an error while a header or descriptor is unavailable.
func (s *Seat) verifyReports(reports []snapshot.IndexProof) (bool, error) {
	const maxReportsPerTopic = 2 << (2 * epoch.MaxDepth)
	if len(reports) > maxReportsPerTopic*len(s.reports.topics) {
		return false, fmt.Errorf("%w: reportCount=%d, topicCount=%d", snapshot.ErrInvalid, len(reports), len(s.reports.topics))
	}
	var claims []certificate.Claim
	isClaimed := map[merkle.Hash]bool{}
	isAvailable := true
	for i := range reports {
		report := &reports[i]
		checkpoint := &report.Certificate.Checkpoint
		if err := s.checkReportScope(report); err != nil {
			return false, err
		}
		header, cohort := s.config.Directory.FindHeader(checkpoint.Cohort.Generation), s.config.Directory.FindCohort(checkpoint.Cohort)
		if header == nil || cohort == nil {
			isAvailable = false
			continue
		}
		claim, err := report.Certificate.BuildClaim(header, cohort)
		if err == nil {
			err = report.VerifyPath(header, report.Summary.Shard)
		}
		if err != nil {
			return false, err
		}
		if digest := report.Certificate.ComputeDigest(); !isClaimed[digest] {
			claims, isClaimed[digest] = append(claims, claim), true
		}
	}
	if err := certificate.Verify(claims...); err != nil {
		return false, err
	}
	return isAvailable, nil
}

func (s *Seat) checkReportScope(report *snapshot.IndexProof) error {
	shard, generation := report.Summary.Shard, report.Certificate.Checkpoint.Cohort.Generation
	if !shard.Prefix.IsValid() || len(report.Summary.Manifest) > 0 || !slices.Contains(s.reports.topics, shard.Topic) ||
		generation != s.id.Generation && generation+1 != s.id.Generation {
		return fmt.Errorf("%w: cohort=%s takes no report of shard=%s from generation=%d", snapshot.ErrInvalid, s.id, shard, generation)
	}
	return nil
}

func (s *Seat) pruneReports() {
	maps.DeleteFunc(s.reports.best, func(_ epoch.ShardID, report snapshot.IndexProof) bool {
		return s.now-report.Certificate.Checkpoint.Timestamp > epoch.MaxSnapshotAge
	})
}

// prefetchDescriptors requests the descriptors that the first reports of the generation need.
func (s *Seat) prefetchDescriptors() {
	for _, header := range []*epoch.Header{s.config.Header, s.config.Directory.FindHeader(s.id.Generation - 1)} {
		if header == nil {
			continue
		}
		for _, topic := range s.reports.topics {
			for _, leaf := range header.Layout.ListLeaves(topic) {
				s.config.Directory.FindCohort(epoch.CohortID{Generation: header.Generation, Index: header.Layout.FindCohort(leaf)})
			}
		}
	}
	if s.isProposer(s.config.SeatIndex) {
		for _, topic := range s.layout().ListSplitTopics() {
			s.config.Directory.FindCohort(findRootCohort(s.config.Header, topic))
		}
	}
}

func findRootCohort(header *epoch.Header, topic record.TopicID) epoch.CohortID {
	return epoch.CohortID{Generation: header.Generation, Index: header.Layout.FindCohort(epoch.GetRootShard(topic))}
}

// sendReports proves the seat's shards of split topics to their root cohorts, in this generation
// and, shortly before a handover, in the next.
func (s *Seat) sendReports(certified *certifiedState, decision *message.Decision) {
	if !s.isProposer(s.config.SeatIndex) {
		return
	}
	headers := []*epoch.Header{s.config.Header}
	if next := s.successor.header; next != nil && next.Generation == s.id.Generation+1 && next.ActivatesAt-s.now < epoch.MaxSnapshotAge {
		headers = append(headers, next)
	}
	for _, header := range headers {
		for _, topic := range header.Layout.ListSplitTopics() {
			for _, leaf := range s.layout().ListLeaves(topic) {
				if s.isOwnLeaf(leaf) {
					s.sendReport(findRootCohort(header, topic), certified.prove(leaf), decision)
				}
			}
		}
	}
}

func (s *Seat) sendReport(rootID epoch.CohortID, report *snapshot.IndexProof, decision *message.Decision) {
	if root := s.config.Directory.FindCohort(rootID); root != nil {
		seats := selectSeats(root, func(seat int) bool { return seat < epoch.ProposerCount && s.forwardsTo(seat, decision) })
		s.send(root, seats, &message.SeatRequest{Cohort: rootID, Report: report})
	}
}
