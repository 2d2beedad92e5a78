package relay

import (
	"bytes"
	"encoding/json"
	"net/netip"

	"example.com/cohortnet/internal/storage"
)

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
	for _, address := range cache.Members {
		b.routes.addMemberRelay(address)
	}
}

func (b *Bridge) saveCache() {
	encoded, _ := json.Marshal(relayCache{b.entries.getKnownAddresses(), b.routes.listMemberRelays()}) // addresses always encode
	if b.config.CachePath != "" && !bytes.Equal(encoded, b.storedCache) && storage.WriteFile(b.config.FS, b.config.CachePath, encoded) == nil {
		b.storedCache = encoded
	}
}
