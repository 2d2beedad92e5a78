package adversary

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

// isForProposer reports whether the recipient of c could take over as a backup coordinator.
func (l *Liar) isForProposer(c *seatCall) bool {
	cohort := l.findCohort(c.request.Cohort)
	return cohort != nil && cohort.isProposer(c.Remote)
}

// abortRound shows a proposal only to the backups, which then wait for a decision that never comes.
func (l *Liar) abortRound(c *seatCall) verdict {
	return dropIf(c.request.Decision != nil || c.request.Proposal != nil && !l.isForProposer(c))
}

// withholdDecision sends no report. It shows the certificates with an even timestamp only to the
// backups, so that they skip their turn, and the other certificates to nobody.
func (l *Liar) withholdDecision(c *seatCall) verdict {
	if decision := c.request.Decision; decision != nil {
		return dropIf(decision.Certificate.Checkpoint.Timestamp%2 == 1 || !l.isForProposer(c))
	}
	return dropIf(c.request.Report != nil)
}

// ignoreReport lets one report of a shard through per epoch.MaxSnapshotAge and a half. The honest
// peer then proposes valid manifests whose entries are old or missing.
func (l *Liar) ignoreReport(c *seatCall) verdict {
	if c.request.Report == nil {
		return unchanged
	}
	key := "report " + c.request.Report.Summary.Shard.String()
	_, isRecent := l.recordedFrames.loadOrStore(l.now(), key, nil, 3*epoch.MaxSnapshotAge/2)
	return dropIf(isRecent)
}

// distortReports returns the rules of a coordinator that claims distorted populations to its
// members, to root cohorts and to the directory.
func distortReports(distort countDistortion) []rule {
	return append(replaceProposals(scaleCounts(distort)),
		newRule(OutgoingRequest, rpc.Seat, func(_ *Liar, c *seatCall) verdict {
			if c.request.Report == nil {
				return unchanged
			}
			c.request.Report.Summary = distort.applyTo(c.request.Report.Summary)
			return altered
		}),
		newRule(OutgoingRequest, rpc.ReportShard, func(_ *Liar, c *call[snapshot.IndexProof, rpc.Empty]) verdict {
			c.request.Summary = distort.applyTo(c.request.Summary)
			return altered
		}))
}
