package archive_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

const rewrittenKeys, rewrittenChunks = 400, 4

// rewritten returns a bucket whose chunks each rewrite all keys, in a random order, and its size.
func rewritten(t *testing.T) (l *Leader, bytes int64) {
	l = NewLeader(t, Options{BlockBytes: 32 << 10}, Policy{})
	for range rewrittenChunks {
		for _, i := range l.Random.Perm(rewrittenKeys) {
			l.Put(fmt.Sprintf("%03d", i), 3000)
		}
		l.Flush()
		bytes += l.Latest.Chunks[len(l.Latest.Chunks)-1].Bytes
	}
	return l, bytes
}

// readQuery checks the values that q wants in a range, and counts them.
func readQuery(l *Leader, a *Archive, q chunk.Query, keys entry.KeyRange) (values int, _ error) {
	for _, x := range Must(a.Excerpts(l.Ctx, l.Latest.Manifest, q)) {
		blocks, err := a.DownloadExcerpt(l.Ctx, x, make([]byte, x.Bytes()))
		if err != nil {
			return values, err
		}
		for _, b := range blocks {
			for _, r := range Must(b.Wanted(x.Query, new(Scratch))) {
				if keys.Contains(r.Changes[0].Key) {
					l.WantVersions(r)
					values++
				}
			}
		}
	}
	return values, nil
}

func TestANarrowQueryReadsLittleMoreThanTheRecordsAndItsOwnValues(t *testing.T) {
	l, stored := rewritten(t)
	keys := entry.RangeOf([]byte("100"), []byte("120"))
	narrow := chunk.Query{From: 2, Through: l.Latest.Tip.Revision, Keys: chunk.Ranges{keys}}
	pick := chunk.Pick{Revision: l.Latest.Tip.Revision - 7}
	pick.Keys = entry.RangeOf(l.Records[len(l.Records)-8].Changes[0].Key, nil)
	for _, indexed := range []bool{false, true} {
		footers := rewrittenChunks
		if indexed {
			l.Latest.Manifest = l.Latest.Amend(head.Amendment{Index: Must(l.Archive.WriteIndex(l.Ctx, l.Latest.Manifest, l.Latest.Epoch, 1))})
			footers = 1
		}
		m := &meter{Bucket: l.Bucket}
		a := New(m, l.Opts)
		requests := l.Bucket.Count(func() {
			if values := Must(readQuery(l, a, narrow, keys)); values != 20*rewrittenChunks {
				t.Errorf("got %d values", values)
			}
		})
		if read := m.bytes.Swap(0); read > stored/11 || requests["get"] > footers+2*rewrittenChunks {
			t.Errorf("a twentieth of the keys took %d bytes of %d, by %v", read, stored, requests)
		}
		requests = l.Bucket.Count(func() {
			if values := Must(readQuery(l, a, chunk.Picking(pick), pick.Keys)); values != 1 {
				t.Errorf("picked %d values", values)
			}
		})
		if read := m.bytes.Load(); read > int64(l.Opts.BlockBytes)*3/2 || requests["get"] > 2 {
			t.Errorf("one revision took %d bytes, by %v", read, requests)
		}
	}
}

func TestDamageToABlockOfValuesCostsOnlyItsKeys(t *testing.T) {
	l, _ := rewritten(t)
	c := l.Latest.Chunks[1]
	l.FlipByte(objname.Chunk(c), 100)
	for start, damaged := range map[string]bool{"000": true, "300": false} {
		keys := entry.RangeOf([]byte(start), nil)
		values, err := readQuery(l, l.Reader(), chunk.Query{From: 2, Through: l.Latest.Tip.Revision, Keys: chunk.Ranges{keys}}, keys)
		if IsDamage(err) != damaged || !damaged && values != rewrittenChunks {
			t.Errorf("key %s gave %d values and %v", start, values, err)
		}
	}
	l.WantRestorable(nil)
}

func TestAChunkOfValuesThatDoNotCompressIsNotCopiedAgainAndAgain(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{})
	var records []entry.Record
	for range 2 {
		l.Flush()
		for i := range 12 {
			l.Put(fmt.Sprint(i), 1<<20)
		}
		records = l.Records[l.Latest.Tip.Index:]
	}
	for _, r := range records {
		l.Load(r.Previous)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c, _ := l.Archive.PackFlat(l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, records)
	runtime.ReadMemStats(&after)
	if allocated := int64(after.TotalAlloc - before.TotalAlloc); allocated > 3*c.Bytes {
		t.Errorf("a chunk of %d bytes took %d", c.Bytes, allocated)
	}
}
