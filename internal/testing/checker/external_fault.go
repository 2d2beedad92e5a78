package checker

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"example.com/cohortnet/internal/testing/history"
)

// externalTimeError bounds the error of the stated start and end of an external pause.
const externalTimeError = 2 * time.Second

// ExternalFault is a fault that was injected from outside the runner.
type ExternalFault struct {
	// Name labels the fault in the report. It defaults to Kind.
	Name string `json:"name"`
	Kind string `json:"kind"`
	// Start and End are in Unix seconds. End is when the cause was removed, or zero if it never was.
	Start float64 `json:"start"`
	End   float64 `json:"end"`
	// Hosts holds names of history.Run.Hosts as strings, and indexes as numbers.
	Hosts []any `json:"hosts"`
}

// faultEffect is what a kind of ExternalFault does to its hosts. The zero value excuses no provider.
type faultEffect struct{ endsProcesses, pausesProcesses, disconnects, losesHistories bool }

var faultEffects = map[string]faultEffect{
	"kill": {endsProcesses: true}, "power_loss": {endsProcesses: true}, "pause": {pausesProcesses: true},
	"destroy": {endsProcesses: true, losesHistories: true}, "replace": {endsProcesses: true, losesHistories: true},
	"partition": {disconnects: true}, "one_way_partition": {disconnects: true},
	"packet_loss": {}, "slow_link": {}, "slow_disk": {},
}

// ReadExternalFaults reads a JSON array of faults. LoadTruth validates them.
func ReadExternalFaults(path string) (faults []ExternalFault, err error) {
	content, err := os.ReadFile(filepath.Clean(path))
	if err == nil {
		decoder := json.NewDecoder(bytes.NewReader(content))
		decoder.DisallowUnknownFields()
		if err = decoder.Decode(&faults); err == nil && decoder.More() {
			err = fmt.Errorf("data at offset=%d, expected one array", decoder.InputOffset())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read faults: path=%q: %w", path, err)
	}
	return faults, nil
}

func convertUnixSeconds(seconds float64) history.Time { return history.Time(math.Round(seconds * 1e6)) }

// addExternalFaults adds the events that the runner would have recorded for Options.ExternalFaults.
func (t *Truth) addExternalFaults() error {
	t.intactHosts = map[int]bool{}
	for host := range t.run.Hosts {
		t.intactHosts[host] = !t.options.LostHistories // The option names no hosts.
	}
	for index, fault := range t.options.ExternalFaults {
		if err := t.addExternalFault(fault); err != nil {
			return fmt.Errorf("external fault: index=%d: %w", index, err)
		}
	}
	return nil
}

func (t *Truth) addExternalFault(fault ExternalFault) error {
	effect, isKnown := faultEffects[fault.Kind]
	start, end := convertUnixSeconds(fault.Start), convertUnixSeconds(cmp.Or(fault.End, fault.Start))
	switch {
	case !isKnown:
		return fmt.Errorf("kind=%q, expected one of %q", fault.Kind, slices.Sorted(maps.Keys(faultEffects)))
	case start < t.run.JoinStart || start >= t.run.End || end < start || end > start.Add(maxRunDuration):
		return fmt.Errorf("start=%.3f, end=%.3f, expected Unix seconds in that order, with a start within the run from %d to %d",
			fault.Start, fault.End, t.run.JoinStart/1e6, t.run.End/1e6)
	case len(fault.Hosts) == 0 && effect != faultEffect{}:
		return fmt.Errorf("hosts is empty, expected at least one for kind=%q", fault.Kind)
	}
	hosts, err := t.resolveHosts(fault.Hosts)
	if err != nil {
		return err
	}
	t.faults = append(t.faults, history.Fault{Name: cmp.Or(fault.Name, fault.Kind), Start: start, End: end})
	if effect.losesHistories {
		t.options.LostHistories = true
		maps.DeleteFunc(t.intactHosts, func(host int, _ bool) bool { return hosts[host] })
	}
	if fault.End == 0 {
		end = infiniteTime
	}
	if effect != (faultEffect{}) {
		t.interruptHosts(hosts, effect, period{start, end})
	}
	return nil
}

func (t *Truth) resolveHosts(references []any) (map[int]bool, error) {
	hosts := map[int]bool{}
	for _, reference := range references {
		index := slices.IndexFunc(t.run.Hosts, func(name string) bool { return reference == name })
		if number, isNumber := reference.(float64); isNumber && number == math.Trunc(number) {
			index = int(number)
		}
		if index < 0 || index >= len(t.run.Hosts) {
			return nil, fmt.Errorf("host=%s, expected a name of --hosts or an index below %d", strconv.Quote(fmt.Sprint(reference)), len(t.run.Hosts))
		}
		hosts[index] = true
	}
	return hosts, nil
}

// interruptHosts records that the providers of hosts cannot register during interruption.
func (t *Truth) interruptHosts(hosts map[int]bool, effect faultEffect, interruption period) {
	outage := history.Outage{Start: interruption.start, End: interruption.end}
	if effect.disconnects && 2*len(hosts) >= len(t.run.Hosts) { // The other side may have no quorum either.
		t.outages[""] = append(t.outages[""], outage)
	}
	if effect.pausesProcesses {
		for host := range hosts {
			t.pauses[host] = append(t.pauses[host], interruption)
		}
	}
	for key, events := range t.presence {
		if host := events[0].Host; hosts[host] {
			t.outages[key] = append(t.outages[key], outage)
			if effect.endsProcesses { // A restarted provider records its own return.
				t.presence[key] = append(events, history.Presence{Time: interruption.start, Host: host})
			}
		}
	}
}

// mayLackHistory reports whether p, which is nil if the history does not name it, can have issued records that the history lacks.
func (t *Truth) mayLackHistory(p *provider) bool {
	return t.options.LostHistories && (p == nil || len(p.presence) == 0 || !t.intactHosts[p.presence[0].Host])
}

// isPaused reports whether an external fault had paused host at the given time.
func (t *Truth) isPaused(host int, at history.Time) bool {
	return slices.ContainsFunc(t.pauses[host], func(pause period) bool { return pause.start <= at && at < pause.end })
}

// isOnline is provider.isOnline, with the external pauses of the provider's host.
func (t *Truth) isOnline(p *provider, at history.Time) bool {
	return p.isOnline(at) && (len(p.presence) == 0 || !t.isPaused(p.presence[0].Host, at))
}

// getEarliestReturn returns a lower bound on the time at which the lookup returned. Its host
// can have been paused between that and the timestamp, which then lies at the end of the pause.
func (c *lookupCheck) getEarliestReturn() history.Time {
	returnedAt := c.End.Add(-recordingDelay)
	for _, pause := range c.truth.pauses[c.Host] {
		isAtEnd := c.End.Add(-recordingDelay-externalTimeError) <= pause.end && pause.end <= c.End.Add(externalTimeError)
		if isAtEnd && c.Start < pause.start.Add(externalTimeError) {
			returnedAt = min(returnedAt, max(pause.start.Add(-externalTimeError), c.Start))
		}
	}
	return returnedAt
}
