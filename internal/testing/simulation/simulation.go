// Package simulation runs the write path from one seeded event queue, under an adaptive coalition
// and machine faults, and checks the protocol's invariants at every vote.
//
// A seed determines the whole run: network shape, workload, strategy, faults and message timing.
// The seat driver (package host) with its logs, the providers (package registration) and the
// directory's ledger are the shipped code. Links, processors, disks, clocks, the resolver and the
// authorities' consensus are models.
//
// All times are milliseconds. They are true times unless a name or comment says local.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// startTime is when every run starts. Traces and errors print times relative to it.
const startTime = 1_800_000_000_000

// Result describes one run.
type Result struct {
	// Violation is the first broken invariant, or nil.
	Violation error
	// Checksum covers the time, the route and the length of every message. Runs of one plan have the same checksum.
	Checksum uint64
	// Coverage counts the situations that occurred, by name.
	Coverage map[string]int
	// RecoveryTime runs from the end of the faults until lookups are complete and writes are saved.
	RecoveryTime int64
	// SaveLatencies holds the time from signing to receipt of each saved write.
	SaveLatencies []int64
	Damage        Damage
	// TaskCounts and CPUTimes, in microseconds, sum the inputs of all nodes by kind. They are empty if CPU time is unlimited.
	TaskCounts, CPUTimes map[string]int64
}

type simulation struct {
	eventQueue
	plan    Plan
	random  *rand.Rand
	trace   io.Writer
	result  Result
	genesis *epoch.Genesis

	network    network
	directory  *directory
	coalition  *coalition
	monitor    *monitor
	nodes      []*node
	topics     []record.TopicID
	providers  []*provider
	processors []*processor
}

// Run simulates plan. If trace is not nil, it receives one line per significant event.
func Run(plan Plan, trace io.Writer) (result Result) {
	s := &simulation{
		eventQueue: eventQueue{now: startTime},
		plan:       plan,
		random:     rand.New(rand.NewPCG(plan.Seed, 1)),
		trace:      trace,
		result:     Result{Coverage: map[string]int{}, TaskCounts: map[string]int64{}, CPUTimes: map[string]int64{}},
	}
	defer func() {
		if cause := recover(); cause != nil {
			result.Violation = fmt.Errorf("panic: time=%d: %v\n%s", s.now-startTime, cause, debug.Stack())
		}
	}()
	for index := range plan.TopicCount {
		s.topics = append(s.topics, codec.ComputeDigest("topic", plan.Seed, index))
	}
	s.network.simulation = s
	if trace != nil {
		s.network.traceTraffic()
	}
	s.monitor = newMonitor(s)
	s.directory = startDirectory(s)
	s.coalition = newCoalition(s)
	for range plan.MachineCount {
		s.processors = append(s.processors, &processor{simulation: s, slowdown: 1})
	}
	for index := range plan.PeerCount {
		s.addNode(index < plan.LiarCount)
	}
	s.startProviders()
	s.startRestartingProviders()
	s.scheduleFaults()
	s.startProbes()
	s.runEvents()
	return s.result
}

// getHealTime returns when the last fault ends.
func (s *simulation) getHealTime() int64 { return startTime + s.plan.Duration }

// drawBetween returns a uniform integer in [minimum, maximum].
func drawBetween(random *rand.Rand, minimum, maximum int64) int64 {
	return minimum + random.Int64N(maximum-minimum+1)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *simulation) drawClockOffset() int64 {
	limit := s.plan.MaxClockOffset
	return drawElement(s.random, limit, -limit, drawBetween(s.random, -limit, limit), drawBetween(s.random, -limit, limit))
}

// recordEvent counts one occurrence of name, and traces it with the formatted details.
func (s *simulation) recordEvent(name, format string, arguments ...any) {
	s.result.Coverage[name]++
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%6d %s: %s\n", s.now-startTime, name, fmt.Sprintf(format, arguments...)) // diagnostic only
	}
}

// reportViolation ends the run.
func (s *simulation) reportViolation(invariant, format string, arguments ...any) {
	if s.result.Violation == nil {
		s.result.Violation = fmt.Errorf("%s: time=%d: %s", invariant, s.now-startTime, fmt.Sprintf(format, arguments...))
	}
	s.isStopped = true
}

// requireSuccess ends the run with a panic violation if err is not nil.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// must returns value after requireSuccess.
func must[T any](value T, err error) T {
	requireSuccess(err)
	return value
}
