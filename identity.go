package cohortnet

import (
	"fmt"

	"example.com/cohortnet/internal/format/identity"
)

// IdentityStatement holds a seeker's Challenge, 16 to 64 random bytes, and a Binding that names the
// connection to the provider. Each side derives the binding by itself, so that nobody can relay a proof.
type IdentityStatement = identity.Statement

// ProveIdentity returns a signature that shows a seeker that this node holds the key of Node.ID.
// The signature is valid for no other purpose.
func (n *Node) ProveIdentity(statement IdentityStatement) ([]byte, error) {
	if n.ID() == "" {
		return nil, ErrSeekOnly
	}
	signature, err := statement.Sign(n.peer.Genesis().NetworkID(), n.peer.Keys().Identity)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return signature, nil
}

// VerifyIdentity returns nil if signature is the result of ProveIdentity on the node with providerID.
func VerifyIdentity(genesis *Genesis, providerID string, statement IdentityStatement, signature []byte) error {
	if genesis == nil {
		return fmt.Errorf("%w: genesis is nil", ErrInvalidArgument)
	}
	key, err := parseProviderID(providerID)
	if err != nil {
		return err
	}
	if err := statement.Verify(genesis.NetworkID(), key, signature); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return nil
}
