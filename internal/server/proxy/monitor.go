package proxy

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// A monitor turns what the proxy does into health checks, metrics and log lines.
// It is the pool's failover.Observer.
type monitor struct {
	logger   *slog.Logger
	health   *health.Server
	registry *prometheus.Registry
	lacksCA  func(address string) bool
	nodes    atomic.Pointer[[]failover.NodeState]
	summary  atomic.Pointer[summary]
	stopping atomic.Bool
	badFiles atomic.Value   // a string: what is wrong with the files of TLS
	refusals rate.Sometimes // paces the log

	calls               *prometheus.HistogramVec
	retries, departures *prometheus.CounterVec
	streams, nodeReady  *prometheus.GaugeVec
}

// A summary is what the proxy reports of the cluster to clients that follow it.
type summary struct {
	cluster, recovered, identity, epoch uint64
	ready, voterless                    bool
	changed                             chan struct{} // is closed when the summary is replaced
}

func newMonitor(logger *slog.Logger, usage func() []quota.Usage, lacksCA func(address string) bool) *monitor {
	m := &monitor{logger: logger, health: health.NewServer(), registry: prometheus.NewRegistry(), lacksCA: lacksCA}
	m.refusals.Interval = 30 * time.Second
	m.summary.Store(&summary{changed: make(chan struct{})})
	m.nodes.Store(new([]failover.NodeState))
	m.health.SetServingStatus("", healthpb.HealthCheckResponse_NOT_SERVING)
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(m.registry)
	m.calls = auto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "cairn_proxy_call_seconds", Help: "How long unary calls took, with all their repeats.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
	}, []string{"method", "code"})
	m.retries = auto.NewCounterVec(prometheus.CounterOpts{
		Name: "cairn_proxy_retries_total", Help: "Calls that were sent again, and streams that were resumed.",
	}, []string{"method"})
	m.departures = auto.NewCounterVec(prometheus.CounterOpts{
		Name: "cairn_proxy_nodes_left_total", Help: "How often the proxy has given up on a connection to a node.",
	}, []string{"reason"})
	m.streams = auto.NewGaugeVec(prometheus.GaugeOpts{Name: "cairn_proxy_streams", Help: "Streams that callers have open."}, []string{"method"})
	m.nodeReady = auto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "cairn_proxy_node_ready", Help: "For each node that the proxy knows of, 1 if it is connected and has a leader and fresh data.",
	}, []string{"address"})
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "cairn_proxy_connections", Help: "Connections that callers have open."},
		func() float64 { return float64(usage()[quota.Connections].Held) })
	return m
}

func (m *monitor) observeGate(gate *quota.Gate) {
	auto := promauto.With(m.registry)
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "cairn_proxy_queue_waiting", Help: "Puts that wait their turn."},
		func() float64 { return float64(gate.Stats().Waiting) })
	auto.NewCounterFunc(prometheus.CounterOpts{Name: "cairn_proxy_queue_dropped_total", Help: "Puts that were refused without having had their turn."}, func() float64 {
		s := gate.Stats()
		return float64(s.Refused + s.Expired)
	})
}

func (m *monitor) observeCall(method string, began time.Time, err error) {
	if _, waits := err.(quota.NoRoomError); waits { // it is made again
		return
	}
	m.calls.WithLabelValues(method, status.Code(err).String()).Observe(time.Since(began).Seconds())
	if requestid.IsStopped(err) {
		m.refusals.Do(func() { m.logger.Warn("the cluster refuses writes", "error", status.Convert(err).Message()) })
	}
}

func (m *monitor) observeRetry(method string) { m.retries.WithLabelValues(method).Inc() }

// Left implements failover.Observer.
func (m *monitor) Left(address string, why failover.Reason) {
	m.departures.WithLabelValues(string(why)).Inc()
	m.logger.Warn("leaving a node", "address", address, "reason", why)
}

// Nodes implements failover.Observer.
func (m *monitor) Nodes(nodes []failover.NodeState) {
	before := *m.nodes.Swap(&nodes)
	for _, n := range before {
		if _, known := find(nodes, n.Address); !known {
			m.nodeReady.DeleteLabelValues(n.Address)
		}
	}
	serving := healthpb.HealthCheckResponse_NOT_SERVING
	for _, n := range nodes {
		ready := 0.0
		if n.Ready {
			ready = 1
		}
		m.nodeReady.WithLabelValues(n.Address).Set(ready)
		if n.Usable {
			serving = healthpb.HealthCheckResponse_SERVING
		}
		switch old, _ := find(before, n.Address); {
		case n.Usable && !old.Usable:
			m.logger.Info("connected to a node", "address", n.Address, "cluster", fmt.Sprintf("%x", n.Cluster), "zone", n.Zone)
		case n.Error != "" && (old.Error == "" || n.Connected && n.Error != old.Error):
			m.logger.Warn("cannot use a node", "address", n.Address, "error", n.Error)
			go m.diagnose(n.Address)
		}
	}
	m.health.SetServingStatus("", serving)
	m.summarize(nodes)
}

func (m *monitor) diagnose(address string) {
	if m.lacksCA(address) {
		m.logger.Error("the node wants TLS: use --cacert", "address", address)
	}
}

func (m *monitor) summarize(nodes []failover.NodeState) {
	old := m.summary.Load()
	next := summary{cluster: old.cluster, recovered: old.recovered, identity: old.identity, epoch: old.epoch, changed: old.changed}
	for _, n := range nodes {
		if n.Usable {
			next.cluster, next.recovered, next.identity = n.Cluster, n.Recovered, n.Identity
			next.epoch = max(next.epoch, n.Epoch)
			next.ready, next.voterless = next.ready || n.Ready, next.voterless || n.Voterless
		}
	}
	if next != *old {
		next.changed = make(chan struct{})
		m.summary.Store(&next)
		close(old.changed)
	}
}

// view shows the proxy as a node that is no member.
func (m *monitor) view() (*extension.View, <-chan struct{}) {
	s := m.summary.Load()
	return &extension.View{Cluster: s.cluster, Recovered: s.recovered, Identity: s.identity, Epoch: s.epoch, Ready: s.ready, Voterless: s.voterless}, s.changed
}

func find(nodes []failover.NodeState, address string) (failover.NodeState, bool) {
	i := slices.IndexFunc(nodes, func(n failover.NodeState) bool { return n.Address == address })
	if i < 0 {
		return failover.NodeState{}, false
	}
	return nodes[i], true
}

func (m *monitor) shutDown() {
	m.stopping.Store(true)
	m.health.Shutdown()
}

// unready returns why the proxy cannot serve writes now, or "".
func (m *monitor) unready() string {
	switch nodes := *m.nodes.Load(); {
	case m.stopping.Load():
		return "stopping"
	case !slices.ContainsFunc(nodes, func(n failover.NodeState) bool { return n.Usable }):
		return "no node can be reached"
	case !slices.ContainsFunc(nodes, func(n failover.NodeState) bool { return n.Ready }):
		return "no node that can be reached has a leader and fresh data"
	}
	return ""
}

func (m *monitor) handle(mux interface{ Handle(string, http.Handler) }, lostItsCluster func() bool) {
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /livez", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		// Were it to fail when the endpoints lead to another cluster, a probe would restart the proxy, which would then serve that one.
		fmt.Fprintln(w, "ok")
	}))
	mux.Handle("GET /readyz", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if lostItsCluster() {
			http.Error(w, status.Convert(failover.ErrOtherCluster).Message(), http.StatusServiceUnavailable)
			return
		}
		badFiles, _ := m.badFiles.Load().(string)
		if why := cmp.Or(m.unready(), badFiles); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}))
	mux.Handle("GET /health", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { frontend.WriteHealth(w, m.unready() == "") }))
}
