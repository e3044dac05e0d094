// Package historytest plays a node's part toward a History, for the tests of
// those who read it: it commits, flushes, compacts and skips ahead on demand, and
// remembers all that it did.
package historytest

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/interest"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/history/peers"
	"github.com/cairn-kv/cairn/internal/storage/values"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

// Options say how a Node is built. Zero sizes are the packages' defaults.
type Options struct {
	ReadAheadBytes int64
	RecentBytes    int64
	OldBytes       int64
	KeysBytes      int64
	IndexBytes     int64
	BlockBytes     int
	// CacheBytes is the size of the disk cache of chunks. By default there is none.
	CacheBytes int64
	// Values configures the cache of large values. By default it holds none.
	Values values.Options
	Audit  bool
	Peers  peers.Nodes
	// LightBytes is the History's.
	LightBytes int64
	// Thin has two entries in three reach History thin, as far as they have large values. A peer has those until the bucket does.
	Thin bool
	// LongValues has Scribble write some that a chunk keeps apart.
	LongValues bool
	// WholeChunks have the previous values that the cache lacks too.
	WholeChunks bool
	// Forgetful nodes keep nothing for States, Records and Expire, as a benchmark needs.
	Forgetful bool
}

// A Node is one writer over a bucket in memory. Its methods have one caller at a
// time, except for Records.
type Node struct {
	History *history.History
	Bucket  *Bucket
	// States has the state at each revision.
	States map[int64]*store.State
	// Notify, if not nil, tells the History's follower of each advance.
	Notify func()
	// Inherited is the answer of the History's option.
	Inherited atomic.Bool

	t               testing.TB
	options         Options
	archive         *archive.Archive
	spill           *archive.Spill
	state           *store.State
	head            head.Version
	unflushed       []entry.Record
	flushed         map[entry.Index]*store.State // at the end of each chunk
	stop            func()                       // ends History's Run
	flushedRevision atomic.Int64
	absent          bool // History is not told of commits

	mu          sync.Mutex // guards the next two
	records     []entry.Record
	compactions []int64
}

// Start returns a node at the empty state, whose History runs until the test ends.
func Start(t testing.TB, o Options) *Node {
	n := &Node{t: t, options: o, Bucket: &Bucket{Bucket: memory.New(time.Now)}, state: store.Empty()}
	n.spill = archive.NewSpill(memfs.New(), "data", nil)
	n.archive = archive.New(n.Bucket, archive.Options{BlockBytes: o.BlockBytes, Spill: n.spill})
	n.flushed = map[entry.Index]*store.State{}
	n.States = map[int64]*store.State{n.state.Revision(): n.state}
	n.head.Head = head.Head{Epoch: 1, Quorum: 1, Lease: time.Second, Manifest: head.Manifest{Tip: entry.Origin}}
	n.stop = func() {}
	t.Cleanup(func() { n.stop() })
	n.Restart()
	return n
}

// Restart flushes, and replaces History with one that has only the bucket.
func (n *Node) Restart() {
	n.stop()
	reading := archive.Options{Spill: n.spill, CacheBytes: n.options.CacheBytes}
	if reading.CacheBytes > 0 {
		reading.CacheDir = n.t.TempDir()
	}
	n.History = history.New(archive.New(n.Bucket, reading), history.Options{
		RecentBytes: n.options.RecentBytes, IndexBytes: n.options.IndexBytes, ReadAheadBytes: n.options.ReadAheadBytes,
		Values: values.Open(n.options.Values), Audit: n.options.Audit, OldBytes: n.options.OldBytes, KeysBytes: n.options.KeysBytes,
		LightBytes: n.options.LightBytes, Inherited: n.Inherited.Load,
	})
	if n.History.SetPeers(n.options.Peers); n.options.Thin {
		n.History.SetPeers(voter{n})
	}
	n.Flush()
	n.History.Reset(n.state)
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	h := n.History
	running.Go(func() { h.Run(ctx) })
	n.stop = func() { cancel(); running.Wait() }
}

// RestartLight is Restart with that LightBytes.
func (n *Node) RestartLight(bytes int64) {
	n.options.LightBytes = bytes
	n.Restart()
}

// Background calls run with a context that ends with the test, which waits for it.
func Background(t testing.TB, run func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { run(t.Context()) })
	t.Cleanup(running.Wait)
}

// Revision returns the newest revision.
func (n *Node) Revision() int64 { return n.state.Revision() }

// Records returns the records that have changes, oldest first, with their previous values loaded.
func (n *Node) Records() []entry.Record {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.records
}

// Loaded returns kv, which may be nil, with the plain value that was written. It does not ask History.
func (n *Node) Loaded(kv *entry.KeyValue) *entry.KeyValue {
	if kv == nil || kv.Value.IsPlain() {
		return kv
	}
	records := n.Records()
	i, _ := slices.BinarySearchFunc(records, kv.ModRevision, func(r entry.Record, revision int64) int { return cmp.Compare(r.Revision, revision) })
	value, _ := records[i].Value(kv.ValueID())
	return kv.WithValue(kv.WithValue(value).Value.Bytes())
}

// Do commits a command, and returns the revision after it.
func (n *Node) Do(c store.Command) int64 {
	return n.Propose(store.Proposal{Command: c}).RevisionAfter()
}

// Propose is Do for a command that may have an id. It packs the values of two revisions in three.
func (n *Node) Propose(p store.Proposal) store.Result {
	if n.Revision()%3 != 0 {
		p.Command = p.Command.Packed(new([]byte))
	}
	verdict, body := n.state.Decide(p, entry.Stamp{})
	if err := verdict.Err(); err != nil {
		n.t.Fatalf("command refused: %v", err)
	}
	if body != nil {
		n.commit(*body)
	}
	return verdict
}

func (n *Node) commit(body entry.Body) {
	state, record := n.state.Apply(entry.Next(n.state.Position(), n.head.Epoch, entry.Stamp{}, body))
	if state.Compacted() != n.state.Compacted() {
		n.mu.Lock()
		n.compactions = append(n.compactions, state.Compacted())
		n.mu.Unlock()
	}
	n.state, n.unflushed = state, append(n.unflushed, record)
	if !n.options.Forgetful {
		n.States[state.Revision()] = state
		if len(record.Changes) > 0 {
			previous := slices.Clone(record.Previous)
			for i, kv := range previous {
				previous[i] = n.Loaded(kv)
			}
			n.mu.Lock()
			n.records = append(n.records, entry.Record{Entry: record.Entry, Previous: previous})
			n.mu.Unlock()
		}
	}
	if n.options.Thin && record.Index%3 != 0 && interest.NewFilter(nil).CanSpare(record.Entry) {
		record.Entry = record.Thinned()
	}
	switch {
	case n.absent:
	case n.Notify == nil:
		n.History.Publish(state, record)
	case n.History.PublishQuietly(func(yield func(*store.State, []entry.Record) bool) { yield(state, []entry.Record{record}) }):
		n.Notify()
	}
}

// A voter is the peer of a Node with Options.Thin.
type voter struct{ *Node }

func (voter) Names() []string { return []string{"voter"} }

func (v voter) Values(ctx context.Context, _ string, kvs []*entry.KeyValue) ([][]byte, error) {
	err := wait.Sleep(ctx, time.Millisecond)
	go func() { // as a question to a peer that is late does, it looks at them after the load has ended
		for _, kv := range kvs {
			if !kv.NeedsLoading() {
				panic("historytest: a version has been modified that a peer was asked for")
			}
		}
	}()
	found := make([][]byte, len(kvs))
	for i, kv := range kvs {
		if kv.ModRevision > v.flushedRevision.Load() {
			found[i] = v.Loaded(kv).Value.Stored()
		}
	}
	return found, err
}

// Put sets a key.
func (n *Node) Put(key, value string) int64 {
	return n.Do(store.Put(&pb.PutRequest{Key: []byte(key), Value: []byte(value)}))
}

// Delete deletes the keys from key up to end, or only key if end is empty.
func (n *Node) Delete(key, end string) int64 {
	return n.Do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}))
}

// Compact compacts up to revision.
func (n *Node) Compact(revision int64) {
	n.Do(store.Command{Kind: store.KindCompact, Revision: revision})
}

// CompactedAt reports whether a compaction has named this very revision.
func (n *Node) CompactedAt(revision int64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Contains(n.compactions, revision)
}

// Jump skips to a revision, as recovery does.
func (n *Node) Jump(revision int64) {
	n.commit(entry.Body{JumpTo: revision})
	n.Flush()
}

// keys is how many keys Key draws from.
const keys = 40

// Key returns one of a few keys, some of which are prefixes of others.
func Key(r *rand.Rand) string { return fmt.Sprintf("k%d", r.IntN(keys)) }

// Range returns a key range of any shape over those keys.
func Range(r *rand.Rand) entry.KeyRange {
	a, b := Key(r), Key(r)
	switch r.IntN(4) {
	case 0:
		return entry.KeyRange{Start: []byte(a)}
	case 1:
		return entry.RangeOf([]byte(a), nil)
	}
	return entry.KeyRange{Start: []byte(min(a, b)), End: []byte(max(a, b) + "5")}
}

// Scribble commits a put, a deletion, several puts at once, or no change at all.
func (n *Node) Scribble(r *rand.Rand) {
	value := strings.Repeat(fmt.Sprint(n.Revision()), r.IntN(20))
	if r.IntN(4) == 0 {
		value += strings.Repeat("large", entry.SmallValueBytesMax/4)
	}
	if n.options.LongValues && r.IntN(3) == 0 {
		value += strings.Repeat("apart", entry.PackedBytesMin/4)
	}
	switch key := Key(r); r.IntN(10) {
	case 0:
		n.Delete(key, "")
	case 1:
		n.Delete(key, key+"3")
	case 2:
		txn := new(pb.TxnRequest)
		for _, i := range r.Perm(keys)[:2+r.IntN(6)] {
			put := &pb.PutRequest{Key: fmt.Appendf(nil, "k%d", i), Value: []byte(value)}
			txn.Success = append(txn.Success, store.Put(put).Txn.Success...)
		}
		n.Do(store.Command{Kind: store.KindTxn, Txn: txn})
	case 3:
		n.commit(entry.Body{})
	default:
		n.Put(key, value)
	}
}

// Flush puts what has been committed in the bucket, and tells History.
func (n *Node) Flush() { n.FlushSome(len(n.unflushed)) }

// FlushSome is Flush for so many entries at most.
func (n *Node) FlushSome(entries int) {
	if entries = min(entries, len(n.unflushed)); entries > 0 {
		records := n.History.WithPrevious(n.unflushed[:entries], time.Minute, new([]byte))
		for i := 0; n.options.WholeChunks && i < len(records); i++ {
			_ = n.load(n.t.Context(), records[i].Previous, nil)
		}
		chunk, err := n.archive.PutChunk(n.t.Context(), n.head.Cluster, n.head.Epoch, n.head.Tip, records)
		if err != nil {
			n.t.Fatal(err)
		}
		n.head.Manifest, n.unflushed = n.head.Extend([]head.Chunk{chunk}), append([]entry.Record(nil), n.unflushed[entries:]...)
		if !n.options.Forgetful && len(n.unflushed) == 0 {
			n.flushed[chunk.Last.Index] = n.state
		}
	}
	n.putHead()
	n.flushedRevision.Store(n.head.Tip.Revision)
	n.History.SetHead(n.head.Head)
	if err := n.spill.Trim(n.head.Tip.Index); err != nil {
		n.t.Fatal(err)
	}
}

// Spill puts what has been committed in the spill, as a node does while the bucket is down.
func (n *Node) Spill() {
	after := n.head.Tip
	if spilled := n.archive.Spilled(); len(spilled.Chunks) > 0 {
		after = spilled.Tip
	}
	records := n.unflushed[after.Index-n.head.Tip.Index:]
	if len(records) == 0 {
		return
	}
	if _, err := n.archive.SpillChunk(n.head.Cluster, after, n.History.WithPrevious(records, time.Minute, new([]byte))); err != nil {
		n.t.Fatal(err)
	}
}

func (n *Node) putHead() {
	n.head.Counter++
	var err error
	if n.head.ETag, err = n.archive.PutHead(n.t.Context(), n.head.Head, n.head.ETag); err != nil {
		n.t.Fatal(err)
	}
}

// Away keeps what meanwhile commits from History, which then skips ahead, as on
// a node that has restored itself from the bucket.
func (n *Node) Away(meanwhile func()) {
	n.absent = true
	meanwhile()
	n.absent = false
	n.Flush()
	n.History.Reset(n.state)
}

// Chunks returns the chunks that the head names.
func (n *Node) Chunks() []head.Chunk { return n.head.Chunks }

// Expire puts a snapshot in place of the chunks that end before revision, without telling History.
func (n *Node) Expire(revision int64) {
	for _, c := range n.head.Chunks {
		if c.Last.Revision < revision {
			snapshot, err := n.archive.PutSnapshot(n.t.Context(), n.head.Head, n.flushed[c.Last.Index], n.load)
			if err != nil {
				n.t.Fatal(err)
			}
			n.head.Manifest = n.head.Amend(head.Amendment{Floor: c.Last, Snapshots: []head.Snapshot{snapshot}})
			n.putHead()
			n.Lose(c)
		}
	}
}

func (n *Node) load(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
	for i, kv := range kvs {
		kvs[i] = n.Loaded(kv)
	}
	return nil
}

// Lose deletes a chunk, whatever the head says.
func (n *Node) Lose(c head.Chunk) {
	if err := n.Bucket.Delete(n.t.Context(), objname.Chunk(c)); err != nil {
		n.t.Fatal(err)
	}
}

// Rot has every read of a chunk return wrong bytes, though a listing shows it as it was.
func (n *Node) Rot(c head.Chunk) { n.Bucket.rotten.Store(objname.Chunk(c), nil) }

// A Bucket counts the ranged reads of the one that it wraps, and can disturb them.
type Bucket struct {
	bucket.Bucket
	Reads, BytesRead atomic.Int64
	before           atomic.Pointer[func() error]
	duration         atomic.Pointer[func(bytes int64) time.Duration]
	rotten           sync.Map // its keys are names
}

// Disturb has each ranged read call before first, and fail if that does.
func (b *Bucket) Disturb(before func() error) { b.before.Store(&before) }

// Throttle makes each ranged read take as long as duration says for its size.
func (b *Bucket) Throttle(duration func(bytes int64) time.Duration) { b.duration.Store(&duration) }

// GetRange implements bucket.Bucket.
func (b *Bucket) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if before := b.before.Load(); before != nil {
		if err := (*before)(); err != nil {
			return nil, err
		}
	}
	if duration := b.duration.Load(); duration != nil {
		if err := wait.Sleep(ctx, (*duration)(length)); err != nil {
			return nil, err
		}
	}
	b.Reads.Add(1)
	b.BytesRead.Add(length)
	if _, rotten := b.rotten.Load(name); rotten {
		return make([]byte, length), nil
	}
	return b.Bucket.GetRange(ctx, name, offset, length)
}
