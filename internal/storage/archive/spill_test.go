package archive_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"weak"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

const spillDir = "data/" + SpillDir

func TestASpillKeepsAllThatItConfirmedThroughFailuresAndCrashes(t *testing.T) {
	for seed := range uint64(200) {
		l, disk := NewSpillingLeader(t)
		r := rand.New(rand.NewPCG(seed, 0))
		durable := l.State().Position()
		for range 6 {
			operations := r.IntN(16)
			disk.Inject(func(string, string) error {
				if operations--; operations < 0 {
					return syscall.EIO
				}
				return nil
			})
			if r.IntN(3) == 0 {
				l.Flush()
				_ = l.Archive.Tune().Spill.Trim(l.Latest.Tip.Index)
			} else if l.Spill() == nil {
				durable = l.State().Position()
			}
		}
		disk.Inject(nil)
		disk.Crash(r)
		l.ReopenSpill(disk)
		state, _, err := l.Archive.Restore(l.Ctx, nil)
		if err != nil || state.Position().Index < durable.Index {
			t.Fatalf("seed %d: %v was spilled, and is not restored: %v", seed, durable, err)
		}
		l.WantState(state, state.Position().Index)
	}
}

func TestASpillWhoseFilesCannotBePutInARowIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(disk *memfs.FS, files []string){
		"one is missing":   func(disk *memfs.FS, files []string) { _ = disk.Remove(files[1]) },
		"the first is cut": func(disk *memfs.FS, files []string) { disk.WriteFile(files[0], nil) },
		"the last is cut":  func(disk *memfs.FS, files []string) { disk.WriteFile(files[3], nil) },
		"two are cut":      func(disk *memfs.FS, files []string) { disk.WriteFile(files[1], nil); disk.WriteFile(files[2], nil) },
		"one of each":      func(disk *memfs.FS, files []string) { disk.WriteFile(files[1], nil); _ = disk.Remove(files[2]) },
	} {
		l, disk := NewSpillingLeader(t)
		Must(0, l.Spill())
		files := Must(disk.List(spillDir))
		for i, file := range files {
			files[i] = path.Join(spillDir, file)
		}
		spoil(disk, files)
		if err := NewSpill(disk, "data", nil).Load(); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestASpillFromBeforeARecoveryIsDeleted(t *testing.T) {
	l, disk := NewSpillingLeader(t)
	l.Latest.Head = Must(rebuild.Recover(l.Ctx, l.Reader(), l.Latest, nil))
	l.ReopenSpill(disk)
	if files := Must(disk.List(spillDir)); len(l.Archive.Spilled().Chunks) > 0 || len(files) > 0 {
		t.Errorf("the spill is %+v, and its files are %v", l.Archive.Spilled(), files)
	}
}

func TestASpilledChunkIsUploadedAsTheVeryBytesThatItsRecordsWouldBe(t *testing.T) {
	l, _ := NewSpillingLeader(t)
	spilled := l.Archive.Spilled().Chunks[1]
	relabelled := Must(l.Archive.PutSpilled(l.Ctx, 200, spilled.After, spilled))
	first, _, _ := l.Bucket.Get(l.Ctx, objname.Chunk(relabelled))
	packed := Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, 200, spilled.After, l.Records[spilled.After.Index:spilled.Last.Index]))
	second, _, err := l.Bucket.Get(l.Ctx, objname.Chunk(packed))
	if err != nil || relabelled != packed || !bytes.Equal(first, second) {
		t.Errorf("%+v differs from %+v: %v", relabelled, packed, err)
	}
}

func TestASpillWhoseFilesAreDeletedTakesNoMoreUntilTheyAreFlushed(t *testing.T) {
	l, disk := NewSpillingLeader(t)
	for _, file := range Must(disk.List(spillDir)) {
		_ = disk.Remove(path.Join(spillDir, file))
	}
	if l.Spill() == nil {
		t.Error("a chunk was spilled after the gap")
	}
	l.Flush()
	if err := l.Spill(); err != nil {
		t.Error(err)
	}
}

// A put may hang for as long as an outage lasts, while those records are spilled to make room.
func TestABuiltChunkKeepsNoEntryAlive(t *testing.T) {
	e := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{{Key: []byte("k"), Value: entry.ValueOf(make([]byte, 1<<10))}}})
	alive := weak.Make(&e.Bytes()[0])
	b := NewLeader(t, Small, Policy{}).Archive.BuildChunk(1, 1, entry.Origin, []entry.Record{{Entry: e, Previous: make([]*entry.KeyValue, 1)}})
	if runtime.GC(); alive.Value() != nil {
		t.Error("the entry is still in memory")
	}
	Must(b.Put(t.Context()))
}

func TestOneAmendmentFoldsAnyNumberOfChunks(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotChunks: 1 << 20})
	for range 9*256 + 1 {
		l.Put("k", 1)
		l.Latest.Manifest = l.Latest.Extend([]head.Chunk{Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, l.Records[l.Latest.Tip.Index:]))})
	}
	l.PutHead()
	named, counter := l.Latest.Chunks, l.Latest.Counter
	if err := l.Keeper.Step(l.Ctx); err != nil || len(l.Latest.Chunks) > 0 || l.Latest.Counter != counter+1 {
		t.Fatalf("%d heads leave %d chunks: %v", l.Latest.Counter-counter, len(l.Latest.Chunks), err)
	}
	if indexed := Must(l.Reader().AllChunks(l.Ctx, l.Latest.Manifest)); !slices.Equal(indexed, named) {
		t.Errorf("the indexes list %d chunks, and not those %d", len(indexed), len(named))
	}
}
