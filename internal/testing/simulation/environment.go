package simulation

import (
	"net/netip"
	"reflect"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// attackEnvironment implements attack.Environment for one cohort.
type attackEnvironment struct {
	*coalition
	target *cohort
}

func (e *attackEnvironment) FindHeader(generation uint64) *epoch.Header {
	return e.directory.findHeader(generation)
}

func (e *attackEnvironment) FindCohort(id epoch.CohortID) *epoch.Cohort {
	return e.directory.cohorts[id].Cohort
}

func (e *attackEnvironment) Now() int64 { return e.now }

func (e *attackEnvironment) Schedule(delay int64, run func()) { e.schedule(delay, run) }

func (e *attackEnvironment) GetClockOffset(seat int) int64 { return e.target.nodes[seat].clockOffset }

func (e *attackEnvironment) SendEnvelope(sender int, recipients []netip.AddrPort, envelope *message.Envelope) {
	e.target.nodes[sender].sendEnvelope(recipients, envelope)
}

func (e *attackEnvironment) SendHostRequest(sender int, recipients []netip.AddrPort, request *message.HostRequest) {
	if request.Manifest.Decision != nil {
		e.recordEvent("liar: manifest certified", "cohort=%s timestamp=%d", e.target.id, request.Manifest.Timestamp-startTime)
	}
	e.target.nodes[sender].sendHostRequest(recipients, request)
}

func (e *attackEnvironment) SendWrite(_ int, recipients []netip.AddrPort, request *message.SubmitRequest) {
	e.schedule(1, func() {
		for _, recipient := range recipients {
			e.findNode(recipient).serveSubmit(request, func(*message.SubmitResponse) {})
		}
	})
}

// Fetch returns the first honest member's response that is not empty.
func (e *attackEnvironment) Fetch(request *message.FetchRequest) *message.FetchResponse {
	for _, n := range e.directory.cohorts[request.Cohort].nodes {
		if n.findSeat(request.Cohort) == nil {
			continue
		}
		response, err := n.process.host.HandleFetch(n.getLocalTime(), request)
		if err == nil && !reflect.ValueOf(*response).IsZero() {
			return response
		}
	}
	return &message.FetchResponse{}
}

func (e *attackEnvironment) DrawEntries(count int, issuedAt int64) (entries []snapshot.Entry) {
	for len(e.keys) > 0 && len(entries) < count {
		entries = append(entries, e.drawEntry(issuedAt-int64(len(entries))))
	}
	return entries
}
