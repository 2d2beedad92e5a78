package mempool

import (
	"errors"
	"math/rand/v2"
	"testing"

	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// A provider's sample reaches few members, so the others must backdate its timer as well.
func TestRefusedEscalationKeepsItsDeadlineAtUncontactedMember(t *testing.T) {
	const holdTime = 46_750
	for _, test := range []struct {
		stallDuration, certificateDelay int64
		isRefused                       bool
	}{{9_000, 0, false}, {9_000, 2_000, true}, {12_000, 0, true}, {21_000, 0, true}} {
		sampled, uncontacted := newMemberPool(newState()), newMemberPool(newState())
		resumedAt := startTime + test.stallDuration + test.certificateDelay
		if err := sampled.AdmitEscalation(resumedAt); errors.Is(err, ErrCongested) != test.isRefused {
			t.Fatalf("%+v: err=%v", test, err)
		}
		uncontacted.ObserveCheckpoint(resumedAt, newState(), startTime+test.stallDuration)
		for now := resumedAt; now < resumedAt+holdTime; now += 500 {
			uncontacted.ObserveCheckpoint(now, newState(), now)
			if now == resumedAt+overdue.RetryPeriod {
				addEntry(t, uncontacted, now, newEntry(1, now, 300_000, 0), Escalated)
			}
		}
		if actual := uncontacted.Flag.IsIncomplete(newState(), resumedAt+holdTime); actual != test.isRefused {
			t.Errorf("%+v: at the deadline of the first call: isIncomplete=%t", test, actual)
		}
	}
}

// A seal is flagged exactly while a loss interval is open, because the pool holds no write.
func TestLossIntervalOutlastsEveryRefusalByRetryPeriod(t *testing.T) {
	for seed := range uint64(50) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newMemberPool(newState())
		var refusedAt, stalledUntil int64
		for now := int64(startTime); now < startTime+600_000; now += 250 {
			if random.IntN(40) == 0 {
				p.ObserveShedWrite(now)
			}
			if random.IntN(400) == 0 {
				stalledUntil = now + random.Int64N(20_000)
			}
			if p.AdmitEscalation(now) != nil {
				refusedAt = now
			}
			if now >= stalledUntil {
				p.ObserveCheckpoint(now, newState(), now)
			}
			if now < refusedAt+overdue.RetryPeriod && !p.Flag.IsSealIncomplete(newState(), now) {
				t.Fatalf("seed=%d: no loss interval %d ms after a refusal", seed, now-refusedAt)
			}
		}
		if refusedAt == 0 {
			t.Errorf("seed=%d: no escalation was refused", seed)
		}
	}
}

func TestCongestionIsProportionalToOverload(t *testing.T) {
	const step = 100
	for name, test := range map[string]struct{ wait, duration, expected int64 }{
		"busy for half of the time": {step / 4, 60_000, 0},
		"short burst":               {step, maxExcessBusyTime - step, 0},
		"standing queue":            {step, 3_000, congestionFactor*3_000 - (3_000 - maxExcessBusyTime)},
		"lasting overload":          {step, 60_000, maxCongestionDuration},
	} {
		p, endsAt, actual := newMemberPool(newState()), startTime+test.duration, int64(0)
		p.ObserveWait(startTime, 0)
		for now := int64(startTime + step); now < endsAt+2*maxCongestionDuration; now += step {
			p.ObserveCheckpoint(now, newState(), now)
			if now <= endsAt {
				p.ObserveWait(now, test.wait)
			}
			if p.GrantWaiver(now, overdue.Waiver{Timestamp: now}) {
				actual = now + step - endsAt
			}
		}
		if actual != test.expected {
			t.Errorf("%s: waivers are granted for %d ms after the last wait, expected %d", name, actual, test.expected)
		}
	}
}

func TestWaiverIsProposedOnlyForKindsWithBacklog(t *testing.T) {
	for _, test := range []struct {
		renewalCount, firstRecordCount int
		isNeeded, isForRenewals        bool
	}{{minBacklogCount - 2, 1, false, true}, {minBacklogCount, 1, true, true}, {0, minBacklogCount, true, false}} {
		var stored []snapshot.Entry
		for index := range test.renewalCount {
			stored = append(stored, newEntry(index, startTime-30_000, 60_000, 0))
		}
		p := newPool(newConfig(0), newState(stored...))
		for index := range test.renewalCount + test.firstRecordCount {
			addEntry(t, p, startTime, newEntry(index, startTime, 60_000, 0), Escalated)
		}
		if _, isNeeded := p.ProposeWaiver(startTime+maxSaveDuration, startTime); isNeeded {
			t.Errorf("%+v: a waiver is proposed without an overload", test)
		}
		if waiver, isNeeded := p.ProposeWaiver(startTime+overdue.EscalationDelay, startTime+9_000); isNeeded != test.isNeeded || waiver.IsForRenewals != test.isForRenewals {
			t.Errorf("%+v: isNeeded=%t, waiver=%+v", test, isNeeded, waiver)
		}
	}
}

// A lying proposer must not keep the flag set for longer with an extension than with further waivers.
func TestWaiverExtensionEndsWithinCongestion(t *testing.T) {
	for extension, expected := range map[int64]bool{congestionFactor*maxExcessBusyTime - 1: true, congestionFactor * maxExcessBusyTime: false} {
		p := newMemberPool(newState())
		p.ObserveWait(startTime, maxExcessBusyTime)
		if actual := p.GrantWaiver(startTime, overdue.Waiver{Timestamp: startTime, Extension: extension}); actual != expected {
			t.Errorf("extension=%d: isGranted=%t", extension, actual)
		}
	}
}

// A partition also causes a stall, but leaves the cohort able to renew short waivers.
func TestOnlyWaitsExtendWaiver(t *testing.T) {
	const now = startTime + 30_000
	for wait, expected := range map[int64]int64{maxRoutineWait: 0, maxRoutineWait + 500: 500 * extensionFactor, 5_000: overdue.MaxWaiverExtension} {
		p := newPool(newConfig(0), newState())
		p.ObserveWait(now, wait)
		if waiver, _ := p.ProposeWaiver(now, now); waiver.Extension != expected {
			t.Errorf("wait=%d: extension=%d, expected %d", wait, waiver.Extension, expected)
		}
	}
}

// A restarted provider repeats its content early, and accepts no waiver for renewals. No provider waits for a later copy of a saved write.
func TestEarlyRenewalsNeedGeneralWaiver(t *testing.T) {
	var stored []snapshot.Entry
	for index := range minBacklogCount {
		stored = append(stored, newEntry(index, startTime-1_000, 300_000, 0))
	}
	for receiptSince, expected := range map[int64]bool{startTime: true, startTime - 1_000: false} {
		p := newPool(newConfig(0), newState(stored...))
		for index := range stored {
			entry := newEntry(index, startTime, 300_000, 0)
			addEntry(t, p, startTime, entry, Submitted)
			p.ObserveReceiptThreshold(startTime, entry.Record, receiptSince)
		}
		const now = startTime + overdue.MinStallDuration
		if waiver, isNeeded := p.ProposeWaiver(now, now); isNeeded != expected || waiver.IsForRenewals == expected {
			t.Errorf("receiptSince=%d: isNeeded=%t, waiver=%+v", receiptSince, isNeeded, waiver)
		}
	}
}

// The seat can have missed calls since startTime. An older waiver would flag every checkpoint sooner.
func TestWaiverReachesBackOnlyToOldestWrite(t *testing.T) {
	const now = startTime + 40_000
	for receiptSince, expected := range map[int64]int64{now - 12_000: 12_000, now - 28_000: now - startTime} {
		p := newPool(newConfig(0), newState())
		entry := newEntry(0, now, 60_000, 0)
		entry.Grant.ExpiresAt = startTime + p.config.Parameters.TicketLifetime
		addEntry(t, p, now, entry, Escalated)
		p.ObserveReceiptThreshold(now, entry.Record, receiptSince)
		if waiver, _ := p.ProposeWaiver(now, now); waiver.Age != expected {
			t.Errorf("receiptSince=%d: age=%d, expected %d", receiptSince, waiver.Age, expected)
		}
	}
}
