// Package leases plays machines that each keep a key alive under a key lease, and checks when those keys go.
package leases

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const prefix = "/leases/"

// A Fleet is machines that renew their leases after a third of the TTL, each on a stream of its own.
type Fleet struct {
	Conns    []grpc.ClientConnInterface // which the machines share
	Machines int
	// Lapsing of them never renew. Each takes a new lease as soon as its key has gone, so they expire in waves.
	Lapsing int
	TTL     time.Duration

	Renewals, Expiries atomic.Int64
}

// Run plays the fleet until ctx ends, or an answer is wrong or an error. It calls ready once every machine has its key.
func (f *Fleet) Run(ctx context.Context, ready func()) error {
	all, running := errgroup.WithContext(ctx)
	gone := make([]chan struct{}, f.Lapsing)
	for i := range gone {
		gone[i] = make(chan struct{}, 1)
	}
	deletions, err := f.watch(running)
	if err != nil {
		return err
	}
	all.Go(func() error { return report(deletions, gone) })
	var joining sync.WaitGroup
	turns := make(chan struct{}, 64)
	for i := range f.Machines {
		m := machine{f, f.Conns[i%len(f.Conns)], prefix + strconv.Itoa(i)}
		turns <- struct{}{}
		joining.Add(1)
		all.Go(func() error {
			asked := time.Now()
			lease, err := m.join(running)
			<-turns
			if joining.Done(); err != nil {
				return err
			} else if i < f.Lapsing {
				return m.lapse(running, asked, gone[i])
			}
			return m.renew(running, lease)
		})
	}
	if joining.Wait(); running.Err() == nil {
		ready()
	}
	if err := all.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (f *Fleet) watch(ctx context.Context) (pb.Watch_WatchClient, error) {
	stream, err := pb.NewWatchClient(f.Conns[0]).Watch(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{ // Recv reports the cause
		Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)),
	}}})
	_, err = stream.Recv()
	return stream, err
}

// report tells each lapsing machine when its key has gone. No other key may go.
func report(stream pb.Watch_WatchClient, gone []chan struct{}) error {
	for {
		r, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, e := range r.Events {
			if e.Type != mvccpb.DELETE {
				continue
			}
			i, err := strconv.Atoi(string(e.Kv.Key[len(prefix):]))
			if err != nil || i >= len(gone) {
				return fmt.Errorf("%q was deleted, though its lease was being renewed", e.Kv.Key)
			}
			wait.Wake(gone[i])
		}
	}
}

type machine struct {
	*Fleet
	conn grpc.ClientConnInterface
	key  string
}

func (m machine) join(ctx context.Context) (lease int64, _ error) {
	granted, err := pb.NewLeaseClient(m.conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(m.TTL.Seconds())})
	if err != nil {
		return 0, err
	}
	_, err = pb.NewKVClient(m.conn).Put(ctx, &pb.PutRequest{Key: []byte(m.key), Value: []byte("alive"), Lease: granted.ID})
	return granted.ID, err
}

func (m machine) renew(ctx context.Context, lease int64) error {
	stream, err := pb.NewLeaseClient(m.conn).LeaseKeepAlive(ctx)
	for pause := rand.N(m.TTL / 3); err == nil; pause = m.TTL / 3 {
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
		if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		var r *pb.LeaseKeepAliveResponse
		if r, err = stream.Recv(); err == nil && (r.ID != lease || r.TTL <= 0) {
			return fmt.Errorf("a renewal of lease %d was answered with %v", lease, r)
		}
		m.Renewals.Add(1)
	}
	return err
}

func (m machine) lapse(ctx context.Context, asked time.Time, gone <-chan struct{}) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-gone:
		}
		if lasted := time.Since(asked); lasted < m.TTL {
			return fmt.Errorf("%q was deleted after %v, with a TTL of %v", m.key, lasted, m.TTL)
		}
		m.Expiries.Add(1)
		asked = time.Now()
		if _, err := m.join(ctx); err != nil {
			return err
		}
	}
}
