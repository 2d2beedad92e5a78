package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"
)

// TimingFigures describes where the time of one TimeRange went.
type TimingFigures struct {
	TimeRange
	// Phases lists the keys of BandFigures.PhaseMillis in the order of a typical lookup.
	Phases  []string                 `json:"phases"`
	Streams map[string]StreamFigures `json:"streams"`
	// Machines is in ascending order of steal time.
	Machines []MachineFigures `json:"machines"`
	// CPUCores is indexed by role, and CPUMillisPerLookup is their time per complete lookup.
	CPUCores           map[string]float64 `json:"cpu_cores"`
	CPUMillisPerLookup float64            `json:"cpu_ms_per_lookup"`
}

// StreamFigures describes the lookups of one stream.
type StreamFigures struct {
	LookupFigures
	// The bands hold the complete lookups: all, those from the 45th to the 55th percentile of latency, and the slowest 1%.
	All     BandFigures `json:"all"`
	Typical BandFigures `json:"typical"`
	Slowest BandFigures `json:"slowest"`
	// Regions is indexed by the seeker's region.
	Regions map[string]LookupFigures `json:"regions,omitempty"`
	// QuietLatencyMillis pools the quarter of machines with the least steal time, and StarvedLatencyMillis the tenth with the most.
	// Both consider only machines that ran the stream.
	QuietLatencyMillis   *Latency `json:"least_steal_latency_ms,omitempty"`
	StarvedLatencyMillis *Latency `json:"most_steal_latency_ms,omitempty"`
}

// BandFigures holds means over the lookups between two percentiles of latency.
type BandFigures struct {
	TotalMillis float64            `json:"total_ms"`
	PhaseMillis map[string]float64 `json:"phases_ms"`
	CallCount   float64            `json:"call_count"`
	// CauseFractions is the share of these lookups that each cause applies to.
	CauseFractions map[string]float64 `json:"cause_fractions"`
}

// MachineFigures describes one machine. The first four percentages add up to 100.
type MachineFigures struct {
	Name                string  `json:"name"`
	UserPercent         float64 `json:"user_percent"`
	KernelPercent       float64 `json:"kernel_percent"`
	IdlePercent         float64 `json:"idle_percent"`
	StealPercent        float64 `json:"steal_percent"`
	CPUPressurePercent  float64 `json:"cpu_pressure_percent"`
	DiskPressurePercent float64 `json:"disk_pressure_percent"`
	SentMbitPerSecond   float64 `json:"sent_mbit_s"`
	// P99Millis is indexed by stream. A nil value is infinite.
	P99Millis map[string]*float64 `json:"p99_ms"`

	hostIndex int
}

func (t *Truth) computeTimingFigures(timing *TimingTally) TimingFigures {
	start, end := t.getRangeBounds(timing.TimeRange)
	duration := end.Sub(start)
	figures := TimingFigures{
		TimeRange: timing.TimeRange, Phases: append([]string{lateStartPhase}, t.run.Phases...),
		Streams: map[string]StreamFigures{}, CPUCores: map[string]float64{},
	}
	for hostIndex := range timing.Machines {
		figures.Machines = append(figures.Machines, t.computeMachineFigures(timing, hostIndex))
	}
	slices.SortFunc(figures.Machines, func(a, b MachineFigures) int {
		return cmp.Or(cmp.Compare(a.StealPercent, b.StealPercent), cmp.Compare(a.hostIndex, b.hostIndex))
	})
	var completeCount int64
	for name, stream := range timing.Streams {
		figures.Streams[name] = stream.computeFigures(duration, figures.Machines)
		completeCount += figures.Streams[name].CompleteCount
	}
	for role, seconds := range timing.CPUSeconds {
		figures.CPUCores[role] = seconds / duration.Seconds()
		figures.CPUMillisPerLookup += divide(1000*seconds, completeCount)
	}
	return figures
}

func (t *Truth) computeMachineFigures(timing *TimingTally, hostIndex int) MachineFigures {
	machine := timing.Machines[hostIndex]
	coreSeconds := machine.UserSeconds + machine.KernelSeconds + machine.IdleSeconds + machine.StealSeconds
	figures := MachineFigures{
		Name: strconv.Itoa(hostIndex), hostIndex: hostIndex, P99Millis: map[string]*float64{},
		UserPercent: divide(100*machine.UserSeconds, coreSeconds), KernelPercent: divide(100*machine.KernelSeconds, coreSeconds),
		IdlePercent: divide(100*machine.IdleSeconds, coreSeconds), StealPercent: divide(100*machine.StealSeconds, coreSeconds),
		CPUPressurePercent:  divide(100*machine.CPUPressureSeconds, machine.Seconds),
		DiskPressurePercent: divide(100*machine.DiskPressureSeconds, machine.Seconds),
		SentMbitPerSecond:   divide(machine.SentBytes/bytesPerMegabit, machine.Seconds),
	}
	if 0 <= hostIndex && hostIndex < len(t.run.Hosts) {
		figures.Name = t.run.Hosts[hostIndex]
	}
	for name, stream := range timing.Streams {
		if outcomes := stream.Hosts[hostIndex]; outcomes != nil {
			figures.P99Millis[name] = outcomes.computeLatency().P99
		}
	}
	return figures
}

// computeFigures expects machines in ascending order of steal time.
func (s *StreamTally) computeFigures(duration time.Duration, machines []MachineFigures) StreamFigures {
	figures := StreamFigures{
		LookupFigures: sumOutcomes(slices.Collect(maps.Values(s.Hosts))).computeFigures(duration),
		All:           s.computeBand(0, 1), Typical: s.computeBand(0.45, 0.55), Slowest: s.computeBand(0.99, 1),
		Regions: map[string]LookupFigures{},
	}
	for region, outcomes := range s.Regions {
		if region != "" {
			figures.Regions[region] = outcomes.computeFigures(duration)
		}
	}
	var bySteal []*Outcomes
	for _, machine := range machines {
		if outcomes := s.Hosts[machine.hostIndex]; outcomes != nil {
			bySteal = append(bySteal, outcomes)
		}
	}
	if count := len(bySteal); count > 0 {
		figures.QuietLatencyMillis = new(sumOutcomes(bySteal[:max(1, count/4)]).computeLatency())
		figures.StarvedLatencyMillis = new(sumOutcomes(bySteal[count-max(1, count/10):]).computeLatency())
	}
	return figures
}

func sumOutcomes(parts []*Outcomes) *Outcomes {
	total := &Outcomes{}
	for _, part := range parts {
		total.merge(part)
	}
	return total
}

// computeBand returns the means over the lookups between the quantiles low and high. A bucket
// that holds one of those contributes in proportion to its lookups within the band.
func (s *StreamTally) computeBand(low, high float64) BandFigures {
	var lookupCount, rank float64
	for _, bucket := range s.Buckets {
		lookupCount += float64(bucket.LookupCount)
	}
	band := BandFigures{PhaseMillis: map[string]float64{}, CauseFractions: map[string]float64{}}
	for _, index := range slices.Sorted(maps.Keys(s.Buckets)) {
		bucket := s.Buckets[index]
		firstRank := rank
		rank += float64(bucket.LookupCount)
		overlap := math.Max(0, min(rank, high*lookupCount)-max(firstRank, low*lookupCount))
		weight := divide(overlap, float64(bucket.LookupCount)*(high-low)*lookupCount)
		band.CallCount += weight * float64(bucket.CallCount)
		for name, microseconds := range bucket.Phases {
			band.PhaseMillis[name] += weight * float64(microseconds) / 1000
			band.TotalMillis += weight * float64(microseconds) / 1000
		}
		for _, cause := range causes {
			band.CauseFractions[cause.name] += weight * float64(bucket.Causes[cause.name])
		}
	}
	return band
}
