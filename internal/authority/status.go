package authority

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/cohortnet/internal/authority/consensus"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/health"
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
	// CohortSize is the number of seats in the smallest cohort of the latest header.
	CohortSize int `json:"actual_cohort_size"`
	// Problem says why the authority is unhealthy. It is empty otherwise.
	Problem string `json:"problem,omitempty"`
}

// Status returns the current status.
func (a *Authority) Status() (status Status) {
	a.engine.ViewLedger(func(l *ledger.Ledger) { status = a.buildStatus(l) })
	return status
}

func (a *Authority) buildStatus(l *ledger.Ledger) Status {
	status := Status{
		Index: a.signer.FindIndex(l), Current: a.isCurrent(l), Problem: a.findProblem(l),
		Height: l.Height(), MemberCount: l.MemberCount(), RosterSize: l.RosterSize(),
	}
	if header := l.GetLatestHeader(); header != nil {
		status.Generation, status.Epoch = header.Generation, header.Epoch
		status.CohortSize = slices.MinFunc(header.Cohorts, func(a, b epoch.CohortInfo) int { return a.Size - b.Size }).Size
	}
	return status
}

func (a *Authority) isCurrent(l *ledger.Ledger) bool {
	return a.hasRecentBlock(l) && !a.engine.IsSuperseded(l)
}

func (a *Authority) hasRecentBlock(l *ledger.Ledger) bool {
	return a.engine.Now().Sub(time.UnixMilli(l.Time())).Abs() < maxLedgerAge
}

func (a *Authority) findProblem(l *ledger.Ledger) string {
	index, lead := a.signer.FindIndex(l), time.Until(time.UnixMilli(l.Time()))
	switch versionErr := epoch.CheckProtocolVersion(l.Policy().ProtocolVersion); {
	case a.engine.IsBlockLossClaimed():
		return claimedLossProblem
	case a.engine.IsSuperseded(l):
		return "the authorities have changed since this ledger's latest block; this authority signs no header or ticket until its ledger has that change"
	case lead > 2*consensus.MaxTimeLead:
		return fmt.Sprintf("the latest block is %s in the future: this clock is behind, or most authorities' clocks were ahead", lead.Round(time.Second))
	case -lead > maxLedgerAge:
		return "no recent block: more than two thirds of the authorities must reach each other's consensus_address and agree on the time, " +
			"and a new authority needs their approval"
	case index < 0:
		return fmt.Sprintf("key=%s is not a current authority", a.key)
	case l.Authorities()[index] != a.description:
		return fmt.Sprintf("this authority runs at %s, but the directory lists it at %s or with another consensus_address; see 'cohortnet authority move'",
			ledger.FormatAddress(a.description), ledger.FormatAddress(l.Authorities()[index]))
	case a.engine.IsJoining():
		return "this authority has not voted on a block since its start; it must reach the other authorities' consensus_address"
	case versionErr != nil:
		return versionErr.Error()
	default:
		return cmp.Or(a.history.findProblem(l), health.DescribeStalls(a.publisher.cohorts.ListCohorts()))
	}
}

// logStalls tells the operator why no header appears, until ctx ends.
func (a *Authority) logStalls(ctx context.Context) {
	const logInterval = 15 * time.Second
	for request.Sleep(ctx, logInterval) == nil {
		a.engine.ViewLedger(func(l *ledger.Ledger) {
			if problem := a.findProblem(l); problem != "" {
				a.config.Logger.Warn("the authority is unhealthy", "problem", problem, "height", l.Height())
			} else if l.GetLatestHeader() == nil {
				a.config.Logger.Info("waiting for reachable peers", "member_count", l.MemberCount(),
					"roster_size", l.RosterSize(), "min_roster_size", l.Parameters().MinRosterSize)
			}
		})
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
	if err := limit.ServeHTTP(server, listener, consensus.GetSpareSocketCount()); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (a *Authority) handleHealth(response http.ResponseWriter, _ *http.Request) {
	status := a.Status()
	response.Header().Set("Content-Type", "application/json")
	if status.Problem != "" {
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
	registry.MustRegister(cohortCollector{a})
	return registry
}
