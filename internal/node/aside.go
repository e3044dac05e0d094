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
// node that starts first sets such entries aside, as a data directory inside its own.

// Nothing that is set aside is ever deleted but by the operator.
const asideDir = "set-aside"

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
	case len(entries) == 0 || last.Compare(seen.Tip) <= 0 || seen.SameLeader(&start.Head.Head):
		return nil
	default:
		if kinship, err := p.kinship(ctx, start.Head.Manifest, last); err != nil || kinship == archive.OnHistory {
			return err
		}
	}

	dir, err := setAside(filepath.Join(p.DataDir, asideDir), fmt.Sprintf("%016x", uint64(last.Checksum)), func(dir string) error {
		if err := log.Copy(dir, base, entries); err != nil {
			return err
		}
		return writeMark(dir, seen)
	})
	if err == nil && backlogAtRisk {
		err = p.spill.MoveTo(dir)
	}
	switch {
	case err == nil && backlogAtRisk:
		p.logger.Warn("set aside the backlog, whose confirmed writes the bucket is not shown to hold; check --bucket, and if that is right, delete it to make room for the next outage", "dir", dir, "last", last)
	case err == nil && start.Head.Recovered > last.Epoch:
		p.logger.Warn("set aside the log's last entries, which may be confirmed writes that a recovery gave up", "dir", dir, "last", last)
	case err == nil:
		p.logger.Info("set aside the log's last entries, which the bucket lacks; they matter only if --bucket names a copy", "dir", dir, "last", last)
	case backlogAtRisk || start.Head.Recovered > last.Epoch:
		return fmt.Errorf("the bucket may lack this node's last writes, and they cannot be set aside: %w. Check --bucket, and make room on the disk", err)
	default:
		// This is what any takeover leaves, and a full disk must not keep a node from following.
		p.logger.Warn("cannot set aside the log's last entries, which the bucket lacks, so they go under logs/ there; they matter only if --bucket names a copy", "error", err)
		if seen.Cluster != start.Head.Cluster {
			seen = start.Mark(start.Head.Cluster)
		}
		saved := head.SavedLog{Node: p.Name, Seen: seen, Base: base, Last: last}
		return p.persist(ctx, func() error { return p.archive.SaveLog(ctx, saved, entries) })
	}
	return nil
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
	unfinished := filepath.Join(parent, "tmp")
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
