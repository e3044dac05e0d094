package node

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/deputy"
)

// delegateChunk is PutChunk by a follower. It returns nil if the leader is to upload the chunk itself.
func (e *env) delegateChunk(epoch entry.Epoch, after entry.Position, records []entry.Record, built func(int64), done func(head.Chunk, error)) (cancel func()) {
	var plainBytes, storedBytes int64
	for _, r := range records {
		plainBytes, storedBytes = plainBytes+int64(r.PlainBytes()), storedBytes+int64(len(r.Bytes()))
	}
	return e.delegate(epoch, after, records[len(records)-1].Position, plainBytes, storedBytes, built, done)
}

// delegate has a follower upload the entries through last, whose object takes about objectBytes, or returns nil.
func (e *env) delegate(epoch entry.Epoch, after, last entry.Position, workBytes, objectBytes int64, built func(int64), done func(head.Chunk, error)) (cancel func()) {
	order := deputy.Order{Cluster: e.peers.Cluster, Epoch: epoch, After: after, Last: last}
	given := monotonic()
	e.rota.Latency = e.replica.BucketLatency()
	name := e.rota.Choose(given, last, workBytes, e.ableDeputies(order))
	if name == "" {
		return nil
	}
	ctx, cancel := context.WithCancel(e.permit.guardData(e.running, epoch))
	startRequest(e, func(c head.Chunk, err error) {
		e.rota.Latency = e.replica.BucketLatency()
		if e.rota.Done(name, given, monotonic(), err != nil) {
			e.logger.Info("a follower was slow or failed to upload a chunk, so it is spared that for a while", "follower", name, "error", err)
		}
		done(c, err)
	}, func(context.Context) (head.Chunk, error) {
		defer cancel()
		(*member)(e).do(func() { built(objectBytes) })
		go (*member)(e).cancelOnSilence(ctx, name, cancel)
		return order.Send(ctx, e.archive, func(ctx context.Context, question []byte) ([]byte, error) {
			return e.transport.Call(ctx, name, append([]byte{askUpload}, question...))
		})
	})
	return cancel
}

// ableDeputies returns the full followers that were only a few chunks behind when the view was made.
// One that feeds a node which is catching up needs its link for that, and the leader's has that node's share to spare.
func (e *env) ableDeputies(o deputy.Order) (names []string) {
	followers := e.view.Load().status.Followers
	for _, f := range followers {
		feeds := slices.ContainsFunc(followers, func(g protocol.FollowerStatus) bool { return g.Via == f.Name && g.CatchingUp })
		if f.Live && !f.Light && !feeds && f.Synced+4*(o.Last.Index-o.After.Index) >= o.After.Index {
			names = append(names, f.Name)
		}
	}
	return names
}

func (m *member) cancelOnSilence(ctx context.Context, name string, cancel func()) {
	for wait.Doze(ctx, viewInterval) == nil {
		if slices.Contains(m.view.Load().status.Silent, name) {
			cancel()
		}
	}
}

// asDeputy is the member as it uploads its leader's chunks. It implements deputy.Follower.
type asDeputy member

// deputyViewAge is the age of a view at which a deputy may have been paused.
const deputyViewAge = 500 * time.Millisecond

func (d *asDeputy) Follows(cluster uint64, epoch entry.Epoch) bool {
	v := d.view.Load()
	s := &v.status
	healthy := s.Ready && !s.Light && !s.Guest && !s.DiskFailed && s.HeadLost == nil && d.history.Warm() && !d.stopping.Load()
	heard := s.Leader != "" && !s.ReadsOnly && !slices.Contains(s.Silent, s.Leader) && monotonic()-v.at < deputyViewAge
	return healthy && heard && s.Head.Cluster == cluster && s.NewestEpoch() == epoch
}

func (d *asDeputy) Records(after, last entry.Position) (records []entry.Record) {
	if (*member)(d).doAndWait(func() error { records = d.replica.Records(after, last); return nil }) != nil {
		return nil
	}
	return records
}

func (d *asDeputy) Build(epoch entry.Epoch, after entry.Position, records []entry.Record) *archive.BuiltChunk {
	return (*env)(d).buildChunk(epoch, after, records)
}
