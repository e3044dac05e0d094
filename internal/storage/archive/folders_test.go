package archive_test

import (
	"context"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

// flushFlat flushes what is pending as formats 10 and 11 did, outside any folder.
func flushFlat(l *Leader) head.Chunk {
	pending := l.Records[l.Latest.Tip.Index:]
	for _, r := range pending {
		if r.StoresPrevious() {
			l.Load(r.Previous)
		}
	}
	c, object := l.Archive.PackFlat(l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, pending)
	l.Replace(objname.Chunk(c), object)
	l.Latest.Manifest = l.Latest.Extend([]head.Chunk{c})
	l.PutHead()
	return c
}

// wholeFolders counts what a store would list that can list only whole folders.
type wholeFolders struct {
	bucket.Bucket
	listed int
}

func (b *wholeFolders) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	folder, _ := path.Split(prefix)
	all, err := b.Bucket.List(ctx, folder)
	b.listed += len(all)
	return slices.DeleteFunc(all, func(o bucket.Object) bool { return !strings.HasPrefix(o.Name, prefix) }), err
}

func TestATakeoverListsNoMoreChunksAfterALongerHistory(t *testing.T) {
	l := NewLeader(t, archive.Options{Parallelism: 1}, archive.Policy{})
	listedAfter := func(chunks int) int {
		for range chunks {
			flushEntries(l, 100)
		}
		b, h := &wholeFolders{Bucket: l.Bucket}, l.Head()
		a := archive.New(b, l.Opts)
		Must(a.TraceSuccessor(l.Ctx, &h, nil))
		Must(a.TraceSuccessor(l.Ctx, &h, []entry.Index{0, 1}))
		if _, _, err := a.TraceNext(l.Ctx, &h); err != nil {
			t.Fatal(err)
		}
		wantTail(t, l, h, h.Tip, h.Tip)
		return b.listed
	}
	if short, long := listedAfter(15), listedAfter(100); short == 0 || long != short {
		t.Errorf("it listed %d chunks of 15, and %d of 115", short, long)
	}
}

func TestChunksThatAnEarlierFormatLeftUnnamedAreFound(t *testing.T) {
	l := NewLeader(t, archive.Options{}, archive.Policy{})
	flushFlat(l)
	older, inherited := l.Head(), len(l.Records)
	var last head.Chunk
	for range 3 {
		for range 700 {
			l.Append(entry.Body{})
		}
		last = flushFlat(l)
	}
	wantTail(t, l, older, older.Tip, last.Last)
	if _, next, err := l.Archive.TraceNext(l.Ctx, &older); len(next) != 1 {
		t.Errorf("after the tip it finds %v, %v", next, err)
	}

	// A leader of this format has named some of those entries, and died.
	older.Epoch++
	older.Manifest = older.Extend([]head.Chunk{Must(l.Archive.PutChunk(l.Ctx, older.Cluster, older.Epoch, older.Tip, l.Records[inherited:inherited+10]))})
	wantTail(t, l, older, older.Tip, last.Last)
}

func TestAHistoryInBothLayoutsIsReadRepairedAndDeleted(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{Retention: 5 * time.Second, SnapshotBytes: 1, IndexChunks: 3})
	var flat []head.Chunk
	for range 5 {
		for range 8 {
			l.Write()
		}
		flat = append(flat, flushFlat(l))
	}
	l.TakeOver()
	flushEntries(l, 5)

	listed := Must(l.Archive.ListChunks(l.Ctx, l.Latest.Cluster))
	if len(listed) != 6 || !slices.IsSortedFunc(listed, func(x, y archive.Listed) int { return int(x.After) - int(y.After) }) {
		t.Errorf("the chunks are listed as %v", listed)
	}
	lost := flat[2]
	l.Replace(objname.Chunk(lost), nil)
	l.Archive.ReportDamage(objname.Chunk(lost))
	Must(0, l.Archive.RewriteChunks(l.Ctx, l.Latest.Manifest, func(_ context.Context, c head.Chunk) []byte {
		return l.Archive.RepackChunk(c, l.Records[c.After.Index:c.Last.Index])
	}))
	l.Latest.Manifest = l.Latest.Amend(head.Amendment{Index: Must(l.Archive.WriteIndex(l.Ctx, l.Latest.Manifest, l.Latest.Epoch, l.Keeper.NextSerial()))})
	l.PutHead()
	if report := Must(verify.Archive(l.Ctx, l.Reader())); len(report.Damaged) > 0 {
		t.Errorf("damaged: %v", report.Damaged)
	}

	l.Run(60, 4)
	for _, c := range flat {
		if l.Contents(objname.Chunk(c)) != nil {
			t.Errorf("%s is left, below the floor %v", objname.Chunk(c), l.Latest.Floor)
		}
	}
}
