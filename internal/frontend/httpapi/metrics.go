package httpapi

import (
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
)

// metrics is the registry of one server. No label holds a topic or a peer ID, which are unbounded.
type metrics struct {
	peer            *node.Peer
	registry        *prometheus.Registry
	requestDuration *prometheus.HistogramVec
}

func newMetrics(p *node.Peer) *metrics {
	m := &metrics{
		peer:     p,
		registry: prometheus.NewRegistry(),
		requestDuration: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "cohortnet_http_request_duration_seconds",
			Help: "Duration of API requests.",
		}, []string{"route", "code"}),
	}
	m.registry.MustRegister(m.requestDuration, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) instrumentRoute(pattern string, next http.Handler) http.Handler {
	return promhttp.InstrumentHandlerDuration(m.requestDuration.MustCurryWith(prometheus.Labels{"route": pattern}), next)
}

func (m *metrics) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	status, statusRegistry := m.peer.CheckHealth(request.Context()), prometheus.NewRegistry()
	statusRegistry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		metricWriter(output).writeHealth(&status)
		metricWriter(output).writeCounters(&status)
	}))
	promhttp.HandlerFor(prometheus.Gatherers{m.registry, statusRegistry}, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
}

// metricWriter emits the values of one scrape. Names that end in _total are counters, others gauges.
type metricWriter chan<- prometheus.Metric

func (w metricWriter) writeHealth(status *node.Status) {
	asNumber := map[bool]float64{true: 1}
	w.writeValue("ready", "1 if the node has joined the network and its lookups are complete.", asNumber[status.Ready])
	w.writeValue("reachable", "1 if the authorities can reach the node.", asNumber[status.Reachable])
	w.writeValue("generation", "Generation of the active header.", float64(status.Generation))
	w.writeValue("header_expiry_timestamp_seconds", "First expiry of a cohort of the active header.", float64(max(0, status.HeaderExpiresAt.Unix())))
	w.writeValue("ticket_expiry_timestamp_seconds", "End of the node's admission.", float64(max(0, status.TicketExpiresAt.Unix())))
	w.writeValue("clock_offset_seconds", "Network time minus system time.", status.ClockOffset.Seconds())
	w.writeValue("registrations", "Topics that the node advertises or is withdrawing from.", float64(len(status.Registrations)))
	w.writeValue("renewal_lag_seconds", "Time since the oldest unsaved renewal was due.", status.Writes.RenewalLag.Seconds())
	w.writeValue("seats", "Cohort seats that the node holds.", float64(status.SeatCount))
	w.writeValue("stalled_seats", "Seats without a certificate that is fresh enough for a complete lookup.", float64(status.Cohorts.StalledSeatCount))
	w.writeValue("storage_failed", "1 if the node's seats cannot write to the disk.", asNumber[status.Cohorts.StorageError != ""])
	w.writeValue("cohort_size", "Seats of the smallest cohort.", float64(status.CohortSize))
	w.writeValue("warnings", "Warnings in the node's status.", float64(len(status.Warnings)))
	w.writeValue("seat_records", "Live records in the node's seats.", float64(status.Cohorts.RecordCount))
	w.writeValue("seat_certificate_age_seconds", "Longest time for which one of the node's seats has had no new certificate.", status.Cohorts.CertificateAge.Seconds())
	w.writeValue("replicated_topics", "Topics that the node serves as a replica.", float64(status.Reads.FollowedTopics))
	w.writeReplicas(status)
}

func (w metricWriter) writeReplicas(status *node.Status) {
	var maxAge time.Duration
	countsByState := map[string]uint64{"starting": 0, "stale": 0, "fresh": 0}
	for _, replica := range status.Replicas {
		switch maxAge = max(maxAge, replica.Age); {
		case replica.IsStarting:
			countsByState["starting"]++
		case replica.Age.Milliseconds() > epoch.MaxSnapshotAge:
			countsByState["stale"]++
		default:
			countsByState["fresh"]++
		}
	}
	w.writeFamily("replicas", "Replicas that the node runs.", "state", countsByState)
	w.writeValue("replica_age_seconds", "Age of the oldest latest snapshot of the node's replicas.", maxAge.Seconds())
}

func (w metricWriter) writeCounters(status *node.Status) {
	lookups, writes, traffic := &status.Lookups, &status.Writes, &status.Traffic
	w.writeValue("late_renewals_total", "Renewals that put a lease at risk.", float64(writes.LateRenewals))
	w.writeValue("banned_servers_total", "Servers banned for an invalid proof.", float64(lookups.Bans))
	w.writeValue("served_reads_total", "Read requests from other peers.", float64(status.Reads.Requests))
	w.writeFamily("lookups_total", "Lookups by this node.", "status",
		map[string]uint64{"complete": lookups.Complete, "partial": lookups.Partial, "refused": lookups.Refused})
	w.writeFamily("receipts_total", "Receipts for this node's records.", "status",
		map[string]uint64{"saved": writes.Saved, "provisional": writes.Provisional, "invalid": writes.InvalidReceipts})
	w.writeFamily("transport_bytes_total", "UDP payload bytes.", "direction",
		map[string]uint64{"sent": traffic.SentBytes, "received": traffic.ReceivedBytes})
	w.writeFamily("rejected_messages_total", "Peer messages that the node rejected.", "reason",
		map[string]uint64{"malformed": traffic.MalformedDatagrams + status.MalformedRequests, "overload": traffic.Overloads + status.Reads.Overloads})
}

func (w metricWriter) writeValue(name, help string, value float64) {
	w.writeSeries(name, help, nil, value)
}

func (w metricWriter) writeFamily(name, help, labelName string, countsByLabel map[string]uint64) {
	for label, count := range countsByLabel {
		w.writeSeries(name, help, prometheus.Labels{labelName: label}, float64(count))
	}
}

func (w metricWriter) writeSeries(name, help string, labels prometheus.Labels, value float64) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("cohortnet_"+name, help, nil, labels), valueType, value)
}
