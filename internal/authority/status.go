package authority

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/network/hedge"
)

// maxLedgerAge is the age of the latest block above which an authority grants and submits nothing
// on behalf of peers, because it is catching up or has no quorum.
const maxLedgerAge = 30 * time.Second

// Status summarizes an authority's ledger.
type Status struct {
	// Index is the authority's index, or -1 if it has been replaced or is not yet a successor.
	Index int `json:"index"`
	// Current reports whether the latest block is recent.
	Current bool  `json:"current"`
	Height  int64 `json:"height"`
	// Generation and Epoch are those of the latest signed header, or 0.
	Generation uint64 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
	// MemberCount is the number of admitted keys, and RosterSize the number that can hold seats.
	MemberCount int `json:"member_count"`
	RosterSize  int `json:"roster_size"`
}

// Status returns the current status.
func (a *Authority) Status() (status Status) {
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		status = Status{
			Index: a.signer.FindIndex(l), Current: isCurrent(l), Height: l.Height(), MemberCount: l.MemberCount(), RosterSize: l.RosterSize(),
		}
		if header := l.GetLatestHeader(); header != nil {
			status.Generation, status.Epoch = header.Generation, header.Epoch
		}
	})
	return status
}

func isCurrent(l *ledger.Ledger) bool { return time.Since(time.UnixMilli(l.Time())) < maxLedgerAge }

// logStalls tells the operator why no header appears, until ctx ends.
func (a *Authority) logStalls(ctx context.Context) {
	const logInterval = 15 * time.Second
	for hedge.Sleep(ctx, logInterval) == nil {
		if status := a.Status(); !status.Current {
			a.config.Logger.Warn("no recent block; more than two thirds of the authorities must reach each other's consensus_address",
				"height", status.Height)
		} else if status.Generation == 0 {
			a.config.Logger.Info("waiting for reachable peers", "member_count", status.MemberCount,
				"roster_size", status.RosterSize, "min_roster_size", a.config.Genesis.Parameters.MinRosterSize)
		}
	}
}

// ServeMetrics serves /metrics and /healthz on listener until ctx ends.
func (a *Authority) ServeMetrics(ctx context.Context, listener net.Listener) error {
	const requestTimeout = 10 * time.Second
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(a.newRegistry(), promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", a.handleHealth)
	server := &http.Server{Handler: mux, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout}
	stop := context.AfterFunc(ctx, func() { _ = server.Close() })
	defer stop()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (a *Authority) handleHealth(response http.ResponseWriter, _ *http.Request) {
	status := a.Status()
	response.Header().Set("Content-Type", "application/json")
	if !status.Current || status.Index < 0 {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(response).Encode(status) // fails only if the client has disconnected
}

func (a *Authority) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	addGauge := func(name, help string, getValue func(Status) float64) {
		options := prometheus.GaugeOpts{Namespace: "cohortnet", Subsystem: "authority", Name: name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return getValue(a.Status()) }))
	}
	addGauge("block_height", "Height of the latest block.", func(s Status) float64 { return float64(s.Height) })
	addGauge("generation", "Generation of the latest signed header.", func(s Status) float64 { return float64(s.Generation) })
	addGauge("admitted_keys", "Keys with an unexpired admission.", func(s Status) float64 { return float64(s.MemberCount) })
	addGauge("roster_peers", "Peers that are eligible for seats.", func(s Status) float64 { return float64(s.RosterSize) })
	return registry
}
