package checker

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/testing/history"
)

const (
	reportVersion = 1
	// recoveredFraction is the complete fraction from which a second counts as recovered.
	recoveredFraction = 0.99
)

// Report is the content of report.json. Performance figures cover the measured
// interval; checks and fairness cover the whole history.
type Report struct {
	Version         int     `json:"version"`
	Scenario        string  `json:"scenario"`
	PeerCount       int     `json:"peer_count"`
	DurationSeconds float64 `json:"duration_seconds"`

	ViolationCount int        `json:"violation_count"`
	Violations     Violations `json:"violations"`
	Checked        Coverage   `json:"checked"`

	LookupFigures
	// FailureReasons counts partial and refused lookups by reason.
	FailureReasons map[string]int64 `json:"failure_reasons"`
	// CPUMillisPerLookup is the CPU time of all processes per complete lookup.
	CPUMillisPerLookup float64 `json:"cpu_ms_per_lookup"`
	// MaxPeerEgressMbitPerSecond is that of the busiest honest peer in its worst
	// 10 s. Liars are reported apart, because some of them flood on purpose.
	MaxPeerEgressMbitPerSecond float64       `json:"max_peer_egress_mbit_s"`
	MaxLiarEgressMbitPerSecond float64       `json:"max_liar_egress_mbit_s"`
	AttackerShare              AttackerShare `json:"attacker_share"`

	Join          JoinFigures              `json:"join"`
	Registrations RegistrationFigures      `json:"registrations"`
	Roles         map[string]UsageFigures  `json:"roles"`
	PeerCost      PeerCost                 `json:"peer_cost"`
	Fairness      Fairness                 `json:"fairness"`
	Streams       map[string]LookupFigures `json:"streams"`
	Faults        []FaultFigures           `json:"faults,omitempty"`
	// Topics is sorted by descending sample count.
	Topics  []Fairness      `json:"topics,omitempty"`
	Windows []WindowFigures `json:"windows"`
	// Timings starts with the whole measured interval.
	Timings []TimingFigures `json:"timings"`
}

// Coverage states how much evidence the verdict rests on.
type Coverage struct {
	LookupCount          int64 `json:"lookup_count"`
	RecordCount          int64 `json:"record_count"`
	WriteCount           int   `json:"write_count"`
	ReceiptCount         int   `json:"receipt_count"`
	StatisticalTestCount int   `json:"statistical_test_count"`
	LostHistories        bool  `json:"lost_histories"`
}

// RegistrationFigures describes the honest providers' writes, renewals and withdrawals included.
type RegistrationFigures struct {
	// SavedCount includes a write whose replacement was saved within 10 s. Its latency ends then.
	SavedCount int64 `json:"saved_count"`
	// UnsavedCount counts the other writes that never got a receipt, although their
	// provider was online and the run continued 10 s later.
	UnsavedCount  int64   `json:"unsaved_count"`
	LatencyMillis Latency `json:"latency_ms"`
}

// FaultFigures describes the lookups from a fault's start to 15 s after its end.
type FaultFigures struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	// RecoverySeconds is the time from the fault's end after which 99% of each
	// second's lookups are complete, up to the next fault. It is nil if lookups
	// were still failing then.
	RecoverySeconds *float64 `json:"recovery_seconds"`
	LookupFigures
}

// WindowFigures describes one time window.
type WindowFigures struct {
	StartSeconds float64 `json:"start_seconds"`
	LookupFigures
	UsageFigures
	Roles                      map[string]UsageFigures  `json:"roles"`
	MaxPeerEgressMbitPerSecond float64                  `json:"max_peer_egress_mbit_s"`
	Streams                    map[string]LookupFigures `json:"streams"`
	Replicas                   ReplicaFigures           `json:"replicas,omitzero"`
}

// BuildReport runs the checks that need the whole run, and computes its figures
// from tally, the sum of the tallies of all files.
func (t *Truth) BuildReport(tally *Tally) (*Report, error) {
	if tally.LookupCount == 0 {
		return nil, errors.New("build report: the history has no lookup event")
	}
	if digest := t.computeDigest(); tally.TruthDigest != digest {
		return nil, fmt.Errorf("build report: truthDigest=%d, expected %d: the lookups were checked with other ground truth or options",
			tally.TruthDigest, digest)
	}
	duration := t.run.End.Sub(t.run.Start)
	report := &Report{
		Version: reportVersion, Scenario: t.run.Scenario, PeerCount: t.run.PeerCount, DurationSeconds: duration.Seconds(),
		Violations: Violations{},
		Checked: Coverage{
			LookupCount: tally.LookupCount, RecordCount: tally.RecordCount,
			WriteCount: len(t.writes), ReceiptCount: len(t.receipts), LostHistories: t.options.LostHistories,
		},
		FailureReasons: tally.Reasons,
		Join:           tally.Join,
		Registrations:  t.computeRegistrationFigures(),
		PeerCost:       computePeerCost(tally.Peers, duration),
		Faults:         t.computeFaultFigures(tally),
	}
	report.MaxPeerEgressMbitPerSecond = report.PeerCost.PeakEgressMbitPerSecond.Worst
	report.MaxLiarEgressMbitPerSecond = tally.LiarPeakEgress / bytesPerMegabit
	t.addWindowFigures(tally, report)
	for _, timing := range tally.Timings {
		report.Timings = append(report.Timings, t.computeTimingFigures(&timing))
	}

	mergeEntries(report.Violations, tally.Violations, (*Violation).merge)
	t.checkReceipts(report.Violations)
	t.evaluateFairness(tally, report)
	for _, violation := range report.Violations {
		report.ViolationCount += violation.Count
	}
	return report, nil
}

// addWindowFigures sets the figures of each window and those of their union.
func (t *Truth) addWindowFigures(tally *Tally, report *Report) {
	var union WindowTally
	for index := range t.countWindows() {
		window := cmp.Or(tally.Windows[index], &WindowTally{})
		start, end := t.getWindowBounds(index)
		report.Windows = append(report.Windows, t.computeWindowFigures(window, start, end))
		union.merge(window)
	}
	total := t.computeWindowFigures(&union, t.run.Start, t.run.End)
	report.LookupFigures, report.Streams, report.Roles = total.LookupFigures, total.Streams, total.Roles
	report.CPUMillisPerLookup = divide(1000*total.CPUCores*report.DurationSeconds, total.CompleteCount)
}

func (t *Truth) computeWindowFigures(window *WindowTally, start, end history.Time) WindowFigures {
	duration := end.Sub(start)
	figures := WindowFigures{
		StartSeconds:               t.getOffset(start),
		MaxPeerEgressMbitPerSecond: window.MaxPeerSentBytes / bytesPerMegabit / duration.Seconds(),
		Streams:                    map[string]LookupFigures{},
		Roles:                      map[string]UsageFigures{},
		Replicas:                   window.Replicas.computeFigures(),
	}
	var allRoles Usage
	for role, usage := range window.Roles {
		figures.Roles[role], allRoles = usage.computeFigures(duration), allRoles.add(usage)
	}
	figures.UsageFigures = allRoles.computeFigures(duration)
	var allStreams Outcomes
	for name, outcomes := range window.Streams {
		figures.Streams[name] = outcomes.computeFigures(duration)
		allStreams.merge(outcomes)
	}
	allStreams.ByteCount = max(allStreams.ByteCount, int64(window.SeekerBytes))
	figures.LookupFigures = allStreams.computeFigures(duration)
	return figures
}

func (t *Truth) computeRegistrationFigures() RegistrationFigures {
	var figures RegistrationFigures
	latencies := Histogram{}
	for _, write := range t.writes {
		savedAt, deadline := write.savedAt, write.issuedAt.Add(visibilityDelay)
		if replacedAt := write.provider.findSupersedingTime(write.sequence); savedAt == infiniteTime && replacedAt <= deadline {
			savedAt = replacedAt
		}
		switch {
		case write.provider.faulty || !t.isMeasured(write.issuedAt):
		case savedAt != infiniteTime:
			figures.SavedCount++
			latencies[findBucket(savedAt.Sub(write.issuedAt))]++
		case t.isMeasured(deadline) && t.isOnline(write.provider, deadline):
			figures.UnsavedCount++
		}
	}
	figures.LatencyMillis = latencies.computeLatency(figures.SavedCount + figures.UnsavedCount)
	return figures
}

func (t *Truth) computeFaultFigures(tally *Tally) (figures []FaultFigures) {
	for index, fault := range t.faults {
		duration := min(fault.End.Add(recoveryTarget), t.run.End).Sub(max(fault.Start, t.run.Start))
		figures = append(figures, FaultFigures{
			Name:            fault.Name,
			StartSeconds:    t.getOffset(fault.Start),
			EndSeconds:      t.getOffset(fault.End),
			RecoverySeconds: t.computeRecoverySeconds(fault, tally.Seconds),
			LookupFigures:   cmp.Or(tally.Faults[index], &Outcomes{}).computeFigures(duration),
		})
	}
	return figures
}

func (t *Truth) computeRecoverySeconds(fault history.Fault, seconds map[int]*StatusCounts) *float64 {
	endSecond := t.getSecond(t.run.End)
	for _, next := range t.faults {
		if next.Start > fault.End {
			// Lookups of the preceding second can be in flight when the next fault starts.
			endSecond = min(endSecond, t.getSecond(next.Start)-1)
		}
	}
	recoverySeconds, recovered := 0.0, false
	for second := max(0, t.getSecond(fault.End)); second < endSecond; second++ {
		if counts := seconds[second]; counts != nil {
			if recovered = divide(counts.CompleteCount, counts.countLookups()) >= recoveredFraction; !recovered {
				recoverySeconds = float64(second+1) - t.getOffset(fault.End)
			}
		}
	}
	if !recovered {
		return nil
	}
	return &recoverySeconds
}
