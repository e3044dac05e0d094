package archive

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestReadersOfALargeBlockTakeTurns(t *testing.T) {
	a := New(nil, Options{TransferBytes: largeBlockBytes})
	large, small := Packed{section: s2.Encode(nil, make([]byte, largeBlockBytes+1))}, Packed{section: s2.Encode(nil, []byte("x"))}
	release := must(a.Admit(t.Context(), large))
	must(a.Admit(t.Context(), small))()
	impatient, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := a.Admit(impatient, large); err == nil {
		t.Error("two were admitted at once")
	}
	release()
	must(a.Admit(t.Context(), large))()
}

func TestDownloadsInFlightStayWithinTransferBytes(t *testing.T) {
	const chunks, chunkBytes, fit = 40, 100_000, 3
	l := newLeader(t, Options{TransferBytes: fit*chunkBytes + chunkBytes/2}, Policy{})
	for i := range chunks {
		l.put(string(key(i)), chunkBytes)
		l.flush()
	}
	var inFlight atomic.Int64
	l.bucket.intercept(func(_, name string) error {
		defer inFlight.Add(-1)
		if n := inFlight.Add(1); n > fit {
			t.Errorf("%s is one of %d downloads at once", name, n)
		}
		time.Sleep(time.Millisecond) // a request takes time
		return nil
	})
	if _, err := l.readValues(l.archive, l.head.Manifest, allKeys(l.State())); err != nil {
		t.Error(err)
	}
	l.wantRecords(l.reader())
	var readers sync.WaitGroup
	for _, c := range l.head.Chunks {
		readers.Go(func() { must(l.archive.FetchChunk(l.ctx, c)) })
	}
	readers.Wait()
}

func (l *leader) wantRecords(a *Archive) {
	if err := a.Records(l.ctx, l.head.Manifest, func(r entry.Record) error { l.wantRecord(r); return nil }); err != nil {
		l.t.Fatal(err)
	}
}

// To tell whether an index was lost or replaced, its reader fetches the newest.
func TestAReaderOfAMissingIndexDoesNotWaitForItsOwnBudget(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 2})
	l.run(6, 3)
	old := l.head.Index
	l.run(4, 3)
	l.replace(IndexName(old), nil)
	synctest.Test(t, func(t *testing.T) { // which fails if it waits for ever
		o := l.opts
		o.TransferBytes = old.Keys
		if _, err := New(l.bucket, o).table(t.Context(), source{index: old}); !isDamage(err) && !errors.Is(err, ErrGone) {
			t.Errorf("got %v", err)
		}
	})
}

// One after another, they would take a minute and a half.
func TestARestoreReadsHundredsOfSmallChunksSideBySide(t *testing.T) {
	const chunks, request = 600, 150 * time.Millisecond
	l := newLeader(t, Options{}, Policy{})
	for i := range chunks {
		l.put(string(key(i)), 4<<10)
		l.flush()
	}
	l.bucket.intercept(func(_, _ string) error {
		time.Sleep(request)
		return nil
	})
	synctest.Test(t, func(t *testing.T) { // whose clock counts only the requests
		began := time.Now()
		state, _, err := New(l.bucket, l.opts).Restore(t.Context(), nil)
		if err != nil || state.Position() != l.head.Tip {
			t.Fatalf("the restore failed: %v", err)
		}
		if inARow := time.Since(began) / request; inARow > 20 {
			t.Errorf("it made %d requests in a row", inARow)
		}
	})
}
