package archive_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestDownloadsInFlightStayWithinTransferBytes(t *testing.T) {
	const chunks, chunkBytes, fit = 40, 100_000, 3
	l := NewLeader(t, Options{TransferBytes: fit*chunkBytes + chunkBytes/2}, Policy{})
	for i := range chunks {
		l.Put(string(Key(i)), chunkBytes)
		l.Flush()
	}
	var inFlight atomic.Int64
	l.Bucket.Intercept(func(_, name string) error {
		defer inFlight.Add(-1)
		if n := inFlight.Add(1); n > fit {
			t.Errorf("%s is one of %d downloads at once", name, n)
		}
		time.Sleep(time.Millisecond) // a request takes time
		return nil
	})
	if _, err := l.ReadValues(l.Archive, l.Latest.Manifest, AllKeys(l.State())); err != nil {
		t.Error(err)
	}
	wantRecords(l, l.Reader())
	var readers sync.WaitGroup
	for _, c := range l.Latest.Chunks {
		readers.Go(func() { Must(l.Archive.FetchChunk(l.Ctx, c)) })
	}
	readers.Wait()
}

func wantRecords(l *Leader, a *Archive) {
	if err := a.Records(l.Ctx, l.Latest.Manifest, func(r entry.Record) error { l.WantRecord(r); return nil }); err != nil {
		l.T.Fatal(err)
	}
}

// To tell whether an index was lost or replaced, its reader fetches the newest.
func TestAReaderOfAMissingIndexDoesNotWaitForItsOwnBudget(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 2})
	l.Run(6, 3)
	old := l.Latest.Index
	l.Run(4, 3)
	l.Replace(objname.Index(old), nil)
	synctest.Test(t, func(t *testing.T) { // which fails if it waits for ever
		o := l.Opts
		o.TransferBytes = old.Keys
		if _, err := New(l.Bucket, o).IndexTable(t.Context(), old); !IsDamage(err) && !errors.Is(err, ErrGone) {
			t.Errorf("got %v", err)
		}
	})
}

// One after another, they would take a minute and a half.
func TestARestoreReadsHundredsOfSmallChunksSideBySide(t *testing.T) {
	const chunks, request = 600, 150 * time.Millisecond
	l := NewLeader(t, Options{}, Policy{})
	for i := range chunks {
		l.Put(string(Key(i)), 4<<10)
		l.Flush()
	}
	l.Bucket.Intercept(func(_, _ string) error {
		time.Sleep(request)
		return nil
	})
	synctest.Test(t, func(t *testing.T) { // whose clock counts only the requests
		began := time.Now()
		state, _, err := New(l.Bucket, l.Opts).Restore(t.Context(), nil)
		if err != nil || state.Position() != l.Latest.Tip {
			t.Fatalf("the restore failed: %v", err)
		}
		if inARow := time.Since(began) / request; inARow > 20 {
			t.Errorf("it made %d requests in a row", inARow)
		}
	})
}
