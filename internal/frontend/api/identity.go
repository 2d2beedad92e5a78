package api

import (
	"example.com/cohortnet/internal/format/identity"
	"example.com/cohortnet/internal/format/record"
)

// IdentityProof answers a seeker's challenge.
type IdentityProof struct {
	ProviderID string `json:"provider_id"`
	Signature  []byte `json:"signature"`
}

// IdentityClaim is a proof with the statement that the seeker expects it to cover.
type IdentityClaim struct {
	identity.Statement
	IdentityProof
}

// ProveIdentity signs statement with the node's identity key.
func (l *Local) ProveIdentity(statement identity.Statement) (*IdentityProof, error) {
	if l.peer.FormatID() == "" {
		return nil, NewError(StatusConflict, `a node with mode="seek" has no identity`)
	}
	signature, err := statement.Sign(l.peer.Genesis().NetworkID(), l.peer.Keys().Identity)
	if err != nil {
		return nil, err
	}
	return &IdentityProof{ProviderID: l.peer.FormatID(), Signature: signature}, nil
}

// VerifyIdentity returns nil if claim is valid in the node's network.
func (l *Local) VerifyIdentity(claim IdentityClaim) error {
	key, err := record.ParsePublicKey(claim.ProviderID)
	if err != nil {
		return err
	}
	if err := claim.Verify(l.peer.Genesis().NetworkID(), key, claim.Signature); err != nil {
		return NewError(StatusInvalid, "%v", err)
	}
	return nil
}
