package sampling

import (
	"fmt"

	"example.com/cohortnet/internal/format/codec"
)

// Options are the rules of a draw besides its count and its filter. A zero field has no effect, and is in no digest.
type Options struct {
	// ReserveCount continues the draw for this many reserves. It changes neither the members nor earlier reserves.
	ReserveCount int `json:"reserve_count,omitzero"`
	// WeightCap draws in turn without replacement, with probabilities in proportion to min(capacity, WeightCap).
	// A provider of capacity 0 is then never drawn.
	WeightCap uint64 `json:"weight_cap,omitzero"`
	// MaxPerOperator limits the members and reserves of one operator together. It requires Filter.Issuers.
	MaxPerOperator int `json:"max_per_operator,omitzero"`
}

// ValidateFor checks o together with the count and the filter of a draw of at most maxCount members and reserves.
func (o Options) ValidateFor(count, maxCount int, filter *Filter) error {
	switch {
	case count < 1 || count > maxCount:
		return fmt.Errorf("%w: count=%d, expected 1 to %d", codec.ErrMalformed, count, maxCount)
	case o.ReserveCount < 0 || o.ReserveCount > maxCount-count:
		return fmt.Errorf("%w: reserve_count=%d, expected 0 to %d with count=%d", codec.ErrMalformed, o.ReserveCount, maxCount-count, count)
	case o.MaxPerOperator < 0:
		return fmt.Errorf("%w: max_per_operator=%d, expected at least 1", codec.ErrMalformed, o.MaxPerOperator)
	case o.MaxPerOperator > 0 && len(filter.Issuers) == 0:
		return fmt.Errorf("%w: max_per_operator=%d requires an issuer, whose endorsements name the operators", codec.ErrMalformed, o.MaxPerOperator)
	}
	return filter.Validate()
}
