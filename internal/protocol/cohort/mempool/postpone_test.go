package mempool

import "testing"

func TestOnlyEscalationsWithDistantDeadlinesArePostponed(t *testing.T) {
	state := newState(newEntry(0, startTime-14_000, 30_000, 0), newEntry(1, startTime-150_000, 300_000, 0))
	for name, test := range map[string]struct {
		providerIndex int
		lease         int64
		capacity      uint64
		expected      bool
	}{
		"renewal of a short lease":          {0, 30_000, 0, false},
		"renewal of a long lease":           {1, 300_000, 0, true},
		"change":                            {1, 300_000, 1, false},
		"first record":                      {2, 300_000, 0, true},
		"first record that expires shortly": {2, 4_500, 0, false},
	} {
		if actual := newMemberPool(state).Postpone(startTime, newEntry(test.providerIndex, startTime, test.lease, test.capacity)); actual != test.expected {
			t.Errorf("%s: isPostponed=%t", name, actual)
		}
	}
}

func TestPostponedEscalationIsReturnedBeforeItMatters(t *testing.T) {
	entry := newEntry(0, startTime, 30_000, 0)
	for name, test := range map[string]struct {
		takeEntries func(*Pool) []Postponed
		expected    int
	}{
		"early":       {func(p *Pool) []Postponed { return p.TakePostponed(startTime+slotDuration, false) }, 0},
		"first offer": {func(p *Pool) []Postponed { return p.TakePostponed(startTime+p.getSaveDuration(), false) }, 1},
		"seal":        {func(p *Pool) []Postponed { return p.TakePostponed(startTime, true) }, 1},
		"saved": {func(p *Pool) []Postponed {
			return append(p.TakeReclassified(newState(entry)), p.TakePostponed(startTime, true)...)
		}, 0},
		"earlier record saved": {func(p *Pool) []Postponed {
			return p.TakeReclassified(newState(newEntry(0, startTime-17_000, 30_000, 0)))
		}, 1},
		"inherited flag": {func(p *Pool) []Postponed {
			p.InheritIncomplete()
			return p.TakePostponed(startTime, false)
		}, 1},
	} {
		p := newMemberPool(newState())
		if !p.Postpone(startTime, entry) {
			t.Fatal("the entry was not postponed")
		}
		if actual := len(test.takeEntries(p)); actual != test.expected {
			t.Errorf("%s: count=%d, expected %d", name, actual, test.expected)
		}
	}
}

func TestPostponedEscalationsAreBoundedInBytes(t *testing.T) {
	const ticketLength = 60_000
	p := newMemberPool(newState())
	for range 2 {
		count := 0
		for index := range 200 {
			entry := newEntry(index, startTime, 300_000, 0)
			if entry.Ticket = make([]byte, ticketLength); p.Postpone(startTime, entry) {
				count++
			}
		}
		if count == 0 || count*ticketLength > 4<<20 || len(p.TakePostponed(startTime, true)) != count {
			t.Fatalf("postponedCount=%d, with ticketLength=%d", count, ticketLength)
		}
	}
}
