// Package httpapi serves an api.Service over HTTP and provides the matching client. The server
// also offers Delegated Routing V1, Prometheus metrics and the dashboard. openapi.yaml specifies /v1.
//
// Whoever can write through the API acts with the node's identity. Without a token the server accepts only loopback
// connections, and only writes of its own user and root. A foreign web page can use only the relay and Delegated Routing.
package httpapi

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/frontend/dashboard"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/socketowner"
	"example.com/cohortnet/internal/node"
)

// DefaultAddress is the TCP address at which a node serves the API unless configured otherwise.
const DefaultAddress = "127.0.0.1:7480"

// Limits of the server. A request above a concurrency limit is refused at once.
const (
	maxConnectionCount = 2048
	maxRequestCount    = 1024
	maxWatchCount      = 64 // each follows a whole topic
	maxDownloadCount   = 4  // each holds a whole topic in memory
	maxHeaderLength    = 64 << 10
	maxDocumentCount   = 2 // each takes several times its length in memory
	maxDocumentLength  = 64 << 20
	maxBodyLength      = 16 << 10

	readTimeout     = 10 * time.Second
	writeTimeout    = 60 * time.Second
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 5 * time.Second
)

//go:embed openapi.yaml
var specification []byte

// Config configures a server.
type Config struct {
	Peer *node.Peer
	Access
	// EnableProfiling serves net/http/pprof to loopback clients, for finding a node's bottleneck.
	// It is off because profiles cost CPU and expose the command line. See journal/http-api.md.
	EnableProfiling bool
	// TopicNames are offered on the dashboard.
	TopicNames []string
	// Logger receives connection errors. Nil discards them.
	Logger *slog.Logger
}

// Serve answers requests on listener, which it closes. When ctx ends, it waits up to
// shutdownTimeout for running requests and returns nil.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	if err := config.Validate(listener.Addr()); err != nil {
		return errors.Join(err, listener.Close())
	}
	logHandler := slog.DiscardHandler
	if config.Logger != nil {
		logHandler = config.Logger.Handler()
	}
	if config.Token == "" && !socketowner.IsSupported() {
		path, err := config.createUserToken(listener.Addr())
		if err != nil {
			slog.New(logHandler).Warn("the API refuses all writes, because it cannot identify the node's user; "+tokenAdvice, "error", err)
		}
		defer func() { _ = os.Remove(path) }() // a token that remains is valid for no later server
	}
	listener = socketowner.Listener{Listener: listener}
	server := &http.Server{
		Handler:        NewHandler(ctx, config),
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderLength,
		ErrorLog:       slog.NewLogLogger(logHandler, slog.LevelWarn),
	}
	failure := make(chan error, 1)
	go func() { failure <- limit.ServeHTTP(server, listener, maxConnectionCount) }()
	select {
	case err := <-failure:
		return fmt.Errorf("serve HTTP API: address=%s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		return server.Close()
	}
	return nil
}

// NewHandler returns the routes. Event streams end when lifetime does.
func NewHandler(lifetime context.Context, config Config) http.Handler {
	h := &handlers{service: api.NewLocal(config.Peer), lifetime: lifetime}
	for _, name := range config.TopicNames {
		h.service.AddTopicName(name)
	}
	mux := http.NewServeMux()
	metrics := newMetrics(config.Peer)
	requests, documents := limitConcurrency(maxRequestCount), limitConcurrency(maxDocumentCount)
	for pattern, handler := range map[string]http.Handler{
		"PUT /v1/topics/{topic}/registration":            requests(jsonHandler(h.advertise)),
		"GET /v1/topics/{topic}/registration":            requests(refuseQuery(h.getRegistration)),
		"PATCH /v1/topics/{topic}/registration":          requests(jsonHandler(h.updateRegistration)),
		"DELETE /v1/topics/{topic}/registration":         requests(refuseQuery(h.withdraw)),
		"GET /v1/topics/{topic}":                         requests(refuseQuery(h.describeTopic)),
		"GET /v1/topics/{topic}/sample":                  requests(jsonHandler(h.sample)),
		"GET /v1/topics/{topic}/providers":               requests(jsonHandler(h.list)),
		"GET /v1/topics/{topic}/providers/{provider_id}": requests(refuseQuery(h.findProvider)),
		"GET /v1/topics/{topic}/snapshot":                limitConcurrency(maxDownloadCount)(reportProgress(h.downloadSnapshot)),
		"GET /v1/topics/{topic}/events":                  limitConcurrency(maxWatchCount)(http.HandlerFunc(h.streamEvents)),
		"POST /v1/draws":                                 documents(jsonHandler(h.createDraw)),
		"POST /v1/verifications":                         documents(jsonHandler(h.verifyDocument)),
		"POST /v1/identity/proofs":                       requests(jsonHandler(h.proveIdentity)),
		"POST /v1/identity/verifications":                requests(jsonHandler(h.verifyIdentity)),
		"GET /v1/cohorts":                                requests(adaptGetter(h.service.ListCohorts)),
		"GET /v1/checks":                                 requests(adaptGetter(h.service.RunChecks)),
		"GET /v1/status":                                 adaptGetter(h.service.GetStatus),
		"GET /metrics":                                   metrics,
	} {
		mux.Handle(pattern, metrics.instrumentRoute(pattern, config.requireAccess(pattern, applyTopicHeader(handler))))
	}
	routing := config.requireToken(requests(newRoutingHandler(h.service, config.Peer.Genesis().Parameters.AllowPrivateAddresses)))
	mux.Handle("/routing/v1/", metrics.instrumentRoute("/routing/v1/", allowAnyOrigin(http.MethodGet, routing)))
	relaying := allowAnyOrigin(http.MethodPost, newRelayHandler(config))
	mux.Handle(relayPattern, metrics.instrumentRoute(relayPattern, relaying))
	mux.Handle(relayPreflightPattern, relaying)
	if config.EnableProfiling {
		mux.Handle("GET /debug/pprof/", requireLoopback(config.requireToken(http.HandlerFunc(pprof.Index))))
		mux.Handle("GET /debug/pprof/profile", requireLoopback(config.requireToken(http.HandlerFunc(pprof.Profile))))
	}

	mux.Handle("GET /healthz", jsonHandler(h.checkHealth))
	mux.HandleFunc("GET /v1/openapi.yaml", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/yaml")
		_, _ = writer.Write(specification) // fails only if the client has disconnected
	})
	dashboard.Register(mux)
	return config.checkOrigin(checkRoute(mux))
}

// limitConcurrency returns a middleware whose handlers together run at most maxCount requests.
func limitConcurrency(maxCount int64) func(http.Handler) http.Handler {
	running := semaphore.NewWeighted(maxCount)
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !running.TryAcquire(1) {
				writer.Header().Set("Retry-After", "1")
				writeError(writer, api.NewError(api.StatusRefused, "node is overloaded: %d requests of this kind are running", maxCount))
				return
			}
			defer running.Release(1)
			next.ServeHTTP(writer, request)
		})
	}
}
