package archive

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
)

// A forgetter is a process that has only some keys' values at hand.
type forgetter struct {
	*leader
	process *Archive
	has     string // the keys
}

func (f *forgetter) Retain(*store.State) (Loader, func(int)) {
	return func(ctx context.Context, kvs []*entry.KeyValue, _ []byte) error {
		for i, kv := range kvs {
			if strings.Contains(f.has, string(kv.Key)) {
				f.load(kvs[i : i+1])
			}
		}
		return f.process.LoadValues(ctx, f.head.Manifest, kvs)
	}, func(int) {}
}

// lead gives it an epoch, for as long as it takes to succeed or to give way.
func (f *forgetter) lead() {
	f.takeOver()
	f.flush()
	k := NewMaintainer(f.process, f, Policy{SnapshotBytes: 1})
	defer k.Close()
	for range 20 {
		if f.now = f.now.Add(time.Second); errors.Is(k.Step(f.ctx), ErrValueLost) {
			return
		}
	}
}

// scattered returns a bucket that has lost the values of a, b and c, and processes that have the given ones.
func scattered(t *testing.T, have ...string) (l *leader, processes []*forgetter) {
	l = newLeader(t, Options{PartBytes: 1500}, Policy{})
	for _, key := range "abcdefghijklmnop" {
		l.put(string(key), 1000)
		l.flush()
	}
	for _, c := range l.head.Chunks[:3] {
		l.replace(ChunkName(c), nil)
	}
	for _, has := range have {
		processes = append(processes, &forgetter{l, l.reader(), has})
	}
	return l, processes
}

func TestNodesThatHaveEveryValueBetweenThemTakeASnapshot(t *testing.T) {
	l, processes := scattered(t, "a", "b", "c")
	for turn := range 6 {
		if processes[turn%3].lead(); l.head.Salvage.Partial != (turn == 3 || turn == 4) || len(l.head.Snapshots) != turn/5 {
			t.Fatalf("after turn %d the head is %+v", turn, l.head.Manifest)
		}
	}
	alone := head.Manifest{Floor: l.head.Snapshots[0].At, Tip: l.head.Snapshots[0].At, Snapshots: l.head.Snapshots}
	must(l.readValues(l.reader(), alone, allKeys(l.State())))
	l.wantRestorable(nil)
	if !slices.Equal(l.names(snapshotsPrefix), slices.Sorted(slices.Values(snapshotObjects(l.head.Snapshots[0])))) {
		t.Errorf("the bucket still has %v", l.names(snapshotsPrefix))
	}
}

func TestASalvageKeepsWhatCanBeHadAndIsNeverTakenForASnapshot(t *testing.T) {
	l, processes := scattered(t, "a", "b", "")
	salvages := map[head.Snapshot]bool{}
	for turn := range 30 {
		processes[turn%3].lead()
		salvages[l.head.Salvage] = true
	}
	if len(salvages) > 1+2*len(processes) || len(l.head.Snapshots) > 0 || l.head.Floor.Index > 0 {
		t.Fatalf("after %d salvages the head is %+v", len(salvages), l.head.Manifest)
	}
	if missing, err := l.readValues(l.reader(), l.head.Manifest, allKeys(l.State())); missing != 1 || !isDamage(err) {
		t.Errorf("%d values are missing: %v", missing, err)
	}
	b := rebuilder{Archive: l.reader(), Survivors: Survivors{Cluster: l.head.Cluster}}
	if err := b.readSnapshots(l.ctx, must(b.listData(l.ctx, b.Cluster))); err != nil || len(b.snapshots) > 0 {
		t.Errorf("a rebuild finds %v: %v", b.snapshots, err)
	}
	part := partName(l.head.Salvage, 0)
	l.flipByte(part, 10)
	if damaged := must(l.reader().Verify(l.ctx)).Damaged; !strings.Contains(fmt.Sprint(damaged), part) {
		t.Errorf("verify finds %v", damaged)
	}
}

// A load reports only the first damage that it meets, which may be another each time.
func TestManyLostObjectsDoNotCostASalvageEach(t *testing.T) {
	l, processes := scattered(t, "")
	processes[0].process.opts.PartBytes = 1 << 20 // so that there is one load
	for _, c := range l.head.Chunks {
		l.replace(ChunkName(c), nil)
	}
	salvages := map[head.Snapshot]bool{}
	for _, key := range "abcdefghijklmn" {
		processes[0].has += string(key) // so that a later one is met first
		processes[0].lead()
		salvages[l.head.Salvage] = true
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
		puts := &recorder{spy: l.bucket, sent: map[string][]byte{}, t: t}
		puts.failing = func() { f.has = has[1] }
		f.process.bucket, f.process.opts.Parallelism = puts, 1
		f.lead()
	}
}

// A recorder fails the first part for as long as it is retried, and checks that no name is sent two contents.
type recorder struct {
	*spy
	t       *testing.T
	sent    map[string][]byte
	failed  int
	failing func()
}

func (r *recorder) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if before, ok := r.sent[name]; ok && !bytes.Equal(before, data) {
		r.t.Errorf("%s was put with other bytes", name)
	}
	if r.sent[name] = bytes.Clone(data); strings.HasSuffix(name, "/000000") && r.failed < attemptsMax {
		r.failed++
		r.failing()
		return "", errFlaky
	}
	return r.spy.Put(ctx, name, data, cond)
}
