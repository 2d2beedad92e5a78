package authority

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/rpc"
)

// findDescription returns the authority's own addresses. They come from its directory, from the
// genesis or, if only its secret was restored, from the other authorities.
func (a *Authority) findDescription(ctx context.Context) (epoch.Authority, error) {
	authorities := a.config.Genesis.ListAuthorities(nil)
	if err := ledger.ValidateAuthorities(authorities); err != nil {
		return epoch.Authority{}, err
	}
	self, err := LoadDescription(GetDescriptionPath(a.config.Directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) || self.Key == a.key {
		return self, err
	}
	if index := authorities.FindIndex(a.key); index >= 0 {
		return authorities[index], nil
	}
	if authorities, err = a.fetchAuthorities(ctx); err != nil {
		return self, err
	}
	if index := authorities.FindIndex(a.key); index >= 0 {
		return authorities[index], SaveDescription(a.config.Directory, authorities[index])
	}
	return self, fmt.Errorf("key=%s is not in path=%q, in the genesis, or known to an authority that answered; restore that file or set bootstrap",
		a.key, GetDescriptionPath(a.config.Directory))
}

// fetchAuthorities returns the end of the longest valid chain of replacements that another authority reports.
func (a *Authority) fetchAuthorities(ctx context.Context) (latest epoch.AuthoritySet, _ error) {
	const requestTimeout = 2 * time.Second
	client, err := a.openEndpoint(nil, netip.AddrPortFrom(a.config.ListenHost, 0), nil)
	if err != nil {
		return nil, err
	}
	chain := []epoch.Replacement(a.config.Genesis.Replacements)
	for _, address := range slices.Concat(a.config.BootstrapAddresses, a.config.Genesis.ListAuthorityAddresses(nil)) {
		callContext, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := rpc.GetLedgerOffer.Call(callContext, client, address, &rpc.Empty{})
		cancel()
		if err != nil || !epoch.ExtendsChain(response.Replacements, chain) {
			continue
		}
		if authorities, err := a.config.Genesis.ApplyReplacements(response.Replacements); err == nil {
			latest = authorities
			chain = response.Replacements
		}
	}
	return latest, nil
}

// resolveListenAddress returns the local address for a public one, which host may supersede.
func (a *Authority) resolveListenAddress(ctx context.Context, host string, public netip.AddrPort) netip.AddrPort {
	if a.config.ListenHost.IsValid() {
		return netip.AddrPortFrom(a.config.ListenHost, public.Port())
	}
	return hostname.NewTarget(net.DefaultResolver, host, public).FindListenAddress(ctx)
}
