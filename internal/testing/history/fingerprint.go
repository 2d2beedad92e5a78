package history

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

const fingerprintSize = 8

// Record is a provider record exactly as a client saw it.
type Record struct {
	PublicKey   []byte `json:"public_key"`
	SignedBytes []byte `json:"signed_bytes"`
	Signature   []byte `json:"signature"`
}

// Fingerprint identifies a Record within a run. The hash is XXH64, not a
// cryptographic one, because it runs on every returned record and the liars of
// a test run do not target it. Two of a million records collide with
// probability 3e-8.
type Fingerprint uint64

// Fingerprint hashes every byte of r.
func (r *Record) Fingerprint() Fingerprint {
	var buffer [512]byte
	content := append(buffer[:0], r.PublicKey...)
	content = append(content, r.SignedBytes...)
	return Fingerprint(xxhash.Sum64(append(content, r.Signature...)))
}

// Fingerprints is a list that is encoded as base64 of its big-endian values.
type Fingerprints []Fingerprint

// MarshalText implements encoding.TextMarshaler.
func (f Fingerprints) MarshalText() ([]byte, error) {
	packed := make([]byte, 0, len(f)*fingerprintSize)
	for _, fingerprint := range f {
		packed = binary.BigEndian.AppendUint64(packed, uint64(fingerprint))
	}
	return base64.StdEncoding.AppendEncode(nil, packed), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *Fingerprints) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("decode fingerprints: %w", err)
	}
	if len(packed)%fingerprintSize != 0 {
		return fmt.Errorf("decode fingerprints: length=%d is not a multiple of %d", len(packed), fingerprintSize)
	}
	*f = make(Fingerprints, len(packed)/fingerprintSize)
	for index := range *f {
		(*f)[index] = Fingerprint(binary.BigEndian.Uint64(packed[index*fingerprintSize:]))
	}
	return nil
}
