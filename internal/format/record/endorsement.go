package record

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"example.com/cohortnet/internal/format/codec"
)

const (
	// MaxEndorsementCount is the limit on the endorsements of one record.
	MaxEndorsementCount = 4

	endorsementLength = ed25519.PublicKeySize + 8 + ed25519.SignatureSize
)

// Endorsement is an issuer's signed statement that it vouches for one provider in one network until
// ExpiresAt. Cohorts do not check endorsements; a seeker checks those that its filter names.
type Endorsement struct {
	Issuer    PublicKey
	ExpiresAt int64
	Signature [ed25519.SignatureSize]byte
}

// Endorse returns the endorsement of provider by issuerKey.
func Endorse(issuerKey ed25519.PrivateKey, network NetworkID, provider PublicKey, expiresAt int64) Endorsement {
	signature := ed25519.Sign(issuerKey, computeEndorsementDigest(network, provider, expiresAt))
	return Endorsement{GetPublicKey(issuerKey), expiresAt, [ed25519.SignatureSize]byte(signature)}
}

func computeEndorsementDigest(network NetworkID, provider PublicKey, expiresAt int64) []byte {
	digest := codec.ComputeDigest("cohortnet/endorsement/1", network[:], provider[:], expiresAt)
	return digest[:]
}

func (e Endorsement) encodeBytes() []byte {
	return slices.Concat(e.Issuer[:], binary.BigEndian.AppendUint64(nil, uint64(e.ExpiresAt)), e.Signature[:])
}

// decodeEndorsement requires len(data) == endorsementLength.
func decodeEndorsement(data []byte) Endorsement {
	return Endorsement{
		Issuer:    PublicKey(data),
		ExpiresAt: int64(binary.BigEndian.Uint64(data[ed25519.PublicKeySize:])),
		Signature: [ed25519.SignatureSize]byte(data[ed25519.PublicKeySize+8:]),
	}
}

// MarshalText returns the endorsement in unpadded URL-safe base64.
func (e Endorsement) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, e.encodeBytes()), nil
}

// UnmarshalText parses the output of MarshalText. It does not check the signature.
func (e *Endorsement) UnmarshalText(text []byte) error {
	data, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(data) != endorsementLength {
		return fmt.Errorf("%w: endorsement %.32q is not %d bytes in URL-safe base64", codec.ErrMalformed, text, endorsementLength)
	}
	*e = decodeEndorsement(data)
	return nil
}

// Endorsements returns the endorsements that the record claims, unverified.
func (r Record) Endorsements() (endorsements []Endorsement) {
	parts, _ := r.splitSections()
	for data := range slices.Chunk(parts.endorsements, endorsementLength) {
		endorsements = append(endorsements, decodeEndorsement(data))
	}
	return endorsements
}

// ComputeEndorsementExpiry returns the latest expiry of a valid endorsement by one of issuers, or 0.
func (r Record) ComputeEndorsementExpiry(issuers []PublicKey) (expiresAt int64) {
	for _, e := range r.Endorsements() {
		if e.ExpiresAt > expiresAt && slices.Contains(issuers, e.Issuer) &&
			e.Issuer.VerifySignature(computeEndorsementDigest(r.Network(), r.Provider(), e.ExpiresAt), e.Signature[:]) {
			expiresAt = e.ExpiresAt
		}
	}
	return expiresAt
}
