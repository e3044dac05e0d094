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

const (
	asideDir = "set-aside"
	// asideMax is how many are kept. A leader that crashes under load usually leaves one.
	asideMax = 16
)

// guardLog sets aside the log's unflushed entries, with a backlog from before a recovery, unless the bucket's
// history has them or goes on under the same leader. seen is the newest head that the disk knows of.
func (p *deps) guardLog(ctx context.Context, log *wal.Log, start protocol.Start, seen head.Mark) error {
	base, entries := start.Base, start.Entries
	for i, e := range start.Entries {
		if e.Position == seen.Tip {
			base, entries = e.Position, start.Entries[i+1:]
		}
	}
	last, backlogGivenUp := start.Last(), false
	if n := len(start.Spilled); n > 0 && start.Spilled[n-1].Last.Epoch < start.Head.Recovered {
		last, backlogGivenUp = slices.MaxFunc([]entry.Position{last, start.Spilled[n-1].Last}, entry.Position.Compare), true
	}
	if len(entries) == 0 && !backlogGivenUp || last.Compare(seen.Tip) <= 0 || seen.SameLeader(&start.Head.Head) {
		return nil
	}
	var kinship archive.Kinship
	if err := p.persist(ctx, func() (err error) {
		kinship, err = p.archive.Kinship(ctx, start.Head.Manifest, last)
		return err
	}); err != nil || kinship == archive.OnHistory {
		return err
	}

	dir, err := setAside(filepath.Join(p.DataDir, asideDir), fmt.Sprintf("%016x", uint64(last.Checksum)), func(dir string) error {
		if err := log.Copy(dir, base, entries); err != nil {
			return err
		}
		return writeMark(dir, seen)
	})
	if err == nil && backlogGivenUp {
		err = moveBacklog(p.DataDir, dir)
	}
	switch {
	case err == nil && backlogGivenUp:
		p.logger.Warn("set aside the backlog, which may hold confirmed writes that a recovery gave up; if --bucket is right, delete it to make room for the next outage", "dir", dir, "last", last)
	case err == nil:
		p.logger.Info("set aside the log's last entries, which the bucket lacks; they matter only if --bucket names a copy", "dir", dir, "last", last)
	case start.Head.Recovered > last.Epoch:
		return fmt.Errorf("a recovery has given up this node's last entries, and they cannot be set aside: %w. "+
			"Make room or, if --bucket is right, empty the data directory", err)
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

// moveBacklog needs no room, which a disk with a backlog may not have.
func moveBacklog(from, to string) error {
	if err := os.Rename(filepath.Join(from, archive.SpillDir), filepath.Join(to, archive.SpillDir)); err != nil {
		return err
	}
	return errors.Join(wal.OS.SyncDir(to), wal.OS.SyncDir(from))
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
	for _, name := range older[:max(0, len(older)+1-asideMax)] {
		_ = os.RemoveAll(filepath.Join(parent, name)) // if it stays, the next one tries again
	}
	return dir, wal.OS.SyncDir(parent)
}
