// Package system starts what is being measured (Cairn, etcd or the relay) as
// real processes on fresh data, and reads what those processes use.
package system

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
)

// The systems' names.
const (
	Cairn = "cairn"
	Etcd  = "etcd"
	Relay = "relay"
)

// readyTimeout bounds a start or a recovery, at any size.
const readyTimeout = 10 * time.Minute

// Config says how to run the systems.
type Config struct {
	Dir        string // the parent of each system's own directory
	Nodes      int
	LightNodes int            // of those
	Cairn      cluster.Config // all but Dir and Nodes
	EtcdBinary string         // if empty, the one that test/etcd pins is built
	// BucketDir, unless it is empty, is the parent of the emulator's directory.
	BucketDir string
	// Machines gives each node a network namespace. It needs EnterNamespace.
	Machines bool
	// Cores, unless it is 0, is how many cores each node has to itself. It can use no others.
	Cores int
	// TLS has the nodes show their clients a certificate. It does not go with Machines or a proxy.
	TLS bool
}

// A Process is one node of a system.
type Process interface {
	Start() error
	Kill()
	Stop(context.Context) error
	Pause()
	Resume()
	Running() bool
	PID() int
}

// A System's Processes, Endpoints and dataDirs go together by index.
type System struct {
	Name      string
	Processes []Process
	Endpoints []string
	Cluster   *cluster.Cluster // nil unless it is Cairn
	Machines  []*Machine       // nil without Config.Machines

	config    Config
	dir       string
	bucketDir string // empty if the bucket is under dir
	dataDirs  []string
	proxy     *process    // or nil
	tls       *tls.Config // or nil
	tlsFlags  []string
}

// Start returns once every node serves.
func Start(ctx context.Context, name string, c Config) (*System, error) {
	if err := c.reserveCores(); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(c.Dir, "bench-"+name+"-")
	if err != nil {
		return nil, err
	}
	s := &System{Name: name, config: c, dir: dir}
	if c.Machines {
		if err := s.startMachines(ctx); err != nil {
			return nil, s.Close(err)
		}
	}
	if c.TLS {
		if s.tlsFlags, err = s.makeCertificate(); err != nil {
			return nil, s.Close(err)
		}
	}
	switch name {
	case Cairn:
		err = s.startCairn(ctx, c)
	case Etcd:
		err = s.startEtcd(c)
	case Relay:
		err = s.startRelay()
	default:
		err = fmt.Errorf("system %q is none of %s, %s and %s", name, Cairn, Etcd, Relay)
	}
	if err == nil {
		err = s.AwaitReady(ctx)
	}
	if err != nil {
		return nil, s.Close(err)
	}
	return s, nil
}

func (s *System) startCairn(ctx context.Context, c Config) (err error) {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	c.Cairn.Dir = s.dir
	if c.BucketDir != "" {
		if s.bucketDir, err = os.MkdirTemp(c.BucketDir, "bench-bucket-"); err != nil {
			return err
		}
		if s.bucketDir, err = filepath.Abs(s.bucketDir); err != nil {
			return err
		}
		if err := os.Symlink(s.bucketDir, filepath.Join(s.dir, "bucket")); err != nil {
			return err
		}
	}
	if c.Machines {
		c.Cairn.EmulatorAddress = clusterNetwork.address(outside, 9000)
	}
	if s.Cluster, err = cluster.Start(ctx, c.Cairn); err != nil {
		return err
	}
	for i := range c.Nodes {
		n, err := s.Cluster.NewNode(s.tlsFlags...)
		if err != nil {
			return err
		}
		n.Launcher = s.launcher(i)
		if i >= c.Nodes-c.LightNodes {
			n.Flags = append(n.Flags, "--light")
		}
		if c.Machines {
			m := s.Machines[i]
			n.ClientAddress, n.PeerAddress, n.HTTPAddress = m.clientAddress(), m.peerAddress(), m.httpAddress()
			n.Flags = append(n.Flags, "--insecure-listen", "--client-listen", n.ClientAddress, "--http-listen", n.HTTPAddress,
				"--peer-listen", n.PeerAddress, "--peer-advertise", n.PeerAddress)
		}
		if err := n.Start(); err != nil {
			return err
		}
		s.Processes, s.dataDirs = append(s.Processes, n), append(s.dataDirs, n.DataDir)
	}
	s.Endpoints = s.Cluster.Endpoints()
	return nil
}

// StartProxy runs `cairn proxy` in front of the endpoints, or etcd's own in front of etcd, until the system is closed.
func (s *System) StartProxy(ctx context.Context) (address string, pid int, err error) {
	addresses, err := freeAddresses(2)
	if err != nil {
		return "", 0, err
	}
	binary, build := s.config.Cairn.Binary, cluster.Build
	args := []string{"proxy", "--client-listen", addresses[0], "--http-listen", addresses[1]}
	if s.Name == Etcd {
		binary, build = s.config.EtcdBinary, buildEtcd
		args = []string{"grpc-proxy", "start", "--listen-addr", addresses[0], "--advertise-client-url", addresses[0], "--data-dir", filepath.Join(s.dir, "proxy")}
	}
	if binary == "" {
		if binary, err = build(); err != nil {
			return "", 0, err
		}
	}
	s.proxy, err = s.spawn("proxy", slices.Concat([]string{binary}, args, []string{"--endpoints", strings.Join(s.Endpoints, ",")})...)
	if err != nil {
		return "", 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return addresses[0], s.proxy.PID(), s.awaitServing(ctx, addresses[0])
}

func (s *System) awaitServing(ctx context.Context, endpoint string) error {
	return cluster.Await(ctx, endpoint+" to serve", func(ctx context.Context) error {
		return s.ask(ctx, endpoint, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("ready")}, new(pb.RangeResponse))
	})
}

// Given returns a system that someone else runs. It can only be asked things, and given a proxy.
func Given(endpoints []string, c Config) (*System, error) {
	dir, err := os.MkdirTemp(c.Dir, "bench-given-")
	return &System{Name: "given", Endpoints: endpoints, config: c, dir: dir}, err
}

// AwaitReady waits until every node answers a linearizable read and, in Cairn,
// as many vote as should.
func (s *System) AwaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if c := s.Cluster; c != nil {
		if err := c.AwaitReady(ctx); err != nil {
			return err
		}
		if want := min(c.Replicas(), len(s.Processes)); want > 1 && want > c.Replicas()/2 {
			if _, err := c.AwaitHead(ctx, "all the voters", func(h head.Head) bool { return len(h.Voters) == want }); err != nil {
				return err
			}
		}
	}
	for i, endpoint := range s.Endpoints {
		if i < len(s.Processes) && !s.Processes[i].Running() {
			return fmt.Errorf("the node at %s has exited", endpoint)
		}
		if err := s.awaitServing(ctx, endpoint); err != nil {
			return err
		}
	}
	return nil
}

// Leader returns the index of the node that says that it leads.
func (s *System) Leader(ctx context.Context) (leader int, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err = cluster.Await(ctx, "a leader", func(ctx context.Context) error {
		leader = slices.IndexFunc(s.Endpoints, func(endpoint string) bool {
			var r pb.StatusResponse
			return s.ask(ctx, endpoint, pb.Maintenance_Status_FullMethodName, new(pb.StatusRequest), &r) == nil && r.Leader == r.Header.GetMemberId()
		})
		if leader < 0 {
			return errors.New("no node says that it leads")
		}
		return nil
	})
	return leader, err
}

// MoveLeader returns once the node of that index leads, and all are ready.
func (s *System) MoveLeader(ctx context.Context, to int) error {
	moving, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	err := cluster.Await(moving, "the leader to move", func(ctx context.Context) error {
		leader, err := s.Leader(ctx)
		if err != nil || leader == to {
			return err
		}
		var target pb.StatusResponse
		if err := s.ask(ctx, s.Endpoints[to], pb.Maintenance_Status_FullMethodName, new(pb.StatusRequest), &target); err != nil {
			return err
		}
		request := &pb.MoveLeaderRequest{TargetID: target.Header.GetMemberId()}
		err = s.ask(ctx, s.Endpoints[leader], pb.Maintenance_MoveLeader_FullMethodName, request, new(pb.MoveLeaderResponse))
		return cmp.Or(err, errors.New("it has only been asked"))
	})
	if err != nil {
		return err
	}
	return s.AwaitReady(ctx)
}

func (s *System) ask(ctx context.Context, endpoint, method string, request, response any) error {
	var options []grpc.DialOption
	if s.tls != nil {
		options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(s.tls)))
	}
	conn, err := load.Dial(endpoint, options...)
	if err != nil {
		return err
	}
	defer conn.Close()
	return conn.Invoke(ctx, method, request, response)
}

func (s *System) logDir() string { return filepath.Join(s.dir, "logs") }

// Close kills the processes and deletes their data. It returns the outcome of
// the run, with any crash added; if that is an error, it keeps the logs.
func (s *System) Close(outcome error) error {
	for _, p := range s.Processes {
		p.Kill()
	}
	if s.proxy != nil {
		s.proxy.Kill()
	}
	if s.Cluster != nil {
		outcome = errors.Join(outcome, s.Cluster.Close())
	}
	outcome = errors.Join(outcome, s.stopMachines())
	if outcome != nil && os.Rename(s.logDir(), s.dir+"-logs") == nil {
		outcome = fmt.Errorf("%w\nthe logs are in %s-logs", outcome, s.dir)
	}
	return errors.Join(outcome, os.RemoveAll(s.dir), os.RemoveAll(s.bucketDir))
}
