package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

var errFlaky = errors.New("injected failure")

// A spy is a bucket that counts requests, and lets a test step in before each.
type spy struct {
	*memory.Bucket

	mu       sync.Mutex
	requests map[string]int // by verb
	before   func(verb, name string) error
}

func (s *spy) note(verb, name string) error {
	s.mu.Lock()
	s.requests[verb]++
	before := s.before
	s.mu.Unlock()
	if before == nil {
		return nil
	}
	return before(verb, name)
}

func (s *spy) intercept(before func(verb, name string) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = before
}

// count returns the requests that do makes.
func (s *spy) count(do func()) map[string]int {
	s.requests = map[string]int{}
	do()
	return s.requests
}

func (s *spy) Get(ctx context.Context, name string) ([]byte, string, error) {
	if err := s.note("get", name); err != nil {
		return nil, "", err
	}
	return s.Bucket.Get(ctx, name)
}

func (s *spy) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := s.note("get", name); err != nil {
		return nil, err
	}
	return s.Bucket.GetRange(ctx, name, offset, length)
}

func (s *spy) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if err := s.note("put", name); err != nil {
		return "", err
	}
	return s.Bucket.Put(ctx, name, data, cond)
}

func (s *spy) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	if err := s.note("list", prefix); err != nil {
		return nil, err
	}
	return s.Bucket.List(ctx, prefix)
}

func (s *spy) Delete(ctx context.Context, name string) error {
	if err := s.note("delete", name); err != nil {
		return err
	}
	return s.Bucket.Delete(ctx, name)
}

// A leader writes random history to a bucket, and remembers the truth. It is
// its own keeper's Holder.
type leader struct {
	t       testing.TB
	ctx     context.Context
	random  *rand.Rand
	now     time.Time
	skew    time.Duration // of the wall clock by which entries are stamped
	stood   time.Duration // that the cluster's clock has not counted
	bucket  *spy
	opts    Options
	policy  Policy
	archive *Archive
	keeper  *Maintainer

	// A test that changes now or records in the middle of a step holds midStep, since a snapshot reads them beside the step.
	midStep sync.Mutex

	head      head.Version
	states    []*store.State // by index
	records   []entry.Record // by index - 1
	inline    bool           // flush leaves chunks inside the head
	omit      bool           // flush has no previous value at hand
	retained  int            // calls of Retain that have not been released
	failLoad  error          // if set, a snapshot's load returns it
	failAmend error          // if set, Amend lands and then returns it
}

var birth = time.Unix(1_800_000_000, 0)

func newLeader(t testing.TB, o Options, p Policy) *leader { return newLeaderOf(t, 7, o, p) }

func newLeaderOf(t testing.TB, cluster uint64, o Options, p Policy) *leader {
	l := &leader{
		t: t, ctx: t.Context(), random: rand.New(rand.NewPCG(1, 2)), now: birth,
		policy: p, states: []*store.State{store.Empty()},
	}
	o.Now = func() time.Time {
		l.midStep.Lock()
		defer l.midStep.Unlock()
		return l.now
	}
	o.Sleep = func(ctx context.Context, _ time.Duration) error { return wait.Sleep(ctx, 0) }
	l.opts = o
	l.bucket = &spy{Bucket: memory.New(o.Now), requests: map[string]int{}}
	l.head.Head = head.Head{Cluster: cluster, Lease: time.Second, Replicas: 1, Quorum: 1, Manifest: head.Manifest{Tip: entry.Origin}}
	l.takeOver()
	return l
}

// small makes every object and section a few keys long.
var small = Options{BlockBytes: 300, PartBytes: 600}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// reader returns another node's view of the bucket.
func (l *leader) reader() *Archive { return New(l.bucket, l.opts) }

// takeOver starts a new epoch, with nothing in memory.
func (l *leader) takeOver() {
	l.head.Epoch++
	l.archive = l.reader()
	l.keeper = NewMaintainer(l.archive, l, l.policy)
	l.putHead()
	l.append(entry.Body{})
}

func (l *leader) putHead() {
	l.head.Counter++
	l.head.ETag = must(New(l.bucket.Bucket, l.opts).PutHead(l.ctx, l.head.Head, l.head.ETag))
}

func (l *leader) stamp() entry.Stamp {
	return entry.Stamp{Wall: l.now.Add(l.skew).UnixMilli(), Clock: (l.now.Sub(birth) - l.stood).Milliseconds()}
}

func (l *leader) append(body entry.Body) {
	state, record := l.State().Apply(entry.Next(l.State().Position(), l.head.Epoch, l.stamp(), body))
	l.states, l.records = append(l.states, state), append(l.records, record)
}

func (l *leader) do(c store.Command) {
	id := store.RequestID{Since: l.State().Revision()}
	copy(id.Nonce[:], fmt.Sprint(len(l.records)))
	if _, body := l.State().Decide(store.Proposal{Command: c, ID: id}, l.stamp()); body != nil {
		l.append(*body)
	}
}

func key(n int) []byte { return fmt.Appendf(nil, "/k/%02d", n) }

func (l *leader) write() {
	n := l.random.IntN(60)
	switch l.random.IntN(12) {
	case 0:
		l.do(store.DeleteRange(&pb.DeleteRangeRequest{Key: key(n), RangeEnd: key(n + 3)}))
	case 1:
		l.do(store.Command{Kind: store.KindGrant, Lease: int64(1 + n%4), TTL: 1000})
	case 2:
		l.do(store.Put(&pb.PutRequest{Key: key(n), Lease: int64(1 + n%4)}))
	default:
		repeats := l.random.IntN(10)
		if repeats >= 7 {
			repeats *= 5 // which makes it large
		}
		value := bytes.Repeat(fmt.Append(nil, l.random.Uint32()), repeats)
		l.do(store.Put(&pb.PutRequest{Key: key(n), Value: value}))
	}
}

func (l *leader) flush() {
	pending := l.records[l.head.Tip.Index:]
	if len(pending) == 0 {
		return
	}
	for _, r := range pending {
		if r.StoresPrevious() && !l.omit {
			l.load(r.Previous)
		}
	}
	c := l.archive.InlineChunk(l.head.Cluster, l.head.Epoch, l.head.Tip, pending)
	for err := errFlaky; err != nil && !l.inline; {
		c, err = l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, l.head.Tip, pending)
	}
	l.head.Manifest = l.head.Extend([]head.Chunk{c})
	l.putHead()
}

// run lets that many seconds pass, with some writes, a flush and a step in each.
func (l *leader) run(seconds, writes int) {
	l.t.Helper()
	for range seconds {
		l.now = l.now.Add(time.Second)
		for range writes {
			l.write()
		}
		l.flush()
		if err := l.keeper.Step(l.ctx); err != nil {
			l.t.Fatal(err)
		}
	}
}

func (l *leader) Head() head.Head     { return l.head.Head }
func (l *leader) State() *store.State { return l.states[len(l.states)-1] }

// valueOf returns a large value as it was written.
func (l *leader) valueOf(kv *entry.KeyValue) []byte {
	i := sort.Search(len(l.records), func(i int) bool { return l.records[i].Revision >= kv.ModRevision })
	return l.records[i].Changes[kv.ValueID().Ordinal].Value.Bytes()
}

func (l *leader) load(kvs []*entry.KeyValue) {
	for i, kv := range kvs {
		if kv.NeedsLoading() {
			kvs[i] = kv.WithValue(l.valueOf(kv))
		}
	}
}

func (l *leader) Retain(*store.State) (Loader, func(int)) {
	l.retained++
	return func(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
			l.midStep.Lock()
			defer l.midStep.Unlock()
			l.load(kvs)
			return l.failLoad
		}, func(keys int) {
			if keys == math.MaxInt {
				l.retained--
			}
		}
}

func (l *leader) Amend(_ context.Context, a head.Amendment) error {
	if a.Needs > l.head.Tip.Index {
		l.flush()
	}
	l.head.Manifest = l.head.Amend(a)
	l.putHead()
	return l.failAmend
}

func (l *leader) Compact(_ context.Context, revision int64) error {
	l.do(store.Command{Kind: store.KindCompact, Revision: revision})
	return nil
}

func (l *leader) names(prefix string) (names []string) {
	for _, o := range must(l.bucket.Bucket.List(l.ctx, prefix)) {
		names = append(names, o.Name)
	}
	return names
}

func (l *leader) contents(name string) []byte {
	data, _, _ := l.bucket.Bucket.Get(l.ctx, name)
	return bytes.Clone(data)
}

// replace overwrites an object or, given nil, deletes it.
func (l *leader) replace(name string, data []byte) {
	if data == nil {
		_ = l.bucket.Bucket.Delete(l.ctx, name)
	} else {
		must(l.bucket.Bucket.Put(l.ctx, name, data, bucket.Condition{}))
	}
}

func (l *leader) flipByte(name string, offset int64) {
	data := l.contents(name)
	data[offset] ^= 0x10
	l.replace(name, data)
}

func dump(s *store.State) []byte {
	b := fmt.Append(s.AppendMeta(nil), s.Bytes())
	_ = s.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		b = entry.AppendVersion(append(b, kv.Key...), kv)
		return true
	})
	for lease := range s.Leases() {
		b = fmt.Append(b, slices.Collect(s.LeaseKeys(lease.ID)))
	}
	return b
}

func (l *leader) wantState(got *store.State, index entry.Index) {
	l.t.Helper()
	if want := l.states[index]; !bytes.Equal(dump(got), dump(want)) {
		l.t.Fatalf("got a state at %v that is not the one at %v", got.Position(), want.Position())
	}
}

func (l *leader) wantRestorable(from *store.State) {
	l.t.Helper()
	state, v, err := l.reader().Restore(l.ctx, from)
	if err != nil {
		l.t.Fatal(err)
	}
	l.wantState(state, v.Tip.Index)
}

// readValues fails the test on a wrong or repeated value, or if some are missing without
// an error. It returns how many large ones are missing.
func (l *leader) readValues(a *Archive, m head.Manifest, kvs []*entry.KeyValue) (missing int, err error) {
	l.t.Helper()
	got := make([][]byte, len(kvs))
	err = a.ReadValues(l.ctx, m, kvs, func(i int, value []byte) { got[i] = append(got[i], value...) })
	for i, kv := range kvs {
		switch large := kv != nil && kv.Value.Large(); {
		case large && got[i] == nil:
			missing++
		case got[i] != nil && (!large || !bytes.Equal(got[i], l.valueOf(kv))):
			l.t.Fatalf("got %q for %v", got[i], kv)
		}
	}
	if (missing > 0) != (err != nil) {
		l.t.Fatalf("%d values are missing, and the error is %v", missing, err)
	}
	return missing, err
}

// retainedVersions returns every version that a read of the retained history can come across.
func (l *leader) retainedVersions() []*entry.KeyValue {
	kvs := allKeys(l.states[l.head.Floor.Index])
	for _, r := range l.records[l.head.Floor.Index:l.head.Tip.Index] {
		for i := range r.Changes {
			kvs = append(kvs, r.Changes[i].Unloaded())
		}
	}
	return kvs
}

func (l *leader) wantRecord(got entry.Record) {
	l.t.Helper()
	if want := l.records[got.Index-1]; !bytes.Equal(appendRecord(nil, got), appendRecord(nil, want)) {
		l.t.Fatalf("got a record at %v that is not the one written", got.Position)
	}
}

// readHistory reads the revisions from from through to in each way there is. It
// fails the test on a wrong answer, and returns the errors.
func (l *leader) readHistory(a *Archive, m head.Manifest, from, to int64) error {
	l.t.Helper()
	var revisions []int64
	changes := map[string][]Change{}
	for _, r := range l.records {
		if len(r.Changes) > 0 && from <= r.Revision && r.Revision <= to {
			revisions = append(revisions, r.Revision)
			for i, kv := range r.Changes {
				kind := Updated
				if kv.Deleted() {
					kind = Deleted
				} else if r.Previous[i] == nil {
					kind = Created
				}
				changes[string(kv.Key)] = append(changes[string(kv.Key)], Change{r.Revision, kind})
			}
		}
	}
	check := func(blocks []Packed, err error) error {
		if err != nil {
			return err
		}
		var got []int64
		var scratch Scratch
		for _, b := range blocks {
			for _, r := range must(b.Records(&scratch)) {
				if l.wantRecord(r); len(r.Changes) > 0 && from <= r.Revision && r.Revision <= to {
					got = append(got, r.Revision)
				}
			}
		}
		if !reflect.DeepEqual(got, revisions) {
			l.t.Fatalf("got revisions %v, want %v", got, revisions)
		}
		return nil
	}

	got := map[string][]Change{}
	err := a.Keys(l.ctx, m, from, to, func(key []byte, c []Change) { got[string(key)] = append(got[string(key)], c...) })
	if err == nil && !reflect.DeepEqual(got, changes) {
		l.t.Fatalf("got changes %v, want %v", got, changes)
	}
	return errors.Join(err, check(byBlock(l.ctx, a, m, revisions)), check(byChunk(l.ctx, a, m, from, to)))
}

func byBlock(ctx context.Context, a *Archive, m head.Manifest, revisions []int64) ([]Packed, error) {
	blocks, err := a.Blocks(ctx, m, revisions)
	if err != nil {
		return nil, err
	}
	return collect(ctx, a, blocks, a.FetchBlock)
}

func byChunk(ctx context.Context, a *Archive, m head.Manifest, from, to int64) (blocks []Packed, err error) {
	chunks, err := a.Chunks(ctx, m, from, to)
	if err != nil {
		return nil, err
	}
	err = pipeline(ctx, a, chunks, nil, a.FetchChunk, func(p []Packed) error {
		blocks = append(blocks, p...)
		return nil
	})
	return blocks, err
}

// wantReadable checks all of the history that a client may ask for.
func (l *leader) wantReadable() {
	l.t.Helper()
	from := max(l.states[l.head.Tip.Index].Compacted(), 2)
	if err := l.readHistory(l.reader(), l.head.Manifest, from, l.head.Tip.Revision); err != nil {
		l.t.Fatal(err)
	}
	if _, err := l.readValues(l.reader(), l.head.Manifest, l.retainedVersions()); err != nil {
		l.t.Fatal(err)
	}
}

func (l *leader) wantSound() {
	l.t.Helper()
	if report, err := l.reader().Verify(l.ctx); err != nil || len(report.Damaged) > 0 || report.Gone > 0 {
		l.t.Fatalf("verify: %v; damaged: %v; gone: %d", err, report.Damaged, report.Gone)
	}
}
