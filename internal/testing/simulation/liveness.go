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
	checkInterval = 500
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

// livenessChecker looks up every topic periodically, and ends the run.
type livenessChecker struct {
	*simulation
	// healthySince is the start of the current series of successful liveness checks.
	healthySince            int64
	offerCount, offerAgeSum int64
}

func (s *simulation) startLivenessChecks() {
	s.schedule(warmUpDuration, (&livenessChecker{simulation: s}).checkNetwork)
}

func (c *livenessChecker) checkNetwork() {
	c.schedule(checkInterval, c.checkNetwork)
	if err := cmp.Or(c.checkLookups(), c.checkWrites()); err != nil {
		c.healthySince = c.now + checkInterval
		c.recordEvent("liveness check failed", "%v", err)
		if !c.plan.HasFaults() {
			c.reportViolation("availability", "%v, although only liars are faulty", err)
		}
		if c.now > c.getRecoveryDeadline() {
			c.reportViolation("recovery", "%v, %d ms after the faults ended", err, c.now-c.getHealTime())
		}
		return
	}
	c.report.RecoveryTime = max(c.healthySince-c.getHealTime(), 0)
	stableFrom := max(c.healthySince, c.getHealTime())
	if c.plan.HasFaults() {
		stableFrom += stableDuration
	}
	switch holder, id := c.findSeatSealedBefore(c.getHealTime()); {
	case holder == nil || !c.plan.AwaitsRetirement:
		c.isStopped = c.isStopped || c.now >= stableFrom
	case c.now > stableFrom+retirementTimeout:
		c.reportViolation("retirement", "node=%d still runs its seat in cohort=%s", holder.index, id)
	}
}

// getRecoveryDeadline allows for a cohort that never seals. If it is lost, its header and then its leases
// must expire. If its header expired without a successor, the directory first waits for absent peers.
func (c *livenessChecker) getRecoveryDeadline() int64 {
	deadline := c.getHealTime() + recoveryTimeout
	isValidAtHealTime := func(header *epoch.Header) bool {
		return header.ActivatesAt <= c.getHealTime() && c.getHealTime() < header.ExpiresAt
	}
	switch {
	case c.plan.DestroysPeers:
		return deadline + c.plan.HeaderLifetime + c.plan.MaxLease
	case !slices.ContainsFunc(c.directory.headers, isValidAtHealTime):
		return deadline + c.plan.MaxLease
	}
	return deadline
}

func (c *livenessChecker) checkLookups() error {
	for _, topic := range c.topics {
		quality := c.lookUpTopic(topic)
		if quality.UsableFraction < 1 {
			return fmt.Errorf("topic=%x has usableFraction=%g", topic[:4], quality.UsableFraction)
		}
		c.report.Damage.MaxSnapshotAge = max(c.report.Damage.MaxSnapshotAge, c.now-quality.OldestTimestamp)
	}
	return nil
}

func (c *livenessChecker) checkWrites() error {
	for _, provider := range c.providers {
		if provider.unsaved == nil || c.plan.AttackerKeyCount > 0 {
			continue
		}
		delay := c.now - max(provider.unsavedSince, c.directory.findHeader(1).ActivatesAt)
		c.report.Damage.MaxSaveDelay = max(c.report.Damage.MaxSaveDelay, delay)
		if delay > saveTimeout {
			return fmt.Errorf("provider=%d has waited %d ms for a receipt", provider.index, delay)
		}
	}
	return nil
}

// lookUpTopic returns the quality of the best snapshot that a few honest members offer, and that some can serve.
func (c *livenessChecker) lookUpTopic(topic record.TopicID) (best snapshot.Quality) {
	active := c.directory.findActiveHeader()
	// Around a handover a seeker also asks the previous cohort.
	for _, header := range c.directory.headers[max(active.Generation, 2)-2 : active.Generation] {
		members := slices.Clone(c.directory.cohorts[header.FindOwner(epoch.GetRootShard(topic))].nodes)
		members = slices.DeleteFunc(members, func(n *node) bool { return !n.isResponsive() })
		for _, index := range c.random.Perm(len(members))[:min(pinAttemptCount, len(members))] {
			quality := c.rateOffer(members[index], topic)
			if header == active {
				c.recordOffer(quality)
			}
			if quality.IsBetterThan(best) {
				best = quality
			}
		}
	}
	return best
}

func (c *livenessChecker) recordOffer(quality snapshot.Quality) {
	age := c.now - quality.OldestTimestamp
	if quality.UsableFraction < 1 {
		age = unusableOfferAge
	}
	c.offerCount++
	c.offerAgeSum += age
	c.report.Damage.MeanOfferAge = c.offerAgeSum / c.offerCount
}

func (c *livenessChecker) rateOffer(server *node, topic record.TopicID) snapshot.Quality {
	proof := server.process.host.View().GetIndexProof(topic, server.getLocalTime())
	if proof == nil {
		return snapshot.Quality{}
	}
	if err := proof.VerifyPath(c.directory.findHeader(proof.Certificate.Checkpoint.Cohort.Generation), epoch.GetRootShard(topic)); err != nil {
		c.reportViolation("honest message rejected", "snapshot of node=%d: %v", server.index, err)
	}
	entries := slices.Clone(proof.ListEntries())
	for index := range entries {
		entry, shard := &entries[index], epoch.ShardID{Topic: topic, Prefix: entries[index].Prefix}
		c.monitor.checkServedEntry(shard, entry)
		entry.Incomplete = entry.Incomplete || !c.isServed(shard, entry)
	}
	return snapshot.RateEntries(entries, c.now)
}

// isServed reports whether an honest member holds the records that entry describes.
func (c *livenessChecker) isServed(shard epoch.ShardID, entry *snapshot.ManifestEntry) bool {
	return slices.ContainsFunc(c.directory.cohorts[entry.Cohort].nodes, func(n *node) bool {
		if !n.isResponsive() {
			return false
		}
		_, found := n.process.host.View().GetShard(shard, entry.Root)
		return found
	})
}

// findSeatSealedBefore returns a node with a seat that sealed before the given time, or nil.
func (c *livenessChecker) findSeatSealedBefore(before int64) (*node, epoch.CohortID) {
	for _, n := range c.nodes {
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
