package archive_test

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/file"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A hungDisk neither reads nor deletes until it is thawed.
type hungDisk struct {
	wal.FS
	thawed chan struct{}
}

func (d hungDisk) ReadRange(path string, offset, bytes int64) ([]byte, error) {
	<-d.thawed
	return d.FS.ReadRange(path, offset, bytes)
}

func (d hungDisk) Remove(path string) error {
	<-d.thawed
	return d.FS.Remove(path)
}

// The upload's failure is what makes a leader give way, and an empty spill what lets it take snapshots.
func TestABacklogOnADiskThatHangsFailsItsUploadsAndIsStillTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, sound := NewSpillingLeader(t)
		disk, o := hungDisk{sound, make(chan struct{})}, l.Opts
		o.Spill = NewSpill(disk, "data", nil)
		o.Spill.SetTimeout(time.Second)
		if err := o.Spill.Load(); err != nil {
			t.Fatal(err)
		}
		a, chunks := New(l.Bucket, o), o.Spill.Chunks()
		if _, err := a.PutSpilled(l.Ctx, 1, chunks[0].After, chunks[0]); err == nil || IsDamage(err) {
			t.Errorf("the upload ended with %v", err)
		}
		for _, c := range chunks {
			if o.Spill.Trim(c.Last.Index) == nil {
				t.Error("a deletion that hangs was no error")
			}
		}
		if a.SpilledRevision() != 0 {
			t.Error("flushed chunks are still in the spill")
		}
		close(disk.thawed)
		synctest.Wait()
		files, err := sound.List(spillDir)
		if err = errors.Join(err, o.Spill.Trim(0)); err != nil || len(files) == 0 || len(Must(sound.List(spillDir))) > 0 {
			t.Errorf("the files were not deleted after the thaw: %v", err)
		}
	})
}

func TestARestoreWorksAroundASnapshotOnABadSector(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotChunks: 5})
	for len(l.Latest.Snapshots) == 0 {
		l.Run(1, 4)
	}
	bad := objname.SnapshotObjects(l.Latest.Snapshots[0])[1]
	l.Bucket.Intercept(func(_, name string) error {
		if name == bad {
			return syscall.EIO
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(l.Ctx, 20*time.Second)
	defer cancel()
	state, _, err := l.Reader().Restore(ctx, nil)
	if err != nil {
		t.Fatal(err)
	}
	l.WantState(state, l.Latest.Tip.Index)
}

func TestABriefReadErrorIsNoDamage(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(3, 4)
	var slept atomic.Int64
	o := l.Opts
	o.Sleep = func(_ context.Context, d time.Duration) error { slept.Add(int64(d)); return nil }
	o.Damaged = func(object string) { t.Error("it has reported", object) }
	l.Bucket.Intercept(func(_, name string) error {
		if _, isData := objname.Parse(name); isData && slept.Load() < int64(time.Second/2) {
			return syscall.EIO
		}
		return nil
	})
	if _, _, err := New(l.Bucket, o).Restore(l.Ctx, nil); err != nil {
		t.Error(err)
	}
}

func TestABacklogIsMendedFromRecordsWithOtherPreviousValues(t *testing.T) {
	l, disk := NewSpillingLeader(t)
	for range 2 {
		l.Do(store.Put(&pb.PutRequest{Key: Key(0), Value: make([]byte, 1000)}))
	}
	if err := errors.Join(l.Spill(), l.Spill()); err != nil {
		t.Fatal(err)
	}
	c := l.Archive.Spilled().Chunks[3]
	if err := disk.Remove(spillDir + "/" + Must(disk.List(spillDir))[3]); err != nil {
		t.Fatal(err)
	}
	if _, err := l.Archive.ChunkRecords(l.Ctx, c, 0); err == nil {
		t.Fatal("it has read a file that is gone")
	}
	records := slices.Clone(l.Records[c.After.Index:c.Last.Index])
	records[1].Previous = []*entry.KeyValue{records[1].Previous[0].WithValue(make([]byte, 1000))}
	l.Archive.MendSpill(func(head.Chunk) iter.Seq[[]entry.Record] { return slices.Values([][]entry.Record{records}) })
	if err := l.Archive.SpillDamage(); err != nil || l.Archive.Spilled().Chunks[3] == c {
		t.Fatal("the chunk was not replaced:", err)
	}
	// The replica still knows the chunk by its old name.
	Must(l.Archive.ChunkRecords(l.Ctx, c, 0))
	Must(l.Archive.ChunkRecords(l.Ctx, Must(l.Archive.PutSpilled(l.Ctx, 1, c.After, c)), 0))
	if l.ReopenSpill(disk); len(l.Archive.Spilled().Chunks) != 5 {
		t.Error("the next process finds", l.Archive.Spilled().Chunks)
	}
}

// An earlier release laid its chunks out otherwise, and so does a node with other blocks.
func TestAFileOfTheBacklogIsMendedThoughItComesOutWithOtherBytes(t *testing.T) {
	l, disk := NewSpillingLeader(t)
	c := l.Archive.Spilled().Chunks[1]
	a := Reopen(l.Archive, func(o *Options) { o.BlockBytes = 1 })
	keys := func() error {
		return a.Keys(l.Ctx, a.Spilled(), c.After.Revision+1, c.Last.Revision, func([]byte, []Change) {})
	}
	if err := errors.Join(keys(), disk.Remove(spillDir+"/"+Must(disk.List(spillDir))[1])); err != nil {
		t.Fatal(err)
	}
	if _, err := a.ChunkRecords(l.Ctx, c, 0); err == nil {
		t.Fatal("it has read a file that is gone")
	}
	a.MendSpill(func(head.Chunk) iter.Seq[[]entry.Record] {
		return slices.Values([][]entry.Record{l.Records[c.After.Index:c.Last.Index]})
	})
	if mended := a.Spilled().Chunks[1]; a.SpillDamage() != nil || mended.Bytes == c.Bytes || mended.Omitted != c.Omitted {
		t.Fatalf("%+v has become %+v: %v", c, mended, a.SpillDamage())
	}
	Must(a.ChunkRecords(l.Ctx, c, 0))
	if err := errors.Join(keys(), a.SpillDamage()); err != nil {
		t.Error(err)
	}
}

func TestADirectoryWithoutAHeadTakesASavedLogButNoLeadersChunk(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(1, 4)
	a := New(Must(file.Open(l.Ctx, Must(file.URL(t.TempDir()+"/bucket")))), l.Opts)
	leading := bucket.WithGuard(l.Ctx, func() error { return nil })
	if _, err := a.PutChunk(leading, l.Latest.Cluster, l.Latest.Epoch, entry.Origin, l.Records); !errors.Is(err, bucket.ErrNoBucket) {
		t.Error("the put of a chunk gave", err)
	}
	if err := a.SaveLog(l.Ctx, head.SavedLog{Node: "a", Seen: l.Latest.Mark(), Base: l.Latest.Tip, Last: l.Latest.Tip}, nil); err != nil {
		t.Error(err)
	}
}
