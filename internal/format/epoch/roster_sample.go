package epoch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/record"
)

// See spec/roster-sample.md.
const (
	// DefaultRosterSampleSize hosts can fill the seats of MaxCohortCount cohorts, or the lists of six stripes in five regions.
	DefaultRosterSampleSize = 1 << 16
	// MaxRosterSampleSize leaves the ledger room for two samples and the holders of earlier ones.
	MaxRosterSampleSize = 1 << 17
	// FullThreshold is the RosterSample.Threshold that selects every slot.
	FullThreshold = 1 << 32
)

// GetRosterSampleSize returns the number of hosts at which a RosterSample aims.
func (g *Genesis) GetRosterSampleSize() int {
	return cmp.Or(g.RosterSampleSize, DefaultRosterSampleSize)
}

// HostSlot is the unit by which a RosterSample selects hosts.
type HostSlot [32]byte

// ComputeHostSlot returns the slot of the peer with key at address. An IPv4 /24 or IPv6 /48 has at most MaxKeysPerSubnet
// slots, so its choice of addresses wins no more selections than it can have keys. With AllowPrivateAddresses each key is a host.
func (p *Parameters) ComputeHostSlot(key record.PublicKey, address netip.Addr) (slot HostSlot) {
	if p.AllowPrivateAddresses {
		return HostSlot(key)
	}
	octets := address.As16()
	subnetLength, hostIndex := 15, int(octets[15])
	if !address.Is4() { // The last byte of the index differs among the customers of a /48 who each get a /56 or a /64.
		subnetLength, hostIndex = 6, int(octets[6])<<8|int(octets[6]^octets[7])
	}
	if p.MaxKeysPerSubnet > 0 {
		hostIndex %= p.MaxKeysPerSubnet
	}
	copy(slot[:], octets[:subnetLength])
	binary.BigEndian.PutUint16(slot[len(octets):], uint16(hostIndex))
	return slot
}

// RosterSample selects the hosts among which seats are drawn.
type RosterSample struct {
	_ struct{} `cbor:",toarray"`
	// Number grows by one with each sample.
	Number uint32
	Seed   [32]byte
	// Threshold is the probability of a slot's selection, times FullThreshold.
	Threshold uint64
	// FrozenAt precedes the release of Seed on every honest clock. Only hosts that were seen earlier can join.
	FrozenAt int64
}

// IsFull reports whether s selects every slot. Its hosts then need no token.
func (s *RosterSample) IsFull() bool { return s.Threshold >= FullThreshold }

// SelectsSlot reports whether slot is in the sample. It is false for a nil s.
func (s *RosterSample) SelectsSlot(slot HostSlot) bool {
	if s == nil || s.IsFull() {
		return s != nil
	}
	const domain = "cohortnet/roster/1"
	var buffer [len(domain) + len(s.Seed) + len(slot)]byte
	digest := sha256.Sum256(append(append(append(buffer[:0], domain...), s.Seed[:]...), slot[:]...))
	return uint64(binary.BigEndian.Uint32(digest[:])) < s.Threshold
}

// GetSamplePeriod returns the time between two roster samples.
func (p *Parameters) GetSamplePeriod() time.Duration {
	return max(time.Duration(p.EpochDuration)*time.Millisecond, 5*p.GetCheckInInterval())
}

// GetSampleLead returns the time in which the hosts of a new roster sample learn of it and join.
func (p *Parameters) GetSampleLead() time.Duration { return 2 * p.GetCheckInInterval() }

// GetIdleCheckInInterval returns the time between the check-ins of a peer that is outside the
// roster sample and has no ticket. It is at most four sample periods.
func (p *Parameters) GetIdleCheckInInterval() time.Duration { return 20 * p.GetCheckInInterval() }

// GetProviderCheckInInterval returns the time between the check-ins of a provider outside
// the roster sample. It is at most half of GetInactivityTimeout.
func (p *Parameters) GetProviderCheckInInterval() time.Duration {
	return min(5*p.GetCheckInInterval(), p.GetInactivityTimeout()/2)
}
