package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/checkpoint"
	"github.com/cairn-kv/cairn/internal/storage/etcdsnap"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A disk has only a cache of the keys, and may be thrown away once its node has stopped. So before a node stops it makes
// sure that it does not have the last copy. As a rule another node says that it stays and has everything,
// once it has read its values. Until one does, it checks the bucket, and goes on working while that is repaired.

const (
	// askTimeout is how long the other nodes have to say that they stay. Each reads its values first.
	askTimeout = 3 * time.Second
	// repairTimeout is how long a stopping node checks the bucket and waits for a repair. With drainTimeout
	// and leaveTimeout a node leaves the cluster within 40 s.
	repairTimeout = 10 * time.Second
	// lastReadTimeout is how long the last nodes read the bucket before they leave, to find damage that no listing shows
	// while they can still repair it. They read the rest afterwards, so that a supervisor's kill finds the cluster at rest.
	lastReadTimeout = 3 * time.Second
	recheckInterval = 200 * time.Millisecond
)

// leave implements role.
func (m *member) leave(ctx context.Context) error {
	if m.stopping.Store(true); m.Status().Light && !m.inherited.Load() {
		return m.leaveLightly(ctx)
	}
	peer, end := newVouching(ctx, func(ctx context.Context) bool {
		vouched := (*calls)(m).vouchesInPieces(ctx, m.ownPosition())
		if vouched {
			m.logger.Info("a node that stays has read all its values, so this one need not check the bucket")
		}
		return vouched
	})
	defer end()
	doubt := m.awaitOtherCopy(ctx, peer)
	lost := errors.As(doubt, new(*archive.DamageError))
	if !lost && (doubt != nil || m.Status().HeadLost != nil) && m.bucketWasEmptied(ctx) {
		lost, doubt = true, errors.New("objects that this node's last head names are gone from the bucket")
	}
	if lost {
		doubt = m.saveLastCopy(ctx, doubt)
	}
	// It leaves in any case: that flushes its log, and lets the others go on.
	leaving, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	err := m.leaveCluster(leaving)
	if err == nil && doubt != nil && !errors.Is(doubt, archive.ErrPartlyRead) {
		// The bucket may have come back, or have been repaired.
		if again := m.findOtherCopy(leaving, peer); again == nil || !lost && errors.Is(again, archive.ErrPartlyRead) {
			doubt = again
		}
	}
	if err == nil && errors.Is(doubt, archive.ErrPartlyRead) {
		if doubt = peer.or(ctx, m.readWholeBucket); archive.IsDamage(doubt) {
			doubt = m.saveLastCopy(ctx, doubt)
		}
	}
	if doubt != nil {
		doubt = fmt.Errorf("this node may have had the last copy of some data, so keep its disk: %w", doubt)
	}
	return errors.Join(err, doubt)
}

// awaitOtherCopy returns nil once the bucket, or a node that stays, has all of the present state.
func (m *member) awaitOtherCopy(running context.Context, peer vouching) (doubt error) {
	// A halted node never leaves cleanly, and says why.
	if m.Status().HeadLost != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(running, repairTimeout)
	defer cancel()
	for {
		err := m.findOtherCopy(ctx, peer)
		if ctx.Err() != nil && err != nil && doubt != nil {
			return doubt // which says more than that time ran out
		}
		checked := err == nil || errors.Is(err, archive.ErrPartlyRead)
		if !checked && doubt == nil {
			m.logger.Warn("not stopping yet, since this node may have the last copy of some data", "error", err)
		}
		doubt = err
		// Even if another node stays, this one may have what a repair needs.
		repairing := m.bucketLacks() != nil || m.Status().Leading && m.archive.RewritesDue()
		if checked && !repairing || m.Status().HeadLost != nil || wait.Sleep(ctx, recheckInterval) != nil {
			return doubt
		}
	}
}

// findOtherCopy is one attempt of awaitOtherCopy.
func (m *member) findOtherCopy(ctx context.Context, peer vouching) error {
	if err := m.archive.SpillDamage(); err != nil { // the bucket may be unable to get past it without this node
		return err
	}
	if m.history.Current() == nil && !m.diskMayHaveData() {
		return m.bucketLacks()
	}
	switch m.askWhoStays(ctx) {
	case holdsAll:
		return nil
	case holdsKeys:
		// The cluster goes on, so this machine may be about to be replaced. Only a read of every value shows that it can be.
		return peer.or(ctx, func(ctx context.Context) error { return m.archive.CheckNow(ctx, repairTimeout-askTimeout) })
	}
	err := m.archive.CheckNow(ctx, lastReadTimeout)
	// A node that has just started may not have heard the others at first.
	if errors.Is(err, archive.ErrPartlyRead) && m.askWhoStays(ctx) == holdsAll {
		return nil
	}
	return err
}

// askWhoStays returns the most that another node holds of ownPosition's state.
func (m *member) askWhoStays(ctx context.Context) holding {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return (*calls)(m).bestHolding(ctx, m.ownPosition())
}

// ownPosition is that of this node's state or, before its restore, of the bucket's.
func (m *member) ownPosition() entry.Position {
	if state := m.history.Current(); state != nil {
		return state.Position()
	}
	return m.Status().Head.Tip
}

// diskMayHaveData is for a node that has yet to restore. An earlier process may have left it a last copy of keys or values.
func (p *deps) diskMayHaveData() bool {
	var found int
	disk := wait.Disk{Timeout: cacheTimeout}
	return !disk.Try(func() {
		for _, folder := range []string{"values", checkpoint.Dir} {
			files, _ := os.ReadDir(filepath.Join(p.DataDir, folder))
			found += len(files)
		}
	}) || found > 0
}

// readWholeBucket is checkWholeBucket for a node that is stopping.
func (p *deps) readWholeBucket(ctx context.Context) error {
	p.logger.Warn("not stopping yet, since this node may have the last copy of some data; reading the bucket to be sure of it")
	return p.checkWholeBucket(ctx)
}

// checkWholeBucket returns nil once it has read all that holds the present state. That takes as long as it takes:
// a read that stops moving fails by itself.
func (p *deps) checkWholeBucket(ctx context.Context) error {
	for {
		// An object is gone only if a leader has put a newer snapshot in its place.
		if err := p.archive.CheckNow(archive.WithFewStalls(ctx), math.MaxInt64); !errors.Is(err, archive.ErrGone) {
			return err
		}
	}
}

// bucketWasEmptied is for when the head cannot be read, and the data may have gone with it.
func (m *member) bucketWasEmptied(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, lastReadTimeout)
	defer cancel()
	return m.archive.Misses(ctx, m.Status().Head)
}

// saveLastCopy writes all that this node has to the data directory, and adds to doubt where it is. A leader then
// stays for as long as its snapshot gets further, since a large one takes longer than repairTimeout.
func (m *member) saveLastCopy(ctx context.Context, doubt error) error {
	// The leader may have confirmed entries that this node has yet to show.
	var epoch entry.Epoch
	var mixed bool
	state, unshown := m.wholeLog(func() bool {
		epoch, mixed = m.replica.Reach().Epoch, m.roster.hasEarlierRelease(m.head.Load())
		return true
	})
	if state == nil {
		return doubt
	}
	// The number ranks the file as a takeover would the log: a deposed leader may have more revisions than its successor has confirmed.
	number := fmt.Sprintf("%d%016d", epoch, state.Revision())
	if mixed { // it must compare with the numbers of that release
		number = fmt.Sprint(m.history.Current().Revision())
	}
	path, err := m.writeLastCopy(ctx, number, state, unshown)
	if err != nil {
		doubt = fmt.Errorf("%w. It could not save its keys to the disk: %w", doubt, err)
	} else {
		m.logger.Error("the bucket has not been repaired, so this node has saved its keys and values", "file", path)
		doubt = fmt.Errorf("%w. It has saved its keys and values in %s. If the cluster does not start again, give `cairn import` the file with the highest number of any node's", doubt, path)
	}
	for m.bucketLacks() != nil && m.archive.SnapshotAdvanced(repairTimeout) && wait.Sleep(ctx, recheckInterval) == nil {
	}
	return doubt
}

// writeLastCopy saves a state as one of etcd's snapshot files.
func (m *member) writeLastCopy(ctx context.Context, number string, state *store.State, unshown []entry.Record) (path string, err error) {
	shown := m.history.Current()
	defer m.history.Pin(shown)(shown.Keys())
	path = filepath.Join(m.DataDir, "last-copy-"+number+".db")
	file, err := os.OpenFile(filepath.Join(m.DataDir, "last-copy.part"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return "", err
	}
	defer os.Remove(file.Name())
	out, err := m.keys.Writer(file)
	if err != nil {
		return "", errors.Join(err, file.Close())
	}
	// The file is for `cairn import`, which jumps by itself, so a bucket in trouble is not asked for revisions.
	err = etcdsnap.Write(ctx, state, func() int64 { return state.Revision() + entry.JumpMin }, etcdapi.LoaderWith(unshown, m.history.Loader(ctx)), func(piece []byte, _ int64) error {
		_, err := out.Write(piece)
		return err
	})
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", err
	}
	return path, errors.Join(os.Rename(file.Name(), path), wal.OS.SyncDir(m.DataDir))
}

// scratchTimeout is how long the disk may take over one piece of a snapshot for a client.
const scratchTimeout = 20 * time.Second

// scratch returns where such a snapshot waits to be sent.
func (p *deps) scratch() *etcdsnap.Scratch {
	s := &etcdsnap.Scratch{Dir: p.DataDir, Key: p.keys.NewKey(), SpareBytes: p.diskSpareBytes, Disk: wait.Disk{Timeout: scratchTimeout}}
	if p.DataDir == "" {
		s.Dir, s.SpareBytes = os.TempDir(), func() (int64, error) { return wal.OS.FreeBytes(os.TempDir()) }
	}
	return s
}

// leaveCluster takes this node out of the voters, and then out of the bucket's identity.
func (m *member) leaveCluster(ctx context.Context) error {
	err := m.leaveVoters(ctx)
	if err == nil {
		m.leaveIdentity(ctx)
	}
	return err
}
