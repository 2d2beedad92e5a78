package readnet

import (
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// ListCertifiedStates implements server.StateSource.
func (s seatSource) ListCertifiedStates(id epoch.CohortID) (states []snapshot.CertifiedState) {
	if !s.network.isMember(id, s.peerIndex) {
		return nil
	}
	s.network.historyMutex.Lock()
	history := s.network.history[id]
	s.network.historyMutex.Unlock()
	for _, certified := range slices.Backward(history) {
		if s.hasCertificate(certified) {
			states = append(states, snapshot.CertifiedState{Certificate: certified.getCertificate(), State: certified.state})
		}
	}
	return states
}

// ChangeLayout announces a header with layout that activates after leadTime. It replaces the cohorts whose shards change.
func (n *TopicNetwork) ChangeLayout(layout epoch.Layout, leadTime time.Duration) {
	header := *n.directory.GetLatestHeader()
	header.Generation++
	header.ActivatesAt, header.Cohorts = time.Now().Add(leadTime).UnixMilli(), slices.Clone(header.Cohorts)
	for _, index := range layout.ListChangedCohorts(&header.Layout) {
		header.Cohorts[index] = epoch.CohortInfo{}
	}
	header.Layout = layout
	n.announceHeader(&header)
}

// ChangeSharedDepth announces a header whose shared stripes have depth.
func (n *TopicNetwork) ChangeSharedDepth(depth uint8) {
	n.sharedDepth = depth
	n.ChangeLayout(n.GetLayout(), time.Second)
}

// GetLayout returns that of the latest header.
func (n *TopicNetwork) GetLayout() epoch.Layout { return n.directory.GetLatestHeader().Layout }

// SetStalled stops or resumes the certificates of all cohorts. The providers keep renewing.
func (n *TopicNetwork) SetStalled(isStalled bool) { n.isStalled.Store(isStalled) }

// IsCertified reports whether a cohort has recently certified checkpoint.
func (n *TopicNetwork) IsCertified(checkpoint *snapshot.Checkpoint) bool {
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	return slices.ContainsFunc(n.history[checkpoint.Cohort], func(c *certifiedState) bool {
		return c.timestamp == checkpoint.Timestamp && c.state.Root() == checkpoint.Root
	})
}
