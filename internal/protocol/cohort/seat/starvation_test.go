package seat_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// CPU times on one unloaded core, in milliseconds.
const (
	messageCost     = 0.15
	ballotCost      = 2.5
	certificateCost = 1.5
)

// processor is one core that handles the messages of all nodes in the order of their arrival.
type processor struct {
	// slowdown multiplies all costs.
	slowdown float64
	// byteCost is the time to verify one byte of a batch.
	byteCost float64
	// delaysTimers makes timers wait in the queue too.
	delaysTimers bool
	tasks        []func()
	freeAt       float64
	// ballots holds what each node has been asked to sign. Only the first request for each is expensive.
	ballots map[ballot]bool
}

type ballot struct {
	node      *node
	timestamp int64
	vector    snapshot.Vector
	batch     message.SignedBatchID
}

func (p *processor) chargeMessage(recipient *node, body *message.SeatMessage) {
	if body.Certificate != nil {
		p.freeAt += p.slowdown * certificateCost
	}
	const votingWindow = 3_000
	if body.Request == nil || recipient.now >= body.Request.Timestamp+votingWindow || body.Request.Batch != nil && body.Request.Content == nil {
		return
	}
	requested := ballot{node: recipient, timestamp: body.Request.Timestamp, vector: body.Request.Vector}
	if body.Request.Batch != nil {
		requested.batch = *body.Request.Batch
	}
	if !p.ballots[requested] {
		p.ballots[requested] = true
		p.freeAt += p.slowdown * ballotCost
		if content := body.Request.Content; content != nil {
			p.freeAt += p.slowdown * p.byteCost * float64(len(codec.Encode(content)))
		}
	}
}

func (c *cluster) runTimer(handleTimer func()) {
	if c.processor != nil && c.processor.delaysTimers || c.meanSchedulingDelay > 0 {
		c.runTask(handleTimer)
	} else {
		handleTimer()
	}
}

// runTask runs task once the processor, if there is one, has finished all earlier tasks.
func (c *cluster) runTask(task func()) {
	if c.processor == nil && c.meanSchedulingDelay > 0 {
		c.schedule(c.now+int64(c.meanSchedulingDelay*c.random.ExpFloat64()), task)
		return
	}
	if c.processor == nil {
		task()
		return
	}
	c.processor.tasks = append(c.processor.tasks, task)
	if len(c.processor.tasks) == 1 {
		c.schedule(int64(c.processor.freeAt), c.runNextTask)
	}
}

func (c *cluster) runNextTask() {
	p := c.processor
	p.freeAt = max(p.freeAt, float64(c.now)) + p.slowdown*messageCost
	p.tasks[0]()
	p.tasks = p.tasks[1:]
	if len(p.tasks) > 0 {
		c.schedule(int64(p.freeAt), c.runNextTask)
	}
}

// measureRounds renews providers for slotCount slots. It returns the ballots per member and slot, and the highest snapshot age.
func (c *cluster) measureRounds(nodes []*node, providers []*provider, slotCount int) (ballotRate float64, maxAge int64) {
	clear(c.processor.ballots)
	for index, p := range providers {
		nodes[index%epoch.CoordinatorCount].submitEntry(p.signEntry(c.now, lease), false)
		c.runFor(int64(slotCount * slotDuration / len(providers)))
		latest, _ := nodes[len(nodes)-1].seat.View().GetLatest()
		maxAge = max(maxAge, c.now-latest.Checkpoint.Timestamp)
	}
	return float64(len(c.processor.ballots)) / float64(len(nodes)*slotCount), maxAge
}

func TestWorkPerSlotDoesNotGrowUnderCPUStarvation(t *testing.T) {
	t.Parallel()
	const seatCount, slotCount = 16, 16
	// load is the share of the processor that one round per slot needs.
	for _, load := range []float64{0.6, 0.9, 1.5} {
		t.Run(fmt.Sprintf("load=%g", load), func(t *testing.T) {
			c, nodes := newRunningCluster(t, seatCount)
			providers := c.registerProviders(nodes, 8*slotCount, 0)
			c.processor = &processor{ballots: map[ballot]bool{}}
			c.processor.slowdown = load * slotDuration / (seatCount * (ballotCost + certificateCost + 3*messageCost))
			ballotRate, maxAge := c.measureRounds(nodes, providers, slotCount)
			c.processor.slowdown = 1
			c.runFor(2 * slotDuration)
			recoveredRate, recoveredAge := c.measureRounds(nodes, providers[:len(providers)/2], slotCount/2)
			t.Logf("ballotRate=%.2f, maxAge=%d ms; afterwards %.2f and %d ms", ballotRate, maxAge, recoveredRate, recoveredAge)
			if ballotRate > 1.25 || load < 1 && maxAge > epoch.MaxSnapshotAge || recoveredRate > 1.25 || recoveredAge > 2*slotDuration {
				t.Fail()
			}
		})
	}
}

func TestRestartedMembersRarelyRepeatQueriesUnderCPUStarvation(t *testing.T) {
	t.Parallel()
	const seatCount, exchangeDuration = 16, 5_000
	c, nodes := newRunningCluster(t, seatCount)
	c.processor = &processor{ballots: map[ballot]bool{}, slowdown: exchangeDuration / (2 * seatCount * seatCount * messageCost)}
	queryCount := 0
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool {
		if body.LaneQuery != nil {
			queryCount++
		}
		return true
	}
	startNodes(nodes...)
	c.waitUntil(12_000, "all members to catch up", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return n.seat.View().IsCatchingUp })
	})
	c.runFor(exchangeDuration)
	if limit := 3 * seatCount * seatCount / 2; queryCount > limit {
		t.Errorf("queryCount=%d, expected at most %d", queryCount, limit)
	}
}
