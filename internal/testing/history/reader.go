package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	gzipSuffix     = ".gz"
	ioBufferSize   = 1 << 18
	maxLineSize    = 64 << 20
	kindLinePrefix = `{"`
)

// Line is one undecoded event, without its line terminator.
type Line []byte

// Kind returns the kind of the event without decoding it, or "" if the line is
// not an event of this format version.
func (l Line) Kind() Kind {
	rest, hasPrefix := bytes.CutPrefix(l, []byte(kindLinePrefix))
	name, _, _ := bytes.Cut(rest, []byte(`"`))
	for _, kind := range [...]Kind{
		KindLookup, KindRecord, KindIssued, KindSaved, KindResource, KindMachine, KindPresence, KindIntent, KindOutage, KindFault, KindRun, KindVersion,
	} {
		if hasPrefix && string(name) == string(kind) {
			return kind
		}
	}
	return ""
}

// Decode parses the line. The event shares no memory with it.
func (l Line) Decode() (Event, error) {
	var event Event
	if err := json.Unmarshal(l, &event); err != nil {
		return Event{}, fmt.Errorf("decode event: kind=%q: %w", l.Kind(), err)
	}
	if event == (Event{}) {
		return Event{}, fmt.Errorf("decode event: kind=%q: event is empty", l.Kind())
	}
	return event, nil
}

// FindFiles returns, in lexical order, the files at any depth under directory
// whose names end in suffix. It is an error if there are none.
func FindFiles(directory, suffix string) ([]string, error) {
	var paths []string
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	})
	if err == nil && len(paths) == 0 {
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, fmt.Errorf("find files: directory=%q, suffix=%q: %w", directory, suffix, err)
	}
	return paths, nil
}

// ScanFiles calls visit for each event of the files, except the version lines.
// The line is valid only during the call. Files named *.gz are decompressed. A
// last line without a terminator is the torn write of a killed process, and is
// skipped; any other line that is not an event is an error.
func ScanFiles(paths []string, visit func(Line) error) error {
	for _, path := range paths {
		if err := scanFile(path, visit); err != nil {
			return fmt.Errorf("read history: path=%q: %w", path, err)
		}
	}
	return nil
}

func scanFile(path string, visit func(Line) error) error {
	file, err := os.Open(filepath.Clean(path))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var source io.Reader = file
	if strings.HasSuffix(path, gzipSuffix) {
		if source, err = gzip.NewReader(file); err != nil {
			return err
		}
	}
	scanner := bufio.NewScanner(source)
	scanner.Buffer(make([]byte, ioBufferSize), maxLineSize)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(data, false) })
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if err := visitLine(scanner.Bytes(), lineNumber, visit); err != nil {
			return fmt.Errorf("line=%d: %w", lineNumber, err)
		}
	}
	return scanner.Err()
}

func visitLine(line Line, lineNumber int, visit func(Line) error) error {
	switch kind := line.Kind(); {
	case lineNumber == 1 || kind == KindVersion:
		event, err := Line(bytes.TrimPrefix(line, []byte("\ufeff"))).Decode()
		if err == nil && event.Version != FormatVersion {
			err = fmt.Errorf("version=%d, expected %d", event.Version, FormatVersion)
		}
		return err
	case kind == "":
		return fmt.Errorf("unknown event %.40q", []byte(line))
	default:
		return visit(line)
	}
}
