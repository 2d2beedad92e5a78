package epoch

import "math/bits"

// StripePrefix names the positions of one topic that start with the Depth bits of Index. The zero value is the whole topic.
type StripePrefix struct{ Depth, Index uint8 }

// GetCandidateStripe returns the stripe of the element at index of an interleaved list: its low depth bits, reversed.
// Every prefix of such a list is balanced over the stripes, and an element's stripe lies within its stripe at any lower depth.
func GetCandidateStripe(index int, depth uint8) StripePrefix {
	return StripePrefix{depth, bits.Reverse8(uint8(index)) >> (8 - depth)}
}

// GetFirstCandidate returns the lowest index for which GetCandidateStripe returns s. Each 2^s.Depth-th later one does too.
func (s StripePrefix) GetFirstCandidate() int {
	return int(GetCandidateStripe(int(s.Index), s.Depth).Index)
}

// GetShardStripe returns the first stripe of depth that overlaps the shard with prefix.
func GetShardStripe(prefix Prefix, depth uint8) StripePrefix {
	bitCount := 2 * prefix.Depth()
	return StripePrefix{depth, uint8((int(prefix) - 1<<bitCount) << depth >> bitCount)}
}

// Truncate returns the stripe that contains s and has at most depth.
func (s StripePrefix) Truncate(depth uint8) StripePrefix {
	depth = min(depth, s.Depth)
	return StripePrefix{depth, s.Index >> (s.Depth - depth)}
}

// Overlaps reports whether one of s and other contains the other.
func (s StripePrefix) Overlaps(other StripePrefix) bool {
	return s.Truncate(other.Depth) == other.Truncate(s.Depth)
}

// OverlapsShard reports whether s shares a position with the shard with prefix.
func (s StripePrefix) OverlapsShard(prefix Prefix) bool {
	return s.Overlaps(GetShardStripe(prefix, min(s.Depth, uint8(2*prefix.Depth()))))
}
