package registration

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestResumedStateWaitsForShardWithEverySavedRecord(t *testing.T) {
	const freshTimestamp = startTime + epoch.ClockAllowance
	withGap := snapshot.ManifestEntry{Timestamp: freshTimestamp, Incomplete: true, HasGap: true}
	var r Resolver
	facts := Facts{Now: startTime, StartedAt: startTime}
	for index, step := range []struct {
		delay      int64
		shard      snapshot.ManifestEntry
		isAccepted bool
	}{
		{0, snapshot.ManifestEntry{Timestamp: freshTimestamp - 1}, false},
		{2 * gapTimeout, withGap, false},
		{0, snapshot.ManifestEntry{Timestamp: freshTimestamp, Incomplete: true}, true},
		{gapTimeout - 1_000, withGap, false},
		{1_000, withGap, true},
	} {
		facts.Now += step.delay
		r.Resume()
		if _, err := r.ObserveRecord(facts, nil, &step.shard); (r.State() != StateReadingCohort) != step.isAccepted {
			t.Errorf("step=%d: err=%v, expected isAccepted=%t", index, err, step.isAccepted)
		}
	}
}

// restartCase has a content version for each source. 0 means that the source has none.
type restartCase struct {
	saved, request, held, changed, withdrawn int64
	isHeldWithdrawal, isDirectoryFirst       bool
}

// resolve returns the version of the advertisement that the provider ends up publishing, or 0.
func (c restartCase) resolve(t *testing.T) int64 {
	t.Helper()
	r := Resolver{Disk: Disk{Saved: c.saved, Known: max(c.saved, c.request), IsTracked: true}}
	r.Resume()
	saved, request := c.saved, c.request
	collectFacts := func() Facts {
		return Facts{Now: startTime, HasSaved: saved > 0, HasAdvertisement: max(saved, request) > 0, HasStoredRequest: request > 0, MaxLease: 1}
	}
	applyEffects := func(effects Effects) {
		if effects.AdoptsRecord {
			saved = c.held
		}
		if effects.DropsSaved || effects.WithdrawsAt > 0 || effects.AdoptsRecord && c.isHeldWithdrawal {
			saved = 0
		}
		if effects.DropsRequest {
			request = 0
		}
	}
	var own *OwnRecord
	if c.held > 0 {
		content := record.Content{IssuedAt: startTime, ExpiresAt: startTime + 1, ChangedAt: c.held, Flags: record.FlagUnconfirmed}
		if c.isHeldWithdrawal {
			content.ExpiresAt = startTime
		}
		signed, err := record.Sign(fixture.DeriveKey("provider", 0), content)
		if err != nil {
			t.Fatal(err)
		}
		own = &OwnRecord{signed, c.held == c.saved, c.held == c.request}
	}
	history := message.WriteHistory{WriteTimes: message.WriteTimes{WithdrawnAt: c.withdrawn, ChangedAt: c.changed}}
	if c.isDirectoryFirst {
		r.ObserveDirectory(history)
	}
	effects, err := r.ObserveRecord(collectFacts(), own, &snapshot.ManifestEntry{Timestamp: startTime})
	applyEffects(effects)
	applyEffects(r.Advance(collectFacts()))
	r.ObserveDirectory(history)
	applyEffects(r.Advance(collectFacts()))
	switch {
	case err == nil && r.State() == StateCurrent:
		return max(saved, request)
	case err != nil || r.State() != StateOutdated || !errors.Is(r.Err(), ErrChangedLater):
		t.Errorf("%+v: state=%d, err=%v", c, r.State(), errors.Join(err, r.Err()))
	}
	return 0
}

// The cohort's record is unconfirmed, so the directory counts. Every order of the five versions is tried. Equal versions denote the same request.
func TestHighestContentVersionWins(t *testing.T) {
	const versionCount = 6
	for index := range int64(versionCount * versionCount * versionCount * versionCount * versionCount * 4) {
		takeDigit := func(base int64) (digit int64) {
			digit, index = index%base, index/base
			return digit
		}
		c := restartCase{
			takeDigit(versionCount), takeDigit(versionCount), takeDigit(versionCount), takeDigit(versionCount), takeDigit(versionCount), takeDigit(2) == 1, takeDigit(2) == 1,
		}
		heldAdvertisement, heldWithdrawal := c.held, int64(0)
		if c.isHeldWithdrawal {
			heldAdvertisement, heldWithdrawal = 0, c.held
		}
		isAdvertised := func(version int64) bool {
			return version > 0 && (version == c.saved || version == c.request || version == heldAdvertisement || version == c.changed)
		}
		if max(c.saved, c.request) == 0 || c.request > 0 && c.request <= c.saved || isAdvertised(c.withdrawn) || isAdvertised(heldWithdrawal) {
			continue
		}
		// The directory has no content.
		expected := max(c.saved, c.request, heldAdvertisement)
		if expected < max(heldWithdrawal, c.withdrawn, c.changed) {
			expected = 0
		}
		if actual := c.resolve(t); actual != expected {
			t.Fatalf("%+v: version=%d is published, expected %d", c, actual, expected)
		}
	}
}

func TestFormatIsTheLatestThatEveryOwnerAdmits(t *testing.T) {
	const lease = 60_000
	h := newHarness(t, 4)
	h.directory.latest.ProtocolVersion = epoch.Version3
	requireFormat := func(isVersion2 bool) {
		t.Helper()
		if latest := h.getLatestRecord(); latest.IsVersion2() != isVersion2 {
			t.Fatalf("now=%d: content=%+v, expected isVersion2=%t", h.now, latest.Content(), isVersion2)
		}
	}
	h.requestContent(record.Content{ExpiresAt: lease, ChangedAt: startTime})
	requireFormat(false)

	// The replaced cohort can still run, and the provider escalates to it.
	h.directory.latest = h.directory.AddGeneration(h.now, endTime, nil, h.peers)
	h.runUntil(h.now + lease)
	requireFormat(false)
	h.calls, h.answeredCount = nil, 0
	h.requestContent(record.Content{ChangedAt: h.now})
	requireFormat(false)
	h.saveLatestRecord()
	h.requestContent(record.Content{ExpiresAt: lease, ChangedAt: h.now})
	requireFormat(true)
	h.saveLatestRecord()

	h.directory.latest = h.directory.AddGeneration(h.now, endTime, nil, h.peers)
	h.directory.latest.ProtocolVersion = epoch.Version3
	signedCount := len(h.signed)
	h.runUntil(h.now + lease)
	for _, signed := range h.signed[signedCount:] {
		if signed.IsVersion2() {
			t.Errorf("issuedAt=%d: format 2 after a return to protocol version 3", signed.IssuedAt())
		}
	}
	requireFormat(false)
}
