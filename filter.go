package cohortnet

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/spelling"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Filter selects providers. A filtered sample is uniform over the matching providers.
// The zero value matches all.
type Filter struct {
	// RequiredTags must all be present, and ExcludedTags must all be absent.
	RequiredTags []string
	ExcludedTags []string
	// AnyTags, unless empty, requires at least one of these tags. It takes up to 32.
	AnyTags     []string
	MinCapacity uint64
	// Reachable requires Provider.IsReachable.
	Reachable bool
	// ExcludedIDs are provider IDs that never match.
	ExcludedIDs []string
	// Issuers, unless empty, requires an unexpired Endorsement by any one of these keys.
	Issuers []ed25519.PublicKey
}

// Endorsement is an issuer's signed statement that it vouches for one provider. It has a
// text encoding, in which the issuer can hand it to the provider.
type Endorsement = record.Endorsement

// Endorse returns issuerKey's endorsement of the provider with providerID, valid until expiresAt.
func Endorse(genesis *Genesis, issuerKey ed25519.PrivateKey, providerID string, expiresAt time.Time) (Endorsement, error) {
	if genesis == nil {
		return Endorsement{}, fmt.Errorf("%w: genesis is nil", ErrInvalidArgument)
	}
	key, err := parseProviderID(providerID)
	if err != nil {
		return Endorsement{}, err
	}
	if err := checkPrivateKey("issuerKey", issuerKey); err != nil {
		return Endorsement{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return record.Endorse(issuerKey, genesis.NetworkID(), key, expiresAt.UnixMilli()), nil
}

// EndorseOperator is Endorse with the issuer's name, of 1 to 32 bytes, for whoever runs the provider.
// Only a network of protocol version 4 carries such an endorsement.
func EndorseOperator(genesis *Genesis, issuerKey ed25519.PrivateKey, providerID, operator string, expiresAt time.Time) (Endorsement, error) {
	if _, err := Endorse(genesis, issuerKey, providerID, expiresAt); err != nil {
		return Endorsement{}, err
	}
	key, _ := parseProviderID(providerID) // Endorse has validated it.
	endorsement, err := record.EndorseOperator(issuerKey, genesis.NetworkID(), key, expiresAt.UnixMilli(), operator)
	if err = cmp.Or(err, record.CheckSpelling("operator", operator)); err != nil {
		return Endorsement{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return endorsement, nil
}

// checkPrivateKey refuses a key whose signatures would not verify. name is the parameter that holds it.
func checkPrivateKey(name string, key ed25519.PrivateKey) error {
	if len(key) != ed25519.PrivateKeySize {
		return fmt.Errorf("%s has %d bytes, expected %d", name, len(key), ed25519.PrivateKeySize)
	}
	if !key.Equal(ed25519.NewKeyFromSeed(key.Seed())) {
		return fmt.Errorf("the public half of %s does not belong to its seed", name)
	}
	return nil
}

func parseProviderID(id string) (record.PublicKey, error) {
	key, err := record.ParsePublicKey(id)
	if err != nil {
		return key, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return key, nil
}

// scope is the validated topic and filter of a lookup.
type scope struct {
	topic    record.TopicID
	filter   sampling.Filter
	warnings []string
}

func parseScope(topic string, filter Filter) (scope, error) {
	topicID, err := record.NewTopicID(topic)
	if err != nil {
		return scope{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	parsed := sampling.Filter{
		RequiredTags: slices.Clone(filter.RequiredTags), ExcludedTags: slices.Clone(filter.ExcludedTags), AnyTags: slices.Clone(filter.AnyTags),
		MinCapacity: filter.MinCapacity, Reachable: filter.Reachable,
	}
	if err := parsed.Validate(); err != nil {
		return scope{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	for _, id := range filter.ExcludedIDs {
		key, err := parseProviderID(id)
		if err != nil {
			return scope{}, err
		}
		parsed.ExcludedProviders = append(parsed.ExcludedProviders, key)
	}
	for i, issuer := range filter.Issuers {
		if len(issuer) != ed25519.PublicKeySize {
			return scope{}, fmt.Errorf("%w: Issuers[%d] has %d bytes, expected %d", ErrInvalidArgument, i, len(issuer), ed25519.PublicKeySize)
		}
		parsed.Issuers = append(parsed.Issuers, record.PublicKey(issuer))
	}
	return scope{topicID, parsed, spelling.ListWarnings(topic, parsed.ListTags())}, nil
}
