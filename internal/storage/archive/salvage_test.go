package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

// A forgetter is a process that has only some keys' values at hand.
type forgetter struct {
	*Leader
	process *Archive
	has     string // the keys
}

func (f *forgetter) Retain(*store.State) (Loader, func(int)) {
	return func(ctx context.Context, kvs []*entry.KeyValue, _ []byte) error {
		for i, kv := range kvs {
			if strings.Contains(f.has, string(kv.Key)) {
				f.Load(kvs[i : i+1])
			}
		}
		return f.process.LoadValues(ctx, f.Latest.Manifest, kvs)
	}, func(int) {}
}

// lead gives it an epoch, for as long as it takes to succeed or to give way.
func (f *forgetter) lead() {
	f.TakeOver()
	f.Flush()
	k := NewMaintainer(f.process, f, Policy{SnapshotBytes: 1})
	defer k.Close()
	for range 20 {
		if f.Now = f.Now.Add(time.Second); errors.Is(k.Step(f.Ctx), ErrValueLost) {
			return
		}
	}
}

// scattered returns a bucket that has lost the values of a, b and c, and processes that have the given ones.
func scattered(t *testing.T, have ...string) (l *Leader, processes []*forgetter) {
	l = NewLeader(t, Options{PartBytes: 1500}, Policy{})
	for _, key := range "abcdefghijklmnop" {
		l.Put(string(key), 1000)
		l.Flush()
	}
	for _, c := range l.Latest.Chunks[:3] {
		l.Replace(objname.Chunk(c), nil)
	}
	for _, has := range have {
		processes = append(processes, &forgetter{l, l.Reader(), has})
	}
	return l, processes
}

func TestNodesThatHaveEveryValueBetweenThemTakeASnapshot(t *testing.T) {
	l, processes := scattered(t, "a", "b", "c")
	for turn := range 6 {
		if processes[turn%3].lead(); l.Latest.Salvage.Partial != (turn == 3 || turn == 4) || len(l.Latest.Snapshots) != 2*(turn/5) {
			t.Fatalf("after turn %d the head is %+v", turn, l.Latest.Manifest)
		}
	}
	alone := head.Manifest{Floor: l.Latest.Snapshots[0].At, Tip: l.Latest.Snapshots[0].At, Snapshots: l.Latest.Snapshots[:1]}
	Must(l.ReadValues(l.Reader(), alone, AllKeys(l.State())))
	l.WantRestorable(nil)
	if !slices.Equal(l.Names(objname.SnapshotsPrefix), slices.Sorted(slices.Values(slices.Concat(objname.SnapshotObjects(l.Latest.Snapshots[0]), objname.SnapshotObjects(l.Latest.Snapshots[1]))))) {
		t.Errorf("the bucket still has %v", l.Names(objname.SnapshotsPrefix))
	}
}

func TestASalvageKeepsWhatCanBeHadAndIsNeverTakenForASnapshot(t *testing.T) {
	l, processes := scattered(t, "a", "b", "")
	salvages := map[head.Snapshot]bool{}
	for turn := range 30 {
		processes[turn%3].lead()
		salvages[l.Latest.Salvage] = true
	}
	if len(salvages) > 1+2*len(processes) || len(l.Latest.Snapshots) > 0 || l.Latest.Floor.Index > 0 {
		t.Fatalf("after %d salvages the head is %+v", len(salvages), l.Latest.Manifest)
	}
	if missing, err := l.ReadValues(l.Reader(), l.Latest.Manifest, AllKeys(l.State())); missing != 1 || !IsDamage(err) {
		t.Errorf("%d values are missing: %v", missing, err)
	}
	a := l.Reader()
	if found, _, err := a.FindSnapshots(l.Ctx, l.Latest.Cluster, Must(a.ListData(l.Ctx, l.Latest.Cluster))); err != nil || len(found) > 0 {
		t.Errorf("a rebuild finds %v: %v", found, err)
	}
	part := objname.Part(l.Latest.Salvage, 0)
	l.FlipByte(part, 10)
	if damaged := Must(verify.Archive(l.Ctx, l.Reader())).Damaged; !strings.Contains(fmt.Sprint(damaged), part) {
		t.Errorf("verify finds %v", damaged)
	}
}

// A load reports only the first damage that it meets, which may be another each time.
func TestManyLostObjectsDoNotCostASalvageEach(t *testing.T) {
	l, processes := scattered(t, "")
	processes[0].process.Tune().PartBytes = 1 << 20 // so that there is one load
	for _, c := range l.Latest.Chunks {
		l.Replace(objname.Chunk(c), nil)
	}
	salvages := map[head.Snapshot]bool{}
	for _, key := range "abcdefghijklmn" {
		processes[0].has += string(key) // so that a later one is met first
		processes[0].lead()
		salvages[l.Latest.Salvage] = true
	}
	if len(salvages) > 3 { // one of which is none
		t.Errorf("there were %d", len(salvages)-1)
	}
}

// A put that failed may yet land, on top of a later attempt.
func TestNoPartIsPutBothWithAndWithoutAValue(t *testing.T) {
	for _, has := range [][2]string{{"abc", ""}, {"", "abc"}} {
		l, processes := scattered(t, "")
		f := processes[0]
		f.lead()
		f.has = has[0]
		puts := &recorder{Spy: l.Bucket, sent: map[string][]byte{}, t: t}
		puts.failing = func() { f.has = has[1] }
		f.process.SetBucket(puts)
		f.process.Tune().Parallelism = 1
		f.lead()
	}
}

// A recorder fails the first part for as long as it is retried, and checks that no name is sent two contents.
type recorder struct {
	*Spy
	t       *testing.T
	sent    map[string][]byte
	failed  int
	failing func()
}

func (r *recorder) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if before, ok := r.sent[name]; ok && !bytes.Equal(before, data) {
		r.t.Errorf("%s was put with other bytes", name)
	}
	if r.sent[name] = bytes.Clone(data); strings.HasSuffix(name, "/000000") && r.failed < AttemptsMax {
		r.failed++
		r.failing()
		return "", ErrFlaky
	}
	return r.Spy.Put(ctx, name, data, cond)
}
