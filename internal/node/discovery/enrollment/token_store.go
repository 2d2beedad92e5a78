package enrollment

import (
	"sync"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// maxStoredTokenLag is the number of samples by which a stored token may be older than the current one. It saves most writes of a roster host.
const maxStoredTokenLag = 1

// tokenStore lets host tokens outlast a restart. Without them, the peers that an upgrade restarts
// would miss a roster sample, and leave their share of its seats to the liars.
type tokenStore struct {
	mutex sync.Mutex
	// stored is indexed by the key of the authority.
	stored map[record.PublicKey]message.HostToken
}

// restoreToken gives the new session s its token of Config.StoredTokens. It ignores a damaged encoding, because the authorities issue new tokens.
func (c *Client) restoreToken(s *session) {
	var stored map[record.PublicKey]message.HostToken
	if len(c.config.StoredTokens) > 0 && codec.Decode(c.config.StoredTokens, &stored) == nil {
		s.token = stored[s.authority.Key]
	}
}

// storeTokens passes all tokens to Config.StoreTokens, if that of s has changed enough.
func (c *Client) storeTokens(s *session) {
	if c.config.StoreTokens == nil {
		return
	}
	store := &c.tokenStore
	store.mutex.Lock()
	defer store.mutex.Unlock()
	c.mutex.Lock()
	stored := store.stored[s.authority.Key]
	isOutdated := s.token.FirstSeenAt != stored.FirstSeenAt || s.token.SampleNumber > stored.SampleNumber+maxStoredTokenLag
	if isOutdated {
		store.stored = make(map[record.PublicKey]message.HostToken, len(c.sessions))
		for _, other := range c.sessions {
			store.stored[other.authority.Key] = other.token
		}
	}
	c.mutex.Unlock()
	if isOutdated {
		c.config.StoreTokens(codec.Encode(store.stored))
	}
}
