package archive

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestReadersOfALargeBlockDecodeItOneAtATime(t *testing.T) {
	a := New(nil, Options{Transfers: memory.New("", 2*largeBlockBytes)})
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
	l := newLeader(t, Options{Transfers: memory.New("", 2*fit*chunkBytes+chunkBytes)}, Policy{})
	for i := range chunks {
		l.put(string(key(i)), chunkBytes)
		l.flush()
	}
	spare := l.archive.opts.Transfers.Used()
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
	if held := l.archive.opts.Transfers.Used() - spare; held != 0 {
		t.Errorf("%d bytes were not given back", held)
	}
}

func TestWithNoMemoryToSpareTablesAreDroppedAndARestoreStillEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLeader(t, Options{}, Policy{})
		for i := range 20 {
			l.put(string(key(i)), 1000)
			l.flush()
		}
		root := memory.New("node", 64<<20)
		tables := must(root.Child("tables", memory.Limits{}))
		a := New(l.bucket, Options{Transfers: must(root.Child("transfers", memory.Limits{})), Tables: tables})
		must(a.Blocks(l.ctx, l.head.Manifest, []int64{l.head.Tip.Revision}))
		before := tables.Used()
		root.Force(root.Max())
		synctest.Wait()
		if before == 0 || tables.Used() != 0 {
			t.Errorf("the tables went from %d bytes to %d", before, tables.Used())
		}
		if state, _, err := a.Restore(l.ctx, nil); err != nil || state.Position() != l.head.Tip {
			t.Errorf("the restore ended with %v", err)
		}
	})
}

func (l *leader) wantRecords(a *Archive) {
	if err := a.Records(l.ctx, l.head.Manifest, func(r entry.Record) error { l.wantRecord(r); return nil }); err != nil {
		l.t.Fatal(err)
	}
}
