package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/localsnap"
)

// A node that starts needs the head, a state, and the other nodes' trust, all of which come from the
// bucket. So when a cluster with an outage lease loses the bucket, each node puts those three in a local
// snapshot. If it restarts before the bucket is back, it starts from that. The others cannot read a new
// key from the bucket, so it also keeps the key of the process before it.

// localSnapshotInterval is how often a node checks whether to write or delete its local snapshot.
const localSnapshotInterval = 250 * time.Millisecond

// findHead returns the head from which to start. If that is the local snapshot's, because the bucket does
// not answer, it returns the snapshot too.
func (d *deps) findHead(ctx context.Context, marks []head.Mark, lock head.Lock) (head.Version, *localsnap.Snapshot, error) {
	if saved := d.readLocalSnapshot(marks); saved != nil {
		brief, cancel := context.WithTimeout(ctx, d.Protocol.BucketTimeout)
		defer cancel()
		v, err := d.findOrCreateCluster(brief, marks, lock)
		if err == nil || isPermanent(err) || ctx.Err() != nil {
			return v, nil, err
		}
		d.Logger.Warn("the bucket does not answer; starting from the local snapshot. This node cannot vote until the bucket is back", "error", err)
		return saved.Head, saved, nil
	}
	v, err := d.findOrCreateCluster(ctx, marks, lock)
	return v, nil, err
}

// readLocalSnapshot returns nil unless there is a snapshot of the newest head that the disk knows of.
func (d *deps) readLocalSnapshot(marks []head.Mark) *localsnap.Snapshot {
	saved, err := localsnap.Read(d.DataDir)
	if err != nil {
		d.Logger.Warn("the local snapshot cannot be read, so this node needs the bucket to start", "error", err)
	}
	for _, mark := range marks {
		if saved == nil || mark.Check(&saved.Head.Head) != nil {
			return nil
		}
	}
	return saved
}

// keepLocalSnapshot starts a task that writes a local snapshot in each outage, and deletes it when a new
// head arrives. It must be called before the first step.
func (m *member) keepLocalSnapshot(ctx context.Context) {
	var counter uint64 // of the head in the snapshot, or 0
	if m.saved != nil {
		counter = m.saved.Head.Counter
	} else {
		localsnap.Remove(m.DataDir)
	}
	removeIfStale := func() {
		if counter != 0 && counter != m.head.Load().Counter {
			localsnap.Remove(m.DataDir)
			counter = 0
		}
	}
	update := func() {
		removeIfStale()
		if counter == 0 && m.head.Load().OutageLease > 0 {
			counter = m.writeLocalSnapshot(ctx)
		}
	}
	m.tasks.Go(func() {
		every(ctx, localSnapshotInterval, update)
		removeIfStale() // a node that was waiting to leave exits as soon as the bucket is back
	})
}

// writeLocalSnapshot returns the counter of the head whose snapshot it wrote or failed to write. It returns
// 0 if there is no outage, or this node lacks the state at the tip.
func (m *member) writeLocalSnapshot(ctx context.Context) uint64 {
	s := &localsnap.Snapshot{PeerKey: m.peers.Credentials.PrivateKey()}
	var build func() *store.State
	err := m.doAndWait(func() error {
		if v, outage := m.replica.Outage(); outage {
			s.Head, s.Peers = v, slices.Collect(maps.Values(m.roster.newest))
			build = m.flushedState.Take(v.Tip.Index)
		}
		return nil
	})
	if err != nil || build == nil {
		return 0
	}
	began := time.Now()
	s.State = build()
	if err := localsnap.Write(ctx, m.DataDir, s); err != nil {
		m.Logger.Warn("cannot write a local snapshot; if this node restarts, it will wait for the bucket", "error", err)
	} else {
		m.Logger.Info("the head has stopped changing; wrote a local snapshot, so that this node can restart without the bucket", "took", time.Since(began).Round(time.Millisecond))
	}
	return s.Head.Counter
}

// awaitRecord reads the record of a process that was trusted for its predecessor's key, once the process has
// been able to publish one. It gives up if yet another process takes that node's place.
func (m *member) awaitRecord(ctx context.Context, process head.Member) {
	for done := false; !done && wait.Sleep(ctx, m.Protocol.BucketTimeout) == nil; {
		record, readErr := m.archive.ReadNode(ctx, m.peers.Cluster, process.Name)
		err := m.doAndWait(func() error {
			if readErr == nil {
				m.roster.addRecord(record)
			}
			done = record.Member == process || m.roster.others[process.Name].Member != process
			return nil
		})
		if err != nil {
			return
		}
	}
}
