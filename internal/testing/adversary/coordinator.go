package adversary

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

type manifestCall = call[message.HostRequest, message.HostResponse]

// abortRound shows a request only to the other coordinators, which then wait for a certificate that never comes.
func abortRound(_ *Liar, c *seatCall) verdict {
	return dropIf(c.body.Certificate != nil || c.body.Request != nil && !c.isForCoordinator())
}

// withholdCertificate shows a certificate to half of the other coordinators, so that they skip their turn, and to nobody else.
func withholdCertificate(l *Liar, c *seatCall) verdict {
	return dropIf(c.body.Certificate != nil && (l.drawInt(2) == 0 || !c.isForCoordinator()))
}

func withholdReport(_ *Liar, c *manifestCall) verdict { return dropIf(c.request.Report != nil) }

// ignoreReport lets one report of a shard through per epoch.MaxSnapshotAge and a half. The honest
// peer then proposes valid manifests whose entries are old or missing.
func (l *Liar) ignoreReport(c *manifestCall) verdict {
	if c.request.Report == nil {
		return unchanged
	}
	key := "report " + c.request.Report.Proof.Summary.Shard.String()
	_, isRecent := l.recordedFrames.loadOrStore(l.now(), key, nil, 3*epoch.MaxSnapshotAge/2)
	return dropIf(isRecent)
}

// distortReports returns the rule of a coordinator that claims distorted populations to root cohorts.
func distortReports(distort countDistortion) rule {
	return newRule(OutgoingRequest, rpc.Manifest, func(_ *Liar, c *manifestCall) verdict {
		if c.request.Report == nil {
			return unchanged
		}
		proof := &c.request.Report.Proof
		proof.Summary = distort.applyTo(proof.Summary)
		return altered
	})
}
