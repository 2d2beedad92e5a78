// Package evidence keeps the invalid messages that members have signed, for the authorities' operators.
package evidence

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
)

const (
	// Version is that of the file format.
	Version = 1
	// MaxFileCount bounds a directory to about 6 MB.
	MaxFileCount = 64
)

// Report is the content of one file. Only PeerID and Envelope are proven; the rest is the reporter's claim.
type Report struct {
	Version    int              `json:"version"`
	PeerID     record.PublicKey `json:"peer_id"`
	ObservedAt time.Time        `json:"observed_at"`
	Reason     string           `json:"reason"`
	// Envelope is an encoded message.Envelope.
	Envelope []byte `json:"envelope"`
}

// VerifyEnvelope returns the envelope of r if r.PeerID has signed it in network.
func (r *Report) VerifyEnvelope(network record.NetworkID) (*message.Envelope, error) {
	if r.Version != Version {
		return nil, fmt.Errorf("evidence has version=%d, expected %d", r.Version, Version)
	}
	var envelope message.Envelope
	if err := codec.Decode(r.Envelope, &envelope); err != nil {
		return nil, err
	}
	if !envelope.IsSignedBy(network, r.PeerID) {
		return nil, fmt.Errorf("%w: peer_id=%s did not sign the envelope in network=%s", record.ErrInvalidSignature, r.PeerID, network)
	}
	return &envelope, nil
}

// SaveReport stores report in directory, unless that has one of the same peer. It removes the oldest
// files beyond MaxFileCount. Calls for one directory must not overlap.
func SaveReport(fileSystem storage.FS, directory string, report *Report) error {
	suffix := "-" + report.PeerID.String() + ".json"
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) }) {
		return nil
	}
	for _, name := range names[:max(len(names)+1-MaxFileCount, 0)] {
		if err := fileSystem.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err := errors.Join(err, fileSystem.MkdirAll(directory)); err != nil {
		return err
	}
	return storage.WriteFile(fileSystem, filepath.Join(directory, report.ObservedAt.UTC().Format("20060102T150405Z")+suffix), encoded)
}
