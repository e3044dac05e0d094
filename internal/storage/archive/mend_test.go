package archive_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

func noCopies(head.Chunk) iter.Seq[[]entry.Record] { return slices.Values([][]entry.Record{}) }

func copiesOf(l *Leader) func(head.Chunk) iter.Seq[[]entry.Record] {
	return func(c head.Chunk) iter.Seq[[]entry.Record] {
		return slices.Values([][]entry.Record{l.Records[c.After.Index:c.Last.Index]})
	}
}

func ending(err error) Search {
	return func(context.Context, []string, entry.Position, entry.Position) ([]entry.Record, error) {
		return nil, err
	}
}

// spoilSpilled changes the nth file of the spill, and restarts the leader.
func spoilSpilled(l *Leader, disk *memfs.FS, n int, spoil func([]byte) []byte) {
	file := path.Join(spillDir, Must(disk.List(spillDir))[n])
	disk.WriteFile(file, spoil(Must(disk.ReadFile(file))))
	l.ReopenSpill(disk)
	l.Keeper = NewMaintainer(l.Archive, l, l.Policy)
}

// drain uploads the spill as far as it can, and names that.
func drain(l *Leader, search Search) (err error) {
	for _, c := range l.Archive.Spilled().Chunks {
		b, err := l.Archive.BuildSpilled(l.Ctx, l.Latest.Epoch, c.After, c, search)
		if err != nil {
			return err
		}
		l.Latest.Manifest = l.Latest.Extend([]head.Chunk{Must(b.Put(l.Ctx))})
		l.PutHead()
		if err := l.Archive.Options().Spill.Trim(l.Latest.Tip.Index); err != nil {
			return err
		}
	}
	return nil
}

// eachDamagedSpill flips a bit all along each file but for the outer ones' footers, and cuts the middle one short.
func eachDamagedSpill(t *testing.T, check func(l *Leader, damaged head.Chunk)) {
	sound, _ := NewSpillingLeader(t)
	chunks := sound.Archive.Spilled().Chunks
	try := func(name string, n int, spoil func([]byte) []byte) {
		t.Run(fmt.Sprint("file ", n, " ", name), func(t *testing.T) {
			l, disk := NewSpillingLeader(t)
			spoilSpilled(l, disk, n, spoil)
			if l.Archive.SpillDamage() == nil || l.Archive.Spilled().Tip != l.State().Position() {
				t.Fatalf("the start has found %+v: %v", l.Archive.Spilled(), l.Archive.SpillDamage())
			}
			check(l, chunks[n])
		})
	}
	for n, end := range []int64{chunks[0].Footer, chunks[1].Bytes - 8, chunks[2].Footer} {
		for at := end - 1; at >= 0; at -= end / 8 {
			try(fmt.Sprint("at ", at), n, func(data []byte) []byte { data[at] ^= 1; return data })
		}
	}
	try("cut", 1, func(data []byte) []byte { return data[:20] })
	try("empty", 1, func([]byte) []byte { return nil })
}

func TestAFileThatIsDamagedAtAStartIsMendedAndCostsNothing(t *testing.T) {
	eachDamagedSpill(t, func(l *Leader, _ head.Chunk) {
		l.Archive.MendSpill(copiesOf(l))
		state, _, err := l.Archive.Restore(l.Ctx, nil)
		if err != nil || l.Archive.SpillDamage() != nil || drain(l, nil) != nil {
			l.T.Fatal(err, l.Archive.SpillDamage())
		}
		l.WantState(state, l.State().Position().Index)
		l.WantSound()
	})
}

func TestAFileThatIsDamagedOnEveryNodeCostsOnlyItsOwnHistory(t *testing.T) {
	eachDamagedSpill(t, func(l *Leader, lost head.Chunk) {
		for range 5 {
			l.Archive.MendSpill(noCopies)
		}
		if err := drain(l, ending(ErrNoCopy)); err != nil || l.Archive.Lacks(l.Latest.Manifest) == nil {
			l.T.Fatalf("the drain ended with %v, and the bucket lacks %v", err, l.Archive.Lacks(l.Latest.Manifest))
		}
		l.Run(20, 2) // which folds the gap into an index too
		if err := l.Archive.Lacks(l.Latest.Manifest); err != nil {
			l.T.Fatal(err)
		}
		l.WantRestorable(nil)
		a, m := l.Reader(), l.Latest.Manifest
		Must(l.ReadValues(a, m, AllKeys(l.State())))
		Must(0, l.ReadHistory(a, m, 2, lost.After.Revision))
		Must(0, l.ReadHistory(a, m, lost.Last.Revision+1, m.Tip.Revision))
		if err := l.ReadHistory(a, m, lost.Last.Revision, lost.Last.Revision); !IsDamage(err) {
			l.T.Errorf("a read of the lost history gave %v", err)
		}
	})
}

func TestALeaderPassesOverADamagedFileOnlyOnceNoNodeCanHaveACopy(t *testing.T) {
	l, disk := NewSpillingLeader(t)
	spoilSpilled(l, disk, 1, func(data []byte) []byte { return data[:20] })
	c := l.Archive.Spilled().Chunks[1]
	put := func(name string, data []byte) {
		Must(l.Archive.Bucket().Put(l.Ctx, objname.Node(c.Cluster, name), data, bucket.Condition{}))
	}
	put("damaged", []byte("?"))
	for name, n := range map[string]head.Node{
		"gone": {Left: true, Holds: c.After}, "guest": {Left: true, HasPass: true}, "holder": {Left: true, Holds: c.Last}, "unseated": {},
	} {
		n.Member, n.Seen = head.Member{Name: name, Incarnation: 1}, l.Latest.Mark()
		put(name, n.Encode())
	}
	for range 1000 {
		l.Archive.MendSpill(noCopies)
	}
	silence := errors.New("a node is silent")
	if err := drain(l, ending(silence)); !errors.Is(err, silence) {
		t.Fatal("the drain ended with", err)
	}
	Must(l.Archive.BuildSpilled(l.Ctx, l.Latest.Epoch, c.After, c, ending(ErrNoCopy))) // which is never named
	Must(0, drain(l, func(_ context.Context, nodes []string, after, last entry.Position) ([]entry.Record, error) {
		if !slices.Equal(nodes, []string{"damaged", "guest", "holder", "unseated"}) {
			t.Error("it asks", nodes)
		}
		return l.Records[after.Index:last.Index], nil
	}))
	Must(0, l.ReadHistory(l.Reader(), l.Latest.Manifest, 2, l.Latest.Tip.Revision))
}
