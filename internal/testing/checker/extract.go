package checker

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/testing/history"
)

const (
	// ExtractSuffix ends the name of a file that WriteExtract creates.
	ExtractSuffix = ".truth"

	extractVersion = 1
)

// extract is a part of the ground truth, without the bytes of the issued records.
type extract struct {
	Version  int
	Runs     []*history.Run
	Faults   []history.Fault
	Outages  []history.Outage
	Presence []history.Presence
	Intents  []history.Intent
	Writes   []issuedWrite
	Receipts []history.Saved
}

// issuedWrite holds what the checks need of a history.Issued.
type issuedWrite struct {
	Record                  history.Fingerprint
	Topic                   string
	Provider                []byte
	Sequence, ExpiresMillis int64
	Time                    history.Time
	Tags                    []string
	IsFaulty                bool
	// IsVerified is set if the signature was checked, and is valid.
	IsVerified bool
}

// WriteExtract stores the ground truth of inputPaths, which are histories or extracts, as one zstd-compressed gob.
// It verifies each issued record's signature, so that the hosts whose lookups return the record need not repeat that.
func WriteExtract(outputPath string, inputPaths []string) error {
	total := extract{Version: extractVersion}
	var buffer bytes.Buffer
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err == nil {
		err = scanExtracts(inputPaths, true, total.merge)
	}
	if err == nil {
		err = gob.NewEncoder(&buffer).Encode(&total)
	}
	if err == nil {
		err = os.WriteFile(outputPath, compressor.EncodeAll(buffer.Bytes(), nil), 0o600)
	}
	if err != nil {
		return fmt.Errorf("write extract: outputPath=%q: %w", outputPath, err)
	}
	return nil
}

func readExtract(path string) (*extract, error) {
	compressed, err := os.ReadFile(filepath.Clean(path))
	if err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	content, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	var part extract
	if err := gob.NewDecoder(bytes.NewReader(content)).Decode(&part); err != nil {
		return nil, err
	}
	if part.Version != extractVersion {
		return nil, fmt.Errorf("version=%d, expected %d", part.Version, extractVersion)
	}
	if slices.ContainsFunc(part.Writes, func(w issuedWrite) bool { return len(w.Provider) != len(publicKey{}) }) {
		return nil, fmt.Errorf("a write has an invalid provider, expected %d bytes", len(publicKey{}))
	}
	return &part, nil
}

// scanExtracts decodes the ground truth of paths concurrently, and calls visit on one part at a time.
func scanExtracts(paths []string, verifiesSignatures bool, visit func(*extract) error) error {
	var mutex sync.Mutex
	visitExclusively := func(part *extract) error {
		mutex.Lock()
		defer mutex.Unlock()
		return visit(part)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var historyPaths []string
	for _, path := range paths {
		if !strings.HasSuffix(path, ExtractSuffix) {
			historyPaths = append(historyPaths, path)
			continue
		}
		group.Go(func() error {
			part, err := readExtract(path)
			if err != nil {
				return fmt.Errorf("read extract: path=%q: %w", path, err)
			}
			return visitExclusively(part)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return scanBatches(historyPaths, history.Kind.IsGroundTruth, func(events []history.Event) error {
		var part extract
		for _, event := range events {
			if err := part.addEvent(event, verifiesSignatures); err != nil {
				return err
			}
		}
		return visitExclusively(&part)
	})
}

func (e *extract) merge(other *extract) error {
	e.Runs, e.Faults, e.Outages = append(e.Runs, other.Runs...), append(e.Faults, other.Faults...), append(e.Outages, other.Outages...)
	e.Presence, e.Intents = append(e.Presence, other.Presence...), append(e.Intents, other.Intents...)
	e.Writes, e.Receipts = append(e.Writes, other.Writes...), append(e.Receipts, other.Receipts...)
	return nil
}

func (e *extract) addEvent(event history.Event, verifiesSignatures bool) error {
	switch {
	case event.Run != nil:
		e.Runs = append(e.Runs, event.Run)
	case event.Issued != nil:
		return e.addIssued(event.Issued, verifiesSignatures)
	case event.Saved != nil:
		e.Receipts = append(e.Receipts, *event.Saved)
	case event.Presence != nil:
		e.Presence = append(e.Presence, *event.Presence)
	case event.Intent != nil:
		e.Intents = append(e.Intents, *event.Intent)
	case event.Outage != nil:
		e.Outages = append(e.Outages, *event.Outage)
	case event.Fault != nil:
		e.Faults = append(e.Faults, *event.Fault)
	}
	return nil
}

func (e *extract) addIssued(issued *history.Issued, verifiesSignature bool) error {
	header, err := parseRecordHeader(&issued.Record)
	if err != nil {
		return fmt.Errorf("issued event: topic=%q: %w", issued.Topic, err)
	}
	if header.Topic != computeTopicID(issued.Topic) {
		return fmt.Errorf("issued event: topic=%q, but the record has topicID=%x", issued.Topic, header.Topic)
	}
	e.Writes = append(e.Writes, issuedWrite{
		Record: issued.Record.Fingerprint(), Topic: issued.Topic, Provider: slices.Clone(header.Provider[:]),
		Sequence: header.Sequence, ExpiresMillis: header.ExpiresMillis, Time: issued.Time, Tags: parseTags(&issued.Record),
		IsFaulty: issued.Faulty, IsVerified: verifiesSignature && hasValidSignature(&issued.Record, &header),
	})
	return nil
}
