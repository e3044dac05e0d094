package node

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/admin"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// pollTipInterval is how often a read-only node looks for a newer tip.
const pollTipInterval = time.Second

// A readOnlyNode serves what the bucket holds, and polls the bucket for more. It writes nothing to the
// bucket, and knows no other node.
type readOnlyNode struct {
	*deps
	lock io.Closer // on the data directory, if there is one
	head atomic.Pointer[head.Head]
	loss atomic.Pointer[error] // what the last read of the head showed: a head.Loss, or nil
}

func (d *deps) openReadOnly(ctx context.Context) (_ role, err error) {
	r := &readOnlyNode{deps: d, lock: io.NopCloser(nil)}
	if d.DataDir != "" {
		r.lock, err = wal.OS.Lock(d.DataDir)
		if err != nil {
			return nil, fmt.Errorf("--data-dir %s: %w", d.DataDir, err)
		}
	}
	defer closeOnError(&err, r.lock.Close)
	d.openHistory()
	var v head.Version
	err = d.retryBucket(ctx, func() (err error) {
		v, err = d.archive.ExistingHead(ctx)
		return err
	})
	if err == nil {
		r.head.Store(&v.Head)
		err = r.load(ctx)
	}
	if err != nil {
		return nil, d.bucketError(err)
	}
	return r, nil
}

// load makes the first restore, before the node serves.
func (r *readOnlyNode) load(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	tasks.Go(func() { r.logRestoreWarning(ctx) })
	return r.retryBucket(ctx, func() error { return r.catchUp(ctx) })
}

func (r *readOnlyNode) run(ctx context.Context) {
	defer r.lock.Close()
	every(ctx, pollTipInterval, func() {
		if err := r.catchUp(ctx); err != nil && ctx.Err() == nil {
			r.Logger.Warn("cannot follow the bucket", "error", err)
		}
	})
}

// catchUp brings the state up to the bucket's tip. If the head has been lost or rolled back, it keeps the
// state that it has.
func (r *readOnlyNode) catchUp(ctx context.Context) error {
	before := r.history.Current()
	known := r.head.Load()
	state, v, err := r.archive.Restore(ctx, before)
	if err == nil {
		err = known.Mark().Check(&v.Head)
	}
	if err == nil || head.IsLoss(err) {
		r.loss.Store(&err)
	}
	if err != nil {
		return err
	}
	r.head.Store(&v.Head)
	r.history.SetHead(v.Head)
	if before == nil || state.Position() != before.Position() {
		r.history.Reset(state)
	}
	return nil
}

func (r *readOnlyNode) leave(context.Context) error { return nil }

func (r *readOnlyNode) Status() protocol.Status {
	h, loss := r.head.Load(), *r.loss.Load()
	return protocol.Status{Head: *h, Ready: loss == nil, HeadLost: loss, MemberState: protocol.Learner, Last: h.Tip, Committed: h.Tip.Index}
}

func (r *readOnlyNode) Submit(context.Context, store.Proposal) (store.Result, error) {
	return store.Result{}, fmt.Errorf("%w: %w", store.ErrRefused, store.ErrReadOnly)
}

func (r *readOnlyNode) Sync(context.Context) error { return nil }

// Cluster describes the node as the leader of a cluster of one, because clients take a node without a
// leader to be unhealthy.
func (r *readOnlyNode) Cluster() etcdapi.Cluster {
	h := r.head.Load()
	id := etcdapi.MemberID(r.Name)
	self := etcdapi.Member{ID: id, Name: r.Name, ClientURL: r.node.clientURL}
	return etcdapi.Cluster{ID: h.Cluster, Self: id, Leader: id, Epoch: h.Epoch, Members: []etcdapi.Member{self}, Quota: r.budget.quota, Ready: true}
}

func (r *readOnlyNode) limits() admin.Limits { return admin.Limits{Quota: r.budget.quota} }

func (r *readOnlyNode) Leaderless() <-chan struct{} { return nil }

func (r *readOnlyNode) MoveLeader(context.Context, uint64) error { return store.ErrReadOnly }
