package provider

import (
	"fmt"
	"math"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/registration"
	"example.com/cohortnet/internal/protocol/risk"
)

// checkBandwidth returns ErrTopicLimit if next makes the escalations of all topics together exceed a fixed
// Config.BandwidthBudget, or exceed it further. It requires p.mutex.
func (p *Provider) checkBandwidth(next *intent) error {
	addedBitRate := p.computeMinBitRate(next)
	if w := p.workers[next.topicID]; w != nil {
		addedBitRate -= p.computeMinBitRate(w.state.getLatestIntent())
	}
	minBitRate := p.sumIntents(p.computeMinBitRate) + addedBitRate
	if p.config.IsBudgetFixed && addedBitRate > 0 && minBitRate > p.config.BandwidthBudget {
		return fmt.Errorf("%w: bandwidth budget=%d bit/s, but protecting these advertisements from censorship needs %d; "+
			"raise the budget, or use fewer topics, smaller records or leases of at least 60 s", ErrTopicLimit, p.config.BandwidthBudget, minBitRate)
	}
	return nil
}

// updateUplink gives the escalations the bit rate that they need, also beyond the budget. It requires p.mutex.
func (p *Provider) updateUplink() {
	bitRate := max(p.sumIntents(p.computeMinBitRate), p.config.BandwidthBudget)
	p.uplink.SetBitRate(p.config.Clock.Now().UnixMilli(), bitRate)
	p.uplink.SetPassLength(p.sumIntents(p.computePassLength))
	p.exceedsBudget.Store(bitRate > p.config.BandwidthBudget)
}

// extendBudget keeps the transport's budget from delaying calls, which share a request.
func (p *Provider) extendBudget(calls []registration.Call) {
	if request := calls[0].Request; request.IsEscalated && p.exceedsBudget.Load() {
		p.config.Client.ExtendBudget(registration.ComputePassLength(len(request.Registration.Record)+len(request.Registration.Ticket), len(calls)))
	}
}

func (p *Provider) computeMinBitRate(validated *intent) int {
	if !validated.isAdvertisement() {
		return 0
	}
	return registration.ComputeMinBitRate(p.computePassLength(validated), validated.Advertisement.Lease.Milliseconds())
}

// sumIntents requires p.mutex.
func (p *Provider) sumIntents(computeValue func(*intent) int) (sum int) {
	for _, w := range p.workers {
		sum += computeValue(w.state.getLatestIntent())
	}
	return sum
}

// computePassLength returns the bytes of one escalation of the validated intent.
func (p *Provider) computePassLength(validated *intent) int {
	if !validated.isAdvertisement() {
		return 0
	}
	seatCount := p.getParameters().CohortSize
	if header := p.config.Resolver.GetLatestHeader(); header != nil {
		seatCount = min(risk.ComputeCohortSize(p.getParameters(), len(header.Cohorts)), max(header.RosterSize, header.GetMinCohortSize()))
	}
	return registration.ComputePassLength(validated.recordLength+p.ticketLength, seatCount)
}

// computeTicketLength returns the encoded length of a ticket that f+1 of authorityCount authorities have signed.
func computeTicketLength(authorityCount int) int {
	signatures := make([]epoch.AuthoritySignature, certificate.ComputeFaultLimit(authorityCount)+1)
	return len(codec.Encode(&epoch.Ticket{ExpiresAt: math.MaxInt64, UnitCount: 1, Signatures: signatures}))
}
