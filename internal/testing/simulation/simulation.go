// Package simulation runs the state machines of package cohort from one seeded event queue, under
// liars and machine faults, and checks the protocol's invariants after every vote.
//
// A seed determines the whole run: network shape, workload, generations, faults and message
// timing. Seats, encodings, signatures and lying behaviors are the production code. The directory,
// the transport, the disk, the providers and the seat driver are models.
//
// All times are milliseconds. They are true times unless a name or comment says local.
package simulation

import (
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/fixture"
)

// startTime is when every run starts. Traces and errors print times relative to it.
const startTime = 1_800_000_000_000

// Result describes one run.
type Result struct {
	// Violation is the first broken invariant, or nil.
	Violation error
	// Checksum covers every delivered message and its time. Runs of one plan have the same checksum.
	Checksum uint32
	// Coverage counts the situations that occurred, by name.
	Coverage map[string]int
	// RecoveryTime runs from the end of the faults until lookups are complete and writes are saved.
	RecoveryTime int64
	// HonestByteCount is the total length of the delivered messages that honest nodes sent.
	HonestByteCount int
	// SaveLatencies holds the time from signing to receipt of each saved record.
	SaveLatencies []int64
	// SnapshotAges holds the age of the oldest shard in each complete lookup.
	SnapshotAges []int64
	Damage       Damage
}

type simulation struct {
	eventQueue
	plan      Plan
	random    *rand.Rand
	trace     io.Writer
	checksum  hash.Hash32
	result    Result
	genesis   *epoch.Genesis
	directory *fixture.Directory
	coalition *adversary.Coalition

	// directoryRandom is separate, so that plans with one seed and different liars have the same generations.
	directoryRandom *rand.Rand
	latestHeader    *epoch.Header
	members         map[epoch.CohortID][]*node
	nodes           []*node
	topics          []record.TopicID
	providers       []*provider
	network         networkFaults
	monitor         *monitor
}

// Run simulates plan. If trace is not nil, it receives one line per significant event.
func Run(plan Plan, trace io.Writer) (result Result) {
	s := &simulation{
		eventQueue:      eventQueue{now: startTime},
		plan:            plan,
		random:          rand.New(rand.NewPCG(plan.Seed, 1)),
		directoryRandom: rand.New(rand.NewPCG(plan.Seed, 2)),
		trace:           trace,
		checksum:        crc32.NewIEEE(),
		result:          Result{Coverage: map[string]int{}},
		directory:       fixture.NewDirectory(),
		members:         map[epoch.CohortID][]*node{},
	}
	defer func() {
		if cause := recover(); cause != nil {
			result.Violation = fmt.Errorf("time=%d: panic: %v\n%s", s.now-startTime, cause, debug.Stack())
		}
	}()
	s.monitor = newMonitor(s)
	s.createGenesis()
	s.createNodes()
	s.issueGeneration()
	s.startProviders()
	s.scheduleFaults()
	s.startLookups()
	s.startTimerTactics()
	s.runEvents()

	for behavior, count := range s.coalition.GetFaultCounts() {
		s.result.Coverage["liar: "+string(behavior)] += int(count)
	}
	s.result.Checksum = s.checksum.Sum32()
	return s.result
}

func (s *simulation) createGenesis() {
	parameters := epoch.DefaultParameters()
	parameters.MinLease, parameters.DefaultLease, parameters.MaxLease = s.plan.MaxLease/2, s.plan.MaxLease, s.plan.MaxLease
	authority := epoch.Authority{Key: record.GetPublicKey(s.directory.Key), Address: netip.MustParseAddrPort("127.0.0.1:1")}
	s.genesis = &epoch.Genesis{Version: epoch.GenesisVersion, Name: "simulation", Authorities: []epoch.Authority{authority}, Parameters: parameters}
	if err := s.genesis.Finalize(); err != nil {
		panic(err)
	}
	s.directory.Network = s.genesis.NetworkID()
}

func (s *simulation) createNodes() {
	isAccomplice := map[record.PublicKey]bool{}
	s.coalition = adversary.NewCoalition(adversary.Config{
		Genesis:      s.genesis,
		IsAccomplice: func(key record.PublicKey) bool { return isAccomplice[key] },
		Now:          func() time.Time { return time.UnixMilli(s.now) },
	})
	s.coalition.SetBehaviors(s.plan.Behaviors...)
	for index := 0; index < s.plan.ProviderCount; index += 5 {
		isAccomplice[record.GetPublicKey(fixture.DeriveKey("provider", index))] = true
	}
	for index, peer := range fixture.NewPeers(s.plan.PeerCount) {
		n := newNode(s, index, peer)
		if index < s.plan.LiarCount {
			isAccomplice[record.GetPublicKey(peer.IdentityKey)] = true
			n.liar = s.coalition.NewLiar(peer.IdentityKey, peer.SeatKey)
			n.liar.Attach(n.mux.Serve)
		}
		s.nodes = append(s.nodes, n)
		n.start()
	}
}

// drawBetween returns a uniform integer in [minimum, maximum].
func drawBetween(random *rand.Rand, minimum, maximum int64) int64 {
	return minimum + random.Int64N(maximum-minimum+1)
}

func (s *simulation) drawClockOffset() int64 {
	if s.random.IntN(2) == 0 {
		return drawElement(s.random, s.plan.MaxClockOffset, -s.plan.MaxClockOffset)
	}
	return drawBetween(s.random, -s.plan.MaxClockOffset, s.plan.MaxClockOffset)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *simulation) recordDelivery(sender *node, frame []byte) {
	if sender.liar == nil {
		s.result.HonestByteCount += len(frame)
	}
	_, _ = s.checksum.Write(binary.BigEndian.AppendUint64(nil, uint64(s.now))) // a hash never fails
	_, _ = s.checksum.Write(frame)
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
