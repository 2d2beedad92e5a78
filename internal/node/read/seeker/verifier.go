package seeker

import (
	"context"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/protocol/sampling"
)

type verification struct {
	record record.Verified
	err    error
}

// recordVerifier checks the signature, network and topic of the records of one lookup, each once.
type recordVerifier struct {
	pin        *Pin
	signatures *record.SignatureCache
	outcomes   map[sampling.Position]verification
}

func (s *Seeker) newRecordVerifier(pin *Pin, capacity int) recordVerifier {
	return recordVerifier{pin, &s.signatures, make(map[sampling.Position]verification, capacity)}
}

// verifyPending checks the selections that have no outcome yet, and reports whether there were any.
func (v recordVerifier) verifyPending(ctx context.Context, selections []sampling.Selection) bool {
	_, span := trace.Start(ctx, trace.Verification)
	defer span.End()
	pending := make([]sampling.Selection, 0, max(len(selections)-len(v.outcomes), 0))
	for _, selection := range selections {
		if _, isChecked := v.outcomes[selection.Position]; !isChecked {
			pending = append(pending, selection)
		}
	}
	if len(pending) > 0 {
		v.verifyBatch(pending)
	}
	return len(pending) > 0
}

// verifyBatch bisects a failed batch, so that one forged record does not discard the valid ones.
func (v recordVerifier) verifyBatch(batch []sampling.Selection) {
	records := make([]record.Record, len(batch))
	for i, selection := range batch {
		records[i] = selection.Record
	}
	verified, err := v.signatures.VerifyAll(v.pin.Header.Network, v.pin.Topic, records)
	switch {
	case err == nil:
		for i, selection := range batch {
			v.outcomes[selection.Position] = verification{record: verified[i]}
		}
	case len(batch) == 1:
		v.outcomes[batch[0].Position] = verification{err: err}
	default:
		v.verifyBatch(batch[:len(batch)/2])
		v.verifyBatch(batch[len(batch)/2:])
	}
}

// listProviders returns the valid ones of selections, which must all have an outcome, and adds a fault to result for each other one.
func (v recordVerifier) listProviders(result *Result, selections []sampling.Selection) []Provider {
	providers := make([]Provider, 0, len(selections))
	for _, selection := range selections {
		prefix := v.pin.Shards[selection.Position.Shard].Prefix
		if outcome := v.outcomes[selection.Position]; outcome.err == nil {
			providers = append(providers, Provider{outcome.record, prefix})
		} else {
			result.addFault(newFault(prefix, outcome.err))
		}
	}
	return providers
}
