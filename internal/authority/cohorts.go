package authority

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/health"
)

const (
	cohortProbeInterval = 5 * time.Second
	// sweepsPerTimeout is how often the presence table removes absent peers within an absence timeout.
	sweepsPerTimeout = 8
)

// Cohort combines the authority's lookups of a cohort with its ledger's view.
type Cohort struct {
	health.CohortState
	// LoadUnits is the demand that cohort_capacity limits.
	LoadUnits int `json:"load_units"`
	// SpareVoteCount is the result of ledger.Ledger.CountSpareVotes for a cohort of SeatCount seats.
	SeatCount      int `json:"seat_count"`
	SpareVoteCount int `json:"spare_votes"`
}

// MonitorCohorts probes the active cohorts every cohortProbeInterval, until ctx ends. Status then reports stalls, and the authority votes on them.
// It uses a seeker with its own socket, which gets the same answers as any user. If configure is not nil, it adjusts that seeker.
func (a *Authority) MonitorCohorts(ctx context.Context, configure func(*node.Config)) error {
	config := node.Config{Genesis: a.config.Genesis, Mode: node.ModeSeek}
	config.BootstrapAddresses = append([]netip.AddrPort{a.description.Address}, a.config.BootstrapAddresses...)
	if a.config.ListenHost.IsValid() {
		config.ListenAddress = netip.AddrPortFrom(a.config.ListenHost, 0).String()
	}
	if configure != nil {
		configure(&config)
	}
	peer, err := node.New(config)
	if err != nil {
		return fmt.Errorf("monitor cohorts: %w", err)
	}
	for request.Sleep(ctx, cohortProbeInterval) == nil {
		var active *epoch.Header
		a.engine.ViewLedger(func(l *ledger.Ledger) {
			for _, signed := range l.Headers() {
				if signed.Header.ActivatesAt <= time.Now().UnixMilli() {
					active = &signed.Header
				}
			}
		})
		if active != nil {
			a.publisher.cohorts.ProbeCohorts(ctx, peer.Seeker(), &active.Layout, peer.Now)
		}
	}
	return peer.Close()
}

// listStalledCohorts returns the cohorts of the latest header that the authority votes to redraw.
func (a *Authority) listStalledCohorts(l *ledger.Ledger, now time.Time) []epoch.CohortID {
	latest := l.GetLatestHeader()
	if latest == nil {
		return nil
	}
	return selectStalledCohorts(latest, a.publisher.cohorts.ListCohorts(), a.config.Genesis.Parameters.GetAbsenceTimeout(), now)
}

// selectStalledCohorts returns the stalled cohorts of header whose lost members the presence table must have dropped by now.
func selectStalledCohorts(header *epoch.Header, states []health.CohortState, absenceTimeout time.Duration, now time.Time) (stalled []epoch.CohortID) {
	dropDuration, minStallDuration := (absenceTimeout + absenceTimeout/sweepsPerTimeout).Milliseconds(), (health.StallTimeout + cohortProbeInterval).Milliseconds()
	for index, state := range states[:min(len(states), len(header.Cohorts))] {
		info := &header.Cohorts[index]
		activeDuration := now.UnixMilli() - info.ActivatesAt
		// The stall of other dates a loss. That has stalled the cohort too, or preceded its draw from the outdated roster.
		sharesLoss := func(other health.CohortState) bool {
			lossAge := other.AgeMilliseconds
			return lossAge >= dropDuration && (state.AgeMilliseconds >= dropDuration-cohortProbeInterval.Milliseconds() ||
				activeDuration <= lossAge && lossAge-activeDuration <= dropDuration)
		}
		if min(activeDuration, state.AgeMilliseconds) >= minStallDuration && slices.ContainsFunc(states, sharesLoss) {
			stalled = append(stalled, epoch.CohortID{Generation: info.Generation, Index: index})
		}
	}
	return stalled
}

func (a *Authority) listCohorts(l *ledger.Ledger) (cohorts []Cohort) {
	loads := l.ListCohortLoads() // of the latest header, which can have fewer cohorts
	for index, state := range a.publisher.cohorts.ListCohorts() {
		cohorts = append(cohorts, Cohort{CohortState: state})
		if index < len(loads) {
			cohort := &cohorts[index]
			cohort.LoadUnits, cohort.SeatCount, cohort.SpareVoteCount = loads[index], l.GetLatestHeader().Cohorts[index].Size, l.CountSpareVotes(index)
		}
	}
	return cohorts
}

// cohortCollector exports gauges with the label cohort.
type cohortCollector struct{ *Authority }

// Describe implements prometheus.Collector. It describes nothing, because the cohorts change.
func (cohortCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c cohortCollector) Collect(metrics chan<- prometheus.Metric) {
	var cohorts []Cohort
	var capacity int
	c.engine.ViewLedger(func(l *ledger.Ledger) { cohorts, capacity = c.listCohorts(l), l.Parameters().CohortCapacity })
	for _, cohort := range cohorts {
		addGauge := func(name, help string, value float64) {
			description := prometheus.NewDesc("cohortnet_authority_cohort_"+name, help, nil, prometheus.Labels{"cohort": strconv.Itoa(cohort.Index)})
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
		}
		stalled := 0.0
		if cohort.IsStalled {
			stalled = 1
		}
		addGauge("stalled", "1 if the authority's lookups of the cohort keep failing.", stalled)
		addGauge("certificate_age_seconds", "Age of the cohort's latest snapshot at the authority's last lookup.", float64(cohort.AgeMilliseconds)/1000)
		addGauge("load_ratio", "The cohort's load divided by cohort_capacity.", float64(cohort.LoadUnits)/float64(capacity))
		addGauge("seats", "The cohort's seats.", float64(cohort.SeatCount))
		addGauge("spare_votes", "The cohort's members on the roster, less its quorum.", float64(cohort.SpareVoteCount))
	}
}
