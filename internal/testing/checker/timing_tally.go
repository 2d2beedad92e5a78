package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cohortnet/internal/testing/history"
)

const (
	// lateStartPhase is the time from a lookup's scheduled time to its call.
	lateStartPhase = "late_start"
	// distantReplyTime exceeds a round trip within a region, with jitter and queueing.
	distantReplyTime = 95 * time.Millisecond
	// phaseBucketWidth buckets of a Histogram share one PhaseTally, which keeps a tally small. They span 5% of latency.
	phaseBucketWidth = 5
)

// TimeRange is the part [StartSeconds, EndSeconds) of the measured interval.
type TimeRange struct {
	StartSeconds int `json:"start_seconds"`
	EndSeconds   int `json:"end_seconds"`
}

// ParseTimeRange parses "START-END", in whole seconds.
func ParseTimeRange(text string) (TimeRange, error) {
	startText, endText, _ := strings.Cut(text, "-")
	start, startErr := strconv.Atoi(startText)
	end, endErr := strconv.Atoi(endText)
	if startErr != nil || endErr != nil || start >= end {
		return TimeRange{}, fmt.Errorf("interval=%q, expected START-END in whole seconds with START < END, such as 80-235", text)
	}
	return TimeRange{start, end}, nil
}

// listTimeRanges returns the whole measured interval, followed by Options.TimeRanges cut off at its end.
func (t *Truth) listTimeRanges() ([]TimeRange, error) {
	endSeconds := t.getSecond(t.run.End-1) + 1
	ranges := []TimeRange{{0, endSeconds}}
	for _, requested := range t.options.TimeRanges {
		if requested.StartSeconds >= endSeconds {
			return nil, fmt.Errorf("interval=%d-%d, expected a start before the end of the measured interval at %d s", requested.StartSeconds, requested.EndSeconds, endSeconds)
		}
		if requested.EndSeconds = min(requested.EndSeconds, endSeconds); !slices.Contains(ranges, requested) {
			ranges = append(ranges, requested)
		}
	}
	return ranges, nil
}

func (t *Truth) getRangeBounds(timeRange TimeRange) (start, end history.Time) {
	return t.getTime(timeRange.StartSeconds), min(t.getTime(timeRange.EndSeconds), t.run.End)
}

// TimingTally accumulates where the time of one TimeRange went.
type TimingTally struct {
	TimeRange
	Streams  map[string]*StreamTally `json:"streams"`
	Machines map[int]*MachineTally   `json:"machines"`
	// CPUSeconds is indexed by role.
	CPUSeconds map[string]float64 `json:"cpu_seconds"`
}

// StreamTally accumulates the lookups of one stream.
type StreamTally struct {
	Regions map[string]*Outcomes `json:"regions"`
	Hosts   map[int]*Outcomes    `json:"hosts"`
	// Buckets holds the complete, traced lookups by the Histogram bucket of their latency, divided by phaseBucketWidth.
	Buckets map[int]*PhaseTally `json:"buckets"`
}

// PhaseTally holds sums over some lookups.
type PhaseTally struct {
	LookupCount int64 `json:"lookups"`
	CallCount   int64 `json:"calls"`
	// Phases is in microseconds, and Causes counts lookups.
	Phases map[string]int64 `json:"phases"`
	Causes map[string]int64 `json:"causes"`
}

// MachineTally is the increase of a machine's counters in the Seconds that its samples cover.
type MachineTally struct {
	Seconds float64 `json:"seconds"`
	history.MachineCounters
}

func (p *PhaseTally) merge(other *PhaseTally) {
	p.LookupCount += other.LookupCount
	p.CallCount += other.CallCount
	p.Phases, p.Causes = addCounts(p.Phases, other.Phases), addCounts(p.Causes, other.Causes)
}

func (s *StreamTally) merge(other *StreamTally) {
	if s.Buckets == nil {
		*s = StreamTally{map[string]*Outcomes{}, map[int]*Outcomes{}, map[int]*PhaseTally{}}
	}
	mergeEntries(s.Regions, other.Regions, (*Outcomes).merge)
	mergeEntries(s.Hosts, other.Hosts, (*Outcomes).merge)
	mergeEntries(s.Buckets, other.Buckets, (*PhaseTally).merge)
}

func (m *MachineTally) merge(other *MachineTally) {
	m.Seconds += other.Seconds
	m.AddScaled(other.MachineCounters, 1)
}

// getTiming returns the element of t.Timings for timeRange, after appending it if it is absent.
func (t *Tally) getTiming(timeRange TimeRange) *TimingTally {
	index := slices.IndexFunc(t.Timings, func(timing TimingTally) bool { return timing.TimeRange == timeRange })
	if index < 0 {
		index = len(t.Timings)
		t.Timings = append(t.Timings, TimingTally{timeRange, map[string]*StreamTally{}, map[int]*MachineTally{}, map[string]float64{}})
	}
	return &t.Timings[index]
}

func (t *Tally) listTimeRanges() (ranges []TimeRange) {
	for _, timing := range t.Timings {
		ranges = append(ranges, timing.TimeRange)
	}
	return ranges
}

func (t *TimingTally) merge(other *TimingTally) {
	mergeEntries(t.Streams, other.Streams, (*StreamTally).merge)
	mergeEntries(t.Machines, other.Machines, (*MachineTally).merge)
	for role, seconds := range other.CPUSeconds {
		t.CPUSeconds[role] += seconds
	}
}

// tallyTiming adds the lookup to each time range that contains second.
func (c *lookupCheck) tallyTiming(outcome *Outcomes, second int) {
	stream := &StreamTally{Regions: map[string]*Outcomes{c.Region: outcome}, Hosts: map[int]*Outcomes{c.Host: outcome}}
	if c.Status == history.StatusComplete && c.Trace != nil {
		stream.Buckets = map[int]*PhaseTally{findBucket(c.End.Sub(c.Scheduled)) / phaseBucketWidth: c.getPhaseTally()}
	}
	for _, timeRange := range c.truth.timeRanges {
		if timeRange.StartSeconds <= second && second < timeRange.EndSeconds {
			getOrCreate(c.tally.getTiming(timeRange).Streams, c.Stream).merge(stream)
		}
	}
}

// causes lists what can make a lookup slow, in the order of the table.
var causes = []struct {
	name, description string
	appliesTo         func(*history.Trace) bool
}{
	{"distant_pin", "Pinned at a server over 95 ms away", func(t *history.Trace) bool { return t.Pin.ReplyTime > distantReplyTime.Microseconds() }},
	{"hedged_pin", "Hedged or repeated the pin", func(t *history.Trace) bool { return t.Pin.IsHedged }},
	{"distant_fetch", "Fetched from a server over 95 ms away", func(t *history.Trace) bool { return t.Fetch.ReplyTime > distantReplyTime.Microseconds() }},
	{"hedged_fetch", "Hedged or repeated the fetch", func(t *history.Trace) bool { return t.Fetch.IsHedged }},
}

func (c *lookupCheck) getPhaseTally() *PhaseTally {
	tally := &PhaseTally{
		LookupCount: 1, CallCount: int64(c.Trace.CallCount), Causes: map[string]int64{},
		Phases: addCounts(map[string]int64{lateStartPhase: int64(c.Start - c.Scheduled)}, c.Trace.Phases),
	}
	for _, cause := range causes {
		if cause.appliesTo(c.Trace) {
			tally.Causes[cause.name] = 1
		}
	}
	return tally
}

// tallyMachines divides the increase between consecutive samples of a series evenly over that time.
func (t *Truth) tallyMachines(tally *Tally, samples []*history.Machine) {
	slices.SortFunc(samples, func(a, b *history.Machine) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.StartedAt, b.StartedAt), cmp.Compare(a.Time, b.Time))
	})
	for index := 1; index < len(samples); index++ {
		earlier, later := samples[index-1], samples[index]
		if earlier.Host != later.Host || earlier.StartedAt != later.StartedAt {
			continue
		}
		increase := later.MachineCounters
		increase.AddScaled(earlier.MachineCounters, -1)
		for _, timing := range tally.Timings {
			start, end := t.getRangeBounds(timing.TimeRange)
			if overlap := min(end, later.Time).Sub(max(start, earlier.Time)).Seconds(); overlap > 0 {
				machine := getOrCreate(timing.Machines, later.Host)
				machine.Seconds += overlap
				machine.AddScaled(increase, overlap/later.Time.Sub(earlier.Time).Seconds())
			}
		}
	}
}
