package registration

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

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

// confirmBacklog removes the delayed writes at once, so that their timers cannot supply a flag that the refusals lack.
func (s *censorshipSearch) confirmBacklog(pool *mempool.Pool) {
	arrivedAt := s.now - backlogDelay
	signed, err := signContent(s.config.Key, record.Content{Network: s.config.Genesis.NetworkID(), Topic: s.config.Topic, ExpiresAt: 60_000}, arrivedAt)
	if err != nil {
		s.t.Fatal(err)
	}
	searched := signed.Provider()
	for index := range byte(delayedWriteCount) {
		other := record.PublicKey{index} // The pool checks no signature.
		decoy, err := record.Parse(bytes.Replace(signed.Bytes(), searched[:], other[:], 1))
		if err = errors.Join(err, pool.Add(arrivedAt, snapshot.Entry{Record: decoy}, mempool.Escalated)); err != nil {
			s.t.Fatal(err)
		}
	}
	pool.ObserveCPUShortage(s.now + 1)
	if pool.AdmitEscalation(s.now) == nil {
		s.t.Fatalf("an escalation was admitted during a backlog at %d", s.now-startTime)
	}
	pool.RemoveProviders(func(provider record.PublicKey) bool { return provider != searched })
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
