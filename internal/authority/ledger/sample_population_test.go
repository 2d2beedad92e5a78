package ledger

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/long"
)

const (
	populationBlockInterval = 2_000
	// Of each 20 positions, the first four hold liars, which never leave, and the last three providers.
	positionCycle, liarPositionCount, providerPositionCount = 20, 4, 3
)

// modelHost is a reachable host, alone in its subnet.
type modelHost struct {
	peerIndex   int
	firstSeenAt int64
}

// population drives a chain as its peers and an honest authority would. 15% of the honest hosts are replaced per hour.
type population struct {
	*chain
	random        *rand.Rand
	hosts         []modelHost
	seatKey       certificate.PublicKey
	nextPeerIndex int
	sampleNumber  uint32
	// events holds the work of each future block, by its time divided by populationBlockInterval.
	events map[int64][]func()
	batch  Batch
	// joinQueue and ticketQueue hold positions in hosts.
	joinQueue, ticketQueue []int
	churnCredit            float64

	refusalCount, maxMemberCount      int
	longestBlock, executionTime       time.Duration
	liarShareSum, candidateSum, draws float64
}

func newPopulation(t testing.TB, hostCount, sampleSize int, configure func(*epoch.Parameters)) *population {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) {
		*p = epoch.DefaultParameters()
		configure(p)
	})
	c.genesis.RosterSampleSize = sampleSize
	p := &population{
		chain: c, random: rand.New(rand.NewPCG(1, 1)), hosts: make([]modelHost, 0, hostCount),
		seatKey: deriveSeatKey(record.PublicKey{}).PublicKey(), events: make(map[int64][]func()),
	}
	c.executeBlock = func(blockTime int64, transactions [][]byte) {
		startedAt := time.Now()
		c.ExecuteBlock(blockTime, transactions)
		p.executionTime, p.longestBlock = p.executionTime+time.Since(startedAt), max(p.longestBlock, time.Since(startedAt))
	}
	const growthBlockCount = 600_000 / populationBlockInterval
	for block := 1; block <= growthBlockCount; block++ {
		for len(p.hosts) < hostCount*block/growthBlockCount {
			p.hosts = append(p.hosts, modelHost{})
			p.startHost(len(p.hosts) - 1)
		}
		p.commitStep()
	}
	return p
}

func getModelAddress(peerIndex int) netip.Addr {
	subnet := 1<<16 + peerIndex
	return netip.AddrFrom4([4]byte{byte(subnet >> 16), byte(subnet >> 8), byte(subnet), 1})
}

// scheduleEvent calls event after delay, if the host at position is still the present one.
func (p *population) scheduleEvent(position int, delay int64, event func()) {
	host, block := p.hosts[position], (p.now+delay)/populationBlockInterval+1
	p.events[block] = append(p.events[block], func() {
		if p.hosts[position] == host {
			event()
		}
	})
}

func (p *population) startHost(position int) {
	p.hosts[position] = modelHost{p.nextPeerIndex, p.now}
	p.nextPeerIndex++
	p.joinQueue = append(p.joinQueue, position)
	if position%positionCycle >= positionCycle-providerPositionCount {
		p.ticketQueue = append(p.ticketQueue, position)
	}
}

func (p *population) replaceHost(position int) {
	key := newClaim(p.hosts[position].peerIndex).Key
	p.startHost(position)
	absentAt := (p.now + p.Parameters().GetAbsenceTimeout().Milliseconds()) / populationBlockInterval
	p.events[absentAt] = append(p.events[absentAt], func() { p.batch.Presence = append(p.batch.Presence, rules.PresenceVote{Key: key}) })
	inactiveAt := (p.now + p.Parameters().GetInactivityTimeout().Milliseconds()) / populationBlockInterval
	p.events[inactiveAt] = append(p.events[inactiveAt], func() { p.batch.Activity = append(p.batch.Activity, ActivityVote{Key: key, IsInactive: true}) })
}

// followSample lets the hosts of a new sample check in within a minute.
func (p *population) followSample() {
	sample := p.GetLatestHeader().Sample
	if sample == nil || sample.Number == p.sampleNumber {
		return
	}
	p.sampleNumber = sample.Number
	for position, host := range p.hosts {
		if sample.SelectsSlot(p.Parameters().ComputeHostSlot(record.PublicKey{}, getModelAddress(host.peerIndex))) {
			p.scheduleEvent(position, p.random.Int64N(60_000), func() { p.joinQueue = append(p.joinQueue, position) })
		}
	}
}

func (p *population) offerSeat(position int) {
	claim, verdict := newClaim(p.hosts[position].peerIndex), SeatAccepted
	if claim.SeatKey = &p.seatKey; p.IsSampled() {
		verdict = p.EvaluateSeatOffer(&claim, p.hosts[position].firstSeenAt)
	}
	switch {
	case verdict == SeatDeferred:
		p.scheduleEvent(position, 60_000, func() { p.joinQueue = append(p.joinQueue, position) })
	case verdict == SeatAccepted && p.EvaluateClaim(&claim) != message.OutcomeGranted:
		addPeer(&p.batch, claim, p.seatKey)
	}
}

func (p *population) requestTicket(position int) {
	claim := newTicketClaim(p.hosts[position].peerIndex, getTestTopic(), 1)
	if claim.HasLongLease = true; p.HasSeatOffer(&claim) {
		claim.SeatKey = &p.seatKey
	}
	delay := int64(populationBlockInterval)
	switch p.EvaluateClaim(&claim) {
	case message.OutcomeGranted:
		delay = p.Parameters().TicketLifetime / 2
	case message.OutcomePending:
		p.batch.Claims = append(p.batch.Claims, claim)
	case message.OutcomeDeferred:
		delay = 5_000
	default:
		p.refusalCount++
	}
	p.scheduleEvent(position, delay, func() { p.ticketQueue = append(p.ticketQueue, position) })
}

func (p *population) commitStep() {
	p.now += populationBlockInterval - testBlockInterval
	for _, block := range [...]int64{p.now/populationBlockInterval - 1, p.now / populationBlockInterval} {
		for _, event := range p.events[block] {
			event()
		}
		delete(p.events, block)
	}
	for ; len(p.ticketQueue) > 0 && len(p.batch.Claims) < rules.MaxClaimCount/2; p.ticketQueue = p.ticketQueue[1:] {
		p.requestTicket(p.ticketQueue[0])
	}
	for ; len(p.joinQueue) > 0 && len(p.batch.Claims) < rules.MaxClaimCount; p.joinQueue = p.joinQueue[1:] {
		p.offerSeat(p.joinQueue[0])
	}
	p.commitUnanimously(p.batch)
	p.batch, p.maxMemberCount = Batch{}, max(p.maxMemberCount, p.MemberCount())
	if p.GetLatestHeader() != nil {
		p.followSample()
	}
}

// runChurn commits blocks for duration, and passes each new shuffle to inspectShuffle.
func (p *population) runChurn(duration int64, inspectShuffle func(*pendingShuffle)) {
	for end := p.now + duration; p.now < end; {
		for p.churnCredit += 0.15 * float64(len(p.hosts)) * populationBlockInterval / testHour; p.churnCredit >= 1; p.churnCredit-- {
			if position := p.random.IntN(len(p.hosts)); position%positionCycle >= liarPositionCount {
				p.replaceHost(position)
			}
		}
		previous := p.state.Shuffle
		if p.commitStep(); p.state.Shuffle != nil && p.state.Shuffle != previous {
			inspectShuffle(p.state.Shuffle)
		}
	}
}

// recordLiarShare counts the candidates of shuffle. The liars have kept the peer indexes that equal their positions.
func (p *population) recordLiarShare(shuffle *pendingShuffle) {
	liarCount, candidates := 0, shuffle.getCandidates()
	for _, candidate := range candidates {
		if index := getPeerIndex(candidate.Address); index < len(p.hosts) && index%positionCycle < liarPositionCount {
			liarCount++
		}
	}
	p.liarShareSum += float64(liarCount) / float64(len(candidates))
	p.candidateSum += float64(len(candidates))
	p.draws++
}

func TestSampledLedgerStoresFewOfManyHosts(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const hostCount, sampleSize = 40_000, 1_024
	p := newPopulation(t, hostCount, sampleSize, func(p *epoch.Parameters) { p.CohortSize, p.CohortCount, p.MinRosterSize = 4, 4, 16 })
	p.runChurn(900_000, func(*pendingShuffle) {})
	replica, err := Decode(p.genesis, p.Encode())
	requireSuccess(t, err)
	executeBlock := p.executeBlock
	p.executeBlock = func(blockTime int64, transactions [][]byte) {
		executeBlock(blockTime, transactions)
		replica.ExecuteBlock(blockTime, transactions)
	}
	firstNumber := p.sampleNumber
	p.maxMemberCount = 0
	p.runChurn(testHour/2, func(shuffle *pendingShuffle) {
		if size := len(shuffle.getCandidates()); size < sampleSize/2 || size > 2*sampleSize {
			t.Errorf("candidateCount=%d, expected about %d", size, sampleSize)
		}
		if slices.ContainsFunc(shuffle.getCandidates(), func(m epoch.Member) bool {
			return !p.state.Sample.Active.SelectsSlot(p.Parameters().ComputeHostSlot(m.IdentityKey, m.Address.Addr()))
		}) {
			t.Error("a candidate is outside the active sample")
		}
	})
	t.Logf("maxMemberCount=%d, sampleCount=%d, estimate=%d", p.maxMemberCount, p.sampleNumber-firstNumber, p.EstimateHostCount())
	expectEqual(t, "refusalCount", p.refusalCount, 0)
	expectEqual(t, "samples are drawn", p.sampleNumber >= firstNumber+3, true)
	expectAtMost(t, "maxMemberCount", p.maxMemberCount, hostCount/2)
	expectEqual(t, "the replica has the same state", bytes.Equal(replica.Encode(), p.Encode()), true)
}

// BenchmarkSampledPopulation executes one hour per iteration, with 2,000,000 reachable hosts of which
// 300,000 are providers. Run it with -benchtime=24x for a day.
func BenchmarkSampledPopulation(b *testing.B) {
	p := newPopulation(b, 2_000_000, 0, func(*epoch.Parameters) {})
	p.runChurn(900_000, func(*pendingShuffle) {})
	b.Logf("after the growth: memberCount=%d, maxMemberCount=%d, waitingTicketCount=%d", p.MemberCount(), p.maxMemberCount, len(p.ticketQueue))
	p.executionTime, p.longestBlock = 0, 0
	for b.Loop() {
		p.runChurn(testHour, p.recordLiarShare)
	}
	expectEqual(b, "refusalCount", p.refusalCount, 0)
	b.ReportMetric(100*p.liarShareSum/p.draws, "liar-percent")
	b.ReportMetric(p.candidateSum/p.draws, "candidates")
	b.ReportMetric(float64(p.maxMemberCount), "max-members")
	b.ReportMetric(float64(p.RosterSize()), "roster-hosts")
	b.ReportMetric(float64(len(p.GetLatestHeader().Cohorts)), "cohorts")
	b.ReportMetric(p.executionTime.Seconds()/float64(b.N), "execute-s/hour")
	b.ReportMetric(p.longestBlock.Seconds()*1000, "longest-block-ms")
	reportStateSize(b, p.Ledger)
}
