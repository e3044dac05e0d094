// Package archivetest writes random history to a bucket in memory, and checks an archive against it.
package archivetest

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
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
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

// A Leader writes random history to a bucket, and remembers the truth. It is
// its own keeper's Holder.
type Leader struct {
	T       testing.TB
	Ctx     context.Context
	Random  *rand.Rand
	Now     time.Time
	Skew    time.Duration // of the wall clock by which entries are stamped
	Stood   time.Duration // that the cluster's clock has not counted
	Bucket  *Spy
	Opts    archive.Options
	Policy  archive.Policy
	Archive *archive.Archive
	Keeper  *archive.Maintainer

	StoreSkew time.Duration // of the store's clock
	Untimed   bool          // entries have no Timing, as in formats 10 and 11
	Stalled   bool          // entries do not commit as they are made
	Committed head.Commit

	// A test that changes now or records in the middle of a step holds midStep, since a snapshot reads them beside the step.
	MidStep sync.Mutex

	Latest    head.Version
	States    []*store.State // by index
	Records   []entry.Record // by index - 1
	Inline    bool           // flush leaves chunks inside the head
	Omit      bool           // flush has no previous value at hand
	Retained  int            // calls of Retain that have not been released
	FailLoad  error          // if set, a snapshot's load returns it
	FailAmend error          // if set, Amend lands and then returns it
}

var Birth = time.Unix(1_800_000_000, 0)

func NewLeader(t testing.TB, o archive.Options, p archive.Policy) *Leader {
	return NewLeaderOf(t, 7, o, p)
}

func NewLeaderOf(t testing.TB, cluster uint64, o archive.Options, p archive.Policy) *Leader {
	l := &Leader{
		T: t, Ctx: t.Context(), Random: rand.New(rand.NewPCG(1, 2)), Now: Birth,
		Policy: p, States: []*store.State{store.Empty()},
	}
	o.Now = func() time.Time {
		l.MidStep.Lock()
		defer l.MidStep.Unlock()
		return l.Now
	}
	o.Sleep = func(ctx context.Context, _ time.Duration) error { return wait.Sleep(ctx, 0) }
	l.Opts = o
	l.Bucket = &Spy{Bucket: memory.New(o.Now), Requests: map[string]int{}}
	l.Latest.Head = head.Head{Cluster: cluster, Lease: time.Second, Replicas: 1, Quorum: 1, Manifest: head.Manifest{Tip: entry.Origin}}
	l.TakeOver()
	return l
}

// Small makes every object and section a few keys long.
var Small = archive.Options{BlockBytes: 300, PartBytes: 600}

func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Reader returns another node's view of the bucket.
func (l *Leader) Reader() *archive.Archive { return archive.New(l.Bucket, l.Opts) }

// TakeOver starts a new epoch, with nothing in memory.
func (l *Leader) TakeOver() {
	l.Latest.Epoch++
	l.Archive = l.Reader()
	l.Keeper = archive.NewMaintainer(l.Archive, l, l.Policy)
	l.PutHead()
	l.Append(entry.Body{})
}

func (l *Leader) PutHead() {
	l.Latest.Counter++
	l.Latest.ETag = Must(archive.New(l.Bucket.Bucket, l.Opts).PutHead(l.Ctx, l.Latest.Head, l.Latest.ETag))
}

func (l *Leader) stamp() entry.Stamp {
	s := entry.Stamp{Wall: l.Now.Add(l.Skew).UnixMilli(), Clock: (l.Now.Sub(Birth) - l.Stood).Milliseconds()}
	if !l.Untimed {
		ahead := l.StoreSkew - l.Skew
		s.Timing = entry.Timing{Committed: l.Committed.At.Index, Took: l.Committed.Took, Skew: entry.SkewOf(ahead-time.Second, ahead+time.Second)}
	}
	return s
}

// Commit commits all that has been appended.
func (l *Leader) Commit() {
	last := l.Records[len(l.Records)-1]
	l.Committed = head.Commit{At: last.Position, Took: uint32(l.stamp().Wall - last.Wall)}
}

func (l *Leader) Append(body entry.Body) {
	state, record := l.State().Apply(entry.Next(l.State().Position(), l.Latest.Epoch, l.stamp(), body))
	l.States, l.Records = append(l.States, state), append(l.Records, record)
	if !l.Stalled && !l.Untimed {
		l.Commit()
	}
}

func (l *Leader) Do(c store.Command) {
	id := store.RequestID{Since: l.State().Revision()}
	copy(id.Nonce[:], fmt.Sprint(len(l.Records)))
	if _, body := l.State().Decide(store.Proposal{Command: c, ID: id}, l.stamp()); body != nil {
		l.Append(*body)
	}
}

func Key(n int) []byte { return fmt.Appendf(nil, "/k/%02d", n) }

func (l *Leader) Write() {
	n := l.Random.IntN(60)
	switch l.Random.IntN(12) {
	case 0:
		l.Do(store.DeleteRange(&pb.DeleteRangeRequest{Key: Key(n), RangeEnd: Key(n + 3)}))
	case 1:
		l.Do(store.Command{Kind: store.KindGrant, Lease: int64(1 + n%4), TTL: 1000})
	case 2:
		l.Do(store.Put(&pb.PutRequest{Key: Key(n), Lease: int64(1 + n%4)}))
	default:
		repeats := l.Random.IntN(10)
		if repeats == 9 {
			repeats = 130 // which a chunk keeps apart
		} else if repeats >= 7 {
			repeats *= 5 // which makes it large
		}
		value := bytes.Repeat(fmt.Append(nil, l.Random.Uint32()), repeats)
		l.Do(store.Put(&pb.PutRequest{Key: Key(n), Value: value}))
	}
}

func (l *Leader) Flush() {
	pending := l.Records[l.Latest.Tip.Index:]
	if len(pending) == 0 {
		return
	}
	for _, r := range pending {
		if r.StoresPrevious() && !l.Omit {
			l.Load(r.Previous)
		}
	}
	c := l.Archive.InlineChunk(l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, pending)
	for err := ErrFlaky; err != nil && !l.Inline; {
		c, err = l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, pending)
	}
	l.Latest.Manifest = l.Latest.Extend([]head.Chunk{c})
	l.Latest.LastCommit = l.Committed
	l.PutHead()
}

// Run lets that many seconds pass, with some writes, a flush and a step in each.
func (l *Leader) Run(seconds, writes int) {
	l.T.Helper()
	for range seconds {
		l.Now = l.Now.Add(time.Second)
		for range writes {
			l.Write()
		}
		l.Flush()
		if err := l.Keeper.Step(l.Ctx); err != nil {
			l.T.Fatal(err)
		}
	}
}

func (l *Leader) Head() head.Head     { return l.Latest.Head }
func (l *Leader) State() *store.State { return l.States[len(l.States)-1] }

// ValueOf returns a large value as it was written.
func (l *Leader) ValueOf(kv *entry.KeyValue) []byte {
	i := sort.Search(len(l.Records), func(i int) bool { return l.Records[i].Revision >= kv.ModRevision })
	return l.Records[i].Changes[kv.ValueID().Ordinal].Value.Bytes()
}

func (l *Leader) Load(kvs []*entry.KeyValue) {
	for i, kv := range kvs {
		if kv.NeedsLoading() {
			kvs[i] = kv.WithValue(l.ValueOf(kv))
		}
	}
}

func (l *Leader) Retain(*store.State) (archive.Loader, func(int)) {
	l.Retained++
	return func(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
			l.MidStep.Lock()
			defer l.MidStep.Unlock()
			l.Load(kvs)
			return l.FailLoad
		}, func(keys int) {
			if keys == math.MaxInt {
				l.Retained--
			}
		}
}

func (l *Leader) Amend(_ context.Context, a head.Amendment) error {
	if a.Needs > l.Latest.Tip.Index {
		l.Flush()
	}
	l.Latest.Manifest = l.Latest.Amend(a)
	l.PutHead()
	return l.FailAmend
}

func (l *Leader) Submit(_ context.Context, p store.Proposal) (store.Result, error) {
	l.Do(p.Command)
	return store.Result{}, nil
}

func (l *Leader) Compact(_ context.Context, revision int64) error {
	l.Do(store.Command{Kind: store.KindCompact, Revision: revision})
	return nil
}

func (l *Leader) Names(prefix string) (names []string) {
	for _, o := range Must(l.Bucket.Bucket.List(l.Ctx, prefix)) {
		names = append(names, o.Name)
	}
	return names
}

func (l *Leader) Contents(name string) []byte {
	data, _, _ := l.Bucket.Bucket.Get(l.Ctx, name)
	return bytes.Clone(data)
}

// Replace overwrites an object or, given nil, deletes it.
func (l *Leader) Replace(name string, data []byte) {
	if data == nil {
		_ = l.Bucket.Bucket.Delete(l.Ctx, name)
	} else {
		Must(l.Bucket.Bucket.Put(l.Ctx, name, data, bucket.Condition{}))
	}
}

func (l *Leader) FlipByte(name string, offset int64) {
	data := l.Contents(name)
	data[offset] ^= 0x10
	l.Replace(name, data)
}

// SavedLog returns what a node saves whose log starts after base.
func (l *Leader) SavedLog(node string, base entry.Index, chunks []head.Chunk) (log head.SavedLog, entries []*entry.Entry) {
	for _, r := range l.Records[base:] {
		entries = append(entries, r.Entry)
	}
	return head.SavedLog{Node: node, Seen: l.Latest.Mark(), Base: l.States[base].Position(), Last: l.State().Position(), Chunks: chunks}, entries
}

func (l *Leader) Save(log head.SavedLog, entries []*entry.Entry) {
	if err := l.Archive.SaveLog(l.Ctx, log, entries); err != nil {
		l.T.Fatal(err)
	}
}

func (l *Leader) SaveLog(base entry.Index, chunks []head.Chunk) {
	l.Save(l.SavedLog("a", base, chunks))
}

// PutRecord does what a node does as it begins to lead.
func (l *Leader) PutRecord() {
	if err := l.Archive.PutNode(l.Ctx, head.Node{Member: head.Member{Name: "a"}, Seen: l.Latest.Mark()}); err != nil {
		l.T.Fatal(err)
	}
}

func (l *Leader) CopyObjectsOf(other *Leader) {
	for _, name := range other.Names("") {
		if name != objname.Head {
			l.Replace(name, other.Contents(name))
		}
	}
}

// CopyBucket returns a leader that has taken over on a copy of l's bucket.
func (l *Leader) CopyBucket() *Leader {
	other := NewLeader(l.T, l.Opts, l.Policy)
	other.Latest.Head, other.States, other.Records = l.Latest.Head, slices.Clone(l.States[:l.Latest.Tip.Index+1]), slices.Clone(l.Records[:l.Latest.Tip.Index])
	other.Latest.Holder, other.Now, other.Random = head.Member{Name: "x"}, l.Now, rand.New(rand.NewPCG(5, 6))
	other.CopyObjectsOf(l)
	other.TakeOver()
	return other
}

// Busy returns a bucket with a floor, several snapshots, indexes of two levels,
// and chunks that the head names itself. A restore needs some of each.
func Busy(t testing.TB) *Leader {
	l := NewLeader(t, Small, archive.Policy{Retention: 18 * time.Second, SnapshotChunks: 8, IndexChunks: 3})
	l.Run(34, 4)
	if m := l.Latest.Manifest; m.Floor.Index == 0 || len(m.Snapshots) < 3 || len(m.Chunks) == 0 ||
		m.Index.Last.Index <= m.Snapshots[len(m.Snapshots)-1].At.Index || m.Index.After.Index <= m.Floor.Index {
		t.Fatalf("the fixture lacks something: %+v", m)
	}
	return l
}

// Put writes a value that does not compress.
func (l *Leader) Put(key string, bytes int) {
	value := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(l.Random.Uint32()), byte(l.Random.Uint32()), byte(l.Random.Uint32())}).Read(value)
	l.Do(store.Put(&pb.PutRequest{Key: []byte(key), Value: value}))
}

// Reopen returns a new archive in a's bucket, with other options.
func Reopen(a *archive.Archive, change func(*archive.Options)) *archive.Archive {
	o := a.Options()
	change(&o)
	return archive.New(a.Bucket(), o)
}

// NewSpillingLeader returns a leader that has flushed some writes, and has since spilled three chunks.
func NewSpillingLeader(t *testing.T) (*Leader, *memfs.FS) {
	l, disk := NewLeader(t, Small, archive.Policy{}), memfs.New()
	l.Run(2, 10)
	l.ReopenSpill(disk)
	for range 3 {
		if err := l.Spill(); err != nil {
			t.Fatal(err)
		}
	}
	return l, disk
}

func (l *Leader) ReopenSpill(disk *memfs.FS) {
	l.T.Helper()
	o := l.Opts
	o.Spill = archive.NewSpill(disk, "data", l.Opts.Keys)
	if err := o.Spill.Load(); err != nil {
		l.T.Fatal(err)
	}
	o.Spill.Resume(&l.Latest.Head)
	l.Archive = archive.New(l.Bucket, o)
}

// Spill makes some writes, and spills all that are neither flushed nor spilled.
func (l *Leader) Spill() error {
	for range 10 {
		l.Write()
	}
	after := l.Latest.Tip
	if spilled := l.Archive.Spilled(); spilled.Tip.Index > after.Index {
		after = spilled.Tip
	}
	_, err := l.Archive.SpillChunk(l.Latest.Cluster, after, l.Records[after.Index:])
	return err
}

// NewLayeredLeader returns a leader whose keys are mostly written once, and whose snapshots build on each other.
func NewLayeredLeader(t testing.TB, o archive.Options, p archive.Policy) *Leader {
	p.SnapshotChunks = 4
	l := NewLeader(t, o, p)
	for i := range 6 {
		l.Put(fmt.Sprint("/cold/first/", i), 400)
	}
	for len(l.Latest.NewestSnapshot().Layers.List()) < 2 {
		l.RunLayered(1)
	}
	return l
}

// RunLayered is Run, with a large value in each second that is never replaced.
func (l *Leader) RunLayered(seconds int) {
	l.T.Helper()
	for range seconds {
		l.Put(fmt.Sprint("/cold/", len(l.Records)), 300)
		l.Run(1, 2)
	}
}
