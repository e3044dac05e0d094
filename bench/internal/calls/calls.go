// Package calls times each call of etcd's API by itself, and checks every answer.
package calls

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// Prefix is before every key that the calls use.
const Prefix = "/calls/"

// A Call is one row of the table.
type Call struct {
	Name string
	// Callers is how many make the call at once when its rate is measured, or 0 if only its time alone is.
	Callers int
	// Root says that it needs the role of that name, Duplex that it cannot be made over JSON,
	// and Unproxied that etcd's proxy does not pass each one on.
	Root, Duplex, Unproxied bool
	// begin readies one caller, and returns what that does again and again.
	begin func(c *caller) (func() error, error)
}

// A caller makes one call at a time.
type caller struct {
	pb.KVClient
	pb.LeaseClient
	ctx     context.Context
	conn    grpc.ClientConnInterface
	own     string // a prefix that no other caller has
	untimed time.Duration
}

// aside runs a preparation that is not part of the call's time.
func (c *caller) aside(prepare func() error) error {
	began := time.Now()
	defer func() { c.untimed += time.Since(began) }()
	return prepare()
}

// A Result is what some callers achieved.
type Result struct {
	Median    time.Duration
	PerSecond float64
}

var callersMade atomic.Int64

func newCaller(ctx context.Context, conn grpc.ClientConnInterface) *caller {
	own := fmt.Sprintf("%sown/%d/", Prefix, callersMade.Add(1))
	return &caller{KVClient: pb.NewKVClient(conn), LeaseClient: pb.NewLeaseClient(conn), ctx: ctx, conn: conn, own: own}
}

// Measure has that many callers, spread over conns, make the call for d, and at least once each.
func (call Call) Measure(ctx context.Context, conns []grpc.ClientConnInterface, callers int, d time.Duration) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all, repeats := make([]*caller, callers), make([]func() error, callers)
	each := func(do func(i int) error) error {
		var group errgroup.Group
		for i := range callers {
			group.Go(func() error { return do(i) })
		}
		return group.Wait()
	}
	if err := each(func(i int) (err error) {
		all[i] = newCaller(ctx, conns[i%len(conns)])
		if repeats[i], err = call.begin(all[i]); err != nil {
			return err
		}
		return repeats[i]() // to warm up
	}); err != nil {
		return Result{}, fmt.Errorf("%s: %w", call.Name, err)
	}
	times, began := make([][]time.Duration, callers), time.Now()
	if err := each(func(i int) error {
		for start := time.Now(); len(times[i]) == 0 || start.Sub(began) < d; start = time.Now() {
			all[i].untimed = 0
			if err := repeats[i](); err != nil {
				return err
			}
			times[i] = append(times[i], time.Since(start)-all[i].untimed)
		}
		return nil
	}); err != nil {
		return Result{}, fmt.Errorf("%s: %w", call.Name, err)
	}
	took, sorted := time.Since(began), slices.Sorted(slices.Values(slices.Concat(times...)))
	return Result{sorted[len(sorted)/2], float64(len(sorted)) / took.Seconds()}, nil
}

// expect returns err, or else complains of the answer unless it is right.
func expect(answer any, err error, right bool) error {
	if err == nil && !right {
		return fmt.Errorf("a wrong answer: %.300s", fmt.Sprint(answer))
	}
	return err
}
