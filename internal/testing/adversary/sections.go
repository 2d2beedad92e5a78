package adversary

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

// editHeaders replaces each of updates with the whole header of its generation, after edit.
func (l *Liar) editHeaders(updates []epoch.HeaderUpdate, edit func(*epoch.SignedHeader)) {
	for i := range updates {
		signed := updates[i].Whole
		if signed == nil {
			signed = l.findSignedHeader(updates[i].GetGeneration())
		}
		if signed != nil {
			edit(signed)
			updates[i] = epoch.HeaderUpdate{Whole: signed}
		}
	}
}

// buildSectionRules falsifies the header proofs and differences that the peer sends with snapshots and resolutions.
func buildSectionRules() []rule {
	return []rule{
		editPins(func(l *Liar, c *pinCall) verdict { return l.falsifySections(c.response.Headers) }),
		newRule(OutgoingResponse, rpc.Resolve, func(l *Liar, c *resolveCall) verdict { return l.falsifySections(c.response.Headers) }),
	}
}

func (l *Liar) falsifySections(updates []epoch.HeaderUpdate) verdict {
	for _, update := range updates {
		if update.Proof != nil {
			l.falsifyProof(update.Proof)
		} else if update.Difference != nil {
			l.falsifyDifference(update.Difference)
		}
	}
	return reportAlteredIf(slices.ContainsFunc(updates, func(update epoch.HeaderUpdate) bool { return update.Whole == nil }))
}

// falsifyProof keeps the genuine core and signatures. It drops a section, exchanges the contents of two, or
// substitutes a valid proof of another topic's sections or of the previous header's.
func (l *Liar) falsifyProof(proof *epoch.HeaderProof) {
	index, generation := l.drawInt(len(proof.Sections)), proof.Core.Generation
	switch tactic := l.drawInt(4); tactic {
	case 0:
		proof.Sections = slices.Delete(proof.Sections, index, index+1)
	case 1:
		first, second := &proof.Sections[index], &proof.Sections[(index+1)%len(proof.Sections)]
		first.Content, first.Fingerprint, second.Content, second.Fingerprint = second.Content, second.Fingerprint, first.Content, first.Fingerprint
	default:
		if tactic == 2 {
			generation = max(generation-1, 1)
		}
		if signed := l.findSignedHeader(generation); signed != nil && signed.Header.HasSections {
			other := epoch.NewHeaderProver(signed.View()).BuildProof(&record.TopicID{byte(l.drawInt(256))}, nil, nil)
			proof.Sections, proof.Path = other.Sections, other.Path
		}
	}
}

// falsifyDifference omits a changed section, so that the base's one would remain, or moves one to another index.
func (l *Liar) falsifyDifference(difference *epoch.HeaderDifference) {
	if index := len(difference.Sections) - 1; l.drawInt(2) == 0 {
		difference.Sections = difference.Sections[:index]
	} else {
		difference.Sections[index].Index ^= 1
	}
}
