package archive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

const spillDir = "data/" + SpillDir

// newSpillingLeader returns a leader that has flushed some writes, and has since spilled three chunks.
func newSpillingLeader(t *testing.T) (*leader, *memfs.FS) {
	l, disk := newLeader(t, small, Policy{}), memfs.New()
	l.run(2, 10)
	l.reopenSpill(disk)
	for range 3 {
		if err := l.spill(); err != nil {
			t.Fatal(err)
		}
	}
	return l, disk
}

func (l *leader) reopenSpill(disk *memfs.FS) {
	l.t.Helper()
	o := l.opts
	o.Spill = NewSpill(disk, "data")
	if err := o.Spill.Load(); err != nil {
		l.t.Fatal(err)
	}
	o.Spill.Resume(&l.head.Head)
	l.archive = New(l.bucket, o)
}

// spill makes some writes, and spills all that are neither flushed nor spilled.
func (l *leader) spill() error {
	for range 10 {
		l.write()
	}
	after := l.head.Tip
	if spilled := l.archive.Spilled(); spilled.Tip.Index > after.Index {
		after = spilled.Tip
	}
	_, err := l.archive.SpillChunk(l.head.Cluster, after, l.records[after.Index:])
	return err
}

func TestASpillKeepsAllThatItConfirmedThroughFailuresAndCrashes(t *testing.T) {
	for seed := range uint64(200) {
		l, disk := newSpillingLeader(t)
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
				l.flush()
				_ = l.archive.opts.Spill.Trim(l.head.Tip.Index)
			} else if l.spill() == nil {
				durable = l.State().Position()
			}
		}
		disk.Inject(nil)
		disk.Crash(r)
		l.reopenSpill(disk)
		state, _, err := l.archive.Restore(l.ctx, nil)
		if err != nil || state.Position().Index < durable.Index {
			t.Fatalf("seed %d: %v was spilled, and is not restored: %v", seed, durable, err)
		}
		l.wantState(state, state.Position().Index)
	}
}

func TestADamagedOrMissingSpilledChunkIsFound(t *testing.T) {
	for name, spoil := range map[string]func(disk *memfs.FS, file string){
		"missing":   func(disk *memfs.FS, file string) { _ = disk.Remove(file) },
		"truncated": func(disk *memfs.FS, file string) { disk.WriteFile(file, must(disk.ReadFile(file))[:100]) },
		"flipped": func(disk *memfs.FS, file string) {
			data := must(disk.ReadFile(file))
			data[20] ^= 1
			disk.WriteFile(file, data)
		},
	} {
		_, disk := newSpillingLeader(t)
		spoil(disk, path.Join(spillDir, must(disk.List(spillDir))[1]))
		if err := NewSpill(disk, "data").Load(); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestASpillFromBeforeARecoveryIsDeleted(t *testing.T) {
	l, disk := newSpillingLeader(t)
	l.head.Head = must(l.reader().Recover(l.ctx, l.head, nil))
	l.reopenSpill(disk)
	if files := must(disk.List(spillDir)); len(l.archive.Spilled().Chunks) > 0 || len(files) > 0 {
		t.Errorf("the spill is %+v, and its files are %v", l.archive.Spilled(), files)
	}
}

func TestALostHeadIsRebuiltWithTheSpill(t *testing.T) {
	l, _ := newSpillingLeader(t)
	all, spilled := slices.Clone(l.records), l.archive.Spilled()
	l.records = l.records[:spilled.Chunks[1].After.Index+2] // so that the tip is inside a spilled chunk
	l.flush()
	l.records = all
	l.write()
	l.saveLog(spilled.Tip.Index, nil)
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, l.State().Position().Index)
}

func TestASpilledChunkIsUploadedAsTheVeryBytesThatItsRecordsWouldBe(t *testing.T) {
	l, _ := newSpillingLeader(t)
	spilled := l.archive.Spilled().Chunks[1]
	relabelled := must(l.archive.PutSpilled(l.ctx, 200, spilled.After, spilled))
	first, _, _ := l.bucket.Get(l.ctx, ChunkName(relabelled))
	packed := must(l.archive.PutChunk(l.ctx, l.head.Cluster, 200, spilled.After, l.records[spilled.After.Index:spilled.Last.Index]))
	second, _, err := l.bucket.Get(l.ctx, ChunkName(packed))
	if err != nil || relabelled != packed || !bytes.Equal(first, second) {
		t.Errorf("%+v differs from %+v: %v", relabelled, packed, err)
	}
}

func TestARecoveryReadsNoSavedBacklogIntoMemory(t *testing.T) {
	l, _ := newSpillingLeader(t)
	for range uncommittedChunksMax {
		if err := l.spill(); err != nil {
			t.Fatal(err)
		}
	}
	spilled := l.archive.Spilled()
	log := head.SavedLog{Node: "a", Seen: l.head.Mark(), Base: spilled.Tip, Last: spilled.Tip, Sealed: true}
	if err := l.archive.SaveLog(l.ctx, log, nil); err != nil {
		t.Fatal(err)
	}
	if m := must(l.reader().WithBacklog(l.ctx, &l.head.Head, nil)); m.Tip != spilled.Chunks[2].Last {
		t.Errorf("without the log, the backlog is taken to be committed through %v", m.Tip)
	}
	over := l.head
	over.Manifest = must(l.reader().WithBacklog(l.ctx, &l.head.Head, []head.SavedLog{log}))

	name := ChunkName(over.Chunks[len(over.Chunks)-2])
	object, _, _ := l.bucket.Get(l.ctx, name)
	l.replace(name, nil)
	if _, err := l.reader().WithBacklog(l.ctx, &l.head.Head, []head.SavedLog{log}); err == nil {
		t.Error("a log to which no chunks lead is passed over in silence")
	}
	l.replace(name, object)

	h := must(l.reader().Recover(l.ctx, over, nil))
	if kinship := must(l.reader().Kinship(l.ctx, h.Manifest, spilled.Tip)); kinship != OnHistory || len(h.Chunks) > 1 {
		t.Errorf("the recovered head has the backlog: %v; it names %d chunks", kinship == OnHistory, len(h.Chunks))
	}
}

func TestASpillWhoseFilesAreDeletedTakesNoMoreUntilTheyAreFlushed(t *testing.T) {
	l, disk := newSpillingLeader(t)
	for _, file := range must(disk.List(spillDir)) {
		_ = disk.Remove(path.Join(spillDir, file))
	}
	if l.spill() == nil {
		t.Error("a chunk was spilled after the gap")
	}
	l.flush()
	if err := l.spill(); err != nil {
		t.Error(err)
	}
}
