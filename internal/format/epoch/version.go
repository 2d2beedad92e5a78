package epoch

import (
	"errors"
	"fmt"
)

// This release runs the cohort protocol in versions MinProtocolVersion to ProtocolVersion. A network
// starts at the version of its genesis, and its authorities activate later ones.
const (
	MinProtocolVersion = 2
	ProtocolVersion    = Version4
)

// Version3 gates the rules that nodes and authorities of version 2 cannot follow. Cohorts compare it
// with the ProtocolVersion of their header, and the ledger with that of its policy.
const Version3 = 3

// ErrUpgradeRequired reports a network whose protocol version is newer than this release.
var ErrUpgradeRequired = errors.New("upgrade cohortnet")

// Version4 is the protocol version of spec/version-4.md. Peers choose between its rules and those of
// Version3 with Header.HasVersion4.
const Version4 = 4

// HasVersion4 reports whether the cohorts that h lists, and their replicas, follow the rules of Version4.
func (h *Header) HasVersion4() bool { return h.ProtocolVersion >= Version4 }

// ActivatesVersion4 reports whether h is the last header that earlier releases can verify; see SelectDigest.
func (h *Header) ActivatesVersion4() bool { return h.HasVersion4() && !h.HasSections }

// VersionRange is the protocol versions that a release runs. The zero value is MinProtocolVersion alone.
type VersionRange struct {
	_        struct{} `cbor:",toarray"`
	Min, Max uint16
}

// GetSupportedVersions returns the range of this release.
func GetSupportedVersions() VersionRange {
	return VersionRange{Min: MinProtocolVersion, Max: ProtocolVersion}
}

// GetNewest returns the last version in r.
func (r VersionRange) GetNewest() int { return max(int(r.Max), MinProtocolVersion) }

// Contains reports whether version is in r.
func (r VersionRange) Contains(version int) bool {
	return int(r.Min) <= version && version <= r.GetNewest()
}

// CheckProtocolVersion returns ErrUpgradeRequired if version is newer than this release.
func CheckProtocolVersion(version int) error {
	if version > ProtocolVersion {
		return fmt.Errorf("%w: this release is too old for protocol_version=%d; its newest is %d", ErrUpgradeRequired, version, ProtocolVersion)
	}
	return nil
}
