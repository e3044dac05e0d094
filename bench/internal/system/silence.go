package system

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// probeInterval bounds how much too early a death is dated.
	probeInterval = 20 * time.Millisecond
	// deadAfter is longer than a loaded network holds up a probe.
	deadAfter = 3 * time.Second
)

// A Death is a node falling silent.
type Death struct {
	At  time.Time // when the last probe that it answered was sent
	Led bool
}

// AwaitDeath probes every node until one has stopped answering. It is for faults
// that someone else causes.
func (s *System) AwaitDeath(ctx context.Context) (Death, error) {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deaths := make(chan Death, len(s.Endpoints))
	for _, endpoint := range s.Endpoints {
		conn, err := load.Dial(endpoint)
		if err != nil {
			return Death{}, err
		}
		probes.Go(func() {
			defer conn.Close()
			deaths <- probe(ctx, pb.NewMaintenanceClient(conn))
		})
	}
	death := <-deaths
	return death, ctx.Err()
}

// probe returns when the node has been silent for deadAfter, or ctx ends.
func probe(ctx context.Context, node pb.MaintenanceClient) Death {
	last := Death{At: time.Now()}
	for time.Since(last.At) < deadAfter && wait.Sleep(ctx, probeInterval) == nil {
		sent := time.Now()
		attempt, cancel := context.WithDeadline(ctx, last.At.Add(deadAfter))
		if status, err := node.Status(attempt, new(pb.StatusRequest)); err == nil {
			last = Death{sent, status.Leader == status.Header.GetMemberId()}
		}
		cancel()
	}
	return last
}
