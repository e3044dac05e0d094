package admin

import (
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"

	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/status"
)

// This file has the metrics that go by etcd's names, for its alerts and dashboards. One is here
// only if what those conclude from it is true of Cairn: see journal/620-etcds-monitoring.md.

func (out emitter) etcd(v *nodeState, m *Metrics) {
	gauge := func(name, help string, value float64) { out.named(prometheus.GaugeValue, name, help, value, nil) }
	counter := func(name, help string, value float64) { out.named(prometheus.CounterValue, name, help, value, nil) }
	if !v.ReadOnly {
		gauge("etcd_server_has_leader", "1 while this node has a leader to send writes to.", oneIf(v.hasLeader()))
		if v.started {
			gauge("etcd_server_is_leader", "1 while this node leads.", oneIf(v.role() == status.Leader))
			gauge("etcd_server_is_learner", "1 while this node follows without a vote.", oneIf(v.role() == status.Learner || v.role() == status.Light))
			counter("etcd_server_leader_changes_seen_total", "Takeovers since this node started, clean handovers included.", float64(max(v.Head.Takeovers(), v.earlierTakeovers)-v.earlierTakeovers))
		}
		counter("etcd_server_proposals_failed_total", "Writes that got no verdict.", readCounter(m.refused)+readCounter(m.unknown))
		out.renamed(m.logSyncs, "etcd_disk_wal_fsync_duration_seconds", "Writes to the local log, with their syncs.")
	}
	if v.started && !v.Restoring {
		gauge("etcd_mvcc_db_total_size_in_bytes", "Bytes of live keys and values, which is what the quota counts.", float64(v.state.Bytes()))
		gauge("etcd_mvcc_db_total_size_in_use_in_bytes", "The same, since there is nothing to defragment.", float64(v.state.Bytes()))
		if full := v.bytesWhenFull(); full > 0 {
			gauge("etcd_server_quota_backend_bytes", "The size at which writes are refused: the quota, or less if data like the present would first fill the memory.", full)
		}
		gauge("etcd_debugging_mvcc_current_revision", "The newest revision that this node's clients can see.", float64(v.state.Revision()))
		gauge("etcd_debugging_mvcc_compact_revision", "The revision below which reads and watches are refused.", float64(v.state.Compacted()))
	}
}

// bytesWhenFull folds both bounds of the quota into the one that etcd's alerts divide by.
func (v *nodeState) bytesWhenFull() float64 {
	if used := v.Quota.Used(v.state); used > 0 && v.state.Bytes() > 0 {
		return float64(v.state.Bytes()) / used
	}
	return float64(v.Quota.Bytes)
}

func (out emitter) renamed(h prometheus.Histogram, name, help string) {
	value, within := readMetric(h).GetHistogram(), map[float64]uint64{}
	for _, b := range value.GetBucket() {
		within[b.GetUpperBound()] = b.GetCumulativeCount()
	}
	out <- prometheus.MustNewConstHistogram(prometheus.NewDesc(name, help, nil, nil), value.GetSampleCount(), value.GetSampleSum(), within)
}

var (
	methodLabels = []string{"grpc_type", "grpc_service", "grpc_method"}
	startedDesc  = prometheus.NewDesc("grpc_server_started_total", "Calls that have begun, those of the JSON gateway included.", methodLabels, nil)
	handledDesc  = prometheus.NewDesc("grpc_server_handled_total", "Calls that have ended. A code other than OK appears with its first call.", append([]string{"grpc_code"}, methodLabels...), nil)
	handlingDesc = prometheus.NewDesc("grpc_server_handling_seconds", "Unary calls, from their headers to their status. A method appears with its first call.", methodLabels, nil)
)

func (out emitter) calls(methods []grpcserver.Counts) {
	var received, sent uint64
	for _, m := range methods {
		service, method, _ := strings.Cut(m.Path[1:], "/")
		labels := []string{callType(m), service, method}
		out <- prometheus.MustNewConstMetric(startedDesc, prometheus.CounterValue, float64(m.Started), labels...)
		for i, n := range m.Handled {
			// Open streams are found by subtraction, which needs a series even before any has ended.
			if code := codes.Code(i); n > 0 || code == codes.OK {
				out <- prometheus.MustNewConstMetric(handledDesc, prometheus.CounterValue, float64(n), append([]string{code.String()}, labels...)...)
			}
		}
		timed, within := uint64(0), map[float64]uint64{}
		for i, bound := range grpcserver.DurationBounds {
			timed += m.Durations[i]
			within[bound.Seconds()] = timed
		}
		if timed += m.Durations[len(grpcserver.DurationBounds)]; timed > 0 {
			out <- prometheus.MustNewConstHistogram(handlingDesc, timed, m.Seconds, within, labels...)
		}
		received, sent = received+m.ReceivedBytes, sent+m.SentBytes
	}
	out.named(prometheus.CounterValue, "etcd_network_client_grpc_received_bytes_total", "Bytes of messages from clients.", float64(received), nil)
	out.named(prometheus.CounterValue, "etcd_network_client_grpc_sent_bytes_total", "Bytes of messages to clients.", float64(sent), nil)
}

func callType(m grpcserver.Counts) string {
	switch {
	case m.ClientStreams && m.ServerStreams:
		return "bidi_stream"
	case m.ServerStreams:
		return "server_stream"
	case m.ClientStreams:
		return "client_stream"
	}
	return "unary"
}

type peerBytes struct{ sent, received *prometheus.CounterVec }

func newPeerBytes(registry *prometheus.Registry) peerBytes {
	counters := func(name, help, label string) *prometheus.CounterVec {
		c := prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
		registry.MustRegister(c)
		return c
	}
	return peerBytes{
		sent:     counters("etcd_network_peer_sent_bytes_total", "Bytes sent to each node, by its member id, after compression and TLS.", "To"),
		received: counters("etcd_network_peer_received_bytes_total", "Bytes received from each node, likewise.", "From"),
	}
}

// PeerBytes returns what to add to for the traffic with a node, which has proved that it belongs.
func (m *Metrics) PeerBytes(memberID uint64) (sent, received func(bytes float64)) {
	id := fmt.Sprintf("%x", memberID)
	return m.peers.sent.WithLabelValues(id).Add, m.peers.received.WithLabelValues(id).Add
}
