package record

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"example.com/cohortnet/internal/format/codec"
)

const (
	// MaxEndorsementCount is the limit on the endorsements of one record.
	MaxEndorsementCount = 4

	// MaxOperatorLength is the limit on an operator name, in bytes.
	MaxOperatorLength = 32

	// endorsementLength excludes the operator name and its length byte.
	endorsementLength = ed25519.PublicKeySize + 8 + ed25519.SignatureSize
)

// Endorsement is an issuer's signed statement that it vouches for one provider in one network until
// ExpiresAt. Cohorts do not check endorsements; a seeker checks those that its filter names.
type Endorsement struct {
	Issuer    PublicKey
	ExpiresAt int64
	Signature [ed25519.SignatureSize]byte
	// Operator is the issuer's name for whoever runs the provider, or empty.
	Operator string `cbor:",omitempty"`
}

// Endorse returns the endorsement of provider by issuerKey, without an operator name.
func Endorse(issuerKey ed25519.PrivateKey, network NetworkID, provider PublicKey, expiresAt int64) Endorsement {
	return Endorsement{ExpiresAt: expiresAt}.addSignature(issuerKey, network, provider)
}

// EndorseOperator is Endorse with an operator name, which must have 1 to MaxOperatorLength bytes of printable UTF-8.
func EndorseOperator(issuerKey ed25519.PrivateKey, network NetworkID, provider PublicKey, expiresAt int64, operator string) (Endorsement, error) {
	if err := validateText("operator", []byte(operator), MaxOperatorLength); err != nil {
		return Endorsement{}, err
	}
	return Endorsement{ExpiresAt: expiresAt, Operator: operator}.addSignature(issuerKey, network, provider), nil
}

func (e Endorsement) addSignature(issuerKey ed25519.PrivateKey, network NetworkID, provider PublicKey) Endorsement {
	e.Issuer, e.Signature = GetPublicKey(issuerKey), [ed25519.SignatureSize]byte(ed25519.Sign(issuerKey, e.computeDigest(network, provider)))
	return e
}

// HasOperator reports whether e names an operator, and so needs a record of format version 2.
func (e Endorsement) HasOperator() bool { return e.Operator != "" }

// VerifySignature reports whether the issuer has signed e for provider in network. It ignores the expiry.
func (e Endorsement) VerifySignature(network NetworkID, provider PublicKey) bool {
	return e.Issuer.VerifySignature(e.computeDigest(network, provider), e.Signature[:])
}

func (e Endorsement) computeDigest(network NetworkID, provider PublicKey) []byte {
	if e.HasOperator() {
		return new(codec.ComputeDigest("cohortnet/endorsement/2", network[:], provider[:], e.ExpiresAt, e.Operator))[:]
	}
	return new(codec.ComputeDigest("cohortnet/endorsement/1", network[:], provider[:], e.ExpiresAt))[:]
}

func (e Endorsement) encodeFixedFields() []byte {
	return slices.Concat(e.Issuer[:], binary.BigEndian.AppendUint64(nil, uint64(e.ExpiresAt)), e.Signature[:])
}

// readEndorsement consumes one endorsement. hasName says whether an operator name with a uint8 length follows the fixed fields.
func readEndorsement(input *cryptobyte.String, hasName bool) (_ Endorsement, ok bool) {
	var data []byte
	var name cryptobyte.String
	if !input.ReadBytes(&data, endorsementLength) || hasName && !input.ReadUint8LengthPrefixed(&name) {
		return Endorsement{}, false
	}
	return Endorsement{
		Issuer:    PublicKey(data),
		ExpiresAt: int64(binary.BigEndian.Uint64(data[ed25519.PublicKeySize:])),
		Signature: [ed25519.SignatureSize]byte(data[ed25519.PublicKeySize+8:]),
		Operator:  string(name),
	}, true
}

func (r Record) validateEndorsements(input cryptobyte.String) error {
	for count := 1; !input.Empty(); count++ {
		e, ok := readEndorsement(&input, r.IsVersion2())
		switch {
		case !ok:
			return fmt.Errorf("%w: endorsement list is truncated", codec.ErrMalformed)
		case count > MaxEndorsementCount:
			return fmt.Errorf("%w: record has more than %d endorsements", codec.ErrMalformed, MaxEndorsementCount)
		case e.HasOperator():
			if err := validateText("operator", []byte(e.Operator), MaxOperatorLength); err != nil {
				return err
			}
		}
	}
	return nil
}

// MarshalText returns the endorsement in unpadded URL-safe base64. Without an operator name, it has no length byte.
func (e Endorsement) MarshalText() ([]byte, error) {
	data := e.encodeFixedFields()
	if e.HasOperator() {
		if err := validateText("operator", []byte(e.Operator), MaxOperatorLength); err != nil {
			return nil, err
		}
		data = append(append(data, byte(len(e.Operator))), e.Operator...)
	}
	return base64.RawURLEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText parses the output of MarshalText. It does not check the signature.
func (e *Endorsement) UnmarshalText(text []byte) error {
	data, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(string(text)))
	input, hasName := cryptobyte.String(data), len(data) > endorsementLength
	parsed, ok := readEndorsement(&input, hasName)
	if err != nil || !ok || !input.Empty() || hasName && validateText("operator", []byte(parsed.Operator), MaxOperatorLength) != nil {
		return fmt.Errorf("%w: endorsement %.32q is not %d bytes in URL-safe base64, with an optional operator name", codec.ErrMalformed, text, endorsementLength)
	}
	*e = parsed
	return nil
}

// Endorsements returns the endorsements that the record claims, unverified.
func (r Record) Endorsements() (endorsements []Endorsement) {
	parts, _ := r.splitSections()
	for {
		e, ok := readEndorsement(&parts.endorsements, r.IsVersion2())
		if !ok {
			return endorsements
		}
		endorsements = append(endorsements, e)
	}
}

// ListVerifiedEndorsements returns the endorsements of the record that one of issuers has signed, whatever their expiry.
func (r Record) ListVerifiedEndorsements(issuers []PublicKey) []Endorsement {
	return slices.DeleteFunc(r.Endorsements(), func(e Endorsement) bool {
		return !slices.Contains(issuers, e.Issuer) || !e.VerifySignature(r.Network(), r.Provider())
	})
}
