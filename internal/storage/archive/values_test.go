package archive_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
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
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/spool"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

func takeSnapshot(l *Leader) head.Snapshot {
	l.Flush()
	load, _ := l.Retain(l.State())
	w := l.Archive.NewSnapshotWriter(l.State(), load, l.Latest.Cluster, l.Latest.Epoch, l.Keeper.NextSerial())
	Must(w.Write(l.Ctx, w.Weight+1))
	_ = l.Amend(l.Ctx, head.Amendment{Snapshots: append(slices.Clone(l.Latest.Snapshots), w.Snapshot)})
	return w.Snapshot
}

const heavyKeys, heavyValueBytes = 200, 4000

// heavy returns a bucket of large values. Each was written before its one snapshot, and every
// third again in the five chunks after it.
func heavy(t *testing.T) *Leader {
	l := NewLeader(t, Options{BlockBytes: 4 * heavyValueBytes, PartBytes: 50 * heavyValueBytes}, Policy{})
	for i := range heavyKeys {
		l.Put(fmt.Sprintf("%03d", i), heavyValueBytes)
	}
	takeSnapshot(l)
	for chunk := range 5 {
		for i := 3 * chunk; i < heavyKeys; i += 15 {
			l.Put(fmt.Sprintf("%03d", i), heavyValueBytes)
		}
		l.Flush()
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

func wantValues(l *Leader, a *Archive, kvs ...*entry.KeyValue) {
	l.T.Helper()
	if _, err := l.ReadValues(a, l.Latest.Manifest, kvs); err != nil {
		l.T.Fatal(err)
	}
}

func TestARestoreReadsNoLargeValue(t *testing.T) {
	l := heavy(t)
	m := &meter{Bucket: l.Bucket}
	state, v, err := New(m, l.Opts).Restore(l.Ctx, nil)
	if err != nil || m.bytes.Load() > state.Bytes()/20 {
		t.Fatalf("read %d bytes: %v", m.bytes.Load(), err)
	}
	l.WantState(state, v.Tip.Index)
	l.WantSound()
}

func TestDamagedSummariesAreNamed(t *testing.T) {
	l := heavy(t)
	c := l.Latest.Chunks[3]
	l.FlipByte(objname.Chunk(c), c.Summary+20)
	if _, _, err := l.Reader().Restore(l.Ctx, nil); !IsDamage(err) || !strings.Contains(err.Error(), objname.Chunk(c)) {
		t.Errorf("restore: %v", err)
	}
	if report := Must(verify.Archive(l.Ctx, l.Reader())); len(report.Damaged) != 1 || report.Damaged[0].Object != objname.Chunk(c) {
		t.Errorf("verify found %v", report.Damaged)
	}
}

func TestOneValueTakesOneRequestForOneBlock(t *testing.T) {
	l := heavy(t)
	m := &meter{Bucket: l.Bucket}
	a, keys := New(m, l.Opts), AllKeys(l.State())
	wantValues(l, a, keys...)
	for _, kv := range keys {
		m.bytes.Store(0)
		if requests := l.Bucket.Count(func() { wantValues(l, a, kv) }); requests["get"] != 1 || m.bytes.Load() > 2*int64(l.Opts.BlockBytes) {
			t.Fatalf("%s took %v and %d bytes", kv.Key, requests, m.bytes.Load())
		}
	}
}

func TestAllValuesTakeARequestForEachObject(t *testing.T) {
	l := heavy(t)
	a, keys := l.Reader(), append(AllKeys(l.State()), nil)
	l.Random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	wantValues(l, a, keys[:heavyKeys/2]...)
	if requests, want := l.Bucket.Count(func() { wantValues(l, a, keys...) }), l.Latest.Snapshots[0].Parts+5; requests["get"] != want {
		t.Errorf("took %v, want %d", requests, want)
	}
}

func TestValuesAreFoundWhileAnyCopyIsLeft(t *testing.T) {
	l := heavy(t)
	older, first := l.Latest.Snapshots[0], l.Latest.Chunks[0]
	newer, keys := takeSnapshot(l), AllKeys(l.State())
	for _, name := range objname.SnapshotObjects(newer)[1:] {
		l.Replace(name, nil)
		wantValues(l, l.Reader(), keys...)
	}
	l.Replace(objname.Meta(newer), nil)
	wantValues(l, l.Reader(), keys...)
	l.Replace(objname.Chunk(first), nil)
	wantValues(l, l.Reader(), keys...)

	// Only the last copy's damaged block is lost, and not the blocks beside it.
	l.FlipByte(objname.Part(older, 1), 100)
	missing, err := l.ReadValues(l.Reader(), l.Latest.Manifest, keys)
	if !IsDamage(err) || missing == 0 || missing > l.Opts.BlockBytes/heavyValueBytes {
		t.Errorf("%d are missing: %v", missing, err)
	}
}

func TestValuesAreFoundWithoutAFooterOrAnIndex(t *testing.T) {
	l := heavy(t)
	c, keys := l.Latest.Chunks[2], AllKeys(l.State())
	sound := l.Contents(objname.Chunk(c))
	l.FlipByte(objname.Chunk(c), c.Footer+20)
	wantValues(l, l.Reader(), keys...)
	x := Must(l.Reader().WriteIndex(l.Ctx, l.Latest.Manifest, l.Latest.Epoch, 100))
	_ = l.Amend(l.Ctx, head.Amendment{Index: x})
	wantValues(l, l.Reader(), keys...)

	l.Replace(objname.Chunk(c), sound)
	l.Replace(objname.Index(x), nil)
	wantValues(l, l.Reader(), keys...)
}

func TestValuesThatTheFloorHasPassed(t *testing.T) {
	l := heavy(t)
	before, old := l.Latest.Manifest, AllKeys(l.States[l.Latest.Snapshots[0].At.Index])
	s := takeSnapshot(l)
	_ = l.Amend(l.Ctx, head.Amendment{Snapshots: []head.Snapshot{s}, Floor: s.At})
	l.Run(3, 0)
	if _, err := l.ReadValues(l.Reader(), before, old); !errors.Is(err, ErrGone) {
		t.Errorf("by the old head: %v", err)
	}
	if missing, err := l.ReadValues(l.Reader(), l.Latest.Manifest, old); !errors.Is(err, ErrNotRetained) || missing != (heavyKeys+2)/3 {
		t.Errorf("by the new head, %d are missing: %v", missing, err)
	}
}

func TestAForkFollowsASourceThatMovesOn(t *testing.T) {
	l := heavy(t)
	a, before, keys := l.Reader(), l.Latest.Manifest, AllKeys(l.State())
	s := takeSnapshot(l)
	_ = l.Amend(l.Ctx, head.Amendment{Snapshots: []head.Snapshot{s}, Floor: s.At})
	l.Replace(objname.Chunk(before.Chunks[3]), nil)
	values := Must(spool.Values(l.Ctx, a, before, keys))
	defer values.Close()
	if err := values.Load(l.Ctx, slices.Clone(keys[7:]), nil); err != nil {
		t.Error(err)
	}
}

func TestAChunkStoresOnlyThePreviousValuesThatItShould(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{})
	for _, key := range []string{"at hand", "not at hand"} {
		l.Put(key, 1000)
	}
	for i := range 3 {
		l.Put(fmt.Sprint("many/", i), 1<<20)
	}
	l.Flush()
	l.Put("at hand", 1000)
	l.Put("not at hand", 1000)
	l.Do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("many/"), RangeEnd: []byte("many0")}))
	pending := l.Records[l.Latest.Tip.Index:]
	l.Load(pending[0].Previous)
	l.Load(pending[2].Previous)
	l.Omit = true
	l.Flush()

	var stored []bool
	for _, r := range Must(Must(l.Reader().FetchChunk(l.Ctx, l.Latest.Chunks[1]))[0].Records(nil)) {
		for _, previous := range r.Previous {
			stored = append(stored, !previous.NeedsLoading() && bytes.Equal(previous.Value.Bytes(), l.ValueOf(previous)))
		}
		wantValues(l, l.Reader(), r.Previous...)
	}
	if !slices.Equal(stored, []bool{true, false, false, false, false}) {
		t.Errorf("stored: %v", stored)
	}
	l.WantSound()
}

func TestAttemptsAtAChunkThatDifferHaveTheirOwnNamesAndAreKeptTogether(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{IndexChunks: 1})
	for range 3 {
		l.Put("k", 1000)
	}
	for _, r := range l.Records[2:] {
		Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, l.Records))
		l.Load(r.Previous)
	}
	l.Run(3, 0)
	attempts := l.Names(objname.ChunksPrefix)
	if len(attempts) != 3 {
		t.Fatalf("three attempts left %v", attempts)
	}
	// A rebuilt index may name any of them, so no deletion of one may be on its way.
	l.Replace(objname.Index(l.Latest.Index), nil)
	l.TakeOver()
	_ = l.Keeper.Step(l.Ctx)
	l.Run(3, 0)
	l.WantSound()

	l.Put("k", 1000)
	s := takeSnapshot(l)
	_ = l.Amend(l.Ctx, head.Amendment{Snapshots: []head.Snapshot{s}, Floor: s.At})
	l.TakeOver()
	l.Run(3, 0)
	if left := l.Names(objname.ChunksPrefix); slices.ContainsFunc(attempts, func(name string) bool { return slices.Contains(left, name) }) {
		t.Errorf("below the floor, %v are left", left)
	}
}

func TestASnapshotReleasesItsValuesHoweverItEnds(t *testing.T) {
	l := NewLeader(t, Options{PartBytes: 1}, Policy{SnapshotBytes: 1})
	start := func() {
		t.Helper()
		for i := range 40 {
			l.Put(fmt.Sprint(i), 1000)
		}
		if l.Run(1, 0); l.Retained != 1 {
			t.Fatalf("%d snapshots are in progress", l.Retained)
		}
	}
	start()
	l.FailLoad = ErrFlaky
	if err := l.Keeper.Step(l.Ctx); !errors.Is(err, ErrFlaky) || l.Retained != 1 {
		t.Fatalf("a passing failure ended it: %v", err)
	}
	l.FailLoad = ErrNotRetained
	if err := l.Keeper.Step(l.Ctx); !errors.Is(err, ErrNotRetained) || l.Retained != 0 {
		t.Fatalf("a lost value did not end it: %v", err)
	}
	l.FailLoad = nil
	if l.Run(5, 0); l.Retained != 0 || len(l.Names(objname.SnapshotsPrefix)) > 0 {
		t.Fatalf("another began at once, or %v are left", l.Names(objname.SnapshotsPrefix))
	}
	l.Now = l.Now.Add(SnapshotRest + time.Second)
	start()
	if l.Run(10, 0); l.Retained != 0 || len(l.Latest.Snapshots) != 1 {
		t.Fatalf("%d are in progress, and %d complete", l.Retained, len(l.Latest.Snapshots))
	}
	start()
	if l.Keeper.Close(); l.Retained != 0 {
		t.Fatal("closing did not release it")
	}
}

func TestReadingDamagedValuesHasTheKeeperReplaceTheirSnapshot(t *testing.T) {
	l := heavy(t)
	bad := l.Latest.Snapshots[0]
	l.FlipByte(objname.Part(bad, 0), 100)
	wantValues(l, l.Archive, AllKeys(l.State())...)
	l.Run(3, 0)
	l.Bucket.Intercept(func(_, name string) error {
		if strings.HasPrefix(name, objname.Snapshot(bad)) {
			t.Errorf("%s is still needed", name)
		}
		return nil
	})
	wantValues(l, l.Reader(), AllKeys(l.State())...)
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
	l := NewLeader(t, Options{}, Policy{})
	const sum = 1
	for i, v := range []struct {
		key  string
		size int
	}{{"a", 1000}, {"b", 1000}, {"c", 520}, {"b", 1000}} {
		l.Do(store.Put(&pb.PutRequest{Key: []byte(v.key), Value: valueWithSum(fmt.Sprint(i), v.size, sum)}))
	}
	// The snapshot lacks the first version of b, which must come from its chunk.
	s := takeSnapshot(l)
	wantValues(l, l.Reader(), l.RetainedVersions()...)
	_ = l.Amend(l.Ctx, head.Amendment{Snapshots: []head.Snapshot{s}, Floor: s.At})
	wantValues(l, l.Reader(), l.RetainedVersions()...)
	l.WantSound()
}

// The loader calls a lost value compacted once its key has changed.
func TestSnapshotsResumeOnceTheKeyOfALostValueIsDeleted(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{SnapshotBytes: 1})
	l.Put("k", 1000)
	l.Flush()
	l.FailLoad = store.Compacted
	if err := l.Keeper.Step(l.Ctx); err == nil || l.Retained != 0 {
		t.Fatalf("the snapshot that needs the value goes on: %v", err)
	}
	l.FailLoad, l.Now = nil, l.Now.Add(SnapshotRest)
	l.Do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("k")}))
	if l.Run(1, 0); len(l.Latest.Snapshots) != 1 || l.Latest.Snapshots[0].At != l.Latest.Tip {
		t.Errorf("the snapshots are %v", l.Latest.Snapshots)
	}
}

func TestAListingCastsDoubtOnceOnTheValuesOfAnObjectThatHasGoneOrChanged(t *testing.T) {
	for what, name := range map[string]func(head.Manifest) string{
		"chunk": func(m head.Manifest) string { return objname.Chunk(m.Chunks[2]) },
		"part":  func(m head.Manifest) string { return objname.Part(m.Snapshots[0], 1) },
		"meta":  func(m head.Manifest) string { return objname.Meta(m.Snapshots[0]) },
	} {
		for how, harm := range map[string]func(*Leader, string){
			"deleted":     func(l *Leader, name string) { l.Replace(name, nil) },
			"truncated":   func(l *Leader, name string) { l.Replace(name, l.Contents(name)[:10]) },
			"overwritten": func(l *Leader, name string) { l.Now = l.Now.Add(time.Second); l.FlipByte(name, 10) },
		} {
			t.Run(what+" "+how, func(t *testing.T) {
				l := heavy(t)
				_ = l.Amend(l.Ctx, head.Amendment{Floor: l.Latest.Snapshots[0].At}) // so that each value has one copy
				a, m, kvs := l.Reader(), l.Latest.Manifest, AllKeys(l.State())
				var stock Stock
				doubted := func() []*entry.KeyValue {
					var doubts []Doubt
					var err error
					if stock, doubts, err = a.TakeStock(l.Ctx, l.Latest.Cluster, m, stock); err != nil {
						t.Fatal(err)
					}
					return slices.DeleteFunc(slices.Clone(kvs), func(kv *entry.KeyValue) bool {
						return !slices.ContainsFunc(doubts, func(d Doubt) bool { return d.Covers(kv) })
					})
				}
				if Must(l.ReadValues(a, m, kvs)); len(doubted()) > 0 {
					t.Fatal("a sound bucket is in doubt")
				}
				harm(l, name(m))
				lost, _ := l.ReadValues(l.Reader(), m, kvs)
				suspects := doubted()
				if found, _ := l.ReadValues(a, m, suspects); lost == 0 || found != lost || what != "meta" && len(suspects) > heavyKeys/4 {
					t.Errorf("%d values are lost, and reading the %d in doubt finds %d of those", lost, len(suspects), found)
				}
				if again := doubted(); len(again) > 0 {
					t.Errorf("%d are in doubt again", len(again))
				}
			})
		}
	}
}
