package adversary

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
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
	honestNetwork  atomic.Pointer[transport.Network]
	// fixedStrategy, if not nil, replaces the coalition's behaviors.
	fixedStrategy *strategy
	// seatedAt is when the peer last received a request for a seat.
	seatedAt atomic.Int64

	randomMutex sync.Mutex
	random      *rand.Rand

	cohorts        cache[epoch.CohortID, *cohortInfo]
	attackers      cache[epoch.CohortID, *seatAttacker]
	recordedFrames cache[string, []byte]
	oldSnapshots   cache[record.TopicID, *snapshot.IndexProof]
}

// NewLiar returns the interceptor for the peer with the given keys. Its random choices derive from
// identityKey. Pass its WrapHandler and WrapNetwork methods to the peer.
func (c *Coalition) NewLiar(identityKey ed25519.PrivateKey, seatKey *certificate.PrivateKey) *Liar {
	random := rand.New(rand.NewChaCha8(sha256.Sum256(identityKey)))
	l := &Liar{coalition: c, identityKey: identityKey, seatKey: seatKey, random: random, rotationOffset: int64(random.Uint32())}
	c.hiddenSources.addLiar(l)
	return l
}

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

// fetchFromOwnSeat returns the honest peer's response to request, or an empty one.
func (l *Liar) fetchFromOwnSeat(request *message.FetchRequest) *message.FetchResponse {
	return cmp.Or(queryOwnPeer(l, rpc.SeatTransfer, request), &message.FetchResponse{})
}

// findHeader returns the header of generation from the honest peer's resolver, or nil.
func (l *Liar) findHeader(generation uint64) *epoch.Header {
	if signed := l.findSignedHeader(generation); signed != nil {
		return &signed.Header
	}
	return nil
}

func (l *Liar) findSignedHeader(generation uint64) *epoch.SignedHeader {
	response := queryOwnPeer(l, rpc.Resolve, &message.ResolveRequest{KnownGeneration: math.MaxUint32, Generation: generation})
	if response == nil || len(response.Headers) == 0 {
		return nil
	}
	return response.Headers[0].Whole
}

// cohortInfo is a cohort with the header of its generation.
type cohortInfo struct {
	*epoch.Cohort
	id     epoch.CohortID
	header *epoch.Header
	// ownSeat is the liar's seat, or -1.
	ownSeat    int
	lyingSeats []int
}

// findSeat returns the seat at address, or -1.
func (c *cohortInfo) findSeat(address netip.AddrPort) int {
	return slices.IndexFunc(c.Members, func(member epoch.Member) bool { return member.Address == address })
}

// findCohort returns the cohort with id from the honest peer's resolver, or nil.
func (l *Liar) findCohort(id epoch.CohortID) *cohortInfo {
	if info, found := l.cohorts.load(l.now(), id); found {
		return info
	}
	header := l.findHeader(id.Generation)
	if header == nil || !header.HasCohort(id) {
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
	info := &cohortInfo{Cohort: cohort, id: id, header: header, ownSeat: cohort.FindSeat(record.GetPublicKey(l.identityKey), l.seatKey.PublicKey())}
	for seat, member := range cohort.Members {
		if l.coalition.config.IsAccomplice(member.IdentityKey) {
			info.lyingSeats = append(info.lyingSeats, seat)
		}
	}
	info, _ = l.cohorts.loadOrStore(l.now(), id, info, rotationInterval.Milliseconds())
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
