package ledger

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
)

// churnModel is a synthetic population. Its peers share a few seat keys, which the ledger does not compare.
type churnModel struct {
	seatKeys      []certificate.PublicKey
	onlineIndexes []int
	nextIndex     int
	random        *rand.Rand
}

func (m *churnModel) addArrival(batch *Batch) (peerIndex int) {
	peerIndex = m.nextIndex
	m.nextIndex++
	claim := newClaim(peerIndex)
	addPeer(batch, claim, m.seatKeys[peerIndex%len(m.seatKeys)])
	if peerIndex%5 == 0 { // a fifth of the peers are providers
		claim = batch.Claims[len(batch.Claims)-1]
		claim.Topic = new(getTestTopic())
		claim.UnitCount = 1
		batch.Claims = append(batch.Claims, claim)
	}
	return peerIndex
}

func (m *churnModel) addTurnover(batch *Batch) {
	departed := &m.onlineIndexes[m.random.IntN(len(m.onlineIndexes))]
	batch.Presence = append(batch.Presence, rules.PresenceVote{Key: newClaim(*departed).Key})
	*departed = m.addArrival(batch)
}

// BenchmarkChurn executes one hour of blocks per iteration, with default parameters and 15% hourly
// churn. The custom metrics count only one replica's ExecuteBlock. Run it with -benchtime=1x.
func BenchmarkChurn(b *testing.B) {
	for _, memberCount := range []int{20_000, 200_000, 900_000} {
		b.Run(strconv.Itoa(memberCount), func(b *testing.B) { measureChurn(b, memberCount) })
	}
}

func measureChurn(b *testing.B, memberCount int) {
	const blocksPerHour, hourlyChurn, joinBatchLength = 3_600_000 / testBlockInterval, 0.15, 1000
	c := newChain(b, func(p *epoch.Parameters) {
		*p = epoch.DefaultParameters()
		p.MinRosterSize = memberCount
	})
	var total, longest time.Duration
	var transactionBytes int
	c.executeBlock = func(blockTime int64, transactions [][]byte) {
		startedAt := time.Now()
		c.ExecuteBlock(blockTime, transactions)
		total, longest = total+time.Since(startedAt), max(longest, time.Since(startedAt))
		for _, transaction := range transactions {
			transactionBytes += len(transaction)
		}
	}
	model := &churnModel{random: rand.New(rand.NewPCG(1, 1))}
	for _, claim := range newJoinBatch(0, 256).Claims {
		model.seatKeys = append(model.seatKeys, *claim.SeatKey)
	}
	for len(model.onlineIndexes) < memberCount {
		var batch Batch
		for range joinBatchLength {
			model.onlineIndexes = append(model.onlineIndexes, model.addArrival(&batch))
		}
		c.commitUnanimously(batch)
	}
	joinDuration := total
	c.commitUntilHeader()

	total, longest, transactionBytes = 0, 0, 0
	for turnover := 0.0; b.Loop(); {
		for range blocksPerHour {
			var batch Batch
			for turnover += hourlyChurn * float64(memberCount) / blocksPerHour; turnover >= 1; turnover-- {
				model.addTurnover(&batch)
			}
			c.commitUnanimously(batch)
		}
	}
	expectEqual(b, "RosterSize", c.GetLatestHeader().RosterSize, memberCount)
	b.ReportMetric(joinDuration.Seconds(), "join-s")
	b.ReportMetric(total.Seconds()/float64(b.N), "execute-s/hour")
	b.ReportMetric(longest.Seconds()*1000, "longest-block-ms")
	b.ReportMetric(float64(transactionBytes)/1e6/float64(b.N), "block-MB/hour")
	reportStateSize(b, c.Ledger)
}

func reportStateSize(b *testing.B, l *Ledger) {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	startedAt := time.Now()
	b.ReportMetric(float64(len(l.Encode()))/1e6, "snapshot-MB")
	b.ReportMetric(time.Since(startedAt).Seconds()*1000, "snapshot-ms")
}
