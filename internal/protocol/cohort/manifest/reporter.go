package manifest

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// Several coordinators of a shard's cohort report to each root coordinator, and the next slot has other senders. With 20%
// liars, all withhold a report with probability 0.2^senderCount, so that 13% or 0.5% of the manifests of 86 cohorts lack one.
const version3SenderCount, version4SenderCount = 4, 6

// repeatSlotCount slots separate the copies of a stale report, which the root cohort can have missed or lost in a restart.
const repeatSlotCount = 4

// route leads from one of a cohort's leaf shards to a root cohort of its topic.
type route struct {
	leaf epoch.ShardID
	root epoch.CohortID
	// opensAt is shortly before the root cohort activates, so that its first manifest is complete.
	opensAt int64
	sent    *snapshot.IndexProof
	sentAt  int64
}

// Reporter sends the shards of one coordinator's cohort to the root cohorts of their topics.
type Reporter struct {
	seat   local.Seat
	routes []route
	// leaves holds the cohort's leaves of split topics.
	leaves []epoch.ShardID
	// headers are those from which routes was derived.
	headers []*epoch.Header
}

// NewReporter returns the reporter of seat, which must be a coordinator.
func NewReporter(seat local.Seat) *Reporter {
	r, layout := &Reporter{seat: seat}, &seat.Header.Layout
	for _, topic := range layout.ListSplitTopics() {
		r.leaves = append(r.leaves, slices.DeleteFunc(layout.ListLeaves(topic), func(leaf epoch.ShardID) bool { return layout.FindCohort(leaf) != seat.ID.Index })...)
	}
	return r
}

// SendReports sends each proof that is better than the last one of its shard, and repeats a stale one for one longest
// lease. getProof returns nil for a shard that has no readable certificate. The next repetition is due at deadline.
func (r *Reporter) SendReports(getProof func(shard epoch.ShardID, now int64) *snapshot.IndexProof) (deadline int64) {
	peer, parameters := r.seat.Peer, r.seat.Parameters
	if headers := peer.ListCurrentHeaders(); !slices.Equal(headers, r.headers) {
		r.headers = headers
		r.routes = r.listRoutes()
	}
	deadline = local.NoDeadline
	for i := range r.routes {
		route := &r.routes[i]
		root := peer.Directory.FindCohort(route.root)
		if root == nil {
			continue
		}
		if peer.Now < route.opensAt {
			deadline = min(deadline, route.opensAt)
			continue
		}
		proof := getProof(route.leaf, peer.Now)
		if proof == nil {
			continue
		}
		rotatedAt := proof.Certificate.Checkpoint.Timestamp
		isImproved := route.sent == nil || proof.CompareQuality(route.sent, peer.Now, parameters.DefaultLease) > 0
		if !isImproved {
			rotatedAt = peer.Now // Other senders reach each recipient than the last time.
		}
		if isImproved || peer.Now >= r.computeRepeatTime(route) {
			route.sent, route.sentAt = proof, peer.Now
			request := &message.HostRequest{Report: &message.ShardReport{Recipient: route.root, Proof: *proof}}
			peer.Send(root, r.selectRecipients(root, rotatedAt), request)
		}
		deadline = min(deadline, r.computeRepeatTime(route))
	}
	return deadline
}

// computeRepeatTime returns when route.sent is due again, or local.NoDeadline if all of its leases have ended by then.
func (r *Reporter) computeRepeatTime(route *route) int64 {
	timestamp, parameters := route.sent.Certificate.Checkpoint.Timestamp, r.seat.Parameters
	repeatAt := max(route.sentAt, timestamp+epoch.MaxSnapshotAge) + repeatSlotCount*parameters.RoundInterval
	if repeatAt > timestamp+parameters.MaxLease {
		return local.NoDeadline
	}
	return repeatAt
}

func (r *Reporter) listRoutes() (routes []route) {
	for _, header := range r.headers {
		for _, leaf := range r.leaves {
			rootShard := epoch.GetRootShard(leaf.Topic)
			root := header.FindOwner(rootShard)
			added := route{leaf: leaf, root: root, opensAt: header.Cohorts[root.Index].ActivatesAt - epoch.MaxSnapshotAge}
			if header.Layout.IsSplit(rootShard) && !slices.Contains(routes, added) {
				routes = append(routes, added)
			}
		}
	}
	return routes
}

func (r *Reporter) selectRecipients(root *epoch.Cohort, timestamp int64) (seats []int) {
	coordinatorCount, senderCount := local.CountCoordinators(r.seat.Cohort), version3SenderCount
	if r.seat.Header.HasVersion4() {
		senderCount = version4SenderCount
	}
	rotation := int(timestamp / r.seat.Parameters.RoundInterval % epoch.CoordinatorCount)
	for seat := range local.CountCoordinators(root) {
		if (seat+r.seat.SeatIndex+senderCount*rotation)%coordinatorCount < senderCount {
			seats = append(seats, seat)
		}
	}
	return seats
}
