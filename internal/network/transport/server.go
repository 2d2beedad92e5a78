package transport

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/network/stack"
)

const (
	// exchangeRetention is how long, at least, an unused exchange suppresses duplicates and keeps
	// its response, memory permitting. It exceeds the longest gap between a client's datagrams.
	exchangeRetention = 2 * maxRetransmissionTimeout
	// Memory limits of one cache generation in bytes.
	validatedGenerationSize   = 16 << 20
	unvalidatedGenerationSize = 4 << 20
)

type exchangeKey struct {
	from   netip.AddrPort
	callID uint64
}

type exchangeCache = rotatingCache[exchangeKey, *exchange]

// datagramServer connects exchange state machines to the socket and to the handler.
type datagramServer struct {
	endpoint       *Endpoint
	tokenKey       tokenKey
	requestLimiter sourceLimiter

	mutex sync.Mutex // Also guards the exchanges.
	// An exchange is cached by whether its first datagram had a valid token,
	// so that spoofed traffic cannot evict the exchanges of validated clients.
	validatedExchanges, unvalidatedExchanges exchangeCache
	expiryScheduled                          bool
}

func newDatagramServer(endpoint *Endpoint) *datagramServer {
	return &datagramServer{
		endpoint:             endpoint,
		tokenKey:             generateTokenKey(),
		requestLimiter:       sourceLimiter{quotas: getRequestQuotas()},
		validatedExchanges:   exchangeCache{costLimit: validatedGenerationSize},
		unvalidatedExchanges: exchangeCache{costLimit: unvalidatedGenerationSize},
	}
}

// handlePacket consumes a client's packet. Only the endpoint's read loop calls it.
func (s *datagramServer) handlePacket(p *packet, datagramSize int, from netip.AddrPort) {
	key := exchangeKey{from, p.callID}
	s.mutex.Lock()
	reply := s.advanceExchange(key, p, datagramSize)
	s.mutex.Unlock()
	s.sendReply(&reply, from)
}

// advanceExchange requires s.mutex.
func (s *datagramServer) advanceExchange(key exchangeKey, p *packet, datagramSize int) transmission {
	now := s.endpoint.getUptime()
	validated := s.tokenKey.isValidToken(p.token, key.from.Addr(), now)
	x, cache := s.findExchange(key)
	isNewExchange := x == nil
	if isNewExchange {
		x, cache = &exchange{}, &s.unvalidatedExchanges
		if validated {
			cache = &s.validatedExchanges
		}
	}
	isNewTransmission := x.receivePacket(p, datagramSize, validated, now)
	if isNewExchange && p.kind != kindPoll {
		s.storeExchange(cache, key, x)
	}
	needsReply := isNewTransmission && x.state != stateReceiving
	if x.state == stateReceiving && x.request.isComplete() {
		needsReply = !s.startHandler(cache, key, x, p.kind == kindOneWay)
	}
	switch {
	case p.kind == kindPoll:
		return s.makeReply(key, x, decodeFragmentSet(p.fragment))
	case p.kind == kindRequest && needsReply:
		return s.makeReply(key, x, 0)
	default:
		return transmission{}
	}
}

// startHandler runs the handler on the complete request of x, unless a quota rejects it. It requires s.mutex.
func (s *datagramServer) startHandler(cache *exchangeCache, key exchangeKey, x *exchange, isOneWay bool) bool {
	endpoint, from, request := s.endpoint, source{key.from, x.validated}, x.request
	x.request = assembly{}
	if !endpoint.acquireQuota(&s.requestLimiter, from, 1) {
		x.state = stateRejected
		return false
	}
	x.state = stateRunning
	arrivedAt := endpoint.arrivedAt
	endpoint.goroutines.Go(func() {
		stack.Reserve()
		var response []byte
		if message, ok := request.restoreMessage(); ok {
			response = endpoint.invokeHandler(from, message, arrivedAt)
		} else {
			endpoint.counters.malformedDatagrams.Add(1)
		}
		s.requestLimiter.releaseUnits(from, 1)
		if isOneWay {
			response = nil
		}
		reply := s.finishExchange(cache, key, x, response)
		s.sendReply(&reply, key.from)
	})
	return true
}

func (s *datagramServer) finishExchange(cache *exchangeCache, key exchangeKey, x *exchange, response []byte) transmission {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if response == nil {
		x.state = stateSilent
		return transmission{}
	}
	x.state, x.response = stateAnswered, response
	s.storeExchange(cache, key, x)
	return s.makeReply(key, x, 0)
}

// makeReply requires s.mutex.
func (s *datagramServer) makeReply(key exchangeKey, x *exchange, held fragmentSet) transmission {
	now := s.endpoint.getUptime()
	header := envelope{callID: key.callID, token: s.tokenKey.issueToken(key.from.Addr(), now)}
	return x.makeReply(header, held, now, s.endpoint.config.DisableParity)
}

// sendReply treats a failed write like a lost datagram, from which the client recovers.
func (s *datagramServer) sendReply(reply *transmission, to netip.AddrPort) {
	if reply.fragments != 0 && errors.Is(s.endpoint.sender.sendTransmission(reply, to), ErrOverloaded) {
		rejection := makeControlTransmission(reply.envelope, kindOverloaded, nil)
		_ = s.endpoint.sender.sendTransmission(&rejection, to)
	}
}

// takeResponse removes and returns the response that a client was told to fetch over QUIC, or nil.
func (s *datagramServer) takeResponse(key exchangeKey) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	x, cache := s.findExchange(key)
	if x == nil || x.state != stateAnswered {
		return nil
	}
	response := x.response
	x.state, x.response = stateSilent, nil
	s.storeExchange(cache, key, x)
	return response
}

// findExchange requires s.mutex.
func (s *datagramServer) findExchange(key exchangeKey) (*exchange, *exchangeCache) {
	for _, cache := range [...]*exchangeCache{&s.validatedExchanges, &s.unvalidatedExchanges} {
		if x, found := cache.getValue(key); found {
			return x, cache
		}
	}
	return nil, nil
}

// storeExchange requires s.mutex.
func (s *datagramServer) storeExchange(cache *exchangeCache, key exchangeKey, x *exchange) {
	cache.setValue(key, x, x.getMemorySize())
	if !s.expiryScheduled {
		s.expiryScheduled = true
		time.AfterFunc(exchangeRetention, s.expireExchanges)
	}
}

// expireExchanges reschedules itself only while exchanges remain, so an idle endpoint has no timer.
func (s *datagramServer) expireExchanges() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.validatedExchanges.rotateGenerations()
	s.unvalidatedExchanges.rotateGenerations()
	s.expiryScheduled = s.validatedExchanges.countEntries()+s.unvalidatedExchanges.countEntries() > 0
	if s.expiryScheduled {
		time.AfterFunc(exchangeRetention, s.expireExchanges)
	}
}
