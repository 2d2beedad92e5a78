package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/storage"
)

const restoreTimeout = 2 * time.Second

// relayCache lets a host restart while the authorities or their names are down. Its addresses are untrusted
// like all relays, and can be found again, so a file that cannot be read or written is ignored.
type relayCache struct {
	// Authorities is entryCache.knownAddresses.
	Authorities map[netip.AddrPort]netip.AddrPort `json:"authorities"`
	Members     []netip.AddrPort                  `json:"members"`
}

func (b *Bridge) loadCache() {
	if b.config.CachePath == "" {
		return
	}
	var cache relayCache
	encoded, err := b.config.FS.ReadFile(b.config.CachePath)
	if err != nil || json.Unmarshal(encoded, &cache) != nil {
		return
	}
	b.storedCache, b.entries.knownAddresses = encoded, cache.Authorities
	b.storedRelays = cache.Members[:min(len(cache.Members), maxMemberRelayCount)]
}

// restoreRelays adds the stored relays that answer, unless there are member relays. Dead ones would outweigh the authorities.
func (b *Bridge) restoreRelays(ctx context.Context) {
	if len(b.routes.listMemberRelays()) > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	rpc.ObserveAddress.CallEach(ctx, b.client, b.storedRelays, &rpc.Empty{}, func(index int, _ *netip.AddrPort, err error) {
		if err == nil {
			b.routes.addMemberRelay(b.storedRelays[index])
		}
	})
}

func (b *Bridge) saveCache() {
	if relays := b.routes.listMemberRelays(); len(relays) > 0 {
		b.storedRelays = relays
	}
	encoded, _ := json.Marshal(relayCache{b.entries.getKnownAddresses(), b.storedRelays}) // addresses always encode
	if b.config.CachePath != "" && !bytes.Equal(encoded, b.storedCache) && storage.WriteFile(b.config.FS, b.config.CachePath, encoded) == nil {
		b.storedCache = encoded
	}
}
