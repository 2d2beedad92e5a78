// Package proof creates and checks documents that need only the genesis file to verify:
//
//   - A receipt shows that a cohort saved a registration or a withdrawal.
//   - A sample shows which providers a seed selects from a certified snapshot. The seeker chose the
//     seed and could have tried many, so it shows that the members are genuine, not that they are fair.
//   - A snapshot holds all records of a topic. Its digest commits to them and to the Rules of a draw.
//   - A draw shows which providers a public seed selects from a snapshot. If the digest was published
//     before the seed existed, the organizer had no influence on them.
//
// A document is JSON. Its readable fields are claims, and Verify checks each against the binary
// evidence, which follows the chain of trust of package snapshot.
package proof

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Format version and limits of a document.
const (
	Format = "cohortnet/proof/1"
	// MaxLength, in bytes, fits a snapshot of more than a million typical records.
	MaxLength = 1 << 29
	// MaxCount is the limit on Rules.Count plus Rules.ReserveCount.
	MaxCount = 100_000
)

// ErrInvalid reports a document whose evidence does not establish its claims.
var ErrInvalid = errors.New("invalid proof")

// Kind says what a document proves.
type Kind string

// The kinds that the package comment describes.
const (
	KindReceipt  Kind = "receipt"
	KindSample   Kind = "sample"
	KindSnapshot Kind = "snapshot"
	KindDraw     Kind = "draw"
)

// Document is a set of claims with their evidence.
type Document struct {
	Format  string `json:"format"`
	Kind    Kind   `json:"kind"`
	Network string `json:"network"`
	Topic   string `json:"topic"`
	// SnapshotTime is the certificate time of the oldest shard.
	SnapshotTime time.Time `json:"snapshot_time"`
	Rules        *Rules    `json:"rules,omitempty"`
	// Digest commits to the network, the topic, the snapshot and Rules.
	Digest string `json:"digest,omitempty"`
	// Seed is hexadecimal in a sample, and any text in a draw.
	Seed string `json:"seed,omitempty"`
	// CheckedAt is the time at which a sample judged leases. A draw judges them at SnapshotTime.
	CheckedAt time.Time `json:"checked_at,omitzero"`
	// Providers holds the selected provider IDs in the order of selection, or the one of a receipt.
	Providers []string `json:"providers,omitempty"`
	// Reserves continues the order of Providers, for up to Rules.ReserveCount more.
	Reserves []string `json:"reserves,omitempty"`
	Evidence []byte   `json:"evidence,omitempty"`
	// TagEvidence shows that the filter rejects the ranks which a sample skipped.
	TagEvidence []byte `json:"tag_evidence,omitempty"`
}

// CheckDigest returns an error unless d is a snapshot or a draw with the expected digest. A sample
// never passes, or an organizer could choose between the sample and the draw of one digest and seed.
func (d *Document) CheckDigest(expected string) error {
	if d.Kind != KindSnapshot && d.Kind != KindDraw {
		return fmt.Errorf("%w: kind=%s, but a published digest requires a draw or a snapshot", ErrInvalid, d.Kind)
	}
	if !strings.EqualFold(d.Digest, expected) {
		return fmt.Errorf("%w: digest=%q, expected %q", ErrInvalid, d.Digest, expected)
	}
	return nil
}

// CheckSeed returns an error unless d has exactly the expected seed.
func (d *Document) CheckSeed(expected string) error {
	if d.Seed == "" || d.Seed != expected {
		return fmt.Errorf("%w: the %s has seed=%q, expected %q", ErrInvalid, d.Kind, d.Seed, expected)
	}
	return nil
}

// CountShortfall returns how many of Rules.Count providers a verified sample or draw lacks because no more matched.
func (d *Document) CountShortfall() int {
	if d.Rules == nil || d.Kind == KindSnapshot {
		return 0
	}
	return d.Rules.Count - len(d.Providers)
}

// Rules are the inputs of a selection other than the snapshot and the seed. They are part of the
// digest, because an organizer who could choose them after seeing the seed could try many selections.
type Rules struct {
	Count int `json:"count"`
	sampling.Options
	Filter sampling.Filter `json:"filter,omitzero"`
}

// Validate checks that r can be stored in a document.
func (r *Rules) Validate() error { return r.ValidateFor(r.Count, MaxCount, &r.Filter) }

// buildQuery uses the certified counts, because a draw judges leases at the snapshot's time, when none has lapsed.
func (r *Rules) buildQuery(seed sampling.Seed) sampling.Query {
	return sampling.Query{Seed: seed, Count: r.Count, Options: r.Options, Filter: r.Filter.WithCache(), UsesCertifiedCounts: true}
}

// Parse decodes a document without verifying it.
func Parse(data []byte) (*Document, error) {
	if len(data) > MaxLength {
		return nil, fmt.Errorf("%w: proof has more than %d bytes", codec.ErrMalformed, MaxLength)
	}
	// An array element takes many times its encoded length in memory. Evidence is base64, which has no comma.
	const maxCommaCount = 4 * MaxCount
	if bytes.Count(data, []byte(",")) > maxCommaCount {
		return nil, fmt.Errorf("%w: proof has more than %d values", codec.ErrMalformed, maxCommaCount)
	}
	var document Document
	if err := codec.DecodeJSON("proof", data, &document); err != nil {
		return nil, err
	}
	if err := checkKeys(json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))); err != nil {
		return nil, err
	}
	return &document, nil
}

// checkKeys rejects repeated keys and other letter case in the next value of decoder. encoding/json
// accepts both, so a verified file could otherwise show different claims to another JSON parser.
func checkKeys(decoder *json.Decoder) error {
	opener, err := decoder.Token()
	if _, isContainer := opener.(json.Delim); !isContainer {
		return err
	}
	for isUsed := map[string]bool{}; decoder.More(); {
		if opener == json.Delim('{') {
			token, _ := decoder.Token() // the syntax is already checked
			key, _ := token.(string)
			if isUsed[key] || strings.Trim(key, "abcdefghijklmnopqrstuvwxyz_") != "" {
				return fmt.Errorf("%w: proof has key=%.64q twice or not in lower case", codec.ErrMalformed, key)
			}
			isUsed[key] = true
		}
		if err := checkKeys(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
