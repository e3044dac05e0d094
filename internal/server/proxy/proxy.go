// Package proxy implements `cairn proxy`. It serves a client port as a node does, and forwards every call to
// the cluster through package failover, so that an unchanged etcd client sees a node's death only as a delay.
//
// The proxy keeps no state that outlasts a call, and so may be killed at any time. It decodes requests, to
// give writes their ids and to resume streams, but passes most responses on without decoding them. It never
// adds an identity of its own to a call unless Config.LendIdentity is set. docs/guide/clients.md is the
// operator's guide.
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
	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// retryTimeout is how long a call may go on failing before its caller is told, and can try another proxy.
	// It is longer than the slowest takeover.
	retryTimeout = 30 * time.Second
	// drainTimeout is how long a stopping proxy lets its callers' calls finish.
	drainTimeout = 5 * time.Second
	// httpTimeout bounds how long a client of --http-listen may take to send a request's headers, and how
	// long its connection may be idle.
	httpTimeout = 30 * time.Second
)

// A Proxy serves one client port.
type Proxy struct {
	config   Config
	clients  net.Listener
	operator net.Listener // nil unless there is an HTTPListen
	frontend *etcdapi.Frontend
	cluster  *failover.Channel
	credit   *grpcserver.Credit

	monitor *monitor

	running context.Context // ends when the proxy begins to stop
	stop    context.CancelFunc
}

// Listen opens the proxy's ports, and starts to connect to the cluster. The caller must then call Serve,
// which closes them.
func Listen(config Config, logger *slog.Logger) (_ *Proxy, err error) {
	config.MemoryBytes = cmp.Or(config.MemoryBytes, memoryBytesDefault)
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.API.TLS, err = certs.ServerConfig(config.ClientTLS, logger)
	if err != nil {
		return nil, err
	}
	nodeCredentials, err := config.nodeCredentials()
	if err != nil {
		return nil, err
	}
	cluster, err := strconv.ParseUint(cmp.Or(config.ClusterID, "0"), 16, 64)
	if err != nil {
		return nil, fmt.Errorf("--cluster-id %s is not in hexadecimal, as `cairn status` prints it", config.ClusterID)
	}
	accounts, credit, err := config.splitMemory()
	if err != nil {
		return nil, err
	}
	p := &Proxy{config: config, credit: credit}
	p.running, p.stop = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			p.close()
		}
	}()
	if err := p.listen(); err != nil {
		return nil, err
	}

	config.API.Logger = logger
	config.API.ConnContext = noteConnection
	p.frontend = etcdapi.NewFrontend(config.API, p.interceptUnary, p.interceptStream)
	p.monitor = newMonitor(logger, p.frontend.Admission(), accounts, config.lacksCA)
	p.frontend.ServeViews(p.monitor.view)
	p.registerServices()
	healthpb.RegisterHealthServer(p.frontend, p.monitor.health)
	p.monitor.handle(p.frontend)

	retrier := &failover.Retrier{
		RetryTimeout: retryTimeout, BacklogBytes: backlogBytes,
		Unknown: func(_ string, cause error) error { return inDoubt{cause} }, OnRetry: p.monitor.observeRetry,
	}
	p.cluster, err = retrier.Open(config.Endpoints, cluster, p.monitor, nodeCredentials, p.connect)
	if err != nil {
		return nil, fmt.Errorf("--endpoints: %w", err)
	}
	logger.Info("listening", "clients", p.clients.Addr(), "endpoints", config.Endpoints)
	return p, nil
}

// connect is a failover.Connector.
func (p *Proxy) connect(raw net.Conn, secure func(net.Conn) (net.Conn, error), authority string) (failover.Transport, error) {
	return grpcserver.NewClient(raw, secure, p.config.scheme(), authority, p.credit)
}

func (p *Proxy) listen() (err error) {
	p.clients, err = net.Listen("tcp", p.config.ClientListen)
	if err != nil {
		return fmt.Errorf("--client-listen: %w", err)
	}
	if err := p.config.checkExposure(p.clients.Addr().(*net.TCPAddr)); err != nil {
		return err
	}
	if p.config.HTTPListen != "" {
		p.operator, err = net.Listen("tcp", p.config.HTTPListen)
		if err != nil {
			return fmt.Errorf("--http-listen: %w", err)
		}
	}
	return nil
}

// Addr returns the address of the client port.
func (p *Proxy) Addr() net.Addr { return p.clients.Addr() }

// Serve serves until ctx ends. It then ends all streams, and gives unary calls drainTimeout to finish.
func (p *Proxy) Serve(ctx context.Context) (err error) {
	var servers sync.WaitGroup
	defer servers.Wait()
	defer p.close()
	if p.operator != nil {
		mux := http.NewServeMux()
		p.monitor.handle(mux)
		if p.config.Debug != nil {
			mux.Handle("GET /debug/", p.config.Debug)
		}
		server := &http.Server{Handler: mux, ReadHeaderTimeout: httpTimeout, IdleTimeout: httpTimeout}
		defer server.Close()
		servers.Go(func() { _ = server.Serve(p.operator) }) // it returns when the server is closed
	}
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
