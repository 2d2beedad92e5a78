package checker

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

// readFault parses a file with one fault. start and end are in seconds of the run, and end=0 is omitted.
func readFault(tb testing.TB, kind string, start, end float64, hosts string) []ExternalFault {
	tb.Helper()
	content := fmt.Sprintf(`[{"kind": %q, "hosts": [%s], "start": %f`, kind, hosts, float64(getModelTime(start))/1e6)
	if end != 0 {
		content += fmt.Sprintf(`, "end": %f`, float64(getModelTime(end))/1e6)
	}
	path := filepath.Join(tb.TempDir(), "faults.json")
	if err := os.WriteFile(path, []byte(content+"}]"), 0o600); err != nil {
		tb.Fatal(err)
	}
	faults, err := ReadExternalFaults(path)
	if err != nil {
		tb.Fatal(err)
	}
	return faults
}

func TestExternalFaultExcusesOnlyItsHosts(t *testing.T) {
	t.Parallel()
	// The listing at 50 s omits a provider on host 1 that has tried to register since -21 s.
	newTest := func(expected CheckName, kind string, start, end float64, hosts string) listingTest {
		return listingTest{fmt.Sprint(kind, " ", start, " ", end, " ", hosts), expected, func(f *listingFixture) {
			provider := f.addRunningProvider(-21, false)
			f.issueRecord(provider, -21)
			f.writer.Write(history.Event{Presence: &history.Presence{Time: getModelTime(-21), PublicKey: provider.key[32:], Online: true, Host: 1}})
			f.options.ExternalFaults = readFault(f, kind, start, end, hosts)
		}}
	}
	runListingTests(t, []listingTest{
		newTest("", "pause", 1, 5, `"beta"`),
		newTest("", "power_loss", 1, 5, "1"),
		newTest("", "destroy", 1, 0, "1"),
		newTest("", "partition", 1, 5, "1"),
		newTest("", "partition", 1, 5, "0, 2"),
		newTest(CheckExcludedProvider, "partition", 1, 5, "0"),
		newTest(CheckExcludedProvider, "power_loss", 1, 5, `"alpha", 2`),
		newTest(CheckExcludedProvider, "packet_loss", 1, 5, "1"),
		newTest(CheckExcludedProvider, "pause", 51, 55, "1"),
	})
}

func TestPauseExcusesALateTimestampOnlyOnItsHost(t *testing.T) {
	t.Parallel()
	newTest := func(expected CheckName, start float64, hosts string) listingTest {
		return listingTest{fmt.Sprint(start, " ", hosts), expected, func(f *listingFixture) {
			f.lookup.End = getModelTime(modelLease + 10)
			f.options.ExternalFaults = readFault(f, "pause", start, modelLease+10, hosts)
		}}
	}
	runListingTests(t, []listingTest{newTest("", 50, "0"), newTest(CheckExpiredRecord, 50, "1"), newTest(CheckExpiredRecord, modelLease+5, "0")})
}

// The lookup starts at 50 s and has a record that expired 1 s before its timestamp.
func TestPauseExcusesOnlyATimestampAtItsEnd(t *testing.T) {
	t.Parallel()
	const timestamp = modelLease + 1
	newTest := func(expected CheckName, start, end float64) listingTest {
		return listingTest{fmt.Sprint(start, " ", end), expected, func(f *listingFixture) {
			f.lookup.End = getModelTime(timestamp)
			f.options.ExternalFaults = readFault(f, "pause", start, end, "0")
		}}
	}
	runListingTests(t, []listingTest{
		newTest("", 50, timestamp-2), newTest(CheckExpiredRecord, 50, timestamp-2.2),
		newTest("", 50, timestamp+1.9), newTest(CheckExpiredRecord, 50, timestamp+2.1), newTest(CheckExpiredRecord, 50, 0),
	})
}

func TestDestroyedHostExcusesOnlyItsOwnUnknownRecords(t *testing.T) {
	t.Parallel()
	// The listing has a record without an issued event, of a provider on host 1.
	newTest := func(expected CheckName, hosts string, lostHistories bool) listingTest {
		return listingTest{fmt.Sprint(hosts, " ", lostHistories), expected, func(f *listingFixture) {
			f.writer.Write(history.Event{Presence: &history.Presence{Time: getModelTime(0), PublicKey: f.providers[0].key[32:], Online: true, Host: 1}})
			f.records[0] = f.providers[0].signRecord(1, modelLease)
			f.options = Options{LostHistories: lostHistories, ExternalFaults: readFault(f, "replace", 1, 5, hosts)}
		}}
	}
	runListingTests(t, []listingTest{newTest("", "1", false), newTest(CheckUnknownRecord, "2", false), newTest("", "2", true)})
}

func TestExternalFaultHasFigures(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	writeMeasuredRun(m)
	report := m.checkHistory(Options{ExternalFaults: readFault(t, "replace", 150, 160, "2")})
	if fault := report.Faults[1]; fault.Name != "replace" || fault.StartSeconds != 150 || fault.CompleteCount != 250 || !report.Checked.LostHistories {
		t.Errorf("fault=%+v, checked=%+v, expected 25 s of lookups and lost histories", fault, report.Checked)
	}
}

func TestInvalidExternalFaultIsNamed(t *testing.T) {
	t.Parallel()
	paths := []string{newModel(t, 1).writer.Path()}
	for expected, faults := range map[string][]ExternalFault{
		`kind="crash"`:   readFault(t, "crash", 1, 2, "0"),
		"hosts is empty": readFault(t, "pause", 1, 2, ""),
		`host="delta"`:   readFault(t, "pause", 1, 2, `"delta"`),
		`host="3"`:       readFault(t, "pause", 1, 2, "3"),
		`host="[0]"`:     readFault(t, "pause", 1, 2, "[0]"),
		"in that order":  readFault(t, "pause", 2, 1, "0"),
		"within the run": readFault(t, "pause", modelDuration, 0, "0"),
	} {
		if _, err := LoadTruth(paths, Options{ExternalFaults: faults}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}
