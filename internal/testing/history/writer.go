package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	// FileSuffix ends the name of every file that a Writer creates.
	FileSuffix = ".history.jsonl"

	// writtenCacheSize is the slot count of the direct-mapped cache of written
	// records (2 MiB). An evicted record is written again, which is harmless.
	writtenCacheSize = 1 << 18
)

// Writer appends the events of one process to a file. It is safe for
// concurrent use. Each call makes one write system call and buffers nothing, so
// a killed process loses no event whose call returned. After the first error
// the Writer discards events, and Close returns that error.
type Writer struct {
	file    *os.File
	created time.Time

	mutex   sync.Mutex
	buffer  bytes.Buffer
	written []Fingerprint
	err     error
}

// Create starts a history file in directory. The file name is processName, a
// random number and FileSuffix, so a restarted process never reuses a file.
func Create(directory, processName string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	file, err := os.CreateTemp(directory, processName+"-*"+FileSuffix)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	writer := &Writer{file: file, created: time.Now(), written: make([]Fingerprint, writtenCacheSize)}
	writer.Write(Event{Version: FormatVersion})
	return writer, nil
}

// Path returns the path of the file.
func (w *Writer) Path() string { return w.file.Name() }

// Now returns the current time, converted by ConvertTime.
func (w *Writer) Now() Time { return w.ConvertTime(time.Now()) }

// ConvertTime converts instant through the monotonic clock, if it derives from
// time.Now, so stepping the system clock after Create does not affect it.
func (w *Writer) ConvertTime(instant time.Time) Time {
	return Time(w.created.Add(instant.Sub(w.created)).UnixMicro())
}

// Write appends event. Use WriteLookup for lookups.
func (w *Writer) Write(event Event) {
	if event.Resource != nil && event.Resource.Process == "" {
		event.Resource.Process = strings.TrimSuffix(filepath.Base(w.Path()), FileSuffix)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.encodeEvent(event)
	w.flushBuffer()
}

// WriteLookup sets lookup.Records to the fingerprints of records, and appends
// lookup after those of the records that the file does not hold yet.
func (w *Writer) WriteLookup(lookup *Lookup, records []Record) {
	lookup.Records = make(Fingerprints, len(records))
	for index := range records {
		lookup.Records[index] = records[index].Fingerprint()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, fingerprint := range lookup.Records {
		if slot := &w.written[fingerprint%writtenCacheSize]; *slot != fingerprint {
			*slot = fingerprint
			w.encodeEvent(Event{Record: &records[index]})
		}
	}
	w.encodeEvent(Event{Lookup: lookup})
	w.flushBuffer()
}

// Close closes the file and returns the first error of any call.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := errors.Join(w.err, w.file.Close()); err != nil {
		return fmt.Errorf("write history: path=%q: %w", w.Path(), err)
	}
	return nil
}

// encodeEvent appends one line to the buffer. The caller holds the mutex.
func (w *Writer) encodeEvent(event Event) {
	if w.err == nil {
		w.err = json.NewEncoder(&w.buffer).Encode(&event)
	}
}

// flushBuffer moves the buffer to the file. The caller holds the mutex.
func (w *Writer) flushBuffer() {
	if w.err == nil {
		_, w.err = w.buffer.WriteTo(w.file)
	}
}
