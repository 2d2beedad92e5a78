package fence

import (
	"maps"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	// callTimeout is also the shortest time between two requests for one witness's signature.
	callTimeout = 2_000
	// collectionRetention is how long a coordinator keeps signatures that nobody requests.
	collectionRetention = 2 * epoch.ExtensionInterval
)

// aggregator is the role of a witness cohort's coordinator. It has no timer: requests drive it.
type aggregator struct {
	peer        *local.Peer
	collections map[message.AggregateRequest]*collection
}

// collection holds one cohort's signatures of one statement.
type collection struct {
	cohort    *epoch.Cohort
	collector *certificate.Collector
	answered  certificate.Bitmap
	retryAt   int64
}

// serveAggregate returns the signatures collected so far, or nil, and asks the remaining witnesses.
func (a *aggregator) serveAggregate(request message.AggregateRequest) *certificate.Multisignature {
	c := a.openCollection(request)
	if c == nil {
		return nil
	}
	if a.peer.Now >= c.retryAt {
		c.retryAt = a.peer.Now + callTimeout
		query := &message.HostRequest{Witness: &request.Statement}
		a.peer.Call(c.cohort, local.ListOtherSeats(c.cohort, c.answered), query, callTimeout, c.addSignature)
	}
	if c.collector.Count() == 0 {
		return nil
	}
	aggregate, _ := c.collector.Aggregate()
	return &aggregate
}

// openCollection returns nil unless the statement is current and the peer coordinates the requested cohort.
func (a *aggregator) openCollection(request message.AggregateRequest) *collection {
	if !isCurrent(request.Statement, a.peer.Now) {
		return nil
	}
	if c := a.collections[request]; c != nil {
		return c
	}
	ids := listWitnessIDs(a.peer.Directory, request.Statement.Term)
	if request.CohortIndex < 0 || request.CohortIndex >= len(ids) {
		return nil
	}
	cohort := a.peer.Directory.FindCohort(ids[request.CohortIndex])
	if cohort == nil || !local.IsCoordinator(cohort, a.peer.FindSeat(cohort)) {
		return nil
	}
	maps.DeleteFunc(a.collections, func(_ message.AggregateRequest, c *collection) bool {
		return a.peer.Now > c.retryAt+collectionRetention
	})
	digest := request.Statement.ComputeDigest(a.peer.Network)
	c := &collection{cohort: cohort, collector: certificate.NewCollector(cohort.Keys, digest[:]), answered: certificate.NewBitmap(len(cohort.Members))}
	a.collections[request] = c
	return c
}

func (c *collection) addSignature(seat int, response *message.HostResponse) {
	if response.Signature != nil {
		c.answered.Add(seat)
		c.collector.Add(seat, *response.Signature)
	}
}
