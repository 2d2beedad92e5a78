package registration

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// A member confirms a backlog from delayedWriteCount writes that it has held for backlogDelay ms.
const delayedWriteCount, backlogDelay = 16, 10_000

// injectBacklogs starts backlogs at random members, and continues the running ones.
func (s *censorshipSearch) injectBacklogs() {
	if s.drawEvent(s.backlogInterval) {
		c, indexes := s.drawMembers()
		endsAt := s.now + searchTick + s.choices.Int64N(chooseValue(s.choices, 1, 20_000, 70_000))
		probesEndAt := endsAt + s.choices.Int64N(chooseValue(s.choices, 1, 60_000))
		s.logEvent("backlog of members=%v of generation=%d until %d, probes until %d", indexes, c.header.Generation, endsAt-startTime, probesEndAt-startTime)
		for _, index := range indexes {
			c.members[index].backlogEndsAt, c.members[index].probesEndAt = endsAt, probesEndAt
		}
	}
	for _, c := range s.cohorts[max(len(s.cohorts)-4, 0):] {
		for index := range c.members {
			switch member := &c.members[index]; {
			case s.now < member.startedAt || member.resumesAt != 0:
			case s.now < member.backlogEndsAt && (member.backlogEndsAt-s.now-1)%backlogDelay < searchTick:
				s.confirmBacklog(member.Pool)
			case s.now < member.probesEndAt:
				s.sendProbes(member.Pool)
			}
		}
	}
}

// holdDecoys escalates the first records of count other providers to pool at arrivedAt.
func (h *harness) holdDecoys(pool *mempool.Pool, arrivedAt int64, count byte) {
	signed, err := signContent(h.config.Key, record.Content{Network: h.config.Genesis.NetworkID(), Topic: h.config.Topic, ExpiresAt: 60_000}, arrivedAt)
	if err != nil {
		h.t.Fatal(err)
	}
	searched := signed.Provider()
	for index := range count {
		other := record.PublicKey{index} // The pool checks no signature.
		decoy, err := record.Parse(bytes.Replace(signed.Bytes(), searched[:], other[:], 1))
		if err = errors.Join(err, pool.Add(arrivedAt, snapshot.Entry{Record: decoy}, mempool.Escalated)); err != nil {
			h.t.Fatal(err)
		}
	}
}

// confirmBacklog removes the delayed writes at once, so that their timers cannot supply a flag that the refusals lack.
func (s *censorshipSearch) confirmBacklog(pool *mempool.Pool) {
	s.holdDecoys(pool, s.now-backlogDelay, delayedWriteCount)
	pool.UpdateBacklog(s.now, true)
	if pool.AdmitEscalation(s.now) == nil {
		s.t.Fatalf("an escalation was admitted during a backlog at %d", s.now-startTime)
	}
	pool.RemoveProviders(func(provider record.PublicKey) bool { return provider != record.GetPublicKey(s.config.Key) })
	s.sendProbes(pool)
}

// sendProbes sends the probes of a large backlog for one tick.
func (s *censorshipSearch) sendProbes(pool *mempool.Pool) {
	for range 20 {
		_ = pool.AdmitEscalation(s.now)
	}
}

func TestCensorshipSearchWithBacklogs(t *testing.T) {
	for seed := range *searchSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := newCensorshipSearch(t, seed, []int64{0, 0, 30_000, 33_000, 46_000, 60_000, 70_000, 120_000, 300_000, 600_000})
			s.backlogInterval = chooseValue(s.choices, 40_000, 150_000)
			if s.findViolation() {
				t.Errorf("the complete checkpoint at %d lacks the provider:\n%s", s.now-startTime, &s.trace)
			}
		})
	}
}

// No other provider calls during the backlog, and the probes reach too few members to affect a certificate.
func TestBacklogFlagsARenewalAtTheMembersThatItsProbesMiss(t *testing.T) {
	t.Parallel()
	c := newListedCohort(t, 60_000)
	saved := c.state[0].Record
	c.runFor(20_000)
	for _, pool := range c.pools {
		c.holdDecoys(pool, c.now, 2*delayedWriteCount)
	}
	for c.now < saved.ExpiresAt() {
		for _, pool := range c.pools {
			pool.UpdateBacklog(c.now, true)
		}
		for _, timestamp := range c.runFor(500) {
			if !saved.IsLive(timestamp + epoch.ReadHorizon) {
				t.Errorf("the checkpoint %d ms before the expiry of the lease is complete", saved.ExpiresAt()-timestamp)
			}
		}
	}
}
