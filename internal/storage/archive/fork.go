package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// forkJump is how far a fork's revisions start beyond its source's: ten years of
// 30,000 writes a second, and yet far below what a JSON number can hold.
const forkJump = 10_000_000_000_000

// ErrClusterExists says that a bucket already holds a cluster.
var ErrClusterExists = errors.New("the bucket already holds a cluster")

// CheckNoCluster returns ErrClusterExists if the bucket holds a cluster, even one that has
// lost its head. The objects of an interrupted Bootstrap or Fork do not count as a cluster.
func (a *Archive) CheckNoCluster(ctx context.Context) error {
	existing, err := a.CheckedHead(ctx)
	switch {
	case errors.Is(err, errBootstrapUnfinished):
		return nil
	case head.IsLoss(err):
		return fmt.Errorf("%w, though %w", ErrClusterExists, err)
	case err == nil && existing.Counter != 0:
		return ErrClusterExists
	}
	return err
}

// Fork creates a cluster with the given id in the empty archive to, from a's state at a
// restore point. It returns that state and the new head.
//
// The new cluster's revision is far beyond any that the old one has used, and all earlier
// history is compacted. A client that moves from the old cluster to the new therefore gets a
// compaction error, and lists again. Fork only reads from a. It writes the new head last, so
// an interrupted Fork leaves no cluster, and can be run again.
func (a *Archive) Fork(ctx context.Context, to *Archive, at RestorePoint, cluster uint64) (*store.State, head.Head, error) {
	if _, err := a.ExistingHead(ctx); err != nil {
		return nil, head.Head{}, fmt.Errorf("source: %w", err)
	}
	if err := to.CheckNoCluster(ctx); err != nil {
		return nil, head.Head{}, fmt.Errorf("destination: %w", err)
	}
	state, source, err := a.RestoreAt(ctx, at)
	if err != nil {
		return nil, head.Head{}, err
	}
	values, err := a.spoolValues(ctx, source.Manifest, allKeys(state))
	if err != nil {
		return nil, head.Head{}, err
	}
	defer values.file.Close()
	h := head.Head{Cluster: cluster, Lease: source.Lease, Settings: source.Settings}
	h, err = to.bootstrap(ctx, h, state, values.load, entry.Body{JumpTo: source.Tip.Revision + forkJump})
	return state, h, err
}

// Bootstrap creates a cluster in an empty archive. Its history is state, followed by one entry
// with the given body. Only Cluster, Lease and Settings are taken from h. The new head
// is released and has no voters, so any node may become the leader at once. The state's large
// values must be loaded, as they are in a state made from a store.Seed.
func (a *Archive) Bootstrap(ctx context.Context, h head.Head, state *store.State, body entry.Body) (head.Head, error) {
	return a.bootstrap(ctx, h, state, func(context.Context, []*entry.KeyValue, []byte) error { return nil }, body)
}

func (a *Archive) bootstrap(ctx context.Context, h head.Head, state *store.State, load Loader, body entry.Body) (head.Head, error) {
	at := state.Position()
	now := a.opts.Now().UnixMilli()
	h = head.Head{
		Cluster: h.Cluster, Lease: h.Lease, Settings: h.Settings,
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

	if err := a.extend(ctx, &h, []entry.Record{finalRecord(&h, state, body)}); err != nil {
		return head.Head{}, err
	}
	return h, a.putFirstHead(ctx, h)
}

// PutSnapshot writes a whole snapshot without pausing. The caller adds it to a head that has
// h's cluster and epoch.
func (a *Archive) PutSnapshot(ctx context.Context, h head.Head, state *store.State, load Loader) (head.Snapshot, error) {
	w := a.newSnapshotWriter(state, load, h.Cluster, h.Epoch, 0)
	progress := a.newProgress("writing a snapshot", int(w.Weight)/a.opts.PartBytes+1)
	for done := false; !done; progress.reach(w.Parts) {
		var err error
		done, err = w.write(ctx, 0)
		if err != nil {
			return head.Snapshot{}, err
		}
	}
	return w.Snapshot, nil
}

// finalRecord returns the entry that ends a bootstrap or a recovery. It follows state, and is
// the only entry of h's epoch.
func finalRecord(h *head.Head, state *store.State, body entry.Body) entry.Record {
	stamp := entry.Stamp{Wall: h.Written, Clock: state.Stamp().Clock}
	_, record := state.Apply(entry.Next(state.Position(), h.Epoch, stamp, body))
	return record
}

// extend uploads the records that follow h's tip as chunks, and adds those to h.
func (a *Archive) extend(ctx context.Context, h *head.Head, records []entry.Record) error {
	for len(records) > 0 {
		n := 0
		for bytes := 0; n < len(records) && bytes < a.opts.PartBytes; n++ {
			bytes += records[n].Weight() + int(records[n].ReplacedBytes())
		}
		var c head.Chunk
		if err := a.retry(ctx, func() (err error) {
			c, err = a.PutChunk(ctx, h.Cluster, h.Epoch, h.Tip, records[:n])
			return err
		}); err != nil {
			return err
		}
		h.Manifest = h.Extend([]head.Chunk{c})
		records = records[n:]
	}
	return nil
}

func (a *Archive) putFirstHead(ctx context.Context, h head.Head) error {
	err := a.putHeadWithRetries(ctx, h, "")
	if !errors.Is(err, bucket.ErrConditionFailed) {
		return err
	}
	// The condition also fails if an earlier attempt succeeded and its reply was lost.
	found, err := a.CurrentHead(ctx)
	if err == nil && found.Cluster != h.Cluster {
		return ErrClusterExists
	}
	return err
}
