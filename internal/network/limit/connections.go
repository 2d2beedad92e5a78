package limit

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/net/netutil"
)

const (
	// authorizationTimeout is how long a connection is safe from eviction before its first authorized request, and after each one.
	authorizationTimeout = time.Second
	// deliveryTimeout is how long a client can leave a response unacknowledged, and so hold its resources after it has left the network.
	deliveryTimeout = time.Minute
)

// connectionTable keeps unauthorized and idle clients from holding all connections of a server. While the
// limit is reached, it closes the oldest connection that has carried no authorized request, or else the one that is idle for longest.
type connectionTable struct {
	maxCount int

	mutex        sync.Mutex
	open         map[net.Conn]struct{}
	unauthorized *simplelru.LRU[net.Conn, time.Time] // the time of acceptance
	idle         *simplelru.LRU[net.Conn, time.Time] // the end of the last request
	retryTimer   *time.Timer
}

// authorizeKey is the context key of the function that marks a request's connection as authorized.
type authorizeKey struct{}

// ServeHTTP is server.Serve with at most maxCount connections, of which idle ones keep no new one out. It sets
// server.ConnContext and server.ConnState.
func ServeHTTP(server *http.Server, listener net.Listener, maxCount int) error {
	connections := newConnectionTable(maxCount)
	server.ConnContext, server.ConnState = connections.addConnection, connections.observeState
	return server.Serve(netutil.LimitListener(deliveryListener{listener}, maxCount))
}

// deliveryListener applies limitDeliveryTime to its connections.
type deliveryListener struct{ net.Listener }

func (l deliveryListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	limitDeliveryTime(connection)
	return connection, err
}

func newConnectionTable(maxCount int) *connectionTable {
	// The listener admits a connection before the server reports the one that it replaces as closed.
	unauthorized, _ := simplelru.NewLRU[net.Conn, time.Time](2*maxCount, nil) // fails only for a size below 1
	idle, _ := simplelru.NewLRU[net.Conn, time.Time](2*maxCount, nil)
	table := &connectionTable{maxCount: maxCount, open: map[net.Conn]struct{}{}, unauthorized: unauthorized, idle: idle}
	table.retryTimer = time.AfterFunc(authorizationTimeout, table.evictConnection)
	return table
}

// addConnection is the http.Server's ConnContext.
func (t *connectionTable) addConnection(ctx context.Context, connection net.Conn) context.Context {
	t.mutex.Lock()
	t.open[connection] = struct{}{}
	t.unauthorized.Add(connection, time.Now())
	t.mutex.Unlock()
	t.evictConnection()
	return context.WithValue(ctx, authorizeKey{}, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.unauthorized.Remove(connection)
	})
}

// observeState is the http.Server's ConnState.
func (t *connectionTable) observeState(connection net.Conn, state http.ConnState) {
	t.mutex.Lock()
	switch _, isOpen := t.open[connection]; {
	case state == http.StateClosed:
		t.removeConnection(connection)
	case state == http.StateIdle && isOpen:
		t.idle.Add(connection, time.Now())
	default:
		t.idle.Remove(connection)
	}
	t.mutex.Unlock()
	t.evictConnection()
}

func (t *connectionTable) removeConnection(connection net.Conn) {
	delete(t.open, connection)
	t.unauthorized.Remove(connection)
	t.idle.Remove(connection)
}

func (t *connectionTable) evictConnection() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	oldest, unusedSince, isPresent := t.unauthorized.GetOldest()
	if !isPresent {
		oldest, unusedSince, isPresent = t.idle.GetOldest()
	}
	if !isPresent || len(t.open) < t.maxCount {
		return
	}
	if delay := authorizationTimeout - time.Since(unusedSince); delay > 0 {
		t.retryTimer.Reset(delay)
		return
	}
	t.removeConnection(oldest)
	_ = oldest.Close() // fails only if it is closed already
}

// AuthorizeConnection exempts the connection of request from eviction while other connections are unauthorized, or it is in use.
func AuthorizeConnection(request *http.Request) {
	if authorize, ok := request.Context().Value(authorizeKey{}).(func()); ok {
		authorize()
	}
}
