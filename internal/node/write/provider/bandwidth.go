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
	addedLength := p.computePassLength(next)
	if current := p.operations[next.topicID]; current != nil {
		addedLength -= p.computePassLength(current.intent)
	}
	if addedLength <= 0 {
		return nil
	}
	return p.checkPassLength(p.sumPassLengths() + addedLength)
}

func (p *Provider) checkPassLength(passLength int) error {
	if minBitRate := registration.ComputeMinBitRate(passLength); minBitRate > p.config.BandwidthBudget {
		return fmt.Errorf("%w: bandwidth budget=%d bit/s, but protecting these advertisements from censorship needs %d; raise the budget, or use fewer topics or smaller records",
			ErrTopicLimit, p.config.BandwidthBudget, minBitRate)
	}
	return nil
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
