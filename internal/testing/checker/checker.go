// Package checker verifies the promises of the network against a history, and
// computes the figures of the run's report.
//
// It imports no protocol package: it parses records from their documented
// layout, verifies signatures with crypto/ed25519 and computes prefixes itself.
// internal/testing/checker/README.md maps each promise to its check.
//
// A check has three steps, which Check runs in one call. For a run on many
// hosts, the second step runs on each host over its own files:
//
//	truth, err := LoadTruth(groundTruthPaths, options) // all writes and faults
//	tally, err := truth.CheckLookups(localPaths)       // any subset of the files
//	report, err := truth.BuildReport(mergedTally)
package checker

import (
	"bytes"
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/testing/history"
)

// The limits below restate the guarantees; they are deliberately not read from
// the network's parameters.
const (
	// visibilityDelay is the time within which a saved write must be visible.
	visibilityDelay = 10 * time.Second
	// clockAllowance is the permitted error of a peer's corrected clock.
	clockAllowance = time.Second
	// leaseMargin is how early a seeker may drop a record: its clock can be
	// fast by clockAllowance, and it must assume that its clock is slow.
	leaseMargin = 2 * clockAllowance
	// recordingDelay bounds the time from a call's return to its timestamp.
	recordingDelay = 100 * time.Millisecond
)

// batchSize is the number of events that one goroutine decodes and processes.
const batchSize = 4096

// Options describes what is known beyond the history, and what to report.
type Options struct {
	// LostHistories states that the files of some providers are missing, as
	// after destroying hosts. Their records are still verified, but the
	// unknown_record and inflated_count checks cannot run.
	LostHistories bool
	// ExternalFaults count like the faults in the history.
	ExternalFaults []ExternalFault
	// StopTime, in Unix seconds, ends the measured interval of a run that was stopped early. Later lookups are still checked.
	StopTime float64
	// TimeRanges get an element of Report.Timings, as the whole measured interval does. Only CheckLookups uses them.
	TimeRanges []TimeRange
}

// Check verifies the history in paths. Violations are reported in the Report;
// an error means that the history could not be checked.
func Check(paths []string, options Options) (*Report, error) {
	truth, err := LoadTruth(paths, options)
	if err != nil {
		return nil, err
	}
	tally, err := truth.CheckLookups(paths)
	if err != nil {
		return nil, err
	}
	return truth.BuildReport(tally)
}

// scanBatches decodes the events of the included kinds and calls process
// concurrently on batches of consecutive events.
func scanBatches(paths []string, include func(history.Kind) bool, process func([]history.Event) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	var pending []history.Line
	dispatchBatch := func() {
		lines := pending
		pending = nil
		group.Go(func() (err error) {
			events := make([]history.Event, len(lines))
			for index, line := range lines {
				if events[index], err = line.Decode(); err != nil {
					return err
				}
			}
			return process(events)
		})
	}
	scanErr := history.ScanFiles(paths, func(line history.Line) error {
		if include(line.Kind()) {
			pending = append(pending, bytes.Clone(line))
		}
		if len(pending) == batchSize {
			dispatchBatch()
		}
		return ctx.Err()
	})
	dispatchBatch()
	if err := group.Wait(); err != nil {
		return err
	}
	return scanErr
}

// getOrCreate returns entries[key], after inserting a zero value if it is absent.
func getOrCreate[K comparable, V any](entries map[K]*V, key K) *V {
	value := entries[key]
	if value == nil {
		value = new(V)
		entries[key] = value
	}
	return value
}

// mergeEntries merges each value of source into the value of destination with the same key.
func mergeEntries[K comparable, V any](destination, source map[K]*V, merge func(destination, source *V)) {
	for key, value := range source {
		if value != nil {
			merge(getOrCreate(destination, key), value)
		}
	}
}

// addCounts adds source to destination key by key, and returns destination,
// which it allocates if it is nil.
func addCounts[K comparable, M ~map[K]int64](destination, source M) M {
	if destination == nil {
		destination = make(M, len(source))
	}
	for key, count := range source {
		destination[key] += count
	}
	return destination
}
