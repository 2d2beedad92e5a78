package cohort

import (
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

// minTimestampLag backdates a proposal so that members with slightly slower clocks sign at once.
const minTimestampLag = 50

// clockLags holds, by seat, a proposer's time when it last sent a proposal minus the member's time
// when that proposal arrived.
type clockLags map[int]int64

// getTimestampLag returns how far the seat backdates its proposals, so that the clocks of a quorum
// have passed the timestamp on arrival. Otherwise a proposer with a fast clock would wait up to two
// clock allowances for its votes. Liars can increase the lag only while no quorum answers without them.
func (s *Seat) getTimestampLag() int64 {
	quorumSize := s.config.Cohort.Keys.QuorumSize()
	if len(s.clockLags) < quorumSize {
		return minTimestampLag
	}
	lag := slices.Sorted(maps.Values(s.clockLags))[quorumSize-1]
	return minTimestampLag + min(max(lag, 0), 2*epoch.ClockAllowance)
}

// selectTimestamp returns the timestamp of a turn that starts now.
func (s *Seat) selectTimestamp() int64 {
	timestamp := max(s.now-s.getTimestampLag(), s.config.Header.ActivatesAt)
	if s.successor.sealAt <= s.now {
		return max(timestamp, s.successor.sealAt) // no member signs a seal earlier
	}
	return timestamp
}
