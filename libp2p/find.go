package cohortp2p

import (
	"cmp"
	"context"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/discovery"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/multiformats/go-multiaddr"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/frontend/cidtopic"
	"example.com/cohortnet/internal/node/read/seeker"
)

// DefaultLimit is the sample size of FindPeers without discovery.Limit, as in go-libp2p's own discovery.
const DefaultLimit = 100

// FindPeers implements discovery.Discoverer. A refusal is a *cohortnet.RefusedError.
func (r *Router) FindPeers(ctx context.Context, namespace string, options ...discovery.Option) (<-chan peer.AddrInfo, error) {
	var settings discovery.Options
	if err := settings.Apply(options...); err != nil {
		return nil, err
	}
	peers, err := r.samplePeers(ctx, cidtopic.HashNamespace(namespace), cmp.Or(settings.Limit, DefaultLimit), getSampleOptions(&settings))
	if err != nil {
		return nil, err
	}
	output := make(chan peer.AddrInfo, len(peers))
	for _, info := range peers {
		output <- info
	}
	close(output)
	return output, nil
}

// FindProvidersAsync implements routing.ContentDiscovery. A count of 0 requests the largest sample.
// The interface has no error result, so a refusal closes the channel without providers. It is logged, and published
// as a routing.QueryError to a caller that uses routing.RegisterForQueryEvents.
func (r *Router) FindProvidersAsync(ctx context.Context, key cid.Cid, count int) <-chan peer.AddrInfo {
	output := make(chan peer.AddrInfo)
	go func() {
		defer close(output)
		peers, err := r.samplePeers(ctx, cidtopic.GetName(key), cmp.Or(count, seeker.MaxSampleCount), cohortnet.SampleOptions{})
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("provider lookup failed", "cid", key, "error", err)
			routing.PublishQueryEvent(ctx, &routing.QueryEvent{Type: routing.QueryError, Extra: err.Error()})
		}
		for _, info := range peers {
			select {
			case output <- info:
			case <-ctx.Done():
				return
			}
		}
	}()
	return output
}

// samplePeers returns the sample in the random order of its draw, so callers can read only its first peers.
func (r *Router) samplePeers(ctx context.Context, topic string, count int, options cohortnet.SampleOptions) ([]peer.AddrInfo, error) {
	options.Count = min(count, seeker.MaxSampleCount)
	sample, err := r.node.Sample(ctx, topic, options)
	if err != nil {
		return nil, err
	}
	peers := make([]peer.AddrInfo, len(sample.Providers))
	for i, provider := range sample.Providers {
		if peers[i], err = r.convertProvider(provider); err != nil {
			return nil, err
		}
	}
	return peers, nil
}

func (r *Router) convertProvider(provider cohortnet.Provider) (info peer.AddrInfo, err error) {
	for _, text := range provider.Addresses() {
		address, err := multiaddr.NewMultiaddr(text)
		if err != nil {
			continue // a provider can sign any text
		}
		if transport, _ := peer.SplitAddr(address); len(transport) > 0 && r.isDialable(transport) {
			info.Addrs = append(info.Addrs, transport)
		}
	}
	info.ID, err = peer.Decode(provider.ID())
	return info, err
}
