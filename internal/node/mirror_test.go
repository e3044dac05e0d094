package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/admin"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A branch writes one history into a bucket. A copy of it goes on from the same point.
type branch struct {
	t     *testing.T
	parts *deps
	state *store.State
	head  head.Head
}

func newBranch(t *testing.T) branch {
	b := branch{t: t, state: store.Empty(), parts: &deps{admin: new(admin.Server), logger: slog.New(slog.DiscardHandler), bucket: memory.New(time.Now)}}
	b.parts.MemoryBytes = 1 << 30
	b.parts.splitMemory()
	b.parts.archive = archive.New(b.parts.bucket, archive.Options{})
	b.head = head.Head{Cluster: 7, Epoch: 1, Quorum: 1, Lease: time.Second, Manifest: head.Manifest{Tip: entry.Origin}}
	b.flush(puts("first", 1)...)
	return b
}

func (b *branch) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func puts(key string, n int) []store.Command {
	return slices.Repeat([]store.Command{store.Put(&pb.PutRequest{Key: []byte(key)})}, n)
}

// flush commits some commands, and replaces whatever head the bucket has.
func (b *branch) flush(commands ...store.Command) {
	var records []entry.Record
	for _, c := range commands {
		_, body := b.state.Decide(store.Proposal{Command: c}, entry.Stamp{})
		state, record := b.state.Apply(entry.Next(b.state.Position(), b.head.Epoch, entry.Stamp{}, *body))
		b.state, records = state, append(records, record)
	}
	a, ctx := b.parts.archive, b.t.Context()
	if len(records) > 0 {
		chunk, err := a.PutChunk(ctx, b.head.Cluster, b.head.Epoch, b.head.Tip, records)
		b.must(err)
		b.head.Manifest = b.head.Extend([]head.Chunk{chunk})
	}
	b.head.Counter++
	over, err := a.CurrentHead(ctx)
	b.must(err)
	_, err = a.PutHead(ctx, b.head, over.ETag)
	b.must(err)
}

func (b *branch) startMirror() *readOnlyNode {
	r, err := b.parts.openReadOnly(b.t.Context())
	b.must(err)
	return r.(*readOnlyNode)
}

func TestAReadOnlyNodeDoesNotStartOnAHeadThatWasRolledBack(t *testing.T) {
	b := newBranch(t)
	old := b
	b.flush(puts("key", 1)...)
	b.flush(puts("key", 1)...)
	b.must(b.parts.archive.PutNode(t.Context(), head.Node{Member: head.Member{Name: "a", Incarnation: 1}, Seen: b.head.Mark()}))
	old.flush()
	if _, err := b.parts.openReadOnly(t.Context()); !errors.Is(err, head.RolledBack) {
		t.Errorf("got %v", err)
	}
}

func TestAReadOnlyNodeDoesNotShowWhatADeposedLeaderPutOverAHeadThatWasPutBack(t *testing.T) {
	t.Parallel()
	b := newBranch(t)
	m, shown := b.startMirror(), b.head.Tip
	successor := head.Node{Member: head.Member{Name: "b", Incarnation: 1}, Seen: b.head.Mark()}
	successor.Seen.Epoch, successor.Seen.Counter, successor.Seen.Holder = b.head.Epoch+1, b.head.Counter+1, successor.Member
	b.must(b.parts.archive.PutNode(t.Context(), successor))
	b.head.Pending = 1
	b.flush(puts("unconfirmed", 1)...)
	if err := m.catchUp(t.Context()); !errors.Is(err, head.RolledBack) || m.history.Current().Position() != shown {
		t.Fatalf("it is at %v, with the error %v", m.history.Current().Position(), err)
	}
}

func TestAReadOnlyNodeRefusesTheDataDirectoryOfAnotherCluster(t *testing.T) {
	b := newBranch(t)
	b.parts.DataDir = t.TempDir()
	log, _, err := wal.Open(wal.OS, b.parts.DataDir, wal.Options{Cluster: b.head.Cluster + 1, Node: "a", Incarnation: 1})
	b.must(err)
	b.must(log.Close())
	before, err := wal.OS.List(b.parts.DataDir)
	b.must(err)
	if _, err := b.parts.openReadOnly(t.Context()); !errors.Is(err, wal.ErrForeign) {
		t.Errorf("got %v", err)
	}
	if after, err := wal.OS.List(b.parts.DataDir); !slices.Equal(before, after) {
		t.Errorf("the directory had %v, and has %v: %v", before, after, err)
	}
}

func TestAReadOnlyNodeTellsClientsWhatItIs(t *testing.T) {
	b := newBranch(t)
	b.parts.clientAddr = new(net.TCPAddr)
	if !b.startMirror().Cluster().ReadOnly {
		t.Error("it passes for a member")
	}
}

// The node need not even see the older head.
func TestAReadOnlyNodeDoesNotGoOverToAnotherBranch(t *testing.T) {
	var grants []store.Command
	for id := range int64(9) {
		grants = append(grants, store.Command{Kind: store.KindGrant, Lease: id + 1, TTL: 60})
	}
	for name, commands := range map[string][]store.Command{
		"with more revisions":  puts("other", 9),
		"with fewer revisions": grants,
	} {
		t.Run(name, func(t *testing.T) {
			own := newBranch(t)
			other := own
			own.flush(puts("own", 3)...)
			m := own.startMirror()
			other.head.Epoch++
			other.flush()
			other.flush(commands...)
			if err := m.catchUp(t.Context()); !errors.Is(err, head.RolledBack) || m.Status().Ready || m.history.Current().Position() != own.head.Tip {
				t.Fatalf("it is at %v, with the error %v", m.history.Current().Position(), err)
			}
			own.flush(puts("own", 1)...)
			if err := m.catchUp(t.Context()); err != nil || !m.Status().Ready || m.history.Current().Position() != own.head.Tip {
				t.Errorf("with its own head back it is at %v, with the error %v", m.history.Current().Position(), err)
			}
		})
	}
}

// A watch that is current is served from the recent records, whatever has been compacted.
func TestAReadOnlyNodeShowsEveryRevisionUpToACompaction(t *testing.T) {
	b := newBranch(t)
	m, next := b.startMirror(), b.state.Revision()+1
	b.flush(append(puts("key", 3), store.Command{Kind: store.KindCompact, Revision: next + 2})...)
	b.must(m.catchUp(t.Context()))
	if records, _ := m.history.Recent(next); len(records) != 3 || m.history.Current().Compacted() != next+2 {
		t.Errorf("it has %d records, and is compacted to %d", len(records), m.history.Current().Compacted())
	}
}

func TestAReadOnlyNodeShowsNoEntryBeforeItsLeaderDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBranch(t)
		b.head.Lease = 15 * time.Second
		m := b.startMirror()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go m.run(ctx)
		require := func(after time.Duration, want entry.Position) {
			t.Helper()
			if time.Sleep(after); m.history.Current().Position() != want {
				t.Fatalf("it is at %v, not %v", m.history.Current().Position(), want)
			}
		}
		first := b.head.Tip
		b.head.Pending = 2
		b.flush(puts("key", 2)...)
		require(5*time.Second, first)

		second := b.head.Tip
		b.head.Pending = 1
		b.flush(puts("key", 1)...)
		require(b.head.Lease, second)
		require(5*time.Second, b.head.Tip) // its leader is gone

		stop()
		synctest.Wait()
		began := time.Now()
		if b.startMirror(); time.Since(began) <= b.head.Lease {
			t.Errorf("another started on that head in %v", time.Since(began))
		}
	})
}
