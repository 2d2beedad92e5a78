package simulation

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	probeInterval = 500
	// pinAttemptCount is the number of honest members that a lookup asks for a snapshot.
	pinAttemptCount  = 6
	unusableOfferAge = 2 * epoch.MaxSnapshotAge
	// warmUpDuration covers the first header and the first checkpoints.
	warmUpDuration = 15_000
	// saveTimeout is how long a provider waits for a receipt in a healthy network.
	saveTimeout = 15_000
	// recoveryTimeout covers a check-in, a catch-up, an overdue handover and the return of lapsed providers.
	recoveryTimeout = 75_000
	// stableDuration is how long the network must stay healthy before a run ends.
	stableDuration = epoch.MaxSnapshotAge + 2_000
	// retirementTimeout is how long a healthy network can keep a sealed seat.
	retirementTimeout = 150_000
)

// prober looks up every topic periodically, and ends the run.
type prober struct {
	*simulation
	// healthySince is the start of the current series of successful probes.
	healthySince            int64
	offerCount, offerAgeSum int64
}

func (s *simulation) startProbes() { s.schedule(warmUpDuration, (&prober{simulation: s}).probeNetwork) }

func (p *prober) probeNetwork() {
	p.schedule(probeInterval, p.probeNetwork)
	if err := cmp.Or(p.checkLookups(), p.checkWrites()); err != nil {
		p.healthySince = p.now + probeInterval
		p.recordEvent("probe failed", "%v", err)
		if !p.plan.HasFaults() {
			p.reportViolation("availability", "%v, although only liars are faulty", err)
		}
		if p.now > p.getRecoveryDeadline() {
			p.reportViolation("recovery", "%v, %d ms after the faults ended", err, p.now-p.getHealTime())
		}
		return
	}
	p.result.RecoveryTime = max(p.healthySince-p.getHealTime(), 0)
	stableFrom := max(p.healthySince, p.getHealTime())
	if p.plan.HasFaults() {
		stableFrom += stableDuration
	}
	switch holder, id := p.findSeatSealedBefore(p.getHealTime()); {
	case holder == nil || !p.plan.AwaitsRetirement:
		p.isStopped = p.isStopped || p.now >= stableFrom
	case p.now > stableFrom+retirementTimeout:
		p.reportViolation("retirement", "node=%d still runs its seat in cohort=%s", holder.index, id)
	}
}

// getRecoveryDeadline allows for a cohort that never seals. If it is lost, its header and then its leases
// must expire. If its header expired without a successor, the directory first waits for absent peers.
func (p *prober) getRecoveryDeadline() int64 {
	deadline := p.getHealTime() + recoveryTimeout
	isValidAtHealTime := func(header *epoch.Header) bool {
		return header.ActivatesAt <= p.getHealTime() && p.getHealTime() < header.ExpiresAt
	}
	switch {
	case p.plan.DestroysPeers:
		return deadline + p.plan.HeaderLifetime + p.plan.MaxLease
	case !slices.ContainsFunc(p.directory.headers, isValidAtHealTime):
		return deadline + p.plan.MaxLease
	}
	return deadline
}

func (p *prober) checkLookups() error {
	for _, topic := range p.topics {
		quality := p.lookUpTopic(topic)
		if quality.UsableFraction < 1 {
			return fmt.Errorf("topic=%x has usableFraction=%g", topic[:4], quality.UsableFraction)
		}
		p.result.Damage.MaxSnapshotAge = max(p.result.Damage.MaxSnapshotAge, p.now-quality.OldestTimestamp)
	}
	return nil
}

func (p *prober) checkWrites() error {
	for _, provider := range p.providers {
		if provider.unsaved == nil || p.plan.AttackerKeyCount > 0 {
			continue
		}
		delay := p.now - max(provider.unsavedSince, p.directory.findHeader(1).ActivatesAt)
		p.result.Damage.MaxSaveDelay = max(p.result.Damage.MaxSaveDelay, delay)
		if delay > saveTimeout {
			return fmt.Errorf("provider=%d has waited %d ms for a receipt", provider.index, delay)
		}
	}
	return nil
}

// lookUpTopic returns the quality of the best snapshot that a few honest members offer, and that some can serve.
func (p *prober) lookUpTopic(topic record.TopicID) (best snapshot.Quality) {
	active := p.directory.findActiveHeader()
	// Around a handover a seeker also asks the previous cohort.
	for _, header := range p.directory.headers[max(active.Generation, 2)-2 : active.Generation] {
		members := slices.Clone(p.directory.cohorts[header.FindOwner(epoch.GetRootShard(topic))].nodes)
		members = slices.DeleteFunc(members, func(n *node) bool { return !n.isResponsive() })
		for _, index := range p.random.Perm(len(members))[:min(pinAttemptCount, len(members))] {
			quality := p.rateOffer(members[index], topic)
			if header == active {
				p.recordOffer(quality)
			}
			if quality.IsBetterThan(best) {
				best = quality
			}
		}
	}
	return best
}

func (p *prober) recordOffer(quality snapshot.Quality) {
	age := p.now - quality.OldestTimestamp
	if quality.UsableFraction < 1 {
		age = unusableOfferAge
	}
	p.offerCount++
	p.offerAgeSum += age
	p.result.Damage.MeanOfferAge = p.offerAgeSum / p.offerCount
}

func (p *prober) rateOffer(server *node, topic record.TopicID) snapshot.Quality {
	proof := server.process.host.View().GetIndexProof(topic, server.getLocalTime())
	if proof == nil {
		return snapshot.Quality{}
	}
	if err := proof.VerifyPath(p.directory.findHeader(proof.Certificate.Checkpoint.Cohort.Generation), epoch.GetRootShard(topic)); err != nil {
		p.reportViolation("honest message rejected", "snapshot of node=%d: %v", server.index, err)
	}
	entries := slices.Clone(proof.ListEntries())
	for index := range entries {
		entry, shard := &entries[index], epoch.ShardID{Topic: topic, Prefix: entries[index].Prefix}
		p.monitor.checkServedEntry(shard, entry)
		entry.Incomplete = entry.Incomplete || !p.isServed(shard, entry)
	}
	return snapshot.RateEntries(entries, p.now)
}

// isServed reports whether an honest member holds the records that entry describes.
func (p *prober) isServed(shard epoch.ShardID, entry *snapshot.ManifestEntry) bool {
	return slices.ContainsFunc(p.directory.cohorts[entry.Cohort].nodes, func(n *node) bool {
		if !n.isResponsive() {
			return false
		}
		_, found := n.process.host.View().GetShard(shard, entry.Root)
		return found
	})
}

// findSeatSealedBefore returns a node with a seat that sealed before the given time, or nil.
func (p *prober) findSeatSealedBefore(before int64) (*node, epoch.CohortID) {
	for _, n := range p.nodes {
		if n.process == nil {
			continue
		}
		for _, seat := range n.process.host.View().Seats {
			if seat.SealsAt < before {
				return n, seat.Cohort
			}
		}
	}
	return nil, epoch.CohortID{}
}
