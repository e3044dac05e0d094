// Package bootstrap makes a cluster in an empty bucket: from nothing, from another cluster's past, or from etcd's data.
package bootstrap

import (
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
	"github.com/cairn-kv/cairn/internal/storage/archive/spool"
)

// ErrClusterExists says that a bucket already holds a cluster.
var ErrClusterExists = errors.New("the bucket already holds a cluster")

// CheckNoCluster returns ErrClusterExists unless Found may be called: the bucket holds no
// cluster, with or without its head, but at most what an interrupted Found left.
func CheckNoCluster(ctx context.Context, a *archive.Archive) error {
	existing, err := a.CheckedHead(ctx)
	switch {
	case errors.Is(err, archive.ErrUnfinished):
		return a.CheckLeftovers(ctx)
	case head.IsLoss(err):
		return fmt.Errorf("%w, though %w", ErrClusterExists, err)
	case err == nil && existing.Counter != 0:
		return ErrClusterExists
	}
	return err
}

// CheckDestination is CheckNoCluster for Fork and Import. It passes a cluster whose maker
// was interrupted between its head and its identity, and returns that head.
func CheckDestination(ctx context.Context, a *archive.Archive) (*head.Head, error) {
	refusal := CheckNoCluster(ctx, a)
	if !errors.Is(refusal, ErrClusterExists) || a.Options().URL == "" {
		return nil, refusal
	}
	if v, err := a.CheckedHead(ctx); err == nil && v.Counter == 1 && v.Floor.Index > 0 {
		if id, err := identity.Read(ctx, a, v.Cluster); err == nil && id == 0 {
			return &v.Head, nil
		}
	}
	return nil, refusal
}

// finish completes a cluster that CheckDestination has passed, if it was made from that very state.
func finish(ctx context.Context, a *archive.Archive, earlier *head.Head, state *store.State) error {
	if earlier.Floor != state.Position() || earlier.Tip.Revision < entry.JumpMin { // a copy of a running etcd has not jumped
		return fmt.Errorf("%w: an interrupted run made cluster %x from other data, as of revision %d", ErrClusterExists, earlier.Cluster, earlier.Floor.Revision)
	}
	dropLeftovers(ctx, a, earlier.Cluster, earlier.Cluster)
	_, err := identity.Ensure(ctx, a, earlier.Cluster)
	return err
}

// Fork makes a new cluster, with that id, in the empty archive to, from a's state
// at a moment. It returns the state that it forked, and the new head.
//
// The new cluster's revision is beyond any that the old one or an earlier fork has used, and
// all before it is compacted, so a client that strays across is told to start
// afresh. Of a, it changes only the ledger. It writes the head after the data, so if it is interrupted
// the cluster is whole or does not exist, and it can be run again.
func Fork(ctx context.Context, a *archive.Archive, to *archive.Archive, at archive.RestorePoint, cluster uint64) (*store.State, head.Head, error) {
	if _, err := a.ExistingHead(ctx); err != nil {
		return nil, head.Head{}, fmt.Errorf("source: %w", err)
	}
	earlier, err := CheckDestination(ctx, to)
	if err != nil {
		return nil, head.Head{}, fmt.Errorf("destination: %w", err)
	}
	state, source, err := a.ConfirmedAt(ctx, at)
	if err != nil {
		return nil, head.Head{}, err
	}
	if state.Source().Importing() {
		return nil, head.Head{}, errImporting
	}
	if earlier != nil {
		return state, *earlier, finish(ctx, to, earlier, state)
	}
	values, err := spool.Values(ctx, a, source.Manifest, archive.AllKeys(state))
	if err != nil {
		return nil, head.Head{}, err
	}
	defer values.Close()
	h := head.Head{Cluster: cluster, Lease: source.Lease, Replicas: source.Replicas, Quorum: source.Quorum}
	h.Keep = head.Keep{Periods: source.Keep.Periods, Decided: source.Keep.Decided} // no node of the new cluster has asked for them yet
	h, err = found(ctx, to, h, state, values.Load, func() (entry.Body, error) { return revisions.JumpForFork(ctx, a, to, source.Tip.Revision) })
	return state, h, err
}

// Import is Found for a state that was kept elsewhere. Its source has gone on since, if only
// to end key leases, and watchers have seen those revisions. So it jumps, as a fork does.
func Import(ctx context.Context, a *archive.Archive, h head.Head, state *store.State) (head.Head, error) {
	if earlier, err := CheckDestination(ctx, a); err == nil && earlier != nil {
		return *earlier, finish(ctx, a, earlier, state)
	}
	return found(ctx, a, h, state, alreadyLoaded, func() (entry.Body, error) { return revisions.JumpPast(ctx, a, state.Revision()) })
}

// Found makes a cluster in an empty archive: its history is state, followed by
// one entry with that body. Of h it takes Cluster, Lease, Replicas, Quorum and Keep.
// The head that it writes is released and has no voters, so any node may take it
// at once. The state must have its large values loaded, as a Seed's has.
func Found(ctx context.Context, a *archive.Archive, h head.Head, state *store.State, body entry.Body) (head.Head, error) {
	return found(ctx, a, h, state, alreadyLoaded, func() (entry.Body, error) { return body, nil })
}

func alreadyLoaded(context.Context, []*entry.KeyValue, []byte) error { return nil }

// found asks for the last entry only after the long upload, so that attempts which fail there use up no revisions.
func found(ctx context.Context, a *archive.Archive, h head.Head, state *store.State, load archive.Loader, last func() (entry.Body, error)) (head.Head, error) {
	h, err := putBase(ctx, a, h, state, load)
	if err != nil {
		return head.Head{}, err
	}
	body, err := last()
	if err != nil {
		return head.Head{}, err
	}
	if err := a.Extend(ctx, &h, []entry.Record{archive.FinalRecord(&h, state, body)}); err != nil {
		return head.Head{}, err
	}
	return h, putFirstHead(ctx, a, h)
}

// putBase uploads the state at which a new cluster's history starts, and returns a first head that names it.
func putBase(ctx context.Context, a *archive.Archive, h head.Head, state *store.State, load archive.Loader) (head.Head, error) {
	at, now := state.Position(), a.Options().Now().UnixMilli()
	h = head.Head{
		Cluster: h.Cluster, Lease: h.Lease, Replicas: h.Replicas, Quorum: h.Quorum, Keep: h.Keep,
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
