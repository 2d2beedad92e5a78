package authority

import (
	"fmt"
	"io"
	"net/netip"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

// Addresses are the public addresses of one authority.
type Addresses struct {
	// Peer is the UDP address for peers.
	Peer netip.AddrPort
	// Consensus is the TCP address for other authorities.
	Consensus netip.AddrPort
	// PeerHost and ConsensusHost are the DNS names from which the addresses were resolved, if any.
	PeerHost, ConsensusHost string
}

// NewGenesis returns a finalized genesis.
func NewGenesis(name string, parameters epoch.Parameters, authorities []epoch.Authority) (*epoch.Genesis, error) {
	if err := ledger.ValidateAuthorities(authorities); err != nil {
		return nil, err
	}
	for _, authority := range authorities {
		if err := checkPeerAddress(&parameters, authority, authorities); err != nil {
			return nil, err
		}
	}
	genesis := &epoch.Genesis{
		Version: epoch.GenesisVersion, Name: name, Authorities: authorities, Parameters: parameters, ProtocolVersion: epoch.ProtocolVersion,
	}
	if err := genesis.Finalize(); err != nil {
		return nil, err
	}
	return genesis, nil
}

// checkPeerAddress returns why peers cannot use authority as one of authorities, or nil.
func checkPeerAddress(parameters *epoch.Parameters, authority epoch.Authority, authorities epoch.AuthoritySet) error {
	if !parameters.IsDialable(authority.Address) {
		return fmt.Errorf("peers cannot dial address=%s of an authority with allow_private_addresses=%t", authority.Address, parameters.AllowPrivateAddresses)
	}
	// Authorities must observe the same source address of a peer.
	if first := authorities[0].Address; authority.Address.Addr().Is4() != first.Addr().Is4() {
		return fmt.Errorf("authority addresses %s and %s have different IP versions", first, authority.Address)
	}
	return nil
}

// checkSuccessorAddress is checkPeerAddress for the successor of proposal, if it has one.
func checkSuccessorAddress(genesis *epoch.Genesis, current epoch.AuthoritySet, proposal *ledger.Proposal) error {
	if proposal.Successor == (epoch.Authority{}) {
		return nil
	}
	return checkPeerAddress(&genesis.Parameters, proposal.Successor, current)
}

// GenerateNetwork returns a genesis with one authority per element of addresses, and their secrets.
// The result depends only on the arguments. The caller knows every secret, so this suits local networks only.
func GenerateNetwork(random io.Reader, name string, parameters epoch.Parameters, addresses []Addresses) (*epoch.Genesis, []Secret, error) {
	var secrets []Secret
	var authorities []epoch.Authority
	for _, pair := range addresses {
		secret, err := GenerateSecret(random)
		if err != nil {
			return nil, nil, err
		}
		secrets, authorities = append(secrets, secret), append(authorities, secret.DescribeAuthority(pair))
	}
	genesis, err := NewGenesis(name, parameters, authorities)
	return genesis, secrets, err
}
