package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"example.com/cohortnet/internal/testing/history"
)

const (
	// egressWindow is the length of the sliding window of a peer's peak egress.
	egressWindow = 10 * time.Second
	// samplePeriod is the nominal time between a process's resource samples.
	samplePeriod = 2 * time.Second

	bytesPerMebibyte = 1 << 20
	bytesPerMegabit  = 1e6 / 8
)

// Usage is the resource usage of some processes, integrated over time.
type Usage struct {
	CPUSeconds          float64 `json:"cpu"`
	MemoryByteSeconds   float64 `json:"memory"`
	LiveHeapByteSeconds float64 `json:"live_heap"`
	DiskByteSeconds     float64 `json:"disk"`
}

// UsageFigures is the mean resource usage of some processes, summed over them.
type UsageFigures struct {
	CPUCores    float64 `json:"cpu_cores"`
	MemoryMiB   float64 `json:"memory_mib"`
	LiveHeapMiB float64 `json:"live_heap_mib"`
	DiskMiB     float64 `json:"disk_mib"`
}

func (u Usage) add(other Usage) Usage {
	u.CPUSeconds += other.CPUSeconds
	u.MemoryByteSeconds += other.MemoryByteSeconds
	u.LiveHeapByteSeconds += other.LiveHeapByteSeconds
	u.DiskByteSeconds += other.DiskByteSeconds
	return u
}

func (u Usage) computeFigures(duration time.Duration) UsageFigures {
	mebibyteSeconds := bytesPerMebibyte * duration.Seconds()
	return UsageFigures{
		CPUCores:    u.CPUSeconds / duration.Seconds(),
		MemoryMiB:   u.MemoryByteSeconds / mebibyteSeconds,
		LiveHeapMiB: u.LiveHeapByteSeconds / mebibyteSeconds,
		DiskMiB:     u.DiskByteSeconds / mebibyteSeconds,
	}
}

// PeerTally is the cost of one honest peer in the measured interval. CPU and memory
// are those of its process, divided equally among that process's peers.
type PeerTally struct {
	SentBytes     float64 `json:"sent"`
	ReceivedBytes float64 `json:"received"`
	// PeakEgress is in bytes per second, over the worst egressWindow.
	PeakEgress      float64 `json:"peak_egress"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	PeakMemoryBytes float64 `json:"peak_memory"`
}

func (p *PeerTally) merge(other *PeerTally) {
	p.SentBytes += other.SentBytes
	p.ReceivedBytes += other.ReceivedBytes
	p.PeakEgress = max(p.PeakEgress, other.PeakEgress)
	p.CPUSeconds += other.CPUSeconds
	p.PeakMemoryBytes = max(p.PeakMemoryBytes, other.PeakMemoryBytes)
}

// counterSeries is a cumulative counter, interpolated linearly between its readings.
type counterSeries struct {
	times       []history.Time
	totals      []float64
	lastReading float64
}

// addReading appends a reading. A counter that first appears well after
// runStart, or whose reading decreases, has started from zero.
func (s *counterSeries) addReading(at history.Time, reading float64, runStart history.Time) {
	if len(s.times) == 0 && at > runStart.Add(2*samplePeriod) {
		s.times, s.totals = append(s.times, at.Add(-samplePeriod)), append(s.totals, 0)
	}
	if reading < s.lastReading {
		s.lastReading = 0
	}
	total := s.interpolateTotal(at) + reading - s.lastReading
	s.times, s.totals, s.lastReading = append(s.times, at), append(s.totals, total), reading
}

func (s *counterSeries) interpolateTotal(at history.Time) float64 {
	next, _ := slices.BinarySearch(s.times, at+1)
	switch {
	case len(s.times) == 0:
		return 0
	case next == 0:
		return s.totals[0]
	case next == len(s.times):
		return s.totals[next-1]
	}
	fraction := float64(at-s.times[next-1]) / float64(s.times[next]-s.times[next-1])
	return s.totals[next-1] + fraction*(s.totals[next]-s.totals[next-1])
}

func (s *counterSeries) computeIncrease(start, end history.Time) float64 {
	return s.interpolateTotal(end) - s.interpolateTotal(start)
}

// findPeakRate returns the highest increase per second over any egressWindow
// within [start, end]. The maximum has a reading or a bound at one of its ends.
func (s *counterSeries) findPeakRate(start, end history.Time) (peak float64) {
	width := min(egressWindow, end.Sub(start))
	for _, at := range s.times {
		for _, windowStart := range []history.Time{at, at.Add(-width)} {
			windowStart = min(max(windowStart, start), end.Add(-width))
			peak = max(peak, s.computeIncrease(windowStart, windowStart.Add(width))/width.Seconds())
		}
	}
	return peak
}

func (t *Truth) tallyResources(tally *Tally, samplesByProcess map[string][]*history.Resource) {
	for processName, samples := range samplesByProcess {
		role, _, _ := strings.Cut(processName, "-")
		slices.SortFunc(samples, func(a, b *history.Resource) int { return cmp.Compare(a.Time, b.Time) })
		var cpu, seekerBytes counterSeries
		for _, sample := range samples {
			cpu.addReading(sample.Time, sample.CPUSeconds, t.run.Start)
			seekerBytes.addReading(sample.Time, float64(sample.SeekerBytes), t.run.Start)
		}
		for index := range t.countWindows() {
			start, end := t.getWindowBounds(index)
			window := getOrCreate(tally.Windows, index)
			usage := Usage{CPUSeconds: cpu.computeIncrease(start, end)}
			window.SeekerBytes += math.Round(seekerBytes.computeIncrease(start, end))
			// A process counts towards memory and disk if it ran at the window's midpoint.
			next := sort.Search(len(samples), func(index int) bool { return samples[index].Time > (start+end)/2 })
			if 0 < next && next < len(samples) {
				usage.MemoryByteSeconds = float64(samples[next].MemoryBytes) * end.Sub(start).Seconds()
				usage.LiveHeapByteSeconds = float64(samples[next].LiveHeapBytes) * end.Sub(start).Seconds()
				usage.DiskByteSeconds = float64(samples[next].DiskBytes) * end.Sub(start).Seconds()
			}
			window.addUsage(role, usage)
			window.Replicas.addSamples(samples, start, end)
		}
		for _, timing := range tally.Timings {
			timing.CPUSeconds[role] += cpu.computeIncrease(t.getRangeBounds(timing.TimeRange))
		}
		t.tallyPeers(tally, samples, cpu.computeIncrease(t.run.Start, t.run.End))
		tally.Join.merge(t.computeJoinFigures(samples))
	}
}

// JoinFigures describes how the initial serving peers joined the roster.
type JoinFigures struct {
	// Seconds is the time from the start of the first peer until all had joined, rounded up to the next sample.
	Seconds float64 `json:"seconds"`
	// MissingPeerCount counts those that never did. Seconds is then only a lower bound.
	MissingPeerCount int `json:"missing_peer_count"`
}

func (j *JoinFigures) merge(other JoinFigures) {
	j.Seconds = max(j.Seconds, other.Seconds)
	j.MissingPeerCount += other.MissingPeerCount
}

// computeJoinFigures evaluates the samples of one process, which are in time order.
func (t *Truth) computeJoinFigures(samples []*history.Resource) (figures JoinFigures) {
	for _, sample := range samples {
		if figures.MissingPeerCount > 0 {
			figures.Seconds = sample.Time.Sub(t.run.JoinStart).Seconds()
		}
		figures.MissingPeerCount = sample.JoiningPeerCount
	}
	return figures
}

// tallyPeers adds the peers of the process that took samples and used cpuSeconds.
func (t *Truth) tallyPeers(tally *Tally, samples []*history.Resource, cpuSeconds float64) {
	type peerSeries struct {
		sent, received  counterSeries
		peakMemoryBytes float64
		faulty          bool
	}
	peers := map[int]*peerSeries{}
	for _, sample := range samples {
		for _, traffic := range sample.Peers {
			peer := getOrCreate(peers, traffic.Peer)
			peer.faulty = traffic.Faulty
			peer.sent.addReading(sample.Time, float64(traffic.SentBytes), t.run.Start)
			peer.received.addReading(sample.Time, float64(traffic.ReceivedBytes), t.run.Start)
			if t.isMeasured(sample.Time) {
				peer.peakMemoryBytes = max(peer.peakMemoryBytes, divide(sample.MemoryBytes, len(sample.Peers)))
			}
		}
	}
	for peerIndex, peer := range peers {
		peakEgress := math.Round(peer.sent.findPeakRate(t.run.Start, t.run.End))
		if peer.faulty {
			tally.LiarPeakEgress = max(tally.LiarPeakEgress, peakEgress)
			continue
		}
		getOrCreate(tally.Peers, peerIndex).merge(&PeerTally{
			SentBytes:       math.Round(peer.sent.computeIncrease(t.run.Start, t.run.End)),
			ReceivedBytes:   math.Round(peer.received.computeIncrease(t.run.Start, t.run.End)),
			PeakEgress:      peakEgress,
			CPUSeconds:      divide(cpuSeconds, len(peers)),
			PeakMemoryBytes: peer.peakMemoryBytes,
		})
		for index, window := range tally.Windows {
			start, end := t.getWindowBounds(index)
			window.MaxPeerSentBytes = max(window.MaxPeerSentBytes, math.Round(peer.sent.computeIncrease(start, end)))
		}
	}
}

// Distribution summarizes one cost over all peers.
type Distribution struct {
	Median float64 `json:"median"`
	P99    float64 `json:"p99"`
	Worst  float64 `json:"worst"`
}

// PeerCost holds the distributions of the costs in PeerTally.
type PeerCost struct {
	EgressMbitPerSecond     Distribution `json:"egress_mbit_s"`
	IngressMbitPerSecond    Distribution `json:"ingress_mbit_s"`
	PeakEgressMbitPerSecond Distribution `json:"peak_egress_mbit_s"`
	CPUCores                Distribution `json:"process_cpu_cores_per_peer"`
	MemoryMiB               Distribution `json:"process_memory_mib_per_peer"`
}

func computePeerCost(peers map[int]*PeerTally, duration time.Duration) PeerCost {
	if len(peers) == 0 {
		return PeerCost{}
	}
	summarizeCost := func(unit float64, getCost func(*PeerTally) float64) Distribution {
		costs := make([]float64, 0, len(peers))
		for _, peer := range peers {
			costs = append(costs, getCost(peer)/unit)
		}
		slices.Sort(costs)
		return Distribution{Median: costs[len(costs)/2], P99: costs[len(costs)*99/100], Worst: costs[len(costs)-1]}
	}
	seconds := duration.Seconds()
	return PeerCost{
		EgressMbitPerSecond:     summarizeCost(bytesPerMegabit*seconds, func(p *PeerTally) float64 { return p.SentBytes }),
		IngressMbitPerSecond:    summarizeCost(bytesPerMegabit*seconds, func(p *PeerTally) float64 { return p.ReceivedBytes }),
		PeakEgressMbitPerSecond: summarizeCost(bytesPerMegabit, func(p *PeerTally) float64 { return p.PeakEgress }),
		CPUCores:                summarizeCost(seconds, func(p *PeerTally) float64 { return p.CPUSeconds }),
		MemoryMiB:               summarizeCost(bytesPerMebibyte, func(p *PeerTally) float64 { return p.PeakMemoryBytes }),
	}
}
