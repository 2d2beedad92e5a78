package manifest

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// senderCount coordinators of a shard's cohort report to each root coordinator. With 20% liars, all
// of them withhold a report with probability 0.2^4 = 0.16%, and the next slot has other senders.
const senderCount = 4

// route leads from one of a cohort's leaf shards to a root cohort of its topic.
type route struct {
	leaf epoch.ShardID
	root epoch.CohortID
	// opensAt is shortly before the root cohort activates, so that its first manifest is complete.
	opensAt int64
	sent    *snapshot.IndexProof
}

// Reporter sends the shards of one coordinator's cohort to the root cohorts of their topics.
type Reporter struct {
	seat   local.Seat
	routes []route
	// headers are those from which routes was derived.
	headers []*epoch.Header
}

// NewReporter returns the reporter of seat, which must be a coordinator.
func NewReporter(seat local.Seat) *Reporter { return &Reporter{seat: seat} }

// SendReports sends each proof that is better than the last one of its shard. getProof returns nil
// for a shard that has no readable certificate.
func (r *Reporter) SendReports(getProof func(shard epoch.ShardID, now int64) *snapshot.IndexProof) {
	peer := r.seat.Peer
	if headers := peer.ListCurrentHeaders(); !slices.Equal(headers, r.headers) {
		r.headers = headers
		r.routes = r.listRoutes()
	}
	for i := range r.routes {
		route := &r.routes[i]
		root := peer.Directory.FindCohort(route.root)
		if root == nil || peer.Now < route.opensAt {
			continue
		}
		if proof := getProof(route.leaf, peer.Now); proof != nil && (route.sent == nil || proof.CompareQuality(route.sent, peer.Now, r.seat.Parameters.DefaultLease) > 0) {
			route.sent = proof
			request := &message.HostRequest{Report: &message.ShardReport{Recipient: route.root, Proof: *proof}}
			peer.Send(root, r.selectRecipients(root, proof.Certificate.Checkpoint.Timestamp), request)
		}
	}
}

func (r *Reporter) listRoutes() (routes []route) {
	layout := &r.seat.Header.Layout
	for _, header := range r.headers {
		for _, topic := range header.Layout.ListSplitTopics() {
			root := header.FindOwner(epoch.GetRootShard(topic))
			for _, leaf := range layout.ListLeaves(topic) {
				added := route{leaf: leaf, root: root, opensAt: header.Cohorts[root.Index].ActivatesAt - epoch.MaxSnapshotAge}
				if layout.FindCohort(leaf) == r.seat.ID.Index && !slices.Contains(routes, added) {
					routes = append(routes, added)
				}
			}
		}
	}
	return routes
}

func (r *Reporter) selectRecipients(root *epoch.Cohort, timestamp int64) (seats []int) {
	coordinatorCount := local.CountCoordinators(r.seat.Cohort)
	rotation := int(timestamp / r.seat.Parameters.RoundInterval % epoch.CoordinatorCount)
	for seat := range local.CountCoordinators(root) {
		if (seat+r.seat.SeatIndex+senderCount*rotation)%coordinatorCount < senderCount {
			seats = append(seats, seat)
		}
	}
	return seats
}
