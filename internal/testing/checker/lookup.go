package checker

import (
	"bytes"
	"fmt"

	"example.com/cohortnet/internal/testing/history"
)

// lookupCheck checks one lookup and adds it to tally.
type lookupCheck struct {
	*history.Lookup
	truth   *Truth
	topic   *topic
	tally   *Tally
	records []*returnedRecord
}

func (c *lookupCheck) run(previous previousSamples) {
	c.tally.LookupCount++
	c.tally.RecordCount += int64(len(c.records))
	c.checkStatus()
	returnedKeys := c.checkRecords()
	c.checkTags()
	c.tallyOutcome()
	if c.Status == history.StatusPartial && c.Bound != nil {
		c.checkPartial()
	}
	if c.Status != history.StatusComplete {
		return
	}
	c.checkFreshness()
	if !c.Filtered && c.Count == 0 || (!c.Filtered || c.Tag != "") && len(c.records) < c.Count {
		c.checkExhaustive(returnedKeys)
	}
	interval := Interval{c.truth.getSecond(c.Start), c.truth.getSecond(c.End)}
	population := c.truth.getPopulation(c.topic, interval)
	shards, err := parseShards(c.Shards, c.TargetKey == nil)
	if err != nil {
		c.failf(CheckMalformedResult, "%v", err)
		return
	}
	c.checkShardCounts(shards, population)
	if !c.Filtered && c.Count > 0 {
		fairness := getOrCreate(c.tally.Topics, c.Topic)
		c.checkShardTolerance(shards, population, fairness)
		c.tallyFairness(interval, population, fairness, previous)
	}
}

func (c *lookupCheck) failf(check CheckName, format string, arguments ...any) {
	c.tally.Violations.addf(check, "t=%.3fs duration=%v topic=%q seeker=%d status=%q: %s",
		c.truth.getOffset(c.Start), c.End.Sub(c.Start), c.Topic, c.Seeker, c.Status, fmt.Sprintf(format, arguments...))
}

// checkStatus verifies that every shortfall is explicit.
func (c *lookupCheck) checkStatus() {
	var valid bool
	switch c.Status {
	case history.StatusComplete:
		valid = len(c.AffectedPrefixes) == 0
	case history.StatusPartial:
		valid = c.AllowPartial && c.Reason != "" && len(c.AffectedPrefixes) > 0
	case history.StatusRefused:
		valid = c.Reason != "" && len(c.records) == 0
	}
	if !valid || (c.Count > 0 && len(c.records) > c.Count) {
		c.failf(CheckMalformedResult, "allowPartial=%t, reason=%q, affectedPrefixes=%q, count=%d, recordCount=%d",
			c.AllowPartial, c.Reason, c.AffectedPrefixes, c.Count, len(c.records))
	}
}

// checkRecords verifies each record of a result of any status, and returns their keys.
func (c *lookupCheck) checkRecords() map[publicKey]bool {
	returnedKeys := make(map[publicKey]bool, len(c.records))
	for _, record := range c.records {
		switch {
		case record.err != nil:
			c.failf(CheckInvalidRecord, "provider=%.8x: %v", record.Provider, record.err)
		case record.Topic != c.topic.id:
			c.failf(CheckInvalidRecord, "provider=%.8x: topicID=%.8x belongs to another topic", record.Provider, record.Topic)
		case record.getExpiry() <= c.getEarliestReturn().Add(-c.truth.getClockError()):
			c.failf(CheckExpiredRecord, "provider=%.8x expired %v before return", record.Provider, c.End.Sub(record.getExpiry()))
		case !record.issued && !c.truth.mayLackHistory(record.provider):
			c.failf(CheckUnknownRecord, "provider=%.8x sequence=%d has no issued event", record.Provider, record.Sequence)
		case returnedKeys[record.Provider]:
			c.failf(CheckMalformedResult, "provider=%.8x is returned twice", record.Provider)
		case c.TargetKey != nil && !bytes.Equal(c.TargetKey, record.Provider[:]):
			c.failf(CheckMalformedResult, "provider=%.8x, expected %.8x", record.Provider, c.TargetKey)
		}
		returnedKeys[record.Provider] = true
	}
	return returnedKeys
}

// checkFreshness verifies that a complete result reflects every withdrawal and
// replacement that was saved visibilityDelay before the call.
func (c *lookupCheck) checkFreshness() {
	visibleAt, _ := c.truth.getVisibilityBounds(c.Start, c.End)
	if c.SnapshotTime < visibleAt.Add(-clockAllowance) {
		c.failf(CheckStaleSnapshot, "snapshotAge=%v at the call", c.Start.Sub(c.SnapshotTime))
	}
	for _, record := range c.records {
		if record.supersededAt <= visibleAt {
			c.failf(CheckSupersededRecord, "provider=%.8x sequence=%d: its withdrawal or replacement was saved %v before the call",
				record.Provider, record.Sequence, c.Start.Sub(record.supersededAt))
		}
	}
}

// checkExhaustive verifies a result that claims to omit no provider: a listing,
// a sample smaller than requested, or the read of one provider.
func (c *lookupCheck) checkExhaustive(returnedKeys map[publicKey]bool) {
	visibleAt, returnedAt := c.truth.getVisibilityBounds(c.Start, c.End)
	for _, provider := range c.topic.providers {
		requested := c.TargetKey == nil || bytes.Equal(c.TargetKey, provider.key[:])
		switch {
		case !requested || !c.alwaysMatchesTag(provider) || returnedKeys[provider.key]:
		case provider.getLiveness(visibleAt, returnedAt).required:
			c.failf(CheckMissingProvider, "provider=%.8x is saved and live, but absent", provider.key)
		case provider.isRunning(visibleAt, returnedAt):
			c.failf(CheckExcludedProvider, "provider=%.8x is running and trying to register, but absent", provider.key)
		}
	}
}
