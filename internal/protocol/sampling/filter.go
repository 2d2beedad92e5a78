package sampling

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"unicode/utf8"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// MaxAnyTagCount is the limit on Filter.AnyTags. A lookup fetches the ranks of each.
const MaxAnyTagCount = 32

// Filter restricts a sample to some providers. The zero value matches all of them.
type Filter struct {
	// RequiredTags must all be present, and ExcludedTags must all be absent.
	RequiredTags []string `json:"required_tags,omitzero"`
	ExcludedTags []string `json:"excluded_tags,omitzero"`
	// AnyTags, unless it is empty, requires at least one of these tags.
	AnyTags     []string `json:"any_tags,omitzero"`
	MinCapacity uint64   `json:"min_capacity,omitzero"`
	// Reachable requires record.Record.IsReachable.
	Reachable bool `json:"reachable,omitzero"`
	// ExcludedProviders never match.
	ExcludedProviders []record.PublicKey `json:"excluded_ids,omitzero"`
	// Issuers, unless it is empty, requires an unexpired endorsement by any one of these keys.
	Issuers []record.PublicKey `json:"issuers,omitzero"`

	// endorsements holds the results of listEndorsements by record digest. It is nil without WithCache.
	endorsements map[[sha256.Size]byte][]record.Endorsement
}

// WithCache returns a copy of f that verifies the endorsements of each record once. The copy is not
// safe for concurrent use.
func (f *Filter) WithCache() Filter {
	cached := *f
	if len(f.Issuers) > 0 {
		cached.endorsements = map[[sha256.Size]byte][]record.Endorsement{}
	}
	return cached
}

// Validate rejects a tag that JSON would replace by another one, and AnyTags beyond the limits on their number and length.
func (f *Filter) Validate() error {
	if len(f.AnyTags) > MaxAnyTagCount {
		return fmt.Errorf("%w: any_tag has %d values, limit is %d", codec.ErrMalformed, len(f.AnyTags), MaxAnyTagCount)
	}
	for _, tag := range f.AnyTags {
		if tag == "" || len(tag) > record.MaxTagLength {
			return fmt.Errorf("%w: any_tag=%.64q has %d bytes, expected 1 to %d", codec.ErrMalformed, tag, len(tag), record.MaxTagLength)
		}
	}
	for _, tag := range f.ListTags() {
		if !utf8.ValidString(tag) {
			return fmt.Errorf("%w: tag %.64q is not UTF-8", codec.ErrMalformed, tag)
		}
	}
	return nil
}

// ListTags returns the tags of all conditions of f, in a new slice.
func (f *Filter) ListTags() []string { return slices.Concat(f.RequiredTags, f.ExcludedTags, f.AnyTags) }

// IsEmpty reports whether f has no condition.
func (f *Filter) IsEmpty() bool {
	return f.MinCapacity == 0 && !f.Reachable && len(f.RequiredTags)+len(f.ExcludedTags)+len(f.AnyTags)+len(f.ExcludedProviders)+len(f.Issuers) == 0
}

// Accepts reports whether candidate is live at timestamp and meets every condition of f.
func (f *Filter) Accepts(candidate record.Record, timestamp int64) bool {
	return candidate.IsLive(timestamp) && timestamp < f.ComputeMatchExpiry(candidate)
}

// ComputeMatchExpiry returns the end of the lease or endorsement through which candidate matches f, or 0 if it never does.
func (f *Filter) ComputeMatchExpiry(candidate record.Record) int64 {
	switch {
	case candidate.IsWithdrawal(), candidate.Capacity() < f.MinCapacity, f.Reachable && !candidate.IsReachable(),
		slices.Contains(f.ExcludedProviders, candidate.Provider()), !f.acceptsTags(candidate):
		return 0
	case len(f.Issuers) > 0:
		return min(candidate.ExpiresAt(), f.getEndorsementExpiry(candidate))
	}
	return candidate.ExpiresAt()
}

// HasLapsed reports whether candidate matches f through a lease or an endorsement that ends
// after from and no later than until.
func (f *Filter) HasLapsed(candidate record.Record, from, until int64) bool {
	if !candidate.IsLive(until) {
		return f.Accepts(candidate, from)
	}
	endsInInterval := func(e record.Endorsement) bool { return from < e.ExpiresAt && e.ExpiresAt <= until }
	return len(f.Issuers) > 0 && slices.ContainsFunc(candidate.Endorsements(), endsInInterval) && f.Accepts(candidate, from) && !f.Accepts(candidate, until)
}

func (f *Filter) getEndorsementExpiry(candidate record.Record) (expiresAt int64) {
	for _, endorsement := range f.listEndorsements(candidate) {
		expiresAt = max(expiresAt, endorsement.ExpiresAt)
	}
	return expiresAt
}

// listEndorsements is record.Record.ListVerifiedEndorsements for f.Issuers. The caller must not modify the result.
func (f *Filter) listEndorsements(candidate record.Record) []record.Endorsement {
	if f.endorsements == nil {
		return candidate.ListVerifiedEndorsements(f.Issuers)
	}
	digest := candidate.ComputeDigest()
	verified, isCached := f.endorsements[digest]
	if !isCached {
		verified = candidate.ListVerifiedEndorsements(f.Issuers)
		f.endorsements[digest] = verified
	}
	return verified
}

func (f *Filter) acceptsTags(candidate record.Record) bool {
	if len(f.RequiredTags)+len(f.ExcludedTags)+len(f.AnyTags) == 0 {
		return true
	}
	tags := candidate.Tags()
	hasTag := func(tag string) bool { return slices.Contains(tags, tag) }
	return !slices.ContainsFunc(f.RequiredTags, func(tag string) bool { return !hasTag(tag) }) &&
		!slices.ContainsFunc(f.ExcludedTags, hasTag) && (len(f.AnyTags) == 0 || slices.ContainsFunc(f.AnyTags, hasTag))
}
