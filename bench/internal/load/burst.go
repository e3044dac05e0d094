package load

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// A burst is schedulers fighting over a few quotas, while others list whole racks.
const (
	quotas        = 4
	keysPerQuota  = 32
	quotaKeyBytes = 256
	// Each round, this many transactions on one quota start from the same revision.
	contenders    = 10
	roundInterval = 10 * time.Millisecond
	listInterval  = 50 * time.Millisecond
	// burstInFlightMax bounds the transactions and lists. At the bound they wait.
	burstInFlightMax = 512
)

// A quota is a group of keys that are only ever written together.
type quota struct {
	span     workload.Span
	revision atomic.Int64 // the newest seen
	replaced sync.Map     // the revisions from which a transaction has won
}

// Burst makes 1,000 contended transactions and 20 lists of a rack a second, for
// d. It returns the transactions' latency.
func (g *Generator) Burst(ctx context.Context, d time.Duration) (Latency, error) {
	FitProcessors(bulkRate)
	var all [quotas]quota
	for i := range all {
		// Outside the fleet's prefix, so that no watcher or list meets them.
		all[i].span.Prefix = fmt.Appendf(nil, "quota-%d%s", i, g.Fleet.All().Prefix)
	}
	racks, began := g.Fleet.Racks(), g.Now()
	took := make([]time.Duration, int(d/roundInterval)*contenders)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(burstInFlightMax)
	for round := 0; round < len(took)/contenders && ctx.Err() == nil; round++ {
		due := began + time.Duration(round)*roundInterval
		sleepPrecisely(due - g.Now())
		q := &all[round%quotas]
		base := q.revision.Load()
		for i := round * contenders; i < (round+1)*contenders; i++ {
			group.Go(func() error {
				defer func() { took[i] = g.Now() - due }()
				return g.contend(q, base, i)
			})
		}
		if every := int(listInterval / roundInterval); round%every == 0 {
			group.Go(func() error { return g.List(ctx, racks[round/every%len(racks)], 0, 0) })
		}
	}
	err := group.Wait()
	return Summarize(took), err
}

// contend tries once to replace all of q, if it is still at base.
func (g *Generator) contend(q *quota, base int64, attempt int) error {
	request := &pb.TxnRequest{Failure: []*pb.RequestOp{wire.Get(q.span.Prefix, q.span.RangeEnd())}}
	value := fmt.Appendf(nil, "%0*d", quotaKeyBytes, attempt)
	for i := range keysPerQuota {
		key := fmt.Appendf(nil, "%s%02d", q.span.Prefix, i)
		request.Compare = append(request.Compare, wire.IsAt(key, base))
		request.Success = append(request.Success, wire.Put(key, value))
	}
	var r pb.TxnResponse
	if err := g.call(pb.KV_Txn_FullMethodName, request, &r, g.AttemptTimeout); err != nil {
		return err
	}
	if r.Succeeded {
		raise(&q.revision, r.Header.GetRevision())
		if _, twice := q.replaced.LoadOrStore(base, true); twice {
			return fmt.Errorf("two transactions on %q both replaced revision %d", q.span.Prefix, base)
		}
		return nil
	}
	found := wire.Fetched(&r)
	if len(found) != keysPerQuota || found[0].ModRevision <= base {
		return fmt.Errorf("comparing %q with revision %d failed, but no newer values came back", q.span.Prefix, base)
	}
	for _, kv := range found {
		if kv.ModRevision != found[0].ModRevision || !bytes.Equal(kv.Value, found[0].Value) {
			return fmt.Errorf("a transaction on %q was seen half applied", q.span.Prefix)
		}
	}
	raise(&q.revision, found[0].ModRevision)
	return nil
}
