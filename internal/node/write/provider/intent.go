package provider

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// Advertisement is what a provider publishes about itself. Every field is optional.
type Advertisement struct {
	// Addresses are multiaddrs. If there are none, the record carries the peer's
	// external UDP address, and is replaced whenever that address changes.
	Addresses []string
	Tags      []string
	// Capacity is in units that the application defines.
	Capacity uint64
	Payload  []byte
	// Endorsements let seekers filter on the issuers who vouch for this provider.
	Endorsements []record.Endorsement
	// Lease is the lifetime of each record. Zero selects the network's default.
	Lease time.Duration
}

func (a *Advertisement) hasOperator() bool {
	return slices.ContainsFunc(a.Endorsements, record.Endorsement.HasOperator)
}

// intent is the content of one request. It is immutable once validated.
type intent struct {
	Topic string
	// Advertisement is nil for a withdrawal.
	Advertisement *Advertisement

	topicID record.TopicID
	// recordLength is that of the longest record for Advertisement.
	recordLength int
}

// validate returns a deep copy of i with defaults applied, if a record can be built from it.
func (i *intent) validate(parameters *epoch.Parameters) (*intent, error) {
	topicID, err := record.NewTopicID(i.Topic)
	if err != nil || i.Advertisement == nil {
		return &intent{Topic: i.Topic, topicID: topicID}, err
	}
	lease := cmp.Or(i.Advertisement.Lease, time.Duration(parameters.DefaultLease)*time.Millisecond)
	minLease, maxLease := time.Duration(parameters.MinLease)*time.Millisecond, time.Duration(parameters.MaxLease)*time.Millisecond
	if lease < minLease || lease > maxLease {
		return nil, fmt.Errorf("lease=%v, expected %v to %v", lease, minLease, maxLease)
	}
	// The throwaway key ensures that no record of the provider exists without an Event.
	throwawayKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	longest, err := record.Sign(throwawayKey, i.buildContent(1, publication{address: getLongestAddress()}))
	if err != nil {
		return nil, err
	}
	validated := &intent{topicID: topicID, recordLength: longest.CountedLength()}
	if err := codec.Decode(codec.Encode(i), validated); err != nil {
		return nil, err
	}
	validated.Advertisement.Lease = lease
	return validated, nil
}

func getLongestAddress() netip.AddrPort {
	return netip.MustParseAddrPort("[ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff]:65535")
}

func (i *intent) isWithdrawal() bool { return i.Advertisement == nil }

// isAdvertisement is false for a nil intent.
func (i *intent) isAdvertisement() bool { return i != nil && i.Advertisement != nil }

func (i *intent) usesPublicAddress() bool {
	return i.isAdvertisement() && len(i.Advertisement.Addresses) == 0
}

// countUnits returns the ticket units that a record of the validated intent needs, or 0 unless i is an advertisement.
func (i *intent) countUnits(publicAddress netip.AddrPort) int {
	if !i.isAdvertisement() {
		return 0
	}
	length := i.recordLength
	if i.usesPublicAddress() && publicAddress.IsValid() {
		length -= len(record.FormatDefaultAddress(getLongestAddress())) - len(record.FormatDefaultAddress(publicAddress))
	}
	return epoch.CountUnits(length, i.Advertisement.Lease.Milliseconds())
}

// equals reports whether i and other, two validated intents of one topic, yield the same records. Either may be nil.
func (i *intent) equals(other *intent) bool {
	if i == nil || other == nil {
		return i == other
	}
	a, b := i.Advertisement, other.Advertisement
	if a == nil || b == nil {
		return a == b
	}
	return slices.Equal(a.Addresses, b.Addresses) && slices.Equal(a.Tags, b.Tags) && a.Capacity == b.Capacity &&
		bytes.Equal(a.Payload, b.Payload) && slices.Equal(a.Endorsements, b.Endorsements) && a.Lease.Milliseconds() == b.Lease.Milliseconds()
}

// publication is what the node has found out about its default address.
type publication struct {
	address     netip.AddrPort
	isReachable bool
}

// buildContent returns content with version, which is also its issue time.
func (i *intent) buildContent(version int64, public publication) record.Content {
	content := record.Content{IssuedAt: version, ExpiresAt: version, ChangedAt: version}
	if a := i.Advertisement; a != nil {
		content.ExpiresAt += a.Lease.Milliseconds()
		content.Addresses, content.Tags, content.Capacity, content.Payload = a.Addresses, a.Tags, a.Capacity, a.Payload
		content.Endorsements = a.Endorsements
	}
	if i.usesPublicAddress() {
		content.Addresses, content.Flags = []string{record.FormatDefaultAddress(public.address)}, record.FlagDefaultAddress
		if public.isReachable {
			content.Flags |= record.FlagReachable
		}
	}
	return content
}
