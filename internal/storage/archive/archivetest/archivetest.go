// Package archivetest writes a small history to a bucket in memory, as a leader would.
// It is for tests of the tools that read or repair a bucket.
package archivetest

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A Leader is node "a", leading epoch 1. Its methods fail the test on any error.
type Leader struct {
	Bucket  *memory.Bucket
	Archive *archive.Archive
	// Head is the last head that was put. A test may change it before the next PutHead or Flush.
	Head head.Version

	t       testing.TB
	state   *store.State
	records []entry.Record
}

// NewLeader starts a cluster with the given id in b. It puts nothing yet.
func NewLeader(t testing.TB, b *memory.Bucket, cluster uint64) *Leader {
	l := &Leader{Bucket: b, Archive: archive.New(b, archive.Options{}), t: t, state: store.Empty()}
	l.Head.Head = head.Head{
		Cluster: cluster, Epoch: 1, Holder: head.Member{Name: "a", Incarnation: 1},
		Lease: time.Second, Settings: head.Settings{Replicas: 3}, Manifest: head.Manifest{Tip: entry.Origin},
	}
	return l
}

// Put commits a put, which takes the next revision. The first has revision 2.
func (l *Leader) Put(key, value string) {
	l.commit(store.Put(&pb.PutRequest{Key: []byte(key), Value: []byte(value)}))
}

// Delete commits the deletion of a key that exists.
func (l *Leader) Delete(key string) {
	l.commit(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)}))
}

// commit stamps entry n with n seconds after the Unix epoch, so that output is predictable.
func (l *Leader) commit(c store.Command) {
	millis := int64(len(l.records)+1) * 1000
	stamp := entry.Stamp{Wall: millis, Clock: millis}
	result, body := l.state.Decide(store.Proposal{Command: c.Packed()}, stamp)
	if body == nil {
		l.t.Fatalf("the command changed nothing: %+v", result)
	}
	var record entry.Record
	l.state, record = l.state.Apply(entry.Next(l.state.Position(), l.Head.Epoch, stamp, *body))
	l.records = append(l.records, record)
}

// Unflushed returns the committed entries after the head's tip.
func (l *Leader) Unflushed() (entries []*entry.Entry) {
	for _, r := range l.records[l.Head.Tip.Index:] {
		entries = append(entries, r.Entry)
	}
	return entries
}

// Upload puts the unflushed entries in a chunk, but does not add it to the head.
func (l *Leader) Upload() head.Chunk {
	c, err := l.Archive.PutChunk(l.t.Context(), l.Head.Cluster, l.Head.Epoch, l.Head.Tip, l.records[l.Head.Tip.Index:])
	l.check(err)
	return c
}

// Flush uploads the unflushed entries, and puts a head that names their chunk.
func (l *Leader) Flush() { l.extend(l.Upload()) }

// FlushInline is like Flush, but stores the chunk inside the head.
func (l *Leader) FlushInline() {
	l.extend(l.Archive.InlineChunk(l.Head.Cluster, l.Head.Epoch, l.Head.Tip, l.records[l.Head.Tip.Index:]))
}

func (l *Leader) extend(c head.Chunk) {
	l.Head.Manifest = l.Head.Extend([]head.Chunk{c})
	l.PutHead()
}

// PutHead puts l.Head, as a leader does to renew its lease.
func (l *Leader) PutHead() {
	l.Head.Counter++
	etag, err := l.Archive.PutHead(l.t.Context(), l.Head.Head, l.Head.ETag)
	l.check(err)
	l.Head.ETag = etag
}

// Snapshot writes a snapshot, and puts a head that names it. Everything must have
// been flushed, and no value may be large.
func (l *Leader) Snapshot() {
	load := func(context.Context, []*entry.KeyValue, []byte) error { return nil }
	s, err := l.Archive.PutSnapshot(l.t.Context(), l.Head.Head, l.state, load)
	l.check(err)
	l.Head.Snapshots = append(l.Head.Snapshots, s)
	l.PutHead()
}

func (l *Leader) check(err error) {
	if err != nil {
		l.t.Fatal(err)
	}
}
