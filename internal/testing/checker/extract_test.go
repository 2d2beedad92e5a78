package checker

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

// checkWithExtracts checks paths against the merged extracts of each of them.
func checkWithExtracts(t *testing.T, paths []string, options Options) *Report {
	t.Helper()
	var extractPaths []string
	for _, path := range paths {
		extractPaths = append(extractPaths, path+ExtractSuffix)
		requireNoError(t, WriteExtract(path+ExtractSuffix, []string{path}))
	}
	mergedPath := filepath.Join(t.TempDir(), "all"+ExtractSuffix)
	requireNoError(t, WriteExtract(mergedPath, extractPaths))
	truth, err := LoadTruth([]string{mergedPath}, options)
	requireNoError(t, err)
	tally, err := truth.CheckLookups(paths)
	requireNoError(t, err)
	report, err := truth.BuildReport(tally)
	requireNoError(t, err)
	return report
}

func TestCheckWithExtractsEqualsCheckWithHistories(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	m.addChurningProviders(150)
	m.writer.Write(history.Event{Fault: &history.Fault{Name: "kill", Start: getModelTime(150), End: getModelTime(160)}})
	m.writer.Write(history.Event{Presence: &history.Presence{Time: getModelTime(0), PublicKey: m.providers[0].key[32:]}})
	excludedKey := m.addProvider(false).key[32:]
	m.writer.Write(history.Event{Intent: &history.Intent{Time: getModelTime(0), Topic: modelTopic, PublicKey: excludedKey, Advertises: true}})
	m.writer.Write(history.Event{Outage: &history.Outage{PublicKey: excludedKey, Start: getModelTime(100), End: getModelTime(modelDuration)}})
	paths := []string{m.writer.Path()}
	m.startFile()
	m.writeSamples(100, sampleFairly)
	paths = append(paths, m.writer.Path())

	expected, err := Check(paths, Options{})
	requireNoError(t, err)
	if expected.Violations[CheckExcludedProvider] == nil || expected.OfflineFraction == 0 || len(expected.Faults) != 1 {
		t.Fatalf("expected an excluded provider, an offline provider and a fault:\n%s", formatSummary(expected))
	}
	if actual := checkWithExtracts(t, paths, Options{}); formatSummary(actual) != formatSummary(expected) {
		t.Errorf("with extracts:\n%s\nwith histories:\n%s", formatSummary(actual), formatSummary(expected))
	}
}

func TestExtractAcceptsNoInvalidSignature(t *testing.T) {
	t.Parallel()
	for _, isIssued := range []bool{false, true} {
		m := newModel(t, 1)
		provider := m.addProvider(false)
		m.saveRecord(provider, 0, modelLease)
		forged := provider.signRecord(0, modelLease)
		forged.Signature[0] ^= 1
		if isIssued {
			m.writer.Write(history.Event{Issued: &history.Issued{Time: getModelTime(0), Topic: modelTopic, Record: forged.Record}})
		}
		snapshot := m.takeSnapshot(20)
		m.writeLookup(snapshot.newLookup(20), forged)
		if report := checkWithExtracts(t, []string{m.writer.Path()}, Options{}); report.Violations[CheckInvalidRecord] == nil {
			t.Errorf("isIssued=%t: violations=%v, expected %s", isIssued, report.Violations, CheckInvalidRecord)
		}
	}
}

// A fingerprint hashes the concatenated fields, so it does not determine where the signature starts.
func TestExtractAcceptsNoRecordWithShiftedSignature(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	provider := m.addProvider(false)
	m.saveRecord(provider, 0, modelLease)
	shifted := provider.signRecord(0, modelLease)
	shifted.SignedBytes, shifted.Signature = slices.Concat(shifted.SignedBytes, shifted.Signature[:1]), shifted.Signature[1:]
	snapshot := m.takeSnapshot(20)
	m.writeLookup(snapshot.newLookup(20), shifted)
	if report := checkWithExtracts(t, []string{m.writer.Path()}, Options{}); report.Violations[CheckInvalidRecord] == nil {
		t.Errorf("violations=%v, expected %s", report.Violations, CheckInvalidRecord)
	}
}

func TestCorruptExtractIsRefused(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	m.addChurningProviders(10)
	path := filepath.Join(t.TempDir(), "alpha"+ExtractSuffix)
	requireNoError(t, WriteExtract(path, []string{m.writer.Path()}))
	content, err := os.ReadFile(filepath.Clean(path))
	requireNoError(t, err)
	flipped := []byte(string(content))
	flipped[len(flipped)/2] ^= 1
	for name, corrupt := range map[string][]byte{"empty": nil, "truncated": content[:len(content)-1], "flipped bit": flipped} {
		requireNoError(t, os.WriteFile(path, corrupt, 0o600))
		if _, err := LoadTruth([]string{path}, Options{}); err == nil || !strings.Contains(err.Error(), "read extract") {
			t.Errorf("%s: err=%v, expected a failure to read the extract", name, err)
		}
	}
}

func TestStopTimeEndsOnlyTheMeasuredInterval(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	m.addChurningProviders(100)
	m.writeSamples(20, sampleFairly)
	m.writeLookup(&history.Lookup{Topic: modelTopic, Status: "unknown", Scheduled: getModelTime(90), Start: getModelTime(90), End: getModelTime(90)})
	report := m.checkHistory(Options{StopTime: float64(getModelTime(50)) / 1e6})
	if report.DurationSeconds != 50 || report.CompleteCount != 5 || report.Checked.LookupCount != 21 || report.ViolationCount != 1 {
		t.Errorf("expected 50 s, 5 measured lookups, 21 checked lookups and 1 violation:\n%s", formatSummary(report))
	}
}
