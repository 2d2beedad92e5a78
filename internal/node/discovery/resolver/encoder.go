package resolver

import (
	"bytes"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// maxProverCount covers the latest header, the active one, its predecessor, and one that lists a stalled cohort.
const maxProverCount = 4

// proverCache holds the section trees of the headers that were proved last. The zero value is ready for concurrent use.
type proverCache struct {
	mutex   sync.Mutex
	entries []cachedProver // least recently used first
}

type cachedProver struct {
	view   *epoch.HeaderView
	prover *epoch.HeaderProver
}

func (c *proverCache) getProver(view *epoch.HeaderView) *epoch.HeaderProver {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var entry cachedProver
	if index := slices.IndexFunc(c.entries, func(cached cachedProver) bool { return cached.view == view }); index >= 0 {
		entry = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	} else {
		entry, c.entries = cachedProver{view, epoch.NewHeaderProver(view)}, slices.Delete(c.entries, 0, len(c.entries)/maxProverCount)
	}
	c.entries = append(c.entries, entry)
	return entry.prover
}

// HeaderEncoder chooses the shortest form that the client accepts for each header of one response.
type HeaderEncoder struct {
	resolver *Resolver
	padding  []byte
	topic    *record.TopicID

	// query is parsed from padding at its first use, because most responses have no header.
	query    *message.HeaderQuery
	isParsed bool
	// base is a whole header that the client will hold when it decodes the next one, or nil.
	base *epoch.HeaderView
}

// NewHeaderEncoder answers a request with padding. Its proofs cover topic, unless that is nil.
func (r *Resolver) NewHeaderEncoder(padding []byte, topic *record.TopicID) HeaderEncoder {
	return HeaderEncoder{resolver: r, padding: padding, topic: topic}
}

// getQuery returns nil for a client of an earlier release.
func (e *HeaderEncoder) getQuery() *message.HeaderQuery {
	if e.isParsed {
		return e.query
	}
	if e.query, e.isParsed = message.ParseHeaderQuery(e.padding), true; e.query != nil {
		// A client of another history gets whole headers, which show it the conflict.
		if base := e.resolver.GetView(e.query.BaseGeneration); isWhole(base) && epoch.GetFingerprint(base.GetDigest()) == e.query.BaseFingerprint {
			e.base = base
		}
	}
	return e.query
}

// Encode takes a whole view. A client gets no proof across a change of the authorities, because only the
// whole header shows that the new ones vouch for the cohorts that it knows.
func (e *HeaderEncoder) Encode(view *epoch.HeaderView) epoch.HeaderUpdate {
	query := e.getQuery()
	if query == nil || !query.AcceptsProofs || !getHeader(view).HasSections || query.HasHeader && !bytes.Equal(query.ChainDigest, epoch.ComputeChainDigest(view.Replacements)) {
		return e.EncodeWhole(view)
	}
	return epoch.HeaderUpdate{Proof: e.resolver.provers.getProver(view).BuildProof(e.topic, query.KnownSections, query.ChainDigest)}
}

// EncodeWhole is Encode without proofs.
func (e *HeaderEncoder) EncodeWhole(view *epoch.HeaderView) epoch.HeaderUpdate {
	if e.getQuery() == nil {
		return epoch.HeaderUpdate{Whole: view.GetWhole()}
	}
	update := encodeAfter(e.base, view)
	if e.base == nil || view.Generation > e.base.Generation {
		e.base = view
	}
	return update
}

// LacksStripes reports whether the client holds a proof without the replica lists of the topic, and view has such lists.
func (e *HeaderEncoder) LacksStripes(view *epoch.HeaderView) bool {
	if !view.HasStripes(*e.topic) || !getHeader(view).HasSections {
		return false
	}
	query := e.getQuery()
	return query != nil && query.AcceptsProofs && view.LacksStripes(*e.topic, query.KnownSections)
}

// encodeAfter returns the whole view for a holder of base, which is whole or nil.
func encodeAfter(base, view *epoch.HeaderView) epoch.HeaderUpdate {
	if base == nil || !getHeader(view).HasSections || len(base.Replacements) > len(view.Replacements) {
		return epoch.HeaderUpdate{Whole: view.GetWhole()}
	}
	return epoch.HeaderUpdate{Difference: view.GetWhole().ComputeDifference(getHeader(base))}
}
