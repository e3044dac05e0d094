// Package proxy is `cairn proxy`: a client port whose calls are all forwarded
// through package failover, so that an unchanged client sees a node's death only
// as a delay. It keeps nothing that outlasts a call. See docs/guide/clients.md.
package proxy

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/failover/grpcclient"
	"github.com/cairn-kv/cairn/internal/server/admin"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/profiles"
)

const (
	// patience outlasts the slowest takeover. After it the caller is told, and may
	// try another proxy.
	patience = 30 * time.Second
	// drainTimeout is how long a stopping proxy lets its callers' calls finish.
	drainTimeout = 5 * time.Second
)

// A Proxy serves one client port.
type Proxy struct {
	config   Config
	clients  net.Listener
	operator net.Listener // nil unless there is an HTTPListen
	frontend *frontend.Frontend
	cluster  *failover.Channel
	methods  map[string]*method // by path
	monitor  *monitor
	memory   *streamMemory
	gate     *quota.Gate

	signInRetriers chan struct{} // has an element for each

	running context.Context // ends when the proxy begins to stop
	stop    context.CancelFunc
}

// Listen opens the proxy's ports, and starts to connect to the cluster. The caller must Serve.
func Listen(config Config, logger *slog.Logger) (_ *Proxy, err error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.API.TLS, err = certs.ServerConfig(config.ClientTLS, logger); err != nil {
		return nil, err
	}
	nodeCredentials, err := config.nodeCredentials(logger)
	if err != nil {
		return nil, err
	}
	cluster, err := strconv.ParseUint(cmp.Or(config.ClusterID, "0"), 16, 64)
	if err != nil {
		return nil, fmt.Errorf("--cluster-id %s is not in hexadecimal, as `cairn status` prints it", config.ClusterID)
	}
	p := &Proxy{config: config, methods: map[string]*method{}, memory: newStreamMemory(config.API.Limits[quota.Bytes]), signInRetriers: make(chan struct{}, signInRetriersMax)}
	p.running, p.stop = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			p.close()
		}
	}()
	if err := p.listen(); err != nil {
		return nil, err
	}

	config.API.Logger, config.API.ConnContext, config.API.Repeatable = logger, connectionContext, failover.Repeatable
	config.API.AdmitStrangers = config.InsecureListen
	p.frontend = frontend.New(config.API, p.interceptUnary, p.interceptStream)
	p.monitor = newMonitor(logger, p.frontend.Usage, config.lacksCA)
	p.gate = p.newGate()
	p.monitor.observeGate(p.gate)
	p.registerServices()
	healthpb.RegisterHealthServer(p.frontend, p.monitor.health)
	p.monitor.handle(p.frontend, p.lostItsCluster)

	retrier := &failover.Retrier{Patience: patience, Unknown: func(_ string, cause error) error { return inDoubt{cause} }, OnRetry: p.monitor.observeRetry}
	retrier.ConfirmCaller, retrier.Relays = p.frontend.ConfirmCaller, true
	retrier.PayerOf = func(ctx context.Context) grpcclient.Payer { return grpcserver.CallOf(ctx) }
	p.cluster, err = retrier.Open(config.Endpoints, failover.Scope{Cluster: cluster, Zone: config.API.Zone}, p.monitor, nodeCredentials, resume)
	if err != nil {
		return nil, fmt.Errorf("--endpoints: %w", err)
	}
	logger.Info("listening", "clients", p.clients.Addr(), "endpoints", config.Endpoints)
	return p, nil
}

func (p *Proxy) lostItsCluster() bool { return p.cluster.HasLostItsCluster() }

// connectionContext is for a caller's socket, or for the pipe on which the gateway makes the calls of all its clients.
func connectionContext(ctx context.Context, conn net.Conn) context.Context {
	if _, direct := conn.RemoteAddr().(*net.TCPAddr); direct {
		return noteConnection(ctx, conn)
	}
	return failover.WithAffinities(ctx, frontend.GatewayCaller)
}

func (p *Proxy) listen() (err error) {
	if p.clients, err = frontend.Listen(p.config.ClientListen, p.listenForClients, nil, nil); err != nil {
		return err
	}
	if p.config.HTTPListen != "" {
		if p.operator, err = net.Listen("tcp", p.config.HTTPListen); err != nil {
			return fmt.Errorf("--http-listen: %w", err)
		}
	}
	return nil
}

func (p *Proxy) listenForClients(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--client-listen: %w", err)
	}
	bound := listener.Addr().(*net.TCPAddr)
	p.config.API.Exposed = p.config.API.Exposed || !bound.IP.IsLoopback()
	if err := p.config.checkExposure(bound); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}

// Addr returns the address of the client port.
func (p *Proxy) Addr() net.Addr { return p.clients.Addr() }

// Serve serves until ctx ends. It then ends all streams, and lets other calls finish.
func (p *Proxy) Serve(ctx context.Context) (err error) {
	var servers sync.WaitGroup
	defer servers.Wait()
	defer p.close()
	if p.operator != nil {
		mux := http.NewServeMux()
		p.monitor.handle(mux, p.lostItsCluster)
		if p.config.Profiling {
			profiles.Handle(mux)
		}
		server := admin.NewHTTPServer(mux)
		defer server.Close()
		servers.Go(func() { _ = server.Serve(p.operator) }) // which fails only with its listener
	}
	servers.Go(p.endUnreadStreams)
	servers.Go(func() { p.gate.Tend(p.running, p.monitor.logger) })
	servers.Go(p.watchCertificates)
	served := make(chan error, 1)
	servers.Go(func() { served <- p.frontend.Serve(p.clients) })
	select {
	case err = <-served:
	case <-ctx.Done():
	}
	p.monitor.shutDown()
	p.stop()
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	p.frontend.Stop(draining)
	return err
}

func (p *Proxy) close() {
	p.stop()
	for _, l := range slices.DeleteFunc([]net.Listener{p.clients, p.operator}, func(l net.Listener) bool { return l == nil }) {
		l.Close()
	}
	if p.cluster != nil {
		p.cluster.Close()
	}
}
