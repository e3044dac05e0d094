// Package system starts what is being measured (Cairn, etcd or the relay) as
// real processes on fresh data, and reads what those processes use.
package system

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/internal/head"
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
	Cairn      cluster.Config // all but Dir and Nodes
	EtcdBinary string         // if empty, the one that test/etcd pins is built
}

// A Process is one node of a system.
type Process interface {
	Start() error
	Kill()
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

	dir      string
	dataDirs []string
}

// Start returns once every node serves.
func Start(ctx context.Context, name string, c Config) (*System, error) {
	dir, err := os.MkdirTemp(c.Dir, "bench-"+name+"-")
	if err != nil {
		return nil, err
	}
	s := &System{Name: name, dir: dir}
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
	c.Cairn.Dir, c.Cairn.Nodes = s.dir, c.Nodes
	if s.Cluster, err = cluster.Start(ctx, c.Cairn); err != nil {
		return err
	}
	s.Endpoints = s.Cluster.Endpoints()
	for _, n := range s.Cluster.Nodes() {
		s.Processes, s.dataDirs = append(s.Processes, n), append(s.dataDirs, n.DataDir)
	}
	return nil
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
		if !s.Processes[i].Running() {
			return fmt.Errorf("the node at %s has exited", endpoint)
		}
		if err := cluster.Await(ctx, endpoint+" to serve", func(ctx context.Context) error {
			return ask(ctx, endpoint, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("ready")}, new(pb.RangeResponse))
		}); err != nil {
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
			return ask(ctx, endpoint, pb.Maintenance_Status_FullMethodName, new(pb.StatusRequest), &r) == nil && r.Leader == r.Header.GetMemberId()
		})
		if leader < 0 {
			return errors.New("no node says that it leads")
		}
		return nil
	})
	return leader, err
}

func ask(ctx context.Context, endpoint, method string, request, response any) error {
	conn, err := load.Dial(endpoint)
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
	if s.Cluster != nil {
		outcome = errors.Join(outcome, s.Cluster.Close())
	}
	if outcome != nil && os.Rename(s.logDir(), s.dir+"-logs") == nil {
		outcome = fmt.Errorf("%w\nthe logs are in %s-logs", outcome, s.dir)
	}
	return errors.Join(outcome, os.RemoveAll(s.dir))
}
