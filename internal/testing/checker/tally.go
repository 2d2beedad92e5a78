package checker

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"example.com/cohortnet/internal/testing/history"
)

const tallyVersion = 2

// Tally is the result of checking a part of a history. Tallies of disjoint
// parts add up; their size does not depend on the number of lookups.
type Tally struct {
	Version int `json:"version"`
	// TruthDigest identifies the Truth to which provider and fault indexes refer.
	TruthDigest history.Fingerprint `json:"truth_digest"`

	LookupCount int64                    `json:"lookups"`
	RecordCount int64                    `json:"records"`
	Violations  Violations               `json:"violations"`
	Reasons     map[string]int64         `json:"reasons"`
	Topics      map[string]*TopicTally   `json:"topics"`
	Partials    map[string]*PartialTally `json:"partials"`
	Seconds     map[int]*StatusCounts    `json:"seconds"`
	Windows     map[int]*WindowTally     `json:"windows"`
	Faults      map[int]*Outcomes        `json:"faults"`
	Peers       map[int]*PeerTally       `json:"peers"`
	Join        JoinFigures              `json:"join"`
	Timings     []TimingTally            `json:"timings"`
	// LiarPeakEgress is the highest PeerTally.PeakEgress among the liars, which Peers omits.
	LiarPeakEgress float64 `json:"liar_peak_egress"`
}

// WindowTally accumulates one time window.
type WindowTally struct {
	Streams map[string]*Outcomes `json:"streams"`
	// Roles holds the usage of the processes whose names start with the key and a hyphen.
	Roles       map[string]Usage `json:"roles"`
	SeekerBytes float64          `json:"seeker_bytes"`
	// MaxPeerSentBytes is the egress of the busiest peer.
	MaxPeerSentBytes float64      `json:"max_peer_sent"`
	Replicas         ReplicaTally `json:"replicas,omitzero"`
}

func newTally() *Tally {
	return &Tally{
		Version:    tallyVersion,
		Violations: Violations{},
		Reasons:    map[string]int64{},
		Topics:     map[string]*TopicTally{},
		Partials:   map[string]*PartialTally{},
		Seconds:    map[int]*StatusCounts{},
		Windows:    map[int]*WindowTally{},
		Faults:     map[int]*Outcomes{},
		Peers:      map[int]*PeerTally{},
	}
}

func (t *Tally) merge(other *Tally) {
	t.LookupCount += other.LookupCount
	t.RecordCount += other.RecordCount
	t.LiarPeakEgress = max(t.LiarPeakEgress, other.LiarPeakEgress)
	t.Join.merge(other.Join)
	t.Reasons = addCounts(t.Reasons, other.Reasons)
	mergeEntries(t.Violations, other.Violations, (*Violation).merge)
	mergeEntries(t.Topics, other.Topics, (*TopicTally).merge)
	mergeEntries(t.Partials, other.Partials, (*PartialTally).merge)
	mergeEntries(t.Seconds, other.Seconds, (*StatusCounts).merge)
	mergeEntries(t.Windows, other.Windows, (*WindowTally).merge)
	mergeEntries(t.Faults, other.Faults, (*Outcomes).merge)
	mergeEntries(t.Peers, other.Peers, (*PeerTally).merge)
	for _, timing := range other.Timings {
		t.getTiming(timing.TimeRange).merge(&timing)
	}
}

func (w *WindowTally) getStream(name string) *Outcomes {
	if w.Streams == nil {
		w.Streams = map[string]*Outcomes{}
	}
	return getOrCreate(w.Streams, name)
}

func (w *WindowTally) addUsage(role string, usage Usage) {
	if w.Roles == nil {
		w.Roles = map[string]Usage{}
	}
	w.Roles[role] = w.Roles[role].add(usage)
}

func (w *WindowTally) merge(other *WindowTally) {
	for name, outcomes := range other.Streams {
		if outcomes != nil {
			w.getStream(name).merge(outcomes)
		}
	}
	for role, usage := range other.Roles {
		w.addUsage(role, usage)
	}
	w.SeekerBytes += other.SeekerBytes
	w.Replicas.merge(&other.Replicas)
	w.MaxPeerSentBytes = max(w.MaxPeerSentBytes, other.MaxPeerSentBytes)
}

// WriteFile stores the tally as gzip-compressed JSON.
func (t *Tally) WriteFile(path string) error {
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	err := errors.Join(json.NewEncoder(compressor).Encode(t), compressor.Close())
	if err == nil {
		err = os.WriteFile(path, buffer.Bytes(), 0o600)
	}
	if err != nil {
		return fmt.Errorf("write tally: %w", err)
	}
	return nil
}

// ReadTallies returns the sum of the tallies stored in paths. It decodes them concurrently, and adds them in order.
func ReadTallies(paths []string) (*Tally, error) {
	total := newTally()
	for chunk := range slices.Chunk(paths, 2*runtime.GOMAXPROCS(0)) {
		tallies, errs := make([]*Tally, len(chunk)), make([]error, len(chunk))
		var group sync.WaitGroup
		for index, path := range chunk {
			group.Go(func() { tallies[index], errs[index] = readTally(path) })
		}
		group.Wait()
		for index, tally := range tallies {
			err := errs[index]
			if err == nil && chunk[index] != paths[0] {
				err = tally.checkCompatibility(total, paths[0])
			}
			if err != nil {
				return nil, fmt.Errorf("read tally: path=%q: %w", chunk[index], err)
			}
			total.TruthDigest = tally.TruthDigest
			total.merge(tally)
		}
	}
	return total, nil
}

// checkCompatibility verifies that t can be added to total, whose first summand came from firstPath.
func (t *Tally) checkCompatibility(total *Tally, firstPath string) error {
	if t.TruthDigest != total.TruthDigest {
		return fmt.Errorf("its ground truth differs from that of %q", firstPath)
	}
	if !slices.Equal(t.listTimeRanges(), total.listTimeRanges()) {
		return fmt.Errorf("intervals=%v, expected %v as in %q", t.listTimeRanges(), total.listTimeRanges(), firstPath)
	}
	return nil
}

func readTally(path string) (*Tally, error) {
	compressed, err := os.ReadFile(filepath.Clean(path))
	if err != nil {
		return nil, err
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(decompressor)
	if err != nil {
		return nil, err
	}
	var tally Tally
	if err := json.Unmarshal(content, &tally); err != nil {
		return nil, err
	}
	if tally.Version != tallyVersion {
		return nil, fmt.Errorf("version=%d, expected %d", tally.Version, tallyVersion)
	}
	return &tally, nil
}
