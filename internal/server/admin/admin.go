// Package admin is a node's HTTP port for operators: metrics, health checks and
// the status page. It answers from before the node has reached its bucket until
// the node has stopped. It changes nothing, takes none of the node's locks, and
// is never shown a key, a value or a secret.
package admin

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/watch"
)

const (
	// surveyTimeout bounds the wait for the other nodes' reports, so that a paused node cannot delay the status page,
	// which refreshes every second.
	surveyTimeout = 700 * time.Millisecond
	// While the status is being requested, the nodes' records, which hold their addresses, are read from the bucket
	// once in each recordsInterval. Each such read is bounded by recordsTimeout.
	recordsInterval = 10 * time.Second
	recordsTimeout  = time.Second
	// While the status is being requested, the head is read once in each probeInterval. An idle cluster sends the
	// bucket nothing for seconds at a time, and so would be slow to notice that it is down.
	probeInterval = time.Second

	// idleTimeout is how long a connection may stay open between requests. It is longer than the usual scrape
	// interval.
	idleTimeout = 2 * time.Minute
	// requestTimeout bounds reading a request's headers.
	requestTimeout = 10 * time.Second
	// connectionsMax keeps this port, which has no authentication, from using up the file descriptors that the log
	// needs.
	connectionsMax = 256
)

//go:embed page
var page embed.FS

// Config is the part of a node's description that does not change while the node runs.
type Config struct {
	Name        string
	ReadOnly    bool
	MemoryBytes int64
	// Debug, if not nil, serves the paths under /debug/.
	Debug http.Handler
}

// Limits are the limits in force in the cluster, which may be lower than this node's own.
type Limits struct {
	Quota           store.Quota
	BacklogBytesMax int64
	// Smallest names the node whose memory or disk sets the quota, unless a flag does.
	Smallest string
	// TooSmall says that this node has too little memory or disk for the live data to become a voter.
	TooSmall bool
}

// Sources are the functions through which a Server reads the state of one incarnation of a node.
type Sources struct {
	Status    func() protocol.Status
	Limits    func() Limits
	State     func() *store.State // nil until it is restored
	Values    func() history.ValueStats
	Watches   func() watch.Stats
	Admission *admission.Controller
	Memory    func() []memory.Usage
	Records   func(ctx context.Context, known []string) ([]head.Node, error)
	// ReadHead reads the head, only to see whether the bucket answers. It retries, since a healthy bucket fails some
	// requests too.
	ReadHead func(ctx context.Context) error
	// Stranded reports whether the node has been without a leader for longer than a takeover should take.
	Stranded func() bool
}

// A Server serves the HTTP port. It embeds the Metrics that the node updates.
type Server struct {
	*Metrics
	config  Config
	own     *prometheus.Registry // the node's metrics, without those of its process
	http    *http.Server
	addr    net.Addr
	sources atomic.Pointer[Sources]

	connsMu sync.Mutex
	conns   []net.Conn // the open connections, oldest first; guarded by connsMu

	recordsMu sync.Mutex // guards the next two
	records   []head.Node
	recordsAt time.Time

	probeMu     sync.Mutex // guards the next two
	probeFailed bool
	probedAt    time.Time
}

// Start serves on l until Close.
func Start(l net.Listener, config Config) *Server {
	own, process := prometheus.NewRegistry(), prometheus.NewRegistry()
	s := &Server{Metrics: newMetrics(own), config: config, own: own, addr: l.Addr()}
	own.MustRegister(gauges{s})
	liveHeap := collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile("^/gc/heap/live:bytes$")})
	process.MustRegister(collectors.NewGoCollector(liveHeap), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.HandleFunc("GET /serving", s.serveServing)
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{own, process}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /status", s.serveCluster)
	mux.HandleFunc("GET "+status.ReportPath, func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, s.report(s.currentState())) })
	mux.HandleFunc("GET /", servePage)
	if config.Debug != nil {
		mux.Handle("GET /debug/", config.Debug)
	}
	s.http = &http.Server{Handler: mux, ReadHeaderTimeout: requestTimeout, IdleTimeout: idleTimeout, ConnState: s.track}
	go s.http.Serve(l) // returns when Close closes the listener
	return s
}

// track makes room for a new connection by closing the oldest. Refusing the new one
// would let a few idle sockets fail the node's health checks.
func (s *Server) track(conn net.Conn, state http.ConnState) {
	s.connsMu.Lock()
	defer s.connsMu.Unlock()
	switch state {
	case http.StateNew:
		s.conns = append(s.conns, conn)
		if len(s.conns) > connectionsMax {
			s.conns[0].Close()
			s.conns = slices.Delete(s.conns, 0, 1)
		}
	case http.StateClosed:
		s.conns = slices.DeleteFunc(s.conns, func(other net.Conn) bool { return other == conn })
	}
}

// Collector returns the metrics whose names begin with "cairn_", for another registry.
func (s *Server) Collector() prometheus.Collector { return s.own }

// Addr returns where s listens.
func (s *Server) Addr() net.Addr { return s.addr }

// Show makes s describe the incarnation that sources belong to or, if sources is nil, a node that is starting.
func (s *Server) Show(sources *Sources) { s.sources.Store(sources) }

// Close closes the port and its connections.
func (s *Server) Close() { s.http.Close() }

func (s *Server) serveReady(w http.ResponseWriter, _ *http.Request) {
	if why := s.currentState().notReady(); why != "" {
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// serveServing tells a load balancer whether to keep clients on this node. Unlike
// /readyz it does not fail during a takeover, through which the node holds their requests.
func (s *Server) serveServing(w http.ResponseWriter, _ *http.Request) {
	switch sources := s.sources.Load(); {
	case sources == nil || sources.State() == nil:
		http.Error(w, "starting", http.StatusServiceUnavailable)
	case sources.Stranded():
		http.Error(w, "without a leader", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ok")
	}
}

func (s *Server) serveCluster(w http.ResponseWriter, r *http.Request) {
	probeFailed := make(chan bool, 1)
	go func() { probeFailed <- s.probeBucket() }()
	records := s.nodeRecords(r.Context())
	ctx, cancel := context.WithTimeout(r.Context(), surveyTimeout)
	defer cancel()
	v := s.currentState()
	c := status.Survey(ctx, v.Head, records, s.report(v))
	c.BucketFailing = <-probeFailed || c.BucketFailing
	writeJSON(w, c)
}

// probeBucket reports whether a recent read of the head failed, or took longer than surveyTimeout.
func (s *Server) probeBucket() (failed bool) {
	s.probeMu.Lock()
	defer s.probeMu.Unlock()
	sources := s.sources.Load()
	if sources == nil || time.Since(s.probedAt) < probeInterval {
		return s.probeFailed
	}
	// The answer is shared, so it must not depend on whether one caller has gone.
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	s.probedAt = time.Now()
	s.probeFailed = sources.ReadHead(ctx) != nil
	return s.probeFailed
}

// nodeRecords returns the nodes' records. If the bucket cannot be read it returns the old ones, since that is when
// an operator needs the status most.
func (s *Server) nodeRecords(ctx context.Context) []head.Node {
	s.recordsMu.Lock()
	defer s.recordsMu.Unlock()
	sources := s.sources.Load()
	if sources == nil || len(s.records) > 0 && time.Since(s.recordsAt) < recordsInterval {
		return s.records
	}
	var known []string
	for _, n := range s.records {
		known = append(known, n.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, recordsTimeout)
	defer cancel()
	if records, err := sources.Records(ctx, known); err == nil || len(records) > len(s.records) {
		s.records = records
	}
	s.recordsAt = time.Now()
	return s.records
}

func servePage(w http.ResponseWriter, r *http.Request) {
	files, _ := fs.Sub(page, "page") // fails only on a malformed name
	w.Header().Set("Content-Security-Policy", "default-src 'self'")
	http.FileServerFS(files).ServeHTTP(w, r)
}

func writeJSON(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(body) // it fails only if the client has gone
}
