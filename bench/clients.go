package main

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/client"
)

// A clientKind is one way for clients to reach one system.
type clientKind struct {
	name, system string
	// repeats says that calls are sent again below the generator, which then gives them no timeout.
	repeats bool
	connect func(endpoints []string) (*clientv3.Client, error)
	// startProxy, if it is not nil, starts a process for the clients to go through.
	startProxy func(s *system.System, ctx context.Context) (address string, pid int, err error)
}

var clientKinds = []clientKind{
	{name: "plain", system: system.Cairn, connect: plainClient},
	{name: "package", system: system.Cairn, connect: packageClient, repeats: true},
	{name: "proxy", system: system.Cairn, connect: plainClient, repeats: true, startProxy: (*system.System).StartProxy},
	{name: "haproxy", system: system.Cairn, connect: plainClient, startProxy: startHAProxy},
	{name: "etcd", system: system.Etcd, connect: plainClient},
}

// clientConfig has the keepalive that Kubernetes' API server sets.
func clientConfig(endpoints []string) clientv3.Config {
	return clientv3.Config{Endpoints: endpoints, DialKeepAliveTime: 30 * time.Second, DialKeepAliveTimeout: 10 * time.Second, Logger: zap.NewNop()}
}

func plainClient(endpoints []string) (*clientv3.Client, error) {
	return clientv3.New(clientConfig(endpoints))
}

func packageClient(endpoints []string) (*clientv3.Client, error) {
	c, err := client.New(clientConfig(endpoints))
	if err != nil {
		return nil, err
	}
	return c.Client, nil
}

func startHAProxy(s *system.System, ctx context.Context) (address string, pid int, err error) {
	return s.Cluster.StartHAProxy(ctx)
}

// dial returns a new client's connection, with the client's interceptors on it.
func (k clientKind) dial(endpoints []string) (load.Conn, error) {
	return connOf(k.connect(endpoints))
}

// connOf returns a new client's connection, which closes the client.
func connOf(c *clientv3.Client, err error) (load.Conn, error) {
	if err != nil {
		return nil, err
	}
	return struct {
		grpc.ClientConnInterface
		io.Closer
	}{c.ActiveConnection(), c}, nil
}

// sharing returns a load.Config.Connect that deals out the same n connections to each endpoint. They last as long as the program.
func sharing(endpoints []string, n int) func() (load.Conn, error) {
	var dials []func() (*grpc.ClientConn, error)
	for _, endpoint := range slices.Repeat(endpoints, n) {
		dials = append(dials, sync.OnceValues(func() (*grpc.ClientConn, error) {
			return load.Dial(endpoint, grpc.WithStaticStreamWindowSize(wire.WindowBytes), grpc.WithStaticConnWindowSize(wire.WindowBytes))
		}))
	}
	var turn atomic.Int64
	return func() (load.Conn, error) {
		conn, err := dials[int(turn.Add(1))%len(dials)]()
		return struct {
			grpc.ClientConnInterface
			io.Closer
		}{conn, io.NopCloser(nil)}, err
	}
}
