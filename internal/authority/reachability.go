package authority

import (
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/risk"
)

// Reachability compares the share of hosts that can hold seats with the one for which the cohorts were sized.
type Reachability struct {
	// AssumedShare and LiarShare are those of Config.Sizing. Without it, all hosts are assumed to be reachable, and 20% to lie.
	AssumedShare float64 `json:"assumed_share"`
	LiarShare    float64 `json:"liar_share"`
	// MeasuredShare is the fraction of all running hosts that are on the roster.
	MeasuredShare float64 `json:"measured_share"`
	// SeatLiarShare is the liars' share of the seats at MeasuredShare, if all of them are on the roster.
	SeatLiarShare float64 `json:"seat_liar_share"`
	// RequiredCohortSize is the size for SeatLiarShare, or 0 if none suffices.
	RequiredCohortSize int `json:"required_cohort_size"`
	// Warning is set if fewer hosts are reachable than assumed, and cohort_size is too small for that.
	Warning string `json:"warning,omitempty"`
}

// compareReachability returns nil without hosts. A private network gets a warning only if it has a sizing.
func compareReachability(sizing *Sizing, parameters *epoch.Parameters, rosterSize, hostCount int) *Reachability {
	if hostCount == 0 {
		return nil
	}
	model := risk.DefaultCohorts()
	r := &Reachability{AssumedShare: 1, LiarShare: model.LiarShare, MeasuredShare: min(float64(rosterSize)/float64(hostCount), 1)}
	if sizing != nil {
		r.AssumedShare, r.LiarShare = sizing.ReachableShare, sizing.LiarShare
	}
	if r.LiarShare > 0 {
		r.SeatLiarShare = r.LiarShare / max(r.MeasuredShare, r.LiarShare)
	}
	model.LiarShare, model.Count = r.LiarShare, parameters.CohortCount
	assumedSeatLiarShare := model.ApplyReachability(r.AssumedShare).LiarShare
	model.LiarShare = r.SeatLiarShare
	remedy := "no cohort_size suffices, so make more hosts reachable, or set require_seat_invitation=true"
	if required, err := model.FindSize(risk.DefaultMaxStallProbability); err == nil {
		r.RequiredCohortSize = required.Size
		remedy = fmt.Sprintf("make more hosts reachable, or run 'cohortnet authority set cohort_size=%d'", required.Size)
	}
	const roundingError = 1e-9
	isTooSmall := r.RequiredCohortSize == 0 || r.RequiredCohortSize > parameters.CohortSize
	if isTooSmall && r.SeatLiarShare > assumedSeatLiarShare+roundingError && (sizing != nil || !parameters.AllowPrivateAddresses) {
		r.Warning = fmt.Sprintf("only %.3g%% of the hosts are reachable, so liars on %.3g%% of the hosts can hold %.3g%% of the seats instead of %.3g%%, which is too many for cohort_size=%d; %s",
			100*r.MeasuredShare, 100*r.LiarShare, 100*r.SeatLiarShare, 100*assumedSeatLiarShare, parameters.CohortSize, remedy)
	}
	return r
}
