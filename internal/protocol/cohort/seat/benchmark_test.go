package seat_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// loadedCohort is a cohort of 160 seats on 5 Mbit/s uplinks, of which every fifth withholds everything.
type loadedCohort struct {
	*cluster
	members, coordinators []*node
	providers             []*provider
}

func newLoadedCohort(b *testing.B, recordCount int) *loadedCohort {
	c, nodes := newRunningCluster(b, 4)
	l := &loadedCohort{cluster: c, providers: c.registerProviders(nodes, recordCount, 0)}
	c.lossRate = 0.005
	l.scheduleRotation(25_000)
	c.runFor(40_000)
	stopNodes(nodes...)
	return l
}

// scheduleRotation starts the next cohort after lead ms. Its members share no verification result.
func (l *loadedCohort) scheduleRotation(lead int64) {
	var members []*node
	activatesAt := l.now + lead
	for index, n := range l.addCohort(activatesAt, 160) {
		stopNodes(n)
		if index%5 != 2 {
			n.config.Cohort, _ = n.config.Header.VerifyDescriptor(0, codec.Encode(&n.config.Cohort.Descriptor))
			n.uplinkRate = 625
			n.start()
			members = append(members, n)
		}
	}
	l.members = append(l.members, members...)
	l.schedule(activatesAt, func() { l.coordinators = members[:10] })
}

// submitUntilSaved acts as a provider that tries other coordinators after each 3.5 s, or after a seal.
func (l *loadedCohort) submitUntilSaved(entry snapshot.Entry, onSaved func(latency int64)) {
	const fanOut = 3
	var coordinator *node
	for _, index := range l.random.Perm(len(l.coordinators))[:fanOut] {
		coordinator = l.coordinators[index]
		coordinator.submitEntry(entry, false)
	}
	deadline := l.now + 3_500
	var poll func()
	poll = func() {
		latest, state := coordinator.seat.View().GetLatest()
		switch {
		case latest != nil && latest.Checkpoint.Kind == snapshot.KindState && state.Covers(&coordinator.config.Header.Layout, entry):
			const receiptLength = 1_100
			coordinator.transmit(fanOut*receiptLength, func() { onSaved(l.now + linkDelay - entry.Record.IssuedAt()) })
		case l.now >= deadline || coordinator.seat.View().IsSealed:
			l.submitUntilSaved(entry, onSaved)
		default:
			l.schedule(l.now+50, poll)
		}
	}
	l.schedule(l.now+50, poll)
}

// measureWrites reports on writesPerSecond writes that last for duration, in virtual time.
func (l *loadedCohort) measureWrites(b *testing.B, duration, writesPerSecond int64, selectProvider func(index int) *provider) {
	var latencies []int64
	for index := range duration * writesPerSecond / 1_000 {
		entry := selectProvider(int(index)).signEntry(l.now+index*1_000/writesPerSecond, lease)
		l.schedule(entry.Record.IssuedAt(), func() { l.submitUntilSaved(entry, func(latency int64) { latencies = append(latencies, latency) }) })
	}
	const window = 10_000
	startedAt, peakLength, maxAge := time.Now(), 0, int64(0)
	for range duration / window {
		for _, n := range l.members {
			n.sentLength = 0
		}
		for range window / 100 {
			l.runFor(100)
			maxAge = max(maxAge, l.now-l.findLatestCompleteTimestamp())
		}
		for _, n := range l.members {
			peakLength = max(peakLength, n.sentLength)
		}
	}
	b.ReportMetric(float64(time.Since(startedAt).Milliseconds())/float64(duration), "cores")
	l.runFor(2 * window)
	slices.Sort(latencies)
	b.ReportMetric(float64(len(latencies))*1_000/float64(duration), "receipts/s")
	b.ReportMetric(float64(latencies[len(latencies)/2]), "p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)*99/100]), "p99-ms")
	b.ReportMetric(float64(peakLength)*8/window/1_000, "peak-Mbit/s")
	b.ReportMetric(float64(maxAge), "max-age-ms")
}

func (l *loadedCohort) findLatestCompleteTimestamp() (timestamp int64) {
	for _, n := range l.members {
		if latest, _ := n.seat.View().GetLatest(); latest != nil && latest.IsComplete() && latest.Checkpoint.IsReadable() {
			timestamp = max(timestamp, latest.Checkpoint.Timestamp)
		}
	}
	return timestamp
}

// BenchmarkBusyHosts gives a cohort of 7,000 records a backlog of 3,000 renewals, and 47 more per second. Its members
// wait for a CPU that other work occupies, so their delays do not depend on the cohort's own work.
func BenchmarkBusyHosts(b *testing.B) {
	const recordCount, backlogCount, writesPerSecond, duration = 7_000, 3_000, 47, 45_000
	for _, delay := range []float64{30, 100, 200, 300} {
		b.Run(fmt.Sprint("delay=", delay), func(b *testing.B) {
			for b.Loop() {
				l := newLoadedCohort(b, recordCount)
				l.runFor(lease / 3)
				l.extraDelay, l.meanSchedulingDelay = linkDelay, delay
				l.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Vote == nil }
				l.runFor(4 * slotDuration)
				l.isDelivered = nil
				savedCount, startedAt, drainDuration, maxAge := 0, l.now, int64(duration), int64(0)
				for index, p := range l.providers[:backlogCount+writesPerSecond*duration/1_000] {
					entry := p.signEntry(l.now+int64(max(index-backlogCount, 0))*1_000/writesPerSecond, lease)
					l.schedule(entry.Record.IssuedAt(), func() { l.submitUntilSaved(entry, func(int64) { savedCount++ }) })
				}
				for ; l.now < startedAt+drainDuration; l.runFor(100) {
					if l.now > startedAt+4*slotDuration {
						maxAge = max(maxAge, l.now-l.findLatestCompleteTimestamp())
					}
					if savedCount >= backlogCount+int(l.now-startedAt-4*slotDuration)*writesPerSecond/1_000 {
						drainDuration = l.now - startedAt
					}
				}
				b.ReportMetric(float64(savedCount)*1_000/float64(drainDuration), "receipts/s")
				b.ReportMetric(float64(drainDuration), "drain-ms")
				b.ReportMetric(float64(maxAge), "max-age-ms")
			}
		})
	}
}

// BenchmarkHandoverOnBusyHosts reports the time from a successor's activation to its first complete checkpoint. The delays
// are those of BenchmarkBusyHosts. The seats have no driver, so nothing compresses or sheds their pages.
func BenchmarkHandoverOnBusyHosts(b *testing.B) {
	const lead, writesPerSecond = 10_500, 47
	for _, recordCount := range []int{2_500, 7_000} {
		for _, delay := range []float64{30, 100, 200} {
			b.Run(fmt.Sprintf("recordCount=%d/delay=%g", recordCount, delay), func(b *testing.B) {
				for b.Loop() {
					l := newLoadedCohort(b, recordCount)
					l.extraDelay, l.meanSchedulingDelay = linkDelay, delay
					l.runFor(slotDuration - l.now%slotDuration)
					previousCount, activatesAt := len(l.members), l.now+lead
					l.scheduleRotation(lead)
					for index, p := range l.providers[:writesPerSecond*40] {
						entry := p.signEntry(l.now+int64(index)*1_000/writesPerSecond, lease)
						l.schedule(entry.Record.IssuedAt(), func() { l.submitUntilSaved(entry, func(int64) {}) })
					}
					l.members = l.members[previousCount:]
					l.waitUntil(90_000, "a complete checkpoint", func() bool { return l.findLatestCompleteTimestamp() > 0 })
					b.ReportMetric(float64(l.now-activatesAt), "gap-ms")
				}
			})
		}
	}
}

// BenchmarkCohort runs the seats without sockets and disks. Only "cores" depends on the machine.
func BenchmarkCohort(b *testing.B) {
	for _, test := range []struct {
		name                     string
		recordCount              int
		writesPerSecond          int64
		isFirstRecord, isRotated bool
	}{
		{name: "background", recordCount: 2_500, writesPerSecond: 17},
		{name: "first-records", recordCount: 2_500, writesPerSecond: 10, isFirstRecord: true},
		{name: "handover", recordCount: 2_500, writesPerSecond: 17, isRotated: true},
		{name: "renewals", recordCount: 8_000, writesPerSecond: 500},
		{name: "renewals-handover", recordCount: 8_000, writesPerSecond: 500, isRotated: true},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				l := newLoadedCohort(b, test.recordCount)
				if test.isRotated {
					l.scheduleRotation(25_000)
				}
				l.measureWrites(b, 50_000, test.writesPerSecond, func(index int) *provider {
					if test.isFirstRecord {
						return l.newProvider(test.recordCount + index)
					}
					return l.providers[index%test.recordCount]
				})
			}
		})
	}
}
