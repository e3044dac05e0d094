// Package admin is a node's HTTP port for operators: metrics, health checks and
// the status page. It answers from before the node has reached its bucket until
// the node has stopped. It changes nothing, takes none of the node's locks, and is never
// shown a value or a secret. It names keys and users only as far as the client port would.
package admin

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/server/throttle"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/watch"
)

const (
	// surveyTimeout keeps a paused node from holding up the page's next second.
	surveyTimeout = 700 * time.Millisecond
	// While somebody watches the page, the bucket is asked this often where the
	// other nodes are, and given this long to say.
	recordsInterval = 10 * time.Second
	recordsTimeout  = time.Second

	idleTimeout = 2 * time.Minute
	// requestTimeout bounds reading a request's headers.
	requestTimeout = 10 * time.Second
	// headerBytesMax bounds a request's headers, which take sixteen times as much once they are read.
	headerBytesMax = 8 << 10
	// connectionsMax keeps strangers from using up the descriptors that the log needs.
	connectionsMax = 256
	// clientScrapesMax at once are served on the client port. Each holds about a megabyte, which no client is charged for.
	clientScrapesMax = 8
)

//go:embed page
var page embed.FS

// Config is what stays the same for as long as a process runs.
type Config struct {
	Name        string
	ReadOnly    bool
	MemoryBytes int64
	// Routes, unless it is nil, adds to what the port serves.
	Routes func(*http.ServeMux)
	// Logger, unless it is nil, is told of trouble.
	Logger *slog.Logger
}

// Limits are those in force in the cluster, which may be lower than this node's own.
type Limits struct {
	Quota           store.Quota
	BacklogBytesMax int64
	// Smallest names the node whose memory or disk sets the quota, unless a flag does.
	Smallest string
	// TooSmall says that this node has too little memory or disk for the live data to become a voter.
	TooSmall bool
	// Room is this node's own.
	Room Room
}

// Sources are what one incarnation of a node lets the port see.
type Sources struct {
	Status  func() protocol.Status
	Limits  func() Limits
	State   func() *store.State // nil until it is restored
	Values  func() history.ValueStats
	Watches func() watch.Stats
	Usage   func() []quota.Usage
	Queue   func() quota.GateStats                // may be nil
	Tenants func() [limit.Measures]throttle.Stats // may be nil
	Records func(ctx context.Context) ([]head.Node, error)
	// Calls, unless it is nil, counts the clients' calls.
	Calls func() []grpcserver.Counts
	// Top, unless it is nil, ranks callers and keys for someone without credentials, if they may see that.
	Top func(_ context.Context, overLoopback bool, _ activity.TopRequest) (activity.Top, error)
	// ClientIPs are the addresses on which the node listens for clients by TCP.
	ClientIPs []net.IP
	// History, unless it is nil, says what that holds in memory.
	History func() history.Memory
	// Checkpoint, unless it is nil, returns the bytes of its files, and those that the log holds for it.
	Checkpoint func() (diskBytes, heldBytes int64)
	// CheckpointLack, unless it is nil, says why a restart could not use the checkpoint.
	CheckpointLack func() error
	// EarlierTakeovers are those from before the incarnation started.
	EarlierTakeovers uint64
	// CatchingUp, unless it is nil, says that the node may have a state but answers no client yet.
	CatchingUp func() bool
	// Stuck, unless it is nil, says that the node has taken no step for seconds, so that all the rest is stale.
	Stuck func() bool
	// Stranded says that the node has been without a leader for longer than a takeover explains.
	Stranded func() bool
	// BucketLacks, unless it is nil, names an object that the bucket has lost and the present state needs, or a damaged file of the backlog.
	BucketLacks func() error
}

// A Server is the port, and the Metrics that the node feeds.
type Server struct {
	*Metrics
	// ClientMetrics is /metrics for the client port.
	ClientMetrics http.Handler

	config  Config
	http    *http.Server
	addr    net.Addr
	sources atomic.Pointer[Sources]

	awaited      atomic.Value // a string
	certificates atomic.Pointer[error]
	keyFile      atomic.Pointer[error]
	told         sync.Map                  // of each node's name, its latest told
	owed         atomic.Uint64             // the last entry that was confirmed while the bucket was in trouble
	owedAt       atomic.Pointer[time.Time] // when that trouble was last seen
	unfollowed   atomic.Pointer[failure]
	abreastAt    atomic.Pointer[time.Time]
	awaitsFlush  atomic.Bool
	trouble      atomic.Pointer[Problems]
	stop         context.CancelFunc
	tasks        sync.WaitGroup

	recordsMu sync.Mutex // guards the next two
	records   []head.Node
	recordsAt time.Time
}

// Start serves on l until Close.
func Start(l net.Listener, config Config) *Server {
	registry := prometheus.NewRegistry()
	s := &Server{Metrics: newMetrics(registry), config: config, addr: l.Addr()}
	registry.MustRegister(gauges{s}, collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(liveHeap)), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.ClientMetrics = promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: clientScrapesMax})

	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", s.serveLive)
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.HandleFunc("GET /serving", s.serveServing)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) { writeJSON(w, s.Survey(r.Context())) })
	mux.HandleFunc("GET /top", s.serveTop)
	mux.HandleFunc("GET "+status.ReportPath, func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, s.report(s.currentState())) })
	mux.HandleFunc("GET /", servePage)
	if config.Routes != nil {
		config.Routes(mux)
	}
	s.http = NewHTTPServer(mux)
	go s.http.Serve(l) // which fails only with its listener
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.tasks.Go(func() { s.watchTrouble(ctx, cmp.Or(config.Logger, slog.New(slog.DiscardHandler))) })
	return s
}

// NewHTTPServer returns a server for a port that anyone may reach, so it holds little for its callers.
func NewHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: requestTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: headerBytesMax, ConnState: new(connections).track,
	}
}

type connections struct {
	mu   sync.Mutex // guards open
	open []net.Conn // oldest first
}

// track makes room for a new connection by closing the oldest. Refusing the new one
// would let a few idle sockets fail the node's health checks.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateNew:
		if c.open = append(c.open, conn); len(c.open) > connectionsMax {
			c.open[0].Close()
			c.open = slices.Delete(c.open, 0, 1)
		}
	case http.StateClosed:
		c.open = slices.DeleteFunc(c.open, func(other net.Conn) bool { return other == conn })
	}
}

// Addr returns where s listens.
func (s *Server) Addr() net.Addr { return s.addr }

// Show has s describe an incarnation or, given nil, a node that is starting.
func (s *Server) Show(sources *Sources) {
	s.sources.Store(sources)
	s.owed.Store(0)
}

// Close closes the port and its connections.
func (s *Server) Close() {
	s.http.Close()
	s.stop()
	s.tasks.Wait()
}

const stuck = "stuck: it has taken no step for seconds"

func (s *Server) serveLive(w http.ResponseWriter, _ *http.Request) {
	if sources := s.sources.Load(); sources != nil && holds(sources.Stuck) {
		http.Error(w, stuck, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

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
	case sources == nil || sources.State() == nil || holds(sources.CatchingUp):
		http.Error(w, "starting", http.StatusServiceUnavailable)
	case holds(sources.Stuck):
		http.Error(w, stuck, http.StatusServiceUnavailable)
	case sources.Stranded():
		http.Error(w, "without a leader", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ok")
	}
}

func holds(condition func() bool) bool { return condition != nil && condition() }

// Survey describes the cluster, by this node's head and whichever nodes answer.
func (s *Server) Survey(ctx context.Context) status.Cluster {
	records := s.nodeRecords(ctx)
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	v := s.currentState()
	return status.Survey(ctx, v.Head, records, s.report(v))
}

// nodeRecords makes do with old records while the bucket is in trouble, which is
// when the page is wanted most.
func (s *Server) nodeRecords(ctx context.Context) []head.Node {
	s.recordsMu.Lock()
	defer s.recordsMu.Unlock()
	sources := s.sources.Load()
	if sources == nil || len(s.records) > 0 && time.Since(s.recordsAt) < recordsInterval {
		return s.records
	}
	ctx, cancel := context.WithTimeout(ctx, recordsTimeout)
	defer cancel()
	if records, err := sources.Records(ctx); err == nil || len(records) > len(s.records) {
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
