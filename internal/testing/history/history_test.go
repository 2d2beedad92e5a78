package history

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
)

func createWriter(tb testing.TB, directory string) *Writer {
	tb.Helper()
	writer, err := Create(directory, "worker")
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		if err := writer.Close(); err != nil {
			tb.Error(err)
		}
	})
	return writer
}

func readEvents(paths ...string) (events []Event, err error) {
	err = ScanFiles(paths, func(line Line) error {
		event, err := line.Decode()
		events = append(events, event)
		return err
	})
	return events, err
}

func generateRecords(count int) []Record {
	records := make([]Record, count)
	for index := range records {
		records[index] = Record{PublicKey: make([]byte, 32), SignedBytes: bytes.Repeat([]byte{byte(index)}, 170), Signature: make([]byte, 64)}
	}
	return records
}

func TestEventsAreReadableBeforeClose(t *testing.T) {
	writer, records := createWriter(t, t.TempDir()), generateRecords(2)
	var group sync.WaitGroup
	for range 3 {
		group.Go(func() { writer.WriteLookup(&Lookup{Topic: "a\n<b>"}, records) })
	}
	group.Wait()
	lookup := Event{Lookup: &Lookup{Topic: "a\n<b>", Records: Fingerprints{records[0].Fingerprint(), records[1].Fingerprint()}}}
	expected := []Event{{Record: &records[0]}, {Record: &records[1]}, lookup, lookup, lookup}
	if actual, err := readEvents(writer.Path()); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("events=%+v, expected %+v; error=%v", actual, expected, err)
	}
}

func TestMergeSkipsTornWrites(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		writer := createWriter(t, directory)
		writer.Write(Event{Fault: &Fault{Name: "kill"}})
		writer.WriteLookup(&Lookup{}, nil)
		if _, err := writer.file.WriteString(`{"lookup":{"top`); err != nil {
			t.Fatal(err)
		}
	}
	paths, err := FindFiles(directory, FileSuffix)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		merge         func(string, []string) error
		expectedCount int
	}{"history.jsonl": {MergeFiles, 4}, "truth.jsonl.gz": {ExtractGroundTruth, 2}} {
		outputPath := filepath.Join(directory, name)
		if err := test.merge(outputPath, paths); err != nil {
			t.Fatal(err)
		}
		if events, err := readEvents(outputPath); err != nil || len(events) != test.expectedCount {
			t.Errorf("%s: eventCount=%d, expected %d; error=%v", name, len(events), test.expectedCount, err)
		}
	}
}

func TestScanNamesTheDefect(t *testing.T) {
	const versionLine = `{"version":1}` + "\n"
	for content, expected := range map[string]string{
		"\ufeff{\"version\":1}\r\n{\"fault\":{}}\r\n":        "",
		`{"version":2}` + "\n":                               "line=1: version=2, expected 1",
		`{"fault":{}}` + "\n":                                "line=1: version=0, expected 1",
		versionLine + "garbage\n":                            "line=2: unknown event",
		versionLine + `{"lookup":null}` + "\n":               "event is empty",
		versionLine + `{"lookup":{"records":"AAAA"}}` + "\n": "length=3",
	} {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := readEvents(path)
		if (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
			t.Errorf("content=%q: error=%v, expected %q", content, err, expected)
		}
	}
}

func FuzzDecodeLine(f *testing.F) {
	f.Add([]byte(`{"lookup":{"topic":"a","shards":{"":1},"records":"AAAAAAAAAAE="}}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		event, err := Line(line).Decode()
		if err != nil || event.Lookup == nil {
			return
		}
		encoded, err := json.Marshal(Event{Lookup: event.Lookup})
		if err != nil {
			t.Fatal(err)
		}
		decoded, err := Line(encoded).Decode()
		if err != nil || Line(encoded).Kind() != KindLookup || !slices.Equal(decoded.Lookup.Records, event.Lookup.Records) {
			t.Errorf("line=%q does not survive re-encoding as %q: error=%v", line, encoded, err)
		}
	})
}

func BenchmarkWriteLookup(b *testing.B) {
	writer, records := createWriter(b, b.TempDir()), generateRecords(50)
	lookup := Lookup{Topic: "transcode-av1", Count: 50, Status: StatusComplete, Shards: map[string]int{}}
	for shard := range byte(16) {
		lookup.Shards[string([]byte{'0' + shard/4, '0' + shard%4})] = 1875
	}
	for b.Loop() {
		writer.WriteLookup(&lookup, records)
	}
}
