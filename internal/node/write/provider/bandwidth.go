package provider

import (
	"fmt"
	"math"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/registration"
)

// checkBandwidth returns ErrTopicLimit if next makes the escalations of all topics together exceed
// Config.BandwidthBudget, or exceed it further.
func (p *Provider) checkBandwidth(next *intent) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	addedBitRate := p.computeMinBitRate(next)
	if current := p.operations[next.topicID]; current != nil {
		addedBitRate -= p.computeMinBitRate(current.intent)
	}
	if addedBitRate <= 0 {
		return nil
	}
	return p.checkBitRate(addedBitRate)
}

// checkBitRate returns ErrTopicLimit unless the budget covers all operations and addedBitRate. It requires p.mutex.
func (p *Provider) checkBitRate(addedBitRate int) error {
	minBitRate := addedBitRate
	for _, current := range p.operations {
		minBitRate += p.computeMinBitRate(current.intent)
	}
	if minBitRate > p.config.BandwidthBudget {
		return fmt.Errorf("%w: bandwidth budget=%d bit/s, but protecting these advertisements from censorship needs %d; "+
			"raise the budget, or use fewer topics, smaller records or leases of at least 60 s", ErrTopicLimit, p.config.BandwidthBudget, minBitRate)
	}
	return nil
}

func (p *Provider) computeMinBitRate(validated *intent) int {
	if validated.isWithdrawal() {
		return 0
	}
	return registration.ComputeMinBitRate(p.computePassLength(validated), validated.Advertisement.Lease.Milliseconds())
}

// sumPassLengths requires p.mutex.
func (p *Provider) sumPassLengths() (passLength int) {
	for _, current := range p.operations {
		passLength += p.computePassLength(current.intent)
	}
	return passLength
}

// computePassLength returns the bytes of one escalation of the validated intent.
func (p *Provider) computePassLength(validated *intent) int {
	if validated.isWithdrawal() {
		return 0
	}
	seatCount := p.getParameters().CohortSize
	if header := p.config.Resolver.GetLatestHeader(); header != nil {
		seatCount = min(seatCount, max(header.RosterSize, header.GetMinCohortSize()))
	}
	return registration.ComputePassLength(validated.recordLength+p.ticketLength, seatCount)
}

// computeTicketLength returns the encoded length of a ticket that f+1 of authorityCount authorities have signed.
func computeTicketLength(authorityCount int) int {
	signatures := make([]epoch.AuthoritySignature, certificate.ComputeFaultLimit(authorityCount)+1)
	return len(codec.Encode(&epoch.Ticket{ExpiresAt: math.MaxInt64, UnitCount: 1, Signatures: signatures}))
}
