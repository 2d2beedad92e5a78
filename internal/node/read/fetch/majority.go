package fetch

import (
	"context"
	"maps"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// If only a root cohort stalls, its shards' members drop the records of its manifests, and only replicas keep one version.
// A liar can have hidden a later one from them. So the version that most verified servers offer can replace the best one.

// maxOfferedCount bounds the servers whose versions a stall counts.
const maxOfferedCount = 64

// offeredVersions holds the latest version that each verified server has offered.
type offeredVersions map[netip.AddrPort]message.VersionID

func (v offeredVersions) countServers(version message.VersionID) (count int) {
	for _, offered := range v {
		if offered == version {
			count++
		}
	}
	return count
}

// majority is the manifest that most verified servers have offered in a stall of its root cohort. The zero value has none.
type majority struct {
	offered offeredVersions
	pin     *Pin
	// hasMissedRecords is set once a lookup has missed records of a manifest.
	hasMissedRecords bool
}

// hasStaleManifest reports whether proof is a manifest whose root cohort may have stalled at now.
func hasStaleManifest(proof *snapshot.IndexProof, now int64) bool {
	return len(proof.Summary.Manifest) > 0 && now-proof.Certificate.Checkpoint.Timestamp > epoch.MaxSnapshotAge
}

// needsMajority reports whether the servers of a wave must also offer manifests that are older than best.
func (s *pinSearch) needsMajority(best *Pin) bool {
	return !s.hasMajority && hasStaleManifest(best.Proof, s.client.Now())
}

// findMajority returns the majority of the ended search, whose result is best.
func (s *pinSearch) findMajority(ctx context.Context, best *Pin) majority {
	now := s.client.Now()
	if s.skipsSignatures || s.replies == nil || !s.replies.areServersVerified || !hasStaleManifest(best.Proof, now) {
		return majority{}
	}
	m := majority{offered: s.replies.listVersions(), pin: best}
	for index := range s.offers {
		o := &s.offers[index]
		if m.offered.countServers(message.ComputeVersionID(o.proof)) <= m.offered.countServers(m.pin.VersionID) || !hasStaleManifest(o.proof, now) || isTreeExpired(o.proof, now) {
			continue
		}
		if verified := s.verifyOffer(ctx, o); verified != nil {
			m.pin = new(*verified)
			m.pin.responders, m.pin.followsOutage = best.responders, best.followsOutage
		}
	}
	return m
}

// addSearch counts the majority of a later search.
func (m *majority) addSearch(later majority) {
	if len(later.offered) == 0 {
		return
	}
	if m.pin == nil || len(m.offered) >= maxOfferedCount {
		m.offered, m.pin = offeredVersions{}, later.pin
	}
	maps.Copy(m.offered, later.offered)
	if m.offered.countServers(later.pin.VersionID) >= m.offered.countServers(m.pin.VersionID) {
		m.pin = later.pin
	}
}

// selectPin returns best or m.pin. Liars are sometimes the majority of a search, so a much older
// or narrower manifest replaces only one whose records were missing.
func (m *majority) selectPin(best *Pin, now, defaultLease int64) *Pin {
	if m.pin == nil || !hasStaleManifest(best.Proof, now) || m.offered.countServers(m.pin.VersionID) <= m.offered.countServers(best.VersionID) {
		return best
	}
	certifiedAt := best.Proof.Certificate.Checkpoint.Timestamp
	loss := snapshot.ComputeRecency(best.Shards, certifiedAt, defaultLease) - snapshot.ComputeRecency(m.pin.Shards, certifiedAt, defaultLease)
	if loss > snapshot.RootWidth*epoch.MaxSnapshotAge && !m.hasMissedRecords {
		return best
	}
	return m.pin
}

// ReportUnavailable records that no server has supplied some drawn records of topic. It affects only later lookups.
func (c *Client) ReportUnavailable(topic record.TopicID) {
	c.stalls.mutex.Lock()
	defer c.stalls.mutex.Unlock()
	if s := c.stalls.stalls[topic]; s != nil {
		s.majority.hasMissedRecords = true
	}
}
