package virtualnet

import (
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

// AnnounceBarrier publishes a barrier with one cohort of peerIndexes, which activates after lead.
func (n *Network) AnnounceBarrier(lead time.Duration, peerIndexes []int) {
	n.t.Helper()
	const skippedCount = 100
	header := n.newHeader(lead, epoch.Layout{CohortCount: 1})
	header.Generation += skippedCount
	header.MarkAsBarrier()
	n.authorities[0].descriptors = make([]*epoch.Descriptor, 1)
	n.createCohort(header, 0, peerIndexes)
	n.announceHeader(header)
}
