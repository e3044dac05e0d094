package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// The protocol drops whatever a log holds that the bucket's history has passed by. On the
// cluster's own bucket that was never confirmed, or was given up by a recovery. But a copy of
// the bucket can look just the same, and then it may be all there is of confirmed writes. So a
// node first sets such entries aside, as a data directory inside its own. One that runs does so for its log, and
// starts over to do so for its backlog. If it later meets a bucket that lacks them, it saves them there for a recovery.

// What is set aside is deleted only by the operator, unless the bucket is at once shown to hold it.
const (
	asideDir        = "set-aside"
	unfinishedAside = "tmp"
)

// guardLog sets aside the log's unflushed entries, and the backlog, unless the bucket's history has them or goes on
// under the same leader. seen is the newest head that the disk knows of.
func (p *deps) guardLog(ctx context.Context, log *wal.Log, start protocol.Start, seen head.Mark) error {
	base, entries := start.Base, start.Entries
	for i, e := range start.Entries {
		if e.Position == seen.Tip {
			base, entries = e.Position, start.Entries[i+1:]
		}
	}
	last := start.Last()
	backlogAtRisk, err := p.displacesBacklog(ctx, &start.Head.Head, seen)
	switch {
	case err != nil:
		return err
	case backlogAtRisk:
		last = slices.MaxFunc([]entry.Position{last, p.archive.Spilled().Tip}, entry.Position.Compare)
	case len(entries) == 0 || last.Epoch == seen.Tip.Epoch && last.Index <= seen.Tip.Index:
		return nil
	case seen.SameLeader(&start.Head.Head) && last.Epoch >= seen.Epoch: // keepDropped is given them if they ever give way
		return nil
	default:
		if kinship, err := p.kinship(ctx, start.Head.Manifest, last); err != nil || kinship == archive.OnHistory {
			return err
		}
	}

	if seen.Cluster != start.Head.Cluster || seen.Tip.Epoch > last.Epoch { // such a head may be the copy's own
		seen = start.Mark(start.Head.Cluster)
	}
	d := protocol.Dropped{Seen: seen, Base: base, Entries: entries}
	dir, err := p.setLogAside(log, d, last)
	if err == nil && backlogAtRisk {
		err = p.spill.MoveTo(dir)
	}
	switch {
	case err == nil && backlogAtRisk:
		p.logger.Warn("set aside the backlog, whose confirmed writes the bucket is not shown to hold; check --bucket, and if that is right, delete it to make room for the next outage", "dir", dir, "last", last)
	case err == nil && start.Head.Recovered > last.Epoch:
		p.logger.Warn("set aside the log's last entries, which may be confirmed writes that a recovery gave up", "dir", dir, "last", last)
	case err != nil && (backlogAtRisk || start.Head.Recovered > last.Epoch):
		return fmt.Errorf("the bucket may lack this node's last writes, and they cannot be set aside: %w. Check --bucket, and make room on the disk", err)
	default:
		return p.finishSettingAside(ctx, d, dir, err)
	}
	return nil
}

// keepDropped is guardLog for the log's writer, which must not wait for the bucket. So the proof comes afterwards.
func (m *member) keepDropped(d protocol.Dropped) {
	dir, failure := "", errors.New("the disk is nearly full")
	if spare, err := m.diskSpareBytes(); err != nil || spare > diskReserveBytes {
		dir, failure = m.setLogAside(m.log, d, d.Last())
	}
	m.tasks.Go(func() {
		kinship, _ := m.archive.Kinship(m.running, m.archive.Spilled(), d.Last())
		if kinship != archive.OnHistory {
			kinship, _ = m.kinship(m.running, m.head.Load().Manifest, d.Last())
		}
		var err error
		if kinship != archive.OnHistory {
			err = m.finishSettingAside(m.running, d, dir, failure)
		} else if failure == nil {
			err = os.RemoveAll(dir)
		}
		if err != nil {
			m.logger.Error("cannot finish setting aside the log's last entries", "last", d.Last(), "error", err)
		}
	})
}

// setLogAside makes the directory for a history that ends at last.
func (p *deps) setLogAside(log *wal.Log, d protocol.Dropped, last entry.Position) (dir string, _ error) {
	return setAside(filepath.Join(p.DataDir, asideDir), fmt.Sprintf("%016x", uint64(last.Checksum)), func(dir string) error {
		if err := log.Copy(dir, d.Base, d.Entries); err != nil {
			return err
		}
		return writeMark(dir, d.Seen)
	})
}

// finishSettingAside tells of dir, or after a failure uses the bucket. Any takeover may leave such entries, and a full disk must not keep a node from following.
func (p *deps) finishSettingAside(ctx context.Context, d protocol.Dropped, dir string, failure error) error {
	if failure == nil {
		p.logger.Info("set aside the log's last entries, which the bucket lacks; they matter only if --bucket leads to a copy", "dir", dir, "last", d.Last())
		return nil
	}
	p.logger.Warn("cannot set aside the log's last entries, which the bucket lacks, so they go under logs/ there; they matter only if --bucket leads to a copy", "error", failure)
	saved := head.SavedLog{Node: p.Name, Seen: d.Seen, Base: d.Base, Last: d.Last()}
	return p.persist(ctx, func() error { return p.archive.SaveLog(ctx, saved, d.Entries) })
}

// displacesBacklog reports whether the node would give up spilled entries that h's history is not shown to hold. They are
// committed, so a history that has others in their place is of another bucket, unless a recovery gave them up.
func (p *deps) displacesBacklog(ctx context.Context, h *head.Head, seen head.Mark) (bool, error) {
	spilled := p.archive.Spilled()
	if len(spilled.Chunks) == 0 || spilled.Floor == h.Tip && spilled.Chunks[0].Cluster == h.Cluster {
		return false, nil
	}
	longer, end := h.Manifest, spilled.Tip
	if end.Index > h.Tip.Index {
		longer, end = spilled, h.Tip
	} else if seen.SameLeader(h) || end.Index <= seen.Tip.Index {
		return false, nil
	}
	kinship, err := p.kinship(ctx, longer, end)
	if err == nil && kinship == archive.OffHistory && h.Recovered <= spilled.Tip.Epoch {
		err = fmt.Errorf("%w: its backlog has confirmed writes through revision %d, in whose place the bucket has others, and nothing has been changed. "+
			"Check --bucket: either it names a copy, or this node last ran on one. See docs/operate/recovery.md", archive.ErrWrongBucket, spilled.Tip.Revision)
	}
	return kinship != archive.OnHistory, err
}

func (p *deps) kinship(ctx context.Context, m head.Manifest, at entry.Position) (kinship archive.Kinship, err error) {
	err = p.persist(ctx, func() (err error) {
		kinship, err = p.archive.Kinship(ctx, m, at)
		return err
	})
	return kinship, err
}

// setAside has fill make a directory in parent, unless one with that id is there, and returns its path.
func setAside(parent, id string, fill func(dir string) error) (string, error) {
	unfinished := filepath.Join(parent, unfinishedAside)
	if err := os.RemoveAll(unfinished); err != nil {
		return "", err
	}
	older, _ := wal.OS.List(parent) // there may be no parent yet
	if i := slices.IndexFunc(older, func(name string) bool { return strings.HasSuffix(name, id) }); i >= 0 {
		return filepath.Join(parent, older[i]), nil
	}
	if err := fill(unfinished); err != nil {
		return "", errors.Join(err, os.RemoveAll(unfinished))
	}
	dir := filepath.Join(parent, time.Now().UTC().Format("20060102T150405Z.")+id)
	if err := os.Rename(unfinished, dir); err != nil {
		return "", err
	}
	return dir, wal.OS.SyncDir(parent)
}
