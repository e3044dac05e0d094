package archive_test

import (
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// flushEntries flushes a chunk of that many entries.
func flushEntries(l *archivetest.Leader, n int) head.Chunk {
	for range n {
		l.Append(entry.Body{})
	}
	l.Flush()
	return l.Latest.Chunks[len(l.Latest.Chunks)-1]
}

// wantTail checks where the tail ends that a log which ends in last gets from the chunks that h does not name.
func wantTail(t *testing.T, l *archivetest.Leader, h head.Head, last, want entry.Position) {
	t.Helper()
	a := archivetest.Reopen(l.Archive, func(o *archive.Options) {
		o.Damaged = func(name string) { t.Errorf("%s is reported, though no head names it", name) }
	})
	_, chunks, err := a.TraceTail(l.Ctx, &h, last.Index)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range archivetest.Must(a.ReadTail(l.Ctx, chunks, last, new(atomic.Int64))) {
		if !e.Follows(last) {
			t.Fatalf("%v does not follow %v", e.Position, last)
		}
		last = e.Position
	}
	if last != want {
		t.Errorf("the tail ends in %v, not %v", last, want)
	}
}

func TestATailReachesAsFarAsSoundChunksGoOnFromTheLog(t *testing.T) {
	l := archivetest.NewLeader(t, archive.Options{}, archive.Policy{})
	flushEntries(l, 1)
	older := l.Head()
	first, second, third := flushEntries(l, 2500), flushEntries(l, 2500), flushEntries(l, 3)
	wantTail(t, l, older, older.Tip, third.Last)
	within := l.Records[4000].Position
	wantTail(t, l, older, within, third.Last)
	other := entry.Next(older.Tip, older.Epoch, entry.Stamp{Wall: 1}, entry.Body{}).Position
	wantTail(t, l, older, other, other)
	l.FlipByte(objname.Chunk(second), 100)
	wantTail(t, l, older, older.Tip, first.Last)
}

func TestATailHasNoSuccessorsEntryAndNoJump(t *testing.T) {
	l := archivetest.NewLeader(t, archive.Options{}, archive.Policy{})
	flushEntries(l, 1)
	older := l.Head()
	l.TakeOver()
	l.Flush()
	wantTail(t, l, older, older.Tip, older.Tip)
	older = l.Head()
	l.Append(entry.Body{JumpTo: entry.JumpMin})
	l.Flush()
	wantTail(t, l, older, older.Tip, older.Tip)
}
