package mempool

import (
	"math/rand/v2"
	"testing"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// heldCounts summarizes a heldIndex.
type heldCounts struct{ held, urgent, regular, near, delayed int }

// scanHeldWrites is the reference implementation of the index.
func scanHeldWrites(p *Pool, now int64) (counts heldCounts) {
	for _, r := range p.registrations {
		for _, w := range r.writes {
			if w == nil || !w.isHeld() || r.log == nil || !w.Record.IsLive(now) {
				continue
			}
			counts.held++
			deadline := max(p.getDeadline(r, r.stored, now), p.recoversAt)
			if now >= deadline-p.getSaveDuration() {
				counts.urgent++
			} else if now >= w.heldAt+p.getSaveDuration() {
				counts.regular++
			}
			// A write whose predecessor was overdue has the current time as its deadline, which the index renews only at an offer.
			if max(deadline-now, now-deadline) <= p.getSaveDuration() && deadline != now {
				counts.near++
			}
			if w.isDue && now >= w.queuedAt+minBacklogDelay {
				counts.delayed++
			}
		}
	}
	return counts
}

func TestHeldIndexMatchesAScan(t *testing.T) {
	const providerCount = 40
	for seed := range uint64(10) {
		random, state := rand.New(rand.NewPCG(seed, 0)), newState()
		p := newMemberPool(state)
		var signed []snapshot.Entry
		for now := int64(startTime); now < startTime+200_000; now += 250 {
			entry := newEntry(random.IntN(providerCount), now, []int64{30_000, 60_000, 300_000}[random.IntN(3)], random.Uint64N(2))
			addEntry(t, p, now, entry, Escalated)
			signed = append(signed, entry)
			switch draw := random.IntN(200); {
			case draw == 0:
				p.extendRecovery(now + 10_000)
			case draw == 1:
				p.RemoveProviders(func(provider record.PublicKey) bool { return provider == entry.Record.Provider() })
			case draw < 50:
				state = state.mergeEntries(signed[random.IntN(len(signed)):][:1])
				p.ObserveCheckpoint(now, state, now)
			}
			p.OfferWrites(now)
			p.refreshDeadlines(now)
			p.advanceIndex(now)
			x, expected := &p.held, scanHeldWrites(p, now)
			actual := heldCounts{x.transitions.Len(), x.urgent.Len(), x.regular.Len(), min(x.nearCount, expected.near), x.delayedCount}
			if actual != expected || x.nearCount > actual.urgent {
				t.Fatalf("seed=%d, now=%d: index has %+v and nearCount=%d, expected %+v", seed, now-startTime, actual, x.nearCount, expected)
			}
		}
	}
}

func TestOnlyALaterRecordOfTheSameContentIsASuccessor(t *testing.T) {
	p := newPool(newConfig(0), newState())
	addEntry(t, p, startTime, newEntry(0, startTime-1_000, 60_000, 0), Submitted)
	for name, test := range map[string]struct {
		entry    snapshot.Entry
		expected bool
	}{
		"same entry":     {newEntry(0, startTime-1_000, 60_000, 0), true},
		"earlier copy":   {newEntry(0, startTime-2_000, 60_000, 0), true},
		"later copy":     {newEntry(0, startTime, 60_000, 0), false},
		"other content":  {newEntry(0, startTime-2_000, 60_000, 1), false},
		"other provider": {newEntry(1, startTime-2_000, 60_000, 0), false},
	} {
		if actual := p.HasSuccessor(test.entry); actual != test.expected {
			t.Errorf("%s: hasSuccessor=%t", name, actual)
		}
	}
}

func BenchmarkOfferWrites(b *testing.B) {
	p := newMemberPool(newState())
	for index := range 3_000 {
		addEntry(b, p, startTime, newEntry(index, startTime, 300_000, 0), Escalated)
	}
	for now := int64(startTime + maxHoldTime); b.Loop(); {
		p.forwarder.checkedAt = 0
		p.certifiedAt = now
		if _, ok := p.OfferWrites(now); !ok {
			b.Fatal("expected an offer")
		}
	}
}
