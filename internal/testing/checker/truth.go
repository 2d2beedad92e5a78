package checker

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"example.com/cohortnet/internal/testing/history"
)

const (
	defaultWindowSeconds = 10
	maxRunDuration       = 30 * 24 * time.Hour
)

// Truth is everything that the providers wrote and the runner injected. It is
// safe for concurrent use.
type Truth struct {
	options  Options
	run      *history.Run
	topics   map[string]*topic
	writes   map[history.Fingerprint]*write
	receipts []*history.Saved
	presence map[string][]history.Presence // by public key
	outages  map[string][]history.Outage   // by public key, or "" for all providers
	faults   []history.Fault               // ascending by start
	pauses   map[int][]period              // external ones, by host
	// intactHosts holds the indexes of the hosts whose histories are known to be whole, despite Options.LostHistories.
	intactHosts map[int]bool

	timeRanges []TimeRange
}

// LoadTruth reads the ground truth of paths, which are histories or extracts. They must together hold
// that of the whole run. Other events are skipped.
func LoadTruth(paths []string, options Options) (*Truth, error) {
	truth := &Truth{
		options:  options,
		topics:   map[string]*topic{},
		writes:   map[history.Fingerprint]*write{},
		presence: map[string][]history.Presence{},
		outages:  map[string][]history.Outage{},
		pauses:   map[int][]period{},
	}
	err := scanExtracts(paths, false, truth.addExtract)
	if err == nil {
		err = truth.buildIndexes()
	}
	if err != nil {
		return nil, fmt.Errorf("load ground truth: %w", err)
	}
	return truth, nil
}

func (t *Truth) addExtract(part *extract) error {
	for _, run := range part.Runs {
		if t.run != nil && !reflect.DeepEqual(t.run, run) {
			return fmt.Errorf("run events differ: %+v and %+v", *t.run, *run)
		}
		t.run = run
	}
	for _, fault := range part.Faults {
		if !slices.Contains(t.faults, fault) {
			t.faults = append(t.faults, fault)
		}
	}
	for _, outage := range part.Outages {
		t.outages[string(outage.PublicKey)] = append(t.outages[string(outage.PublicKey)], outage)
	}
	for _, presence := range part.Presence {
		t.presence[string(presence.PublicKey)] = append(t.presence[string(presence.PublicKey)], presence)
	}
	for index := range part.Receipts {
		t.receipts = append(t.receipts, &part.Receipts[index])
	}
	for index := range part.Writes {
		t.addWrite(&part.Writes[index])
	}
	for index := range part.Intents {
		if err := t.addIntent(&part.Intents[index]); err != nil {
			return err
		}
	}
	return nil
}

func (t *Truth) addIntent(intent *history.Intent) error {
	if len(intent.PublicKey) != len(publicKey{}) {
		return fmt.Errorf("intent event: public_key has %d bytes, expected %d", len(intent.PublicKey), len(publicKey{}))
	}
	owner := t.addProvider(t.getTopic(intent.Topic), publicKey(intent.PublicKey), intent.Faulty)
	owner.intents = append(owner.intents, *intent)
	return nil
}

// addProvider returns the provider of topic with key, after creating it if it is new.
func (t *Truth) addProvider(topic *topic, key publicKey, faulty bool) *provider {
	t.topics[topic.name] = topic
	owner := topic.providersByKey[key]
	if owner == nil {
		header := recordHeader{Topic: topic.id, Provider: key}
		owner = &provider{topic: topic, key: key, position: header.computePosition()}
		topic.providersByKey[key] = owner
	}
	owner.faulty = owner.faulty || faulty
	return owner
}

func (t *Truth) addWrite(issued *issuedWrite) {
	if known := t.writes[issued.Record]; known != nil {
		known.issuedAt = min(known.issuedAt, issued.Time)
		return
	}
	owner := t.addProvider(t.getTopic(issued.Topic), publicKey(issued.Provider), issued.IsFaulty)
	header := recordHeader{Sequence: issued.Sequence, ExpiresMillis: issued.ExpiresMillis}
	added := &write{
		provider: owner, sequence: header.Sequence, withdrawal: header.isWithdrawal(), isVerified: issued.IsVerified, tags: issued.Tags,
		expiresAt: header.getExpiry(), issuedAt: issued.Time, savedAt: infiniteTime,
	}
	t.writes[issued.Record], owner.writes = added, append(owner.writes, added)
}

func (t *Truth) buildIndexes() (err error) {
	if t.run == nil {
		return errors.New("the history has no run event")
	}
	if t.options.StopTime != 0 {
		t.run.End = min(t.run.End, convertUnixSeconds(t.options.StopTime))
	}
	if duration := t.run.End.Sub(t.run.Start); duration <= 0 || duration > maxRunDuration || t.run.WindowSeconds < 0 {
		return fmt.Errorf("run event: duration=%v, window_seconds=%d, expected positive values and at most %v",
			duration, t.run.WindowSeconds, maxRunDuration)
	}
	t.run.WindowSeconds = cmp.Or(t.run.WindowSeconds, defaultWindowSeconds)
	if t.timeRanges, err = t.listTimeRanges(); err != nil {
		return err
	}
	if err := t.addExternalFaults(); err != nil {
		return err
	}
	for _, receipt := range t.receipts {
		write := t.writes[receipt.Record]
		if write == nil {
			return fmt.Errorf("saved event: record=%d has no issued event", receipt.Record)
		}
		write.savedAt = min(write.savedAt, receipt.Time)
	}
	for _, events := range t.presence {
		slices.SortFunc(events, func(a, b history.Presence) int { return cmp.Compare(a.Time, b.Time) })
	}
	slices.SortFunc(t.faults, func(a, b history.Fault) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End), cmp.Compare(a.Name, b.Name))
	})
	for _, topic := range t.topics {
		topic.indexProviders()
		for _, provider := range topic.providers {
			provider.presence = t.presence[string(provider.key[:])]
			provider.inclusionPeriods = t.listInclusionPeriods(provider)
		}
	}
	return nil
}

// getTopic returns an empty topic if no provider advertised under name.
func (t *Truth) getTopic(name string) *topic {
	if known := t.topics[name]; known != nil {
		return known
	}
	return newTopic(name)
}

// computeDigest identifies the truth, whatever the order of its events.
func (t *Truth) computeDigest() history.Fingerprint {
	summary := history.Record{SignedBytes: fmt.Append(nil, *t.run, t.faults, t.options.LostHistories, t.intactHosts, t.options.ExternalFaults)}
	digest := summary.Fingerprint()
	for fingerprint := range t.writes {
		digest += fingerprint
	}
	return digest
}

func (t *Truth) getClockError() time.Duration {
	return time.Duration(t.run.ClockErrorMillis) * time.Millisecond
}

// getVisibilityBounds returns the arguments of provider.getLiveness for a lookup from start to end.
func (t *Truth) getVisibilityBounds(start, end history.Time) (visibleAt, returnedAt history.Time) {
	return start.Add(-visibilityDelay - t.getClockError()), end.Add(t.getClockError())
}

// getOffset returns the seconds from the start of the measured interval to at.
func (t *Truth) getOffset(at history.Time) float64 { return at.Sub(t.run.Start).Seconds() }

func (t *Truth) getSecond(at history.Time) int { return int(math.Floor(t.getOffset(at))) }

func (t *Truth) getTime(second int) history.Time {
	return t.run.Start.Add(time.Duration(second) * time.Second)
}

func (t *Truth) isMeasured(at history.Time) bool { return t.run.Start <= at && at < t.run.End }

func (t *Truth) countWindows() int { return t.getSecond(t.run.End-1)/t.run.WindowSeconds + 1 }

func (t *Truth) getWindowBounds(window int) (start, end history.Time) {
	return t.getTime(window * t.run.WindowSeconds), min(t.getTime((window+1)*t.run.WindowSeconds), t.run.End)
}

// Interval is the duration of a lookup, widened to whole seconds of the run.
// Lookups with equal intervals share one population.
type Interval struct{ FirstSecond, LastSecond int }

// MarshalText implements encoding.TextMarshaler, for use as a JSON key.
func (i Interval) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d+%d", i.FirstSecond, i.LastSecond-i.FirstSecond), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (i *Interval) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d+%d", &i.FirstSecond, &i.LastSecond)
	i.LastSecond += i.FirstSecond
	return err
}
