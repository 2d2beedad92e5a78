package host

import (
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/protocol/cohort/manifest"
)

// requireSeat returns the seat in the cohort with id. A request for an unknown seat can be the first
// news of it, for example after a partition, so the host then checks the descriptor.
func (h *Host) requireSeat(id epoch.CohortID) (*hostedSeat, error) {
	if s := h.findSeat(id); s != nil {
		return s, nil
	}
	h.assignments.discover(id)
	return nil, fmt.Errorf("%w: cohort=%s", ErrNoSeat, id)
}

// HandleEnvelope processes a message from another seat. An error other than ErrNoSeat means that it is invalid.
func (h *Host) HandleEnvelope(now int64, envelope *message.Envelope) error {
	h.setTime(now)
	s, err := h.requireSeat(envelope.Cohort)
	if err != nil {
		return err
	}
	s.markDue()
	return s.core.HandleEnvelope(now, envelope)
}

// IsNeededBy reports whether a member that needs the answer to request has an address for which
// isSender holds. Members of the cohort need its batches, and those of its successors its state too.
func (h *Host) IsNeededBy(request *message.FetchRequest, isSender func(netip.AddrPort) bool) bool {
	var served local.Seat
	if s := h.findSeat(request.Cohort); s != nil {
		served = s.description
	} else if sealer := h.findSealer(request.Cohort); sealer != nil {
		served = sealer.Seat()
	} else {
		return false
	}
	hasSender := func(cohort *epoch.Cohort) bool {
		return cohort != nil && slices.ContainsFunc(cohort.Members, func(m epoch.Member) bool { return isSender(m.Address) })
	}
	hasSuccessorSender := func(header *epoch.Header) bool {
		return slices.ContainsFunc(header.ListSuccessors(served.ID.Index, served.Header), func(id epoch.CohortID) bool {
			return hasSender(h.peer.Directory.FindCohort(id))
		})
	}
	return hasSender(served.Cohort) || request.Lanes == nil && slices.ContainsFunc(h.peer.ListCurrentHeaders(), hasSuccessorSender)
}

// HandleFetch answers a request for a seat's certificates, batches or pages.
func (h *Host) HandleFetch(now int64, request *message.FetchRequest) (*message.FetchResponse, error) {
	h.setTime(now)
	if sealer := h.findSealer(request.Cohort); sealer != nil {
		return sealer.HandleFetch(request), nil
	}
	s, err := h.requireSeat(request.Cohort)
	if err != nil {
		return nil, err
	}
	return s.core.HandleFetch(request), nil
}

// HandleRequest answers a request about manifests, extensions, fences or the seats of protocol version 1.
func (h *Host) HandleRequest(now int64, request *message.HostRequest) (*message.HostResponse, error) {
	h.setTime(now)
	response := &message.HostResponse{}
	var err error
	switch {
	case request.IsPing:
	case request.Report != nil:
		err = h.callCertifier(request.Report.Recipient, func(c *manifest.Certifier) error { return c.HandleReport(&request.Report.Proof) })
	case request.Manifest != nil:
		err = h.callCertifier(request.Manifest.Cohort, func(c *manifest.Certifier) error { return c.HandleMessage(request.Manifest) })
	case request.Witness != nil:
		response.Signature = h.witnesses.SignStatement(*request.Witness)
	case request.Aggregate != nil:
		response.Aggregate = h.witnesses.ServeAggregate(*request.Aggregate)
	case request.Migration != nil:
		if sealer := h.findSealer(request.Migration.Cohort); sealer != nil {
			response.Migration, err = sealer.HandleRequest(request.Migration)
		}
		h.assignments.discover(request.Migration.Cohort)
	default:
		err = fmt.Errorf("%w: host request has no message", codec.ErrMalformed)
	}
	return response, err
}

func (h *Host) callCertifier(id epoch.CohortID, handle func(*manifest.Certifier) error) error {
	s, err := h.requireSeat(id)
	if err != nil {
		return err
	}
	if s.certifier == nil {
		return fmt.Errorf("%w: cohort=%s has no manifest", codec.ErrMalformed, id)
	}
	s.markDue()
	return handle(s.certifier)
}
