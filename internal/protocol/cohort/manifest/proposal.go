package manifest

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// BuildProposal returns the proposal of the verified reports, for a root cohort that header creates.
func BuildProposal(header *epoch.Header, topics []record.TopicID, reports []snapshot.IndexProof) *message.ManifestProposal {
	var aggregated, whole []snapshot.IndexProof
	for i := range reports {
		if header.HasVersion4() && reports[i].IsAggregable() {
			aggregated = append(aggregated, reports[i])
		} else {
			whole = append(whole, reports[i])
		}
	}
	proposal := &message.ManifestProposal{}
	if len(whole) > 0 || len(aggregated) == 0 {
		proposal = message.NewManifestProposal(whole)
	}
	if len(aggregated) > 0 {
		proposal.Aggregate = snapshot.EncodeAggregate(topics, aggregated)
	}
	return proposal
}

// verifyProposal returns the index that follows from proposal. It runs the cheap checks first: a prefix-free set
// bounds the number of pairings.
func (p *reportPool) verifyProposal(proposal *message.ManifestProposal) (snapshot.State, error) {
	whole, aggregate, err := p.decodeProposal(proposal)
	if err != nil {
		return snapshot.State{}, err
	}
	reports := slices.Concat(whole, slices.Concat(aggregate.Groups...))
	if limit := len(p.topics) * snapshot.RootWidth; len(reports) > limit {
		return snapshot.State{}, fmt.Errorf("%w: reportCount=%d, limit=%d", snapshot.ErrInvalid, len(reports), limit)
	}
	for i := range reports {
		if err := p.checkScope(&reports[i]); err != nil {
			return snapshot.State{}, err
		}
	}
	index, err := p.buildIndex(reports)
	if err != nil {
		return snapshot.State{}, err
	}
	return index, errors.Join(p.verifyReports(whole), p.verifyAggregate(aggregate))
}

func (p *reportPool) decodeProposal(proposal *message.ManifestProposal) (whole []snapshot.IndexProof, aggregate *snapshot.Aggregate, err error) {
	const maxReportLength = 2_000
	hasAggregate := len(proposal.Aggregate) > 0
	if hasAggregate && !p.header.HasVersion4() {
		return nil, nil, fmt.Errorf("%w: protocolVersion=%d has no aggregates", codec.ErrMalformed, p.header.ProtocolVersion)
	}
	if len(proposal.Compressed) > 0 || !hasAggregate {
		whole, err = proposal.DecodeReports(len(p.topics) * snapshot.RootWidth * maxReportLength)
	}
	if err != nil || !hasAggregate {
		return whole, &snapshot.Aggregate{}, err
	}
	aggregate, err = snapshot.DecodeAggregate(p.topics, proposal.Aggregate)
	return whole, aggregate, err
}

// verifyAggregate is verifyReports for reports that the pool cannot keep, because they lack their signatures.
func (p *reportPool) verifyAggregate(aggregate *snapshot.Aggregate) error {
	var claims []certificate.Claim
	var errs []error
	for _, group := range aggregate.Groups {
		groupClaims, err := p.buildClaims(group...) // continues after an error, to request every missing descriptor
		claims, errs = append(claims, groupClaims...), append(errs, err)
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return certificate.VerifyAggregate(claims, aggregate.Signature)
}
