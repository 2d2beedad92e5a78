package enrollment

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

const invitationPrefix = "invitation1-"

// Invitation admits a limited number of keys without the puzzle and the address caps. It is a
// secret: it contains a signing key, so that an authority that sees a proof cannot reuse it.
type Invitation struct {
	_     struct{} `cbor:",toarray"`
	Grant message.InvitationGrant
	Seed  [ed25519.SeedSize]byte
}

// NewInvitation returns an unsigned invitation that admits maxKeyCount keys at a time until expiresAt.
func NewInvitation(maxKeyCount uint32, expiresAt int64) *Invitation {
	invitation := &Invitation{Grant: message.InvitationGrant{MaxKeyCount: maxKeyCount, ExpiresAt: expiresAt}}
	_, _ = rand.Read(invitation.Seed[:]) // never fails
	invitation.Grant.Key = record.GetPublicKey(ed25519.NewKeyFromSeed(invitation.Seed[:]))
	return invitation
}

// AddSignature signs i with an authority's key. One signature does not suffice if f > 0, because a
// lying authority could then admit any number of keys.
func (i *Invitation) AddSignature(network record.NetworkID, issuerKey ed25519.PrivateKey) {
	signature := message.IssuerSignature{Issuer: record.GetPublicKey(issuerKey)}
	copy(signature.Signature[:], ed25519.Sign(issuerKey, computeGrantDigest(network, &i.Grant)))
	if !slices.Contains(i.Grant.Signatures, signature) {
		i.Grant.Signatures = append(i.Grant.Signatures, signature)
	}
}

// ParseInvitation decodes the result of EncodeText. It ignores surrounding white space.
func ParseInvitation(text string) (*Invitation, error) {
	body, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), invitationPrefix)
	encoded, err := base64.RawURLEncoding.DecodeString(body)
	var invitation Invitation
	if !hasPrefix || err != nil || codec.Decode(encoded, &invitation) != nil {
		return nil, fmt.Errorf("%w: text of %d bytes is not %q followed by a complete base64url value",
			ErrInvalidInvitation, len(text), invitationPrefix)
	}
	return &invitation, nil
}

// EncodeText returns the form that an operator gives to a volunteer.
func (i *Invitation) EncodeText() string {
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(codec.Encode(i))
}

// BuildProof applies i to the peer with key.
func (i *Invitation) BuildProof(key record.PublicKey) *message.InvitationProof {
	proof := &message.InvitationProof{Grant: i.Grant}
	copy(proof.Signature[:], ed25519.Sign(ed25519.NewKeyFromSeed(i.Seed[:]), computeInviteeDigest(key)))
	return proof
}

// VerifyInvitation checks that proof belongs to genesis and applies to key. The directory also
// requires that it is unexpired and that f+1 of its issuers are or were authorities.
func VerifyInvitation(genesis *epoch.Genesis, proof *message.InvitationProof, key record.PublicKey) error {
	// The limit covers all first authorities, and f+1 of the largest possible set.
	grant, maxIssuerCount := &proof.Grant, max(len(genesis.Authorities), epoch.MaxAuthorityCount/3+1)
	if len(grant.Signatures) > maxIssuerCount {
		return fmt.Errorf("%w: signatureCount=%d, limit is %d", ErrInvalidInvitation, len(grant.Signatures), maxIssuerCount)
	}
	batch, grantDigest := record.NewBatch(1+len(grant.Signatures)), computeGrantDigest(genesis.NetworkID(), grant)
	batch.Add(grant.Key, computeInviteeDigest(key), proof.Signature[:])
	for _, signature := range grant.Signatures {
		batch.Add(signature.Issuer, grantDigest, signature.Signature[:])
	}
	if batch.Verify() != nil {
		return fmt.Errorf("%w: signatures do not cover key=%s in network=%s", ErrInvalidInvitation, key, genesis.NetworkID())
	}
	return nil
}

func computeGrantDigest(network record.NetworkID, grant *message.InvitationGrant) []byte {
	digest := codec.ComputeDigest("cohortnet/invitation/1", network[:], grant.Key[:], grant.MaxKeyCount, grant.ExpiresAt)
	return digest[:]
}

func computeInviteeDigest(key record.PublicKey) []byte {
	digest := codec.ComputeDigest("cohortnet/invitee/1", key[:])
	return digest[:]
}
