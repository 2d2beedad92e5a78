package adversary

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"

	"example.com/cohortnet/internal/certificate"
	"example.com/cohortnet/internal/merkle"
	"example.com/cohortnet/internal/record"
	"example.com/cohortnet/internal/transport"
	"example.com/cohortnet/internal/wire"
)

// Liar intercepts the messages of one peer. It is safe for concurrent use.
type Liar struct {
	coalition      *Coalition
	identityKey    ed25519.PrivateKey
	seatKey        *certificate.PrivateKey
	rotationOffset int64
	honestHandler  atomic.Pointer[transport.Handler]

	randomMutex sync.Mutex
	random      *rand.Rand
}

// NewLiar returns the interceptor for the peer with the given keys. Its random choices derive from
// identityKey. Pass its WrapHandler and WrapNetwork methods to the peer.
func (c *Coalition) NewLiar(identityKey ed25519.PrivateKey, seatKey *certificate.PrivateKey) *Liar {
	random := rand.New(rand.NewChaCha8(sha256.Sum256(identityKey)))
	return &Liar{coalition: c, identityKey: identityKey, seatKey: seatKey, random: random, rotationOffset: int64(random.Uint32())}
}

// Attach gives the liar access to its peer's state. WrapHandler calls it.
func (l *Liar) Attach(honest transport.Handler) { l.honestHandler.Store(&honest) }

// queryOwnPeer returns the honest peer's response to request, or nil if it has none.
func queryOwnPeer[Request, Response any](l *Liar, method wire.Method[Request, Response], request *Request) *Response {
	handler := l.honestHandler.Load()
	if handler == nil {
		return nil
	}
	frame := (*handler)(context.Background(), netip.AddrPort{}, method.EncodeRequest(l.coalition.encoder, request))
	response, _ := method.DecodeResponse(frame)
	return response
}

// drawInt returns a uniform integer in [0, limit).
func (l *Liar) drawInt(limit int) int {
	l.randomMutex.Lock()
	defer l.randomMutex.Unlock()
	return l.random.IntN(limit)
}

func (l *Liar) now() int64 { return l.coalition.config.Now().UnixMilli() }

func (l *Liar) networkID() record.NetworkID { return l.coalition.config.Genesis.NetworkID() }

func (l *Liar) signDigest(digest merkle.Hash) []byte { return ed25519.Sign(l.identityKey, digest[:]) }

// isRival reports whether encoded is the record of a provider outside the coalition.
func (l *Liar) isRival(encoded []byte) bool {
	parsed, err := record.Parse(encoded)
	return err == nil && !l.coalition.config.IsAccomplice(parsed.Provider())
}
