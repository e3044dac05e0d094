package sim

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// The part of replica.Env that is about the bucket, and the keeper.

var errNoPermit = errors.New("no permit")

// ask makes a request in a task of its own, and feeds the answer back as an input.
func ask[T any](p *process, done func(T, error), request func() (T, error)) {
	p.spawn(func() {
		if answer, err := request(); !p.dead {
			p.do(fromBucket, func() { done(answer, err) })
		}
	})
}

func (p *process) HeadChanged(h head.Head) {
	p.head = h
	p.trimSpill()
}

func (p *process) ReadHead(done func(head.Version, error)) {
	// This goes round the archive, whose decoding of heads would take a third of a run.
	ask(p, done, func() (head.Version, error) {
		if p.node.weather.cannotGet == objname.Head {
			return head.Version{}, errUnavailable
		}
		v, err := request(remote{p}, p.ctx, "get", objname.Head, func() (head.Version, error) { return p.w.head, nil })
		if err != nil {
			return v, err
		}
		return v, remote{p}.download(p.ctx, p.w.headBytes)
	})
}

func (p *process) PutHead(h head.Head, over string, done func(string, error)) {
	p.checkNoGuest("puts the head")
	p.noteHeadPut(&h)
	if h.Tip != p.head.Tip && h.Tip.Index > p.w.shown && !h.Released && h.Confirms(p.w.shown+1) {
		p.w.fail("%v lets a read-only node show entries after %d, which no member has shown", p.self, p.w.shown)
	}
	ctx := bucket.WithGuard(p.ctx, func() error {
		if p.now().Instant >= p.permit.Head || p.permit.HeadEpoch != h.Epoch {
			return errNoPermit
		}
		p.checkNotDeposedAsleep(h.Epoch)
		return nil
	})
	ask(p, done, func() (string, error) { return p.archive.PutHead(ctx, h, over) })
}

// guardData holds a put or delete back after a stall, as package node does, until
// the replica knows whether it still leads.
func (p *process) guardData(epoch entry.Epoch) context.Context {
	return bucket.WithGuard(p.ctx, func() error {
		for p.permit.Epoch == epoch && p.now().Instant >= p.permit.Data {
			if err := p.sleep(p.ctx, p.w.tick); err != nil {
				return err
			}
		}
		if p.permit.Epoch != epoch {
			return errNoPermit
		}
		p.checkMayUpload(epoch)
		return nil
	})
}

func (p *process) PutChunk(epoch entry.Epoch, after entry.Position, records []entry.Record, built func(int64), done func(head.Chunk, error)) func() {
	var replaced int64
	for _, r := range records {
		replaced += r.ReplacedBytes()
	}
	if len(records) > 1 && replaced > p.w.config.ChunkBytes {
		p.w.fail("the chunk after %v holds %d bytes of replaced values, and could have been cut shorter", after, replaced)
	}
	return p.upload(epoch, built, done, func(context.Context) (*archive.BuiltChunk, error) {
		return p.archive.BuildChunk(p.head.Cluster, epoch, after, p.withPrevious(records)), nil
	})
}

func (p *process) upload(epoch entry.Epoch, built func(int64), done func(head.Chunk, error), build func(context.Context) (*archive.BuiltChunk, error)) func() {
	ctx, cancel := context.WithCancel(p.guardData(epoch))
	ask(p, done, func() (head.Chunk, error) {
		defer cancel()
		b, err := build(ctx)
		if err != nil {
			return head.Chunk{}, err
		}
		bytes := b.Chunk().Bytes
		p.do(fromBucket, func() { built(bytes) })
		return b.Put(ctx)
	})
	return cancel
}

func (p *process) InlineChunk(epoch entry.Epoch, after entry.Position, records []entry.Record) head.Chunk {
	return p.archive.InlineChunk(p.head.Cluster, epoch, after, p.withPrevious(records))
}

func (p *process) UploadInline(epoch entry.Epoch, chunks []head.Chunk, done func(error)) {
	ask(p, func(_ any, err error) { done(err) }, func() (any, error) {
		p.w.running.parallel = len(chunks)
		return nil, p.archive.UploadInline(p.guardData(epoch), chunks)
	})
}

func (p *process) PutNode(n head.Node, done func(head.NodeVersion, error)) {
	p.checkNoGuest("puts its record")
	attempt := p.archive.ReplaceNode(n)
	ask(p, done, func() (head.NodeVersion, error) {
		err := attempt(p.ctx)
		return p.archive.NotedNode(n.Seen.Cluster, n.Name), err
	})
}

func (p *process) FindNode(n head.Node, done func(head.NodeVersion, error)) {
	attempt := p.archive.FindNode(n)
	ask(p, done, func() (head.NodeVersion, error) { return attempt(p.ctx) })
}

func (p *process) NoteNode(v head.NodeVersion) { p.archive.NoteNode(v) }

func (p *process) ReadNodes(except string, done func([]head.Node, error)) {
	h := p.head
	ask(p, done, func() ([]head.Node, error) {
		p.w.running.fansOut = true
		return p.archive.ReadNodesBeyond(p.ctx, &h, except)
	})
}

func (p *process) TraceSuccessor(h head.Head, thousands []entry.Index, done func(entry.Position, error)) {
	ask(p, done, func() (entry.Position, error) {
		if len(thousands) > 1 {
			p.w.running.parallel = len(thousands)
		}
		return p.archive.TraceSuccessor(p.ctx, &h, thousands)
	})
}

func (p *process) HasHistory(h head.Head, all []entry.Position, done func(bool, error)) {
	ask(p, done, func() (bool, error) { return p.archive.HasHistory(p.ctx, &h, all) })
}

func (p *process) TraceFlush(h head.Head, done func(entry.Position, error)) {
	ask(p, done, func() (entry.Position, error) { return p.archive.TraceFlush(p.ctx, &h) })
}

func (p *process) TraceNext(h head.Head, done func(protocol.Traces, error)) {
	ask(p, done, func() (protocol.Traces, error) {
		made, next, err := p.archive.TraceNext(p.ctx, &h)
		return protocol.Traces{Made: made, Tail: next}, err
	})
}

func (p *process) TraceTail(h head.Head, beyond entry.Index, done func(protocol.Traces, error)) {
	ask(p, done, func() (protocol.Traces, error) {
		made, tail, err := p.archive.TraceTail(p.ctx, &h, beyond)
		return protocol.Traces{Made: made, Tail: tail}, err
	})
}

func (p *process) ReadTail(chunks []bucket.Object, after entry.Position, done func([]*entry.Entry, error)) func() int64 {
	var arrived atomic.Int64
	ask(p, done, func() ([]*entry.Entry, error) {
		p.w.running.parallel = len(chunks)
		return p.archive.ReadTail(p.ctx, chunks, after, &arrived)
	})
	return arrived.Load
}

func (p *process) Restore(from *store.State, done func(*store.State, head.Version, error)) {
	if lent := p.lent; lent != nil {
		p.lent = nil
		p.Compute(func() {}, func() { done(lent.State, lent.Head, nil) })
		return
	}
	p.spawn(func() {
		p.w.running.parallel = max(pick(p.node.luck.upkeep, 2, 8, 16, 64), p.w.restoreReadsMin)
		state, v, err := p.restore(from)
		if p.dead {
			return
		}
		if err != nil && !(p.node.damaged && errors.Is(err, codec.ErrCorrupt)) {
			p.w.fail("%v cannot restore from a bucket that nobody damaged: %v", p.self, err)
		}
		p.do(fromBucket, func() { done(state, v, err) })
	})
}

// keeper is the task that keeps house in the bucket, for one epoch.
type keeper struct {
	epoch entry.Epoch // 0 while none runs
	stop  context.CancelFunc
}

func (p *process) tendKeeper() {
	route := p.replica.Route()
	leads := route.Leader == p.self.Name
	if k := p.keeper; k.epoch != 0 && (!leads || route.Epoch != k.epoch) {
		k.stop()
		p.keeper = keeper{}
	}
	if p.keeper.epoch != 0 || !leads || !p.replica.Status().Leading || p.head.Epoch != route.Epoch {
		return
	}
	p.w.moment(firstCommit, p.node)
	ctx, stop := context.WithCancel(p.guardData(route.Epoch))
	p.keeper = keeper{route.Epoch, stop}
	k := archive.NewMaintainer(p.archive, &holder{p, route.Epoch, p.head}, p.w.policy)
	p.spawn(func() {
		defer k.Close()
		p.w.running.parallel = 4
		for p.sleep(ctx, p.node.luck.upkeep.about(second)) == nil {
			k.Obey(p.head.Keep)
			var damage *archive.DamageError
			if err := k.Step(ctx); errors.As(err, &damage) {
				p.w.fail("%v's keeper finds damage that nobody did: %v", p.self, err)
			}
		}
	})
}

// holder implements archive.Holder.
type holder struct {
	p     *process
	epoch entry.Epoch
	last  head.Head
}

func (h *holder) Head() head.Head {
	if h.p.head.Epoch == h.epoch {
		h.last = h.p.head
	}
	return h.last
}

func (h *holder) State() *store.State { return h.p.shown }

func (h *holder) Retain(*store.State) (load archive.Loader, release func(int)) {
	return func(ctx context.Context, kvs []*entry.KeyValue, _ []byte) error { return h.p.loadValues(ctx, kvs) }, func(int) {}
}

func (h *holder) Amend(_ context.Context, a head.Amendment) error {
	result := context.Canceled
	h.p.await(func(wake func()) {
		h.p.do(fromBucket, func() {
			h.p.replica.Amend(h.epoch, a, func(err error) {
				result = err
				wake()
			})
		})
	})
	return result
}

func (h *holder) Submit(_ context.Context, p store.Proposal) (verdict store.Result, result error) {
	result = context.Canceled
	h.p.await(func(wake func()) {
		h.p.submit(replica.NewWrite(p), requestTimeout, func(v store.Result, err error) {
			verdict, result = v, err
			wake()
		})
	})
	return verdict, result
}
