package checkpoint

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

// emptyKeeper has fetched all that it is going to. It must be called in a bubble.
func emptyKeeper(a *archive.Archive) *Keeper {
	k := New(Options{FS: memfs.New(), DataDir: dataDir}, wal.Contents{}, nil)
	k.Fetch(a)
	synctest.Wait()
	return k
}

func wantRestored(l *archivetest.Leader, k *Keeper, a *archive.Archive, h head.Head) {
	l.T.Helper()
	state, _, err := k.Restore(l.Ctx, a, h.Manifest, nil)
	if err != nil {
		l.T.Fatal(err)
	}
	l.WantState(state, h.Tip.Index)
}

func TestAnEmptyNodeReadsOnlyWhatHasComeSinceItsFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := archivetest.Busy(t)
		a := l.Reader()
		k := emptyKeeper(a)
		l.Put("later", 10)
		l.Flush()
		last := objname.Chunk(l.Latest.Chunks[len(l.Latest.Chunks)-1])
		l.Bucket.Intercept(func(_, name string) error {
			if name != objname.Head && name != last && !strings.HasPrefix(name, objname.IndexesPrefix) {
				t.Errorf("it read %s", name)
			}
			return nil
		})
		wantRestored(l, k, a, l.Latest.Head)
	})
}

func TestWhatWasFetchedByAnotherHeadIsNotUsed(t *testing.T) {
	for name, writes := range map[string]int{"behind": 1, "further": 40} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := archivetest.Busy(t)
				clone := l.CopyBucket()
				clone.Run(1, writes)
				l.Run(1, 20)
				wantRestored(l, emptyKeeper(clone.Reader()), l.Reader(), l.Latest.Head)
			})
		})
	}
}

func TestDamageThatAFetchHasMetIsReportedByTheRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := archivetest.Busy(t)
		lost, reported := objname.Meta(l.Latest.NewestSnapshot()), ""
		l.Replace(lost, nil)
		a := archivetest.Reopen(l.Reader(), func(o *archive.Options) { o.Damaged = func(object string) { reported = object } })
		k := emptyKeeper(a)
		if reported != "" {
			t.Error("the fetch has reported it, by a head that was not checked")
		}
		if wantRestored(l, k, a, l.Latest.Head); reported != lost {
			t.Errorf("it reports %q", reported)
		}
	})
}
