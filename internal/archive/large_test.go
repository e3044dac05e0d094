package archive

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/store"
)

// mixed returns bytes that call for each kind of element that s2 has.
func mixed(r *rand.Rand, n int) (b []byte) {
	for len(b) < n {
		length := 1 + r.IntN(1<<r.IntN(18))
		switch kind := r.IntN(3); {
		case kind == 0 || len(b) == 0:
			for range length {
				b = append(b, byte(r.Uint32()))
			}
		case kind == 1:
			b = append(b, make([]byte, length)...)
		default:
			from := r.IntN(len(b))
			b = append(b, b[from:min(len(b), from+length)]...)
		}
	}
	return b[:n]
}

func noise(r *rand.Rand, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(r.Uint32()), byte(r.Uint32()), byte(r.Uint32())}).Read(b)
	return b
}

// deleteMuch leaves unflushed a small write, and a deletion of keys that are flushed.
func (l *leader) deleteMuch(keys int, keyPrefix string, value func() []byte) (before *store.State) {
	for i := range keys {
		l.do(store.Put(&pb.PutRequest{Key: fmt.Appendf(nil, "/much/%s%d", keyPrefix, i), Value: value()}))
	}
	l.flush()
	before = l.State()
	l.do(store.Put(&pb.PutRequest{Key: key(1), Value: []byte("small")}))
	l.do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("/much/"), RangeEnd: []byte("/much0")}))
	return before
}

func allocatedBy(do func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

func TestAHugeDeletionIsFlushedAndRestoredWithoutBeingHeldUncompressed(t *testing.T) {
	const keys, valueBytes = 640, 100 << 10
	const size = keys * valueBytes
	for name, noisyBytes := range map[string]int{"random values": valueBytes, "values that compress": valueBytes / 4} {
		l := newLeader(t, Options{}, Policy{})
		before := l.deleteMuch(keys, "", func() []byte {
			return append(noise(l.random, noisyBytes), make([]byte, valueBytes-noisyBytes)...)
		})
		var p packer
		packing := allocatedBy(func() {
			p.packChunk(l.head.Cluster, l.head.Epoch, l.head.Tip, l.records[l.head.Tip.Index:], defaultBlockBytes)
		})
		l.flush()
		var restored *store.State
		restoring := allocatedBy(func() { restored, _, _ = l.reader().Restore(l.ctx, before) })
		l.wantState(restored, l.head.Tip.Index)

		object := int64(len(p.object))
		t.Logf("%s: %d MiB make an object of %d; packing allocates %d, and restoring %d", name, size>>20, object>>20, packing>>20, restoring>>20)
		if limit := object + size/3; packing > limit || restoring > limit {
			t.Errorf("%s: that is more than %d MiB", name, limit>>20)
		}
	}
}

func TestALargeBlockIsTheSameBytesAsOneThatWasBuiltWhole(t *testing.T) {
	// With long keys the entry itself is more than a restore unpacks at first.
	for _, keyPrefix := range []string{"", strings.Repeat("k", 30_000)} {
		l := newLeader(t, Options{}, Policy{})
		before := l.deleteMuch(200, keyPrefix, func() []byte { return mixed(l.random, 100_000) })
		var raw []byte
		for _, r := range l.records[l.head.Tip.Index:] {
			raw = appendRecord(raw, r)
		}
		l.do(store.Command{Kind: store.KindGrant, Lease: 1, TTL: 1000})
		l.flush()
		c := l.head.Chunks[len(l.head.Chunks)-1]
		if !bytes.HasPrefix(l.contents(ChunkName(c)), appendSection(nil, ChunkName(c), raw)) {
			t.Error("the block differs")
		}
		if records, ok := must(l.archive.DownloadChunk(l.ctx, c, nil))[0].section.leadingEntries(); !ok || len(records) != 2 {
			t.Errorf("found %d entries without unpacking the block, of 2", len(records))
		}
		l.wantRestorable(before)
		l.wantReadable()
		l.wantSound()

		// Nothing in the format says that a block must be made of pieces.
		whole := Packed{section: s2.Encode(nil, raw)}
		if records, err := whole.entries(new(Scratch)); err != nil || len(records) != 2 {
			t.Errorf("found %d entries in a block of one piece, of 2: %v", len(records), err)
		}
	}
}

func TestTheStartOfALongSectionCanBeUnpackedAlone(t *testing.T) {
	for seed := range uint64(4) {
		raw := mixed(rand.New(rand.NewPCG(seed, 0)), wholeBytesMax+pieceBytes/2)
		s := must(splitSections("x", 0, appendSection(nil, "x", raw)))[0]
		for _, want := range []int{1, pieceBytes, pieceBytes + 1, len(raw)} {
			got, ok := s.unpackStart(uint64(want))
			if !ok || len(got) < want || len(got) >= want+pieceBytes || !bytes.HasPrefix(raw, got) {
				t.Fatalf("seed %d: got %d bytes for %d; ok: %v", seed, len(got), want, ok)
			}
		}
	}
}

func FuzzUnpackStart(f *testing.F) {
	f.Add(s2.Encode(nil, mixed(rand.New(rand.NewPCG(1, 1)), 3000)), uint16(100))
	f.Fuzz(func(t *testing.T, packed []byte, want uint16) {
		s := section(packed)
		if s.rawBytes() > wholeBytesMax {
			return
		}
		start, ok := s.unpackStart(uint64(want))
		if whole, err := s.unpack(nil); ok && err == nil && !bytes.HasPrefix(whole, start) {
			t.Fatal("the start differs from the whole")
		}
	})
}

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
		l.do(store.Put(&pb.PutRequest{Key: key(i), Value: noise(l.random, chunkBytes)}))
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
	l.wantRestorable(nil)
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

func TestReadersOfALargeBlockShareOneCopyOfIt(t *testing.T) {
	l := newLeader(t, Options{}, Policy{})
	l.deleteMuch(200, "", func() []byte { return mixed(l.random, 100_000) })
	l.flush()
	lastValue := func() []byte {
		block := must(l.archive.DownloadChunk(l.ctx, l.head.Chunks[len(l.head.Chunks)-1], nil))[0]
		records := must(l.archive.Decode(block, nil))
		return records[len(records)-1].Previous[199].Value
	}
	first := lastValue()
	runtime.GC()
	if second := lastValue(); &first[0] != &second[0] {
		t.Error("the block was decompressed again")
	}
}
