package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// put writes a value that does not compress.
func (l *leader) put(key string, bytes int) {
	value := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(l.random.Uint32()), byte(l.random.Uint32()), byte(l.random.Uint32())}).Read(value)
	l.do(store.Put(&pb.PutRequest{Key: []byte(key), Value: value}))
}

func (l *leader) takeSnapshot() head.Snapshot {
	l.flush()
	load, _ := l.Retain(l.State())
	w := l.archive.newSnapshotWriter(l.State(), load, l.head.Cluster, l.head.Epoch, l.keeper.nextSerial())
	must(w.write(l.ctx, w.Weight+1))
	_ = l.Amend(l.ctx, head.Amendment{Snapshots: append(slices.Clone(l.head.Snapshots), w.Snapshot)})
	return w.Snapshot
}

const heavyKeys, heavyValueBytes = 200, 4000

// heavy returns a bucket of large values. Each was written before its one snapshot, and every
// third again in the five chunks after it.
func heavy(t *testing.T) *leader {
	l := newLeader(t, Options{BlockBytes: 4 * heavyValueBytes, PartBytes: 50 * heavyValueBytes}, Policy{})
	for i := range heavyKeys {
		l.put(fmt.Sprintf("%03d", i), heavyValueBytes)
	}
	l.takeSnapshot()
	for chunk := range 5 {
		for i := 3 * chunk; i < heavyKeys; i += 15 {
			l.put(fmt.Sprintf("%03d", i), heavyValueBytes)
		}
		l.flush()
	}
	return l
}

// A meter counts the bytes that are read from a bucket.
type meter struct {
	bucket.Bucket
	bytes atomic.Int64
}

func (m *meter) Get(ctx context.Context, name string) ([]byte, string, error) {
	data, etag, err := m.Bucket.Get(ctx, name)
	m.bytes.Add(int64(len(data)))
	return data, etag, err
}

func (m *meter) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	m.bytes.Add(length)
	return m.Bucket.GetRange(ctx, name, offset, length)
}

func (l *leader) wantValues(a *Archive, kvs ...*entry.KeyValue) {
	l.t.Helper()
	if _, err := l.readValues(a, l.head.Manifest, kvs); err != nil {
		l.t.Fatal(err)
	}
}

func TestARestoreReadsNoLargeValue(t *testing.T) {
	l := heavy(t)
	m := &meter{Bucket: l.bucket}
	state, v, err := New(m, l.opts).Restore(l.ctx, nil)
	if err != nil || m.bytes.Load() > state.Bytes()/20 {
		t.Fatalf("read %d bytes: %v", m.bytes.Load(), err)
	}
	l.wantState(state, v.Tip.Index)
	l.wantSound()
}

func TestDamagedSummariesAreNamed(t *testing.T) {
	l := heavy(t)
	c := l.head.Chunks[3]
	l.flipByte(ChunkName(c), c.Summary+20)
	if _, _, err := l.reader().Restore(l.ctx, nil); !isDamage(err) || !strings.Contains(err.Error(), ChunkName(c)) {
		t.Errorf("restore: %v", err)
	}
	if report := must(l.reader().Verify(l.ctx)); len(report.Damaged) != 1 || report.Damaged[0].Object != ChunkName(c) {
		t.Errorf("verify found %v", report.Damaged)
	}
}

func TestOneValueTakesOneRequestForOneBlock(t *testing.T) {
	l := heavy(t)
	m := &meter{Bucket: l.bucket}
	a, keys := New(m, l.opts), allKeys(l.State())
	l.wantValues(a, keys...)
	for _, kv := range keys {
		m.bytes.Store(0)
		if requests := l.bucket.count(func() { l.wantValues(a, kv) }); requests["get"] != 1 || m.bytes.Load() > 2*int64(l.opts.BlockBytes) {
			t.Fatalf("%s took %v and %d bytes", kv.Key, requests, m.bytes.Load())
		}
	}
}

func TestAllValuesTakeARequestForEachObject(t *testing.T) {
	l := heavy(t)
	a, keys := l.reader(), append(allKeys(l.State()), nil)
	l.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	l.wantValues(a, keys[:heavyKeys/2]...)
	if requests, want := l.bucket.count(func() { l.wantValues(a, keys...) }), l.head.Snapshots[0].Parts+5; requests["get"] != want {
		t.Errorf("took %v, want %d", requests, want)
	}
}

func TestValuesAreFoundWhileAnyCopyIsLeft(t *testing.T) {
	l := heavy(t)
	older, first := l.head.Snapshots[0], l.head.Chunks[0]
	newer, keys := l.takeSnapshot(), allKeys(l.State())
	for _, name := range snapshotObjects(newer)[1:] {
		l.replace(name, nil)
		l.wantValues(l.reader(), keys...)
	}
	l.replace(metaName(newer), nil)
	l.wantValues(l.reader(), keys...)
	l.replace(ChunkName(first), nil)
	l.wantValues(l.reader(), keys...)

	// Only the last copy's damaged block is lost, and not the blocks beside it.
	l.flipByte(partName(older, 1), 100)
	missing, err := l.readValues(l.reader(), l.head.Manifest, keys)
	if !isDamage(err) || missing == 0 || missing > l.opts.BlockBytes/heavyValueBytes {
		t.Errorf("%d are missing: %v", missing, err)
	}
}

func TestValuesAreFoundWithoutAFooterOrAnIndex(t *testing.T) {
	l := heavy(t)
	c, keys := l.head.Chunks[2], allKeys(l.State())
	sound := l.contents(ChunkName(c))
	l.flipByte(ChunkName(c), c.Footer+20)
	l.wantValues(l.reader(), keys...)
	x := must(l.reader().writeIndex(l.ctx, l.head.Manifest, l.head.Epoch, 100))
	_ = l.Amend(l.ctx, head.Amendment{Index: x})
	l.wantValues(l.reader(), keys...)

	l.replace(ChunkName(c), sound)
	l.replace(IndexName(x), nil)
	l.wantValues(l.reader(), keys...)
}

func TestValuesThatTheFloorHasPassed(t *testing.T) {
	l := heavy(t)
	before, old := l.head.Manifest, allKeys(l.states[l.head.Snapshots[0].At.Index])
	s := l.takeSnapshot()
	_ = l.Amend(l.ctx, head.Amendment{Snapshots: []head.Snapshot{s}, Floor: s.At})
	l.run(3, 0)
	if _, err := l.readValues(l.reader(), before, old); !errors.Is(err, ErrGone) {
		t.Errorf("by the old head: %v", err)
	}
	if missing, err := l.readValues(l.reader(), l.head.Manifest, old); !errors.Is(err, ErrNotRetained) || missing != (heavyKeys+2)/3 {
		t.Errorf("by the new head, %d are missing: %v", missing, err)
	}
}

func TestAForkFollowsASourceThatMovesOn(t *testing.T) {
	l := heavy(t)
	a, before, keys := l.reader(), l.head.Manifest, allKeys(l.State())
	s := l.takeSnapshot()
	_ = l.Amend(l.ctx, head.Amendment{Snapshots: []head.Snapshot{s}, Floor: s.At})
	l.replace(ChunkName(before.Chunks[3]), nil)
	values := must(a.SpoolValues(l.ctx, before, keys))
	defer values.Close()
	if err := values.Load(l.ctx, slices.Clone(keys[7:]), nil); err != nil {
		t.Error(err)
	}
}

func TestAChunkStoresOnlyThePreviousValuesThatItShould(t *testing.T) {
	l := newLeader(t, Options{}, Policy{})
	for _, key := range []string{"at hand", "not at hand"} {
		l.put(key, 1000)
	}
	for i := range 3 {
		l.put(fmt.Sprint("many/", i), 1<<20)
	}
	l.flush()
	l.put("at hand", 1000)
	l.put("not at hand", 1000)
	l.do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("many/"), RangeEnd: []byte("many0")}))
	pending := l.records[l.head.Tip.Index:]
	l.load(pending[0].Previous)
	l.load(pending[2].Previous)
	l.omit = true
	l.flush()

	var stored []bool
	for _, r := range must(must(l.reader().FetchChunk(l.ctx, l.head.Chunks[1]))[0].Records(nil)) {
		for _, previous := range r.Previous {
			stored = append(stored, !previous.NeedsLoading() && bytes.Equal(previous.Value.Bytes(), l.valueOf(previous)))
		}
		l.wantValues(l.reader(), r.Previous...)
	}
	if !slices.Equal(stored, []bool{true, false, false, false, false}) {
		t.Errorf("stored: %v", stored)
	}
	l.wantSound()
}

func TestAttemptsAtAChunkThatDifferHaveTheirOwnNamesAndAreKeptTogether(t *testing.T) {
	l := newLeader(t, Options{}, Policy{IndexChunks: 1})
	for range 3 {
		l.put("k", 1000)
	}
	for _, r := range l.records[2:] {
		must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, l.head.Tip, l.records))
		l.load(r.Previous)
	}
	l.run(3, 0)
	attempts := l.names(chunksPrefix)
	if len(attempts) != 3 {
		t.Fatalf("three attempts left %v", attempts)
	}
	// A rebuilt index may name any of them, so no deletion of one may be on its way.
	l.replace(IndexName(l.head.Index), nil)
	l.takeOver()
	_ = l.keeper.Step(l.ctx)
	l.run(3, 0)
	l.wantSound()

	l.put("k", 1000)
	s := l.takeSnapshot()
	_ = l.Amend(l.ctx, head.Amendment{Snapshots: []head.Snapshot{s}, Floor: s.At})
	l.takeOver()
	l.run(3, 0)
	if left := l.names(chunksPrefix); slices.ContainsFunc(attempts, func(name string) bool { return slices.Contains(left, name) }) {
		t.Errorf("below the floor, %v are left", left)
	}
}

func TestASnapshotReleasesItsValuesHoweverItEnds(t *testing.T) {
	l := newLeader(t, Options{PartBytes: 1}, Policy{SnapshotBytes: 1})
	start := func() {
		t.Helper()
		for i := range 40 {
			l.put(fmt.Sprint(i), 1000)
		}
		if l.run(1, 0); l.retained != 1 {
			t.Fatalf("%d snapshots are in progress", l.retained)
		}
	}
	start()
	l.failLoad = errFlaky
	if err := l.keeper.Step(l.ctx); !errors.Is(err, errFlaky) || l.retained != 1 {
		t.Fatalf("a passing failure ended it: %v", err)
	}
	l.failLoad = ErrNotRetained
	if err := l.keeper.Step(l.ctx); !errors.Is(err, ErrNotRetained) || l.retained != 0 {
		t.Fatalf("a lost value did not end it: %v", err)
	}
	l.failLoad = nil
	if l.run(5, 0); l.retained != 0 || len(l.names(snapshotsPrefix)) > 0 {
		t.Fatalf("another began at once, or %v are left", l.names(snapshotsPrefix))
	}
	l.now = l.now.Add(snapshotRest + time.Second)
	start()
	if l.run(10, 0); l.retained != 0 || len(l.head.Snapshots) != 1 {
		t.Fatalf("%d are in progress, and %d complete", l.retained, len(l.head.Snapshots))
	}
	start()
	if l.keeper.Close(); l.retained != 0 {
		t.Fatal("closing did not release it")
	}
}

func TestReadingDamagedValuesHasTheKeeperReplaceTheirSnapshot(t *testing.T) {
	l := heavy(t)
	bad := l.head.Snapshots[0]
	l.flipByte(partName(bad, 0), 100)
	l.wantValues(l.archive, allKeys(l.State())...)
	l.run(3, 0)
	l.bucket.intercept(func(_, name string) error {
		if strings.HasPrefix(name, SnapshotName(bad)) {
			t.Errorf("%s is still needed", name)
		}
		return nil
	})
	l.wantValues(l.reader(), allKeys(l.State())...)
}

func TestALargeSnapshotWaitsForMoreChunks(t *testing.T) {
	const gb = 1 << 30
	p := NewMaintainer(nil, nil, Policy{}).policy
	for _, c := range []struct {
		snapshot, weight int64
		chunks           int
		entries          entry.Index
		want             bool
	}{
		{1 << 20, DefaultSnapshotBytes - 1, 1023, 1000, false},
		{1 << 20, DefaultSnapshotBytes, 1, 1000, true},
		{1 << 20, 1000, 1024, 1024, true},
		{4 * gb, 15 * gb, 1100, 2_000_000, false},
		{4 * gb, 16 * gb, 1100, 2_000_000, true},
		{40 * gb, 39 * gb, 2500, replayEntriesMax, false},
		{40 * gb, 80 * gb, 5000, replayEntriesMax, true},
	} {
		if got := p.isDue(head.Snapshot{Weight: c.snapshot}, c.chunks, c.weight, c.entries); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

// valueWithSum returns size bytes that begin with text and have that xxhash64. Each step of the
// hash can be undone, so the last eight bytes can make it anything. size is 8 more than a multiple of 32.
func valueWithSum(text string, size int, sum uint64) []byte {
	const p1, p2, p3, p4 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579
	inverse := func(odd uint64) uint64 {
		x := odd
		for range 6 {
			x *= 2 - odd*x
		}
		return x
	}
	beforeLastWord := func(h uint64) uint64 {
		h = (h ^ h>>32) * inverse(p3)
		h = (h ^ h>>29 ^ h>>58) * inverse(p2)
		return bits.RotateLeft64(((h^h>>33)-p4)*inverse(p1), -27)
	}
	value := append([]byte(text+strings.Repeat(" ", size-8-len(text))), make([]byte, 8)...)
	mixed := beforeLastWord(xxhash.Sum64(value)) ^ beforeLastWord(sum)
	binary.LittleEndian.PutUint64(value[size-8:], bits.RotateLeft64(mixed*inverse(p1), -31)*inverse(p2))
	if xxhash.Sum64(value) != sum {
		panic("the value has another sum")
	}
	return value
}

func TestValuesWithOneChecksumAreToldApart(t *testing.T) {
	l := newLeader(t, Options{}, Policy{})
	const sum = 1
	for i, v := range []struct {
		key  string
		size int
	}{{"a", 1000}, {"b", 1000}, {"c", 520}, {"b", 1000}} {
		l.do(store.Put(&pb.PutRequest{Key: []byte(v.key), Value: valueWithSum(fmt.Sprint(i), v.size, sum)}))
	}
	// The snapshot lacks the first version of b, which must come from its chunk.
	s := l.takeSnapshot()
	l.wantValues(l.reader(), l.retainedVersions()...)
	_ = l.Amend(l.ctx, head.Amendment{Snapshots: []head.Snapshot{s}, Floor: s.At})
	l.wantValues(l.reader(), l.retainedVersions()...)
	l.wantSound()
}

// The loader calls a lost value compacted once its key has changed.
func TestSnapshotsResumeOnceTheKeyOfALostValueIsDeleted(t *testing.T) {
	l := newLeader(t, Options{}, Policy{SnapshotBytes: 1})
	l.put("k", 1000)
	l.flush()
	l.failLoad = store.Compacted
	if err := l.keeper.Step(l.ctx); err == nil || l.retained != 0 {
		t.Fatalf("the snapshot that needs the value goes on: %v", err)
	}
	l.failLoad, l.now = nil, l.now.Add(snapshotRest)
	l.do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("k")}))
	if l.run(1, 0); len(l.head.Snapshots) != 1 || l.head.Snapshots[0].At != l.head.Tip {
		t.Errorf("the snapshots are %v", l.head.Snapshots)
	}
}

func TestAListingCastsDoubtOnceOnTheValuesOfAnObjectThatHasGoneOrChanged(t *testing.T) {
	for what, name := range map[string]func(head.Manifest) string{
		"chunk": func(m head.Manifest) string { return ChunkName(m.Chunks[2]) },
		"part":  func(m head.Manifest) string { return partName(m.Snapshots[0], 1) },
		"meta":  func(m head.Manifest) string { return metaName(m.Snapshots[0]) },
	} {
		for how, harm := range map[string]func(*leader, string){
			"deleted":     func(l *leader, name string) { l.replace(name, nil) },
			"truncated":   func(l *leader, name string) { l.replace(name, l.contents(name)[:10]) },
			"overwritten": func(l *leader, name string) { l.now = l.now.Add(time.Second); l.flipByte(name, 10) },
		} {
			t.Run(what+" "+how, func(t *testing.T) {
				l := heavy(t)
				_ = l.Amend(l.ctx, head.Amendment{Floor: l.head.Snapshots[0].At}) // so that each value has one copy
				a, m, kvs := l.reader(), l.head.Manifest, allKeys(l.State())
				var stock Stock
				doubted := func() []*entry.KeyValue {
					var doubts []Doubt
					var err error
					if stock, doubts, err = a.TakeStock(l.ctx, l.head.Cluster, m, stock); err != nil {
						t.Fatal(err)
					}
					return slices.DeleteFunc(slices.Clone(kvs), func(kv *entry.KeyValue) bool {
						return !slices.ContainsFunc(doubts, func(d Doubt) bool { return d.Covers(kv) })
					})
				}
				if must(l.readValues(a, m, kvs)); len(doubted()) > 0 {
					t.Fatal("a sound bucket is in doubt")
				}
				harm(l, name(m))
				lost, _ := l.readValues(l.reader(), m, kvs)
				suspects := doubted()
				if found, _ := l.readValues(a, m, suspects); lost == 0 || found != lost || what != "meta" && len(suspects) > heavyKeys/4 {
					t.Errorf("%d values are lost, and reading the %d in doubt finds %d of those", lost, len(suspects), found)
				}
				if again := doubted(); len(again) > 0 {
					t.Errorf("%d are in doubt again", len(again))
				}
			})
		}
	}
}
