package simulation

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	lookupInterval = 500
	// warmUpDuration is the time from the first generation to the first lookup.
	warmUpDuration = 5_000
	// saveTimeout is how long a provider waits for a receipt in a healthy network.
	saveTimeout = 10_000
	// recoveryTimeout covers a catch-up, an overdue handover and a grace period for lapsed leases.
	recoveryTimeout = 45_000
	// stableDuration is how long the network must stay healthy before a run ends.
	stableDuration = epoch.MaxSnapshotAge + 2_000
	// retirementTimeout is how long a healthy network can keep seats of earlier generations: 20 s
	// of serving, then 13 polls 8 s apart, all of which reach liars with probability 3^-13.
	retirementTimeout = 20_000 + 13*8_000
)

// prober looks up every topic periodically, and ends the run.
type prober struct {
	*simulation
	// healthySince is the start of the current series of successful probes.
	healthySince int64
	// newestTimestamp is the timestamp of the newest complete snapshot.
	newestTimestamp int64
}

func (s *simulation) startLookups() {
	s.schedule(s.latestHeader.ActivatesAt+warmUpDuration-s.now, (&prober{simulation: s, newestTimestamp: s.latestHeader.ActivatesAt}).probeNetwork)
}

func (p *prober) probeNetwork() {
	p.schedule(lookupInterval, p.probeNetwork)
	err := p.checkHealth()
	if p.plan.MeasuresDamage {
		p.isStopped = p.isStopped || p.now >= p.getHealTime()
		return
	}
	if err != nil {
		p.healthySince = p.now + lookupInterval
		p.recordEvent("probe failed", "%v", err)
		if p.plan.FaultCount == 0 && !p.plan.DestroysPeers {
			p.reportViolation("availability", "%v, although only liars are faulty", err)
		}
		if p.now > p.getRecoveryDeadline() {
			p.reportViolation("recovery", "%v, %d ms after the faults ended", err, p.now-p.getHealTime())
		}
		return
	}
	p.result.RecoveryTime = max(p.healthySince-p.getHealTime(), 0)
	healthyDuration := p.now - max(p.healthySince, p.getHealTime(), p.latestHeader.ActivatesAt)
	switch obsolete := p.findObsoleteSeat(); {
	case obsolete == nil && healthyDuration >= stableDuration:
		p.isStopped = true
	case obsolete != nil && healthyDuration > retirementTimeout:
		p.reportViolation("retirement", "node=%d still runs its seat in cohort=%s", obsolete.index, obsolete.id)
	}
}

// getRecoveryDeadline allows for a cohort that is lost for good: its header and then its leases must expire.
func (p *prober) getRecoveryDeadline() int64 {
	if p.plan.DestroysPeers {
		return p.directory.FindHeader(1).ExpiresAt + p.plan.MaxLease + recoveryTimeout
	}
	return p.getHealTime() + recoveryTimeout
}

func (p *prober) checkHealth() (err error) {
	for _, topic := range p.topics {
		if quality := p.lookUpTopic(topic); quality.UsableFraction < 1 {
			err = fmt.Errorf("topic=%x has usableFraction=%g", topic[:4], quality.UsableFraction)
		} else {
			p.result.SnapshotAges = append(p.result.SnapshotAges, p.now-quality.OldestTimestamp)
			p.newestTimestamp = quality.OldestTimestamp
		}
	}
	damage := &p.result.Damage
	damage.MaxSnapshotAge = max(damage.MaxSnapshotAge, p.now-p.newestTimestamp)
	for _, provider := range p.providers {
		if provider.unsavedSince != 0 {
			damage.MaxSaveDelay = max(damage.MaxSaveDelay, p.now-provider.unsavedSince)
		}
		if provider.unsavedSince != 0 && p.now-provider.unsavedSince > saveTimeout {
			err = fmt.Errorf("provider=%d has waited %d ms for a receipt", provider.index, p.now-provider.unsavedSince)
		}
	}
	return err
}

// lookUpTopic returns the quality of the best snapshot that honest seats both offer and can serve.
func (p *prober) lookUpTopic(topic record.TopicID) (best snapshot.Quality) {
	drivers := p.listHonestSeats()
	for _, driver := range drivers {
		proof := driver.seat.View().GetIndexProof(topic, driver.getLocalTime())
		if proof == nil {
			continue
		}
		if err := proof.VerifyPath(p.directory.FindHeader(driver.id.Generation), epoch.GetRootShard(topic)); err != nil {
			p.reportViolation("honest response rejected", "snapshot of node=%d: %v", driver.index, err)
		}
		entries := slices.Clone(proof.ListEntries())
		for i := range entries {
			p.monitor.checkManifestEntry(topic, &entries[i])
			entries[i].Incomplete = entries[i].Incomplete || !slices.ContainsFunc(drivers, func(server *seatDriver) bool {
				_, found := server.seat.View().GetShard(epoch.ShardID{Topic: topic, Prefix: entries[i].Prefix}, entries[i].Root)
				return found
			})
		}
		if quality := snapshot.RateEntries(entries, p.now); quality.IsBetterThan(best) {
			best = quality
		}
	}
	return best
}

func (p *prober) listHonestSeats() (drivers []*seatDriver) {
	for _, n := range p.nodes {
		if n.liar == nil && n.process != nil {
			drivers = append(drivers, n.process.seats...)
		}
	}
	return drivers
}

func (p *prober) findObsoleteSeat() *seatDriver {
	for _, driver := range p.listHonestSeats() {
		if driver.id.Generation < p.latestHeader.Generation {
			return driver
		}
	}
	return nil
}
