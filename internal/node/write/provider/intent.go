package provider

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
)

// intentExtension carries the format version of a stored intent.
const intentExtension = ".registration-v1"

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

// intent is the user's latest request for one topic, and the content of its file.
type intent struct {
	Topic string
	// Advertisement is nil for a withdrawal.
	Advertisement *Advertisement

	topicID   record.TopicID
	unitCount int
}

// validate returns a deep copy of i with defaults applied, if a record can be built from it.
func (i *intent) validate(genesis *epoch.Genesis) (*intent, error) {
	topicID, err := record.NewTopicID(i.Topic)
	if err != nil || i.Advertisement == nil {
		return &intent{Topic: i.Topic, topicID: topicID}, err
	}
	parameters := &genesis.Parameters
	lease := cmp.Or(i.Advertisement.Lease, time.Duration(parameters.DefaultLease)*time.Millisecond)
	minLease, maxLease := time.Duration(parameters.MinLease)*time.Millisecond, time.Duration(parameters.MaxLease)*time.Millisecond
	if lease < minLease || lease > maxLease {
		return nil, fmt.Errorf("lease=%v, expected %v to %v", lease, minLease, maxLease)
	}
	// The throwaway key ensures that no record of the provider exists without an Event.
	throwawayKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	longestAddress := netip.MustParseAddrPort("[ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff]:65535")
	longest, err := record.Sign(throwawayKey, i.buildContent(genesis, 0, longestAddress))
	if err != nil {
		return nil, err
	}
	validated := &intent{topicID: topicID, unitCount: epoch.CountRecordUnits(longest)}
	if err := codec.Decode(codec.Encode(i), validated); err != nil {
		return nil, err
	}
	validated.Advertisement.Lease = lease
	return validated, nil
}

func (i *intent) isWithdrawal() bool { return i.Advertisement == nil }

func (i *intent) usesPublicAddress() bool {
	return !i.isWithdrawal() && len(i.Advertisement.Addresses) == 0
}

func (i *intent) equals(other *intent) bool { return bytes.Equal(codec.Encode(i), codec.Encode(other)) }

func (i *intent) buildContent(genesis *epoch.Genesis, issuedAt int64, publicAddress netip.AddrPort) record.Content {
	content := record.Content{Network: genesis.NetworkID(), Topic: i.topicID, IssuedAt: issuedAt, ExpiresAt: issuedAt}
	if a := i.Advertisement; a != nil {
		content.ExpiresAt += a.Lease.Milliseconds()
		content.Addresses, content.Tags, content.Capacity, content.Payload = a.Addresses, a.Tags, a.Capacity, a.Payload
		content.Endorsements = a.Endorsements
	}
	if i.usesPublicAddress() {
		content.Addresses = []string{formatMultiaddr(publicAddress)}
	}
	return content
}

func formatMultiaddr(address netip.AddrPort) string {
	ip, family := address.Addr().Unmap().WithZone(""), "ip6"
	if ip.Is4() {
		family = "ip4"
	}
	return fmt.Sprintf("/%s/%s/udp/%d", family, ip, address.Port())
}

func (i *intent) getPath(directory string) string {
	return filepath.Join(directory, i.topicID.String()+intentExtension)
}

func (i *intent) save(fileSystem storage.FS, directory string) error {
	if err := fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	return storage.WriteFile(fileSystem, i.getPath(directory), codec.Encode(i))
}

func loadIntents(fileSystem storage.FS, directory string, genesis *epoch.Genesis) (intents []*intent, _ error) {
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list registrations: %w", err)
	}
	for _, name := range names {
		if filepath.Ext(name) != intentExtension {
			continue
		}
		path := filepath.Join(directory, name)
		stored := new(intent)
		data, err := fileSystem.ReadFile(path)
		if err == nil {
			err = codec.Decode(data, stored)
		}
		if err == nil {
			stored, err = stored.validate(genesis)
		}
		if err != nil {
			return nil, fmt.Errorf("load registration: path=%q (remove the file and advertise again): %w", path, err)
		}
		intents = append(intents, stored)
	}
	return intents, nil
}
