package adversary

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// Liar intercepts the messages of one peer. It is safe for concurrent use.
type Liar struct {
	coalition      *Coalition
	identityKey    ed25519.PrivateKey
	seatKey        *certificate.PrivateKey
	rotationOffset int64
	honestHandler  atomic.Pointer[transport.Handler]
	// fixedStrategy, if not nil, replaces the coalition's behaviors.
	fixedStrategy *strategy
	// seatedAt is when the peer last received a request for a seat.
	seatedAt atomic.Int64

	randomMutex sync.Mutex
	random      *rand.Rand

	cohorts        cache[epoch.CohortID, *cohortInfo]
	recordedFrames cache[string, []byte]
	oldSnapshots   cache[record.TopicID, *snapshot.IndexProof]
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
func queryOwnPeer[Request, Response any](l *Liar, method rpc.Method[Request, Response], request *Request) *Response {
	handler := l.honestHandler.Load()
	if handler == nil {
		return nil
	}
	frame := (*handler)(context.Background(), netip.AddrPort{}, method.EncodeRequest(l.coalition.encoder, request))
	response, _ := method.DecodeResponse(frame)
	return response
}

// findHeader returns the header of generation from the honest peer's resolver, or nil.
func (l *Liar) findHeader(generation uint64) *epoch.Header {
	response := queryOwnPeer(l, rpc.Resolve, &message.ResolveRequest{KnownGeneration: math.MaxUint32, Generation: generation})
	if response == nil || len(response.Headers) == 0 {
		return nil
	}
	return &response.Headers[0].Header
}

// cohortInfo is a cohort with the header of its generation.
type cohortInfo struct {
	*epoch.Cohort
	header *epoch.Header
}

// findCohort returns the cohort with id from the honest peer's resolver, or nil.
func (l *Liar) findCohort(id epoch.CohortID) *cohortInfo {
	if info, found := l.cohorts.load(l.now(), id); found {
		return info
	}
	header := l.findHeader(id.Generation)
	if header == nil || id.Index < 0 || id.Index >= len(header.Cohorts) {
		return nil
	}
	response := queryOwnPeer(l, rpc.Resolve, &message.ResolveRequest{KnownGeneration: math.MaxUint32, Descriptor: &header.Cohorts[id.Index].Descriptor})
	if response == nil {
		return nil
	}
	cohort, err := header.VerifyDescriptor(id.Index, response.Descriptor)
	if err != nil {
		return nil
	}
	info, _ := l.cohorts.loadOrStore(l.now(), id, &cohortInfo{cohort, header}, rotationInterval.Milliseconds())
	return info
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
