package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// ErrClusterExists says that a bucket already holds a cluster.
var ErrClusterExists = errors.New("the bucket already holds a cluster")

// CheckNoCluster returns ErrOccupied unless Found may be called: the bucket holds no
// cluster, with or without its head, but at most what an interrupted Found left.
func (a *Archive) CheckNoCluster(ctx context.Context) error {
	existing, err := a.CheckedHead(ctx)
	switch {
	case errors.Is(err, ErrUnfinished):
		return nil
	case head.IsLoss(err):
		return fmt.Errorf("%w, though %w", ErrClusterExists, err)
	case err == nil && existing.Counter != 0:
		return ErrClusterExists
	}
	return err
}

// CheckSource fails unless the bucket has its cluster's newest head, and that follows from the one that was read.
// One that was put back lacks confirmed writes, and a deposed leader may have added unconfirmed ones to it.
func (a *Archive) CheckSource(ctx context.Context, read head.Mark) error {
	v, err := a.CheckedHead(withRestoreRetries(ctx))
	if err == nil {
		err = read.Check(&v.Head)
	}
	return explainHead(v, err)
}

// ConfirmedAt is RestoreAt for those who act on the state. It fails if a head that was put back could have made that wrong.
func (a *Archive) ConfirmedAt(ctx context.Context, at RestorePoint) (*store.State, head.Version, error) {
	state, source, err := a.RestoreAt(ctx, at)
	// A confirmed revision is the same under every head, so one that is asked for by number needs no newer.
	if err == nil && (at.Revision == 0 || !source.Confirms(state.Position().Index)) {
		if err := a.CheckSource(ctx, source.Mark()); err != nil {
			return nil, source, fmt.Errorf("source: %w", err)
		}
	}
	return state, source, err
}

// Fork makes a new cluster, with that id, in the empty archive to, from a's state
// at a moment. It returns the state that it forked, and the new head.
//
// The new cluster's revision is beyond any that the old one or an earlier fork has used, and
// all before it is compacted, so a client that strays across is told to start
// afresh. Of a, it changes only the ledger. It writes the head last, so if it is interrupted no
// cluster exists yet, and it can be run again.
func (a *Archive) Fork(ctx context.Context, to *Archive, at RestorePoint, cluster uint64) (*store.State, head.Head, error) {
	if _, err := a.ExistingHead(ctx); err != nil {
		return nil, head.Head{}, fmt.Errorf("source: %w", err)
	}
	if err := to.CheckNoCluster(ctx); err != nil {
		return nil, head.Head{}, fmt.Errorf("destination: %w", err)
	}
	state, source, err := a.ConfirmedAt(ctx, at)
	if err != nil {
		return nil, head.Head{}, err
	}
	if state.Source().Importing() {
		return nil, head.Head{}, errImporting
	}
	values, err := a.SpoolValues(ctx, source.Manifest, allKeys(state))
	if err != nil {
		return nil, head.Head{}, err
	}
	defer values.Close()
	h := head.Head{Cluster: cluster, Lease: source.Lease, Replicas: source.Replicas, Quorum: source.Quorum}
	h, err = to.bootstrap(ctx, h, state, values.Load, func() (entry.Body, error) { return a.jumpForFork(ctx, to, source.Tip.Revision) })
	return state, h, err
}

// Import is Found for a state that was kept elsewhere. Its source has gone on since, if only
// to end key leases, and watchers have seen those revisions. So it jumps, as a fork does.
func (a *Archive) Import(ctx context.Context, h head.Head, state *store.State) (head.Head, error) {
	return a.bootstrap(ctx, h, state, alreadyLoaded, func() (entry.Body, error) { return a.jumpPast(ctx, state.Revision()) })
}

// Bootstrap makes a cluster in an empty archive: its history is state, followed by
// one entry with that body. Of h it takes Cluster, Lease, Replicas and Quorum.
// The head that it writes is released and has no voters, so any node may take it
// at once. The state must have its large values loaded, as a Seed's has.
func (a *Archive) Bootstrap(ctx context.Context, h head.Head, state *store.State, body entry.Body) (head.Head, error) {
	return a.bootstrap(ctx, h, state, alreadyLoaded, func() (entry.Body, error) { return body, nil })
}

func alreadyLoaded(context.Context, []*entry.KeyValue, []byte) error { return nil }

// bootstrap asks for the last entry only after the long upload, so that attempts which fail there use up no revisions.
func (a *Archive) bootstrap(ctx context.Context, h head.Head, state *store.State, load Loader, last func() (entry.Body, error)) (head.Head, error) {
	h, err := a.putBase(ctx, h, state, load)
	if err != nil {
		return head.Head{}, err
	}
	body, err := last()
	if err != nil {
		return head.Head{}, err
	}
	if err := a.extend(ctx, &h, []entry.Record{finalRecord(&h, state, body)}); err != nil {
		return head.Head{}, err
	}
	return h, a.putFirstHead(ctx, h)
}

// putBase uploads the state at which a new cluster's history starts, and returns a first head that names it.
func (a *Archive) putBase(ctx context.Context, h head.Head, state *store.State, load Loader) (head.Head, error) {
	at, now := state.Position(), a.opts.Now().UnixMilli()
	h = head.Head{
		Cluster: h.Cluster, Lease: h.Lease, Replicas: h.Replicas, Quorum: h.Quorum,
		Counter: 1, Epoch: at.Epoch + 1, Released: true, Written: now,
		Manifest: head.Manifest{Tip: at},
	}
	if at.Index > 0 {
		snapshot, err := a.PutSnapshot(ctx, h, state, load)
		if err != nil {
			return head.Head{}, err
		}
		h.Floor, h.Snapshots = at, []head.Snapshot{snapshot}
	}
	return h, nil
}

// PutSnapshot writes all of a snapshot at once, for a head of h's cluster and epoch to name.
func (a *Archive) PutSnapshot(ctx context.Context, h head.Head, state *store.State, load Loader) (head.Snapshot, error) {
	w := a.newSnapshotWriter(state, load, h.Cluster, h.Epoch, 0)
	progress := a.newProgress("writing a snapshot", int(w.Weight)/a.opts.PartBytes+1)
	for done := false; !done; progress.reach(w.Parts) {
		var err error
		if done, err = w.write(ctx, 0); err != nil {
			return head.Snapshot{}, err
		}
	}
	return w.Snapshot, nil
}

// finalRecord returns the entry after state, and the only one of h's epoch.
func finalRecord(h *head.Head, state *store.State, body entry.Body) entry.Record {
	stamp := entry.Stamp{Wall: h.Written, Clock: state.Stamp().Clock}
	_, record := state.Apply(entry.Next(state.Position(), h.Epoch, stamp, body))
	return record
}

// extend uploads the records that follow h's tip, and names them in h.
func (a *Archive) extend(ctx context.Context, h *head.Head, records []entry.Record) error {
	for len(records) > 0 {
		n := 0
		for bytes := 0; n < len(records) && bytes < a.opts.PartBytes; n++ {
			bytes += len(records[n].Bytes()) + int(records[n].ReplacedBytes())
		}
		var c head.Chunk
		if err := a.retry(ctx, func() (err error) {
			c, err = a.PutChunk(ctx, h.Cluster, h.Epoch, h.Tip, records[:n])
			return err
		}); err != nil {
			return err
		}
		h.Manifest, records = h.Extend([]head.Chunk{c}), records[n:]
	}
	return nil
}

func (a *Archive) putHeadWithRetries(ctx context.Context, h head.Head, over string) error {
	return a.retry(ctx, func() error {
		_, err := a.PutHead(ctx, h, over)
		return err
	})
}
