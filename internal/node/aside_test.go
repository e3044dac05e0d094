package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

func TestALogThatCannotBeSetAsideOnTheDiskIsSavedInTheBucket(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	if err := os.WriteFile(filepath.Join(m.DataDir, asideDir), nil, 0o600); err != nil { // so that nothing can be put there
		t.Fatal(err)
	}
	v, err := m.archive.CurrentHead(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	unflushed := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{})
	v.Epoch = 2
	// The disk has no mark, which is never synced.
	if err := m.guardLog(t.Context(), m.log, protocol.Start{Head: v, Base: entry.Origin, Entries: []*entry.Entry{unflushed}}, head.Mark{}); err != nil {
		t.Fatal(err)
	}
	logs, err := m.archive.SavedLogs(t.Context(), v.Cluster)
	if err != nil {
		t.Fatal(err)
	}
	v.Tip = entry.Origin
	tails, err := rebuild.Tails(t.Context(), m.archive, &v.Head, logs)
	if err != nil || len(tails) != 1 || tails[0].Last() != unflushed.Position {
		t.Errorf("a recovery would find %v, %v", tails, err)
	}
}

func TestNothingThatWasSetAsideIsDeleted(t *testing.T) {
	parent := t.TempDir()
	for i := range 40 {
		if _, err := setAside(parent, fmt.Sprintf("%016x", i), func(dir string) error { return os.Mkdir(dir, 0o700) }); err != nil {
			t.Fatal(err)
		}
	}
	if kept, _ := os.ReadDir(parent); len(kept) != 40 {
		t.Errorf("%d are left", len(kept))
	}
}

func TestAStartGivesUpOnlyABacklogThatTheBucketIsShownToHold(t *testing.T) {
	branch := func(writes int) *archivetest.Leader {
		other := archivetest.NewLeader(t, archivetest.Small, archive.Policy{})
		other.Run(2, 10)
		other.TakeOver()
		other.Run(1, writes)
		return other
	}
	for name, c := range map[string]struct {
		bucket        func(*archivetest.Leader) *archivetest.Leader
		want          error
		inPlace, kept bool
	}{
		"another leader has flushed it": {bucket: func(l *archivetest.Leader) *archivetest.Leader {
			l.TakeOver()
			l.Flush()
			return l
		}},
		"another leader has yet to": {inPlace: true, bucket: func(l *archivetest.Leader) *archivetest.Leader {
			l.TakeOver()
			return l
		}},
		"a copy ends inside it": {want: archive.ErrWrongBucket, inPlace: true, bucket: func(*archivetest.Leader) *archivetest.Leader { return branch(15) }},
		"a copy has passed it":  {want: archive.ErrWrongBucket, inPlace: true, bucket: func(*archivetest.Leader) *archivetest.Leader { return branch(80) }},
		"a copy has dropped that history": {kept: true, bucket: func(*archivetest.Leader) *archivetest.Leader {
			other := branch(80)
			other.Latest.Floor, other.Latest.Chunks = other.Latest.Tip, nil
			return other
		}},
	} {
		t.Run(name, func(t *testing.T) {
			l := archivetest.NewLeader(t, archivetest.Small, archive.Policy{})
			l.Run(2, 10)
			p := &deps{Config: Config{DataDir: t.TempDir()}, logger: slog.New(slog.DiscardHandler)}
			p.spill = archive.NewSpill(wal.OS, p.DataDir, nil)
			seen, o := l.Latest.Mark(), l.Opts
			log, _, err := p.spill.OpenLog(wal.Options{Cluster: l.Latest.Cluster}, seen)
			if err != nil {
				t.Fatal(err)
			}
			defer log.Close()
			o.Spill = p.spill
			l.Archive = archive.New(l.Bucket, o)
			if err := errors.Join(l.Spill(), l.Spill(), l.Spill()); err != nil {
				t.Fatal(err)
			}
			start := protocol.Start{Base: l.State().Position(), Spilled: p.spill.Chunks()}
			given := c.bucket(l)
			p.archive, start.Head = archive.New(given.Bucket, o), given.Latest
			if err = p.guardLog(t.Context(), log, start, seen); err == nil {
				p.spill.Resume(&start.Head.Head)
			}
			inPlace, _ := filepath.Glob(filepath.Join(p.DataDir, archive.SpillDir, "*"))
			kept, _ := filepath.Glob(filepath.Join(p.DataDir, asideDir, "*", archive.SpillDir, "*"))
			if !errors.Is(err, c.want) || (len(inPlace) == 3) != c.inPlace || (len(kept) == 3) != c.kept {
				t.Errorf("got %v, with %d files in place and %d set aside", err, len(inPlace), len(kept))
			}
		})
	}
}

func TestWhatARunningNodeDropsIsKeptForARecoveryUnlessTheBucketHasIt(t *testing.T) {
	for _, cloned := range []bool{true, false} {
		home := archivetest.NewLeader(t, archivetest.Small, archive.Policy{})
		home.Run(2, 10)
		known, clone := home.Head(), home.CopyBucket()
		home.Run(1, 3)
		d := protocol.Dropped{Seen: known.Mark(), Base: known.Tip}
		archivetest.Must(0, home.Reader().Records(t.Context(), home.Latest.Manifest, func(r entry.Record) error {
			if r.Index > known.Tip.Index {
				d.Entries = append(d.Entries, r.Entry)
			}
			return nil
		}))
		unflushed, next := clone.CopyBucket(), home
		if cloned {
			next = clone
		}
		next.TakeOver()
		next.Run(2, 10)

		m := &member{running: t.Context(), deps: &deps{Config: Config{DataDir: t.TempDir()}, logger: slog.New(slog.DiscardHandler), archive: next.Reader()}}
		m.diskSpareBytes = func() (int64, error) { return 2 * diskReserveBytes, nil }
		m.head.Store(new(next.Head()))
		var err error
		if m.log, _, err = wal.Open(wal.OS, m.DataDir, wal.Options{Cluster: known.Cluster}); err != nil {
			t.Fatal(err)
		}
		defer m.log.Close()
		m.keepDropped(d)
		m.tasks.Wait()

		m.bucket, m.archive = unflushed.Bucket, archive.New(&failsFirstGet{Bucket: unflushed.Bucket}, unflushed.Reader().Options())
		archivetest.Must(0, m.saveAside(t.Context()))
		tails, err := rebuild.Tails(t.Context(), m.archive, &known, archivetest.Must(m.archive.SavedLogs(t.Context(), known.Cluster)))
		if found := len(tails) == 1 && tails[0].Last() == d.Last(); err != nil || found != cloned {
			t.Errorf("cloned: %t, and a recovery would find %v, %v", cloned, tails, err)
		}
	}
}

type failsFirstGet struct {
	bucket.Bucket
	failed atomic.Bool
}

func (b *failsFirstGet) Get(ctx context.Context, name string) ([]byte, string, error) {
	if !b.failed.Swap(true) {
		return nil, "", errors.New("the store has failed this request")
	}
	return b.Bucket.Get(ctx, name)
}

// The mark is written as soon as a head is taken, and the log gives way only once the restore has ended.
func TestAStartSetsAsideALogThoughItsDiskHasNotedTheHeadThatDisplacesIt(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	v := archivetest.Must(m.archive.CurrentHead(t.Context()))
	unflushed := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{})
	v.Epoch, v.Tip = 2, entry.Position{Epoch: 2, Index: 9}
	v.Floor = v.Tip
	err := m.guardLog(t.Context(), m.log, protocol.Start{Head: v, Base: entry.Origin, Entries: []*entry.Entry{unflushed}}, v.Mark())
	if kept, _ := filepath.Glob(filepath.Join(m.DataDir, asideDir, "*")); err != nil || len(kept) != 1 || readMark(kept[0]).Epoch != 1 {
		t.Errorf("it has set aside %v: %v", kept, err)
	}
}
