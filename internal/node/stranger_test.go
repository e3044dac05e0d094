package node

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestOnlyTheRecordsOfAnotherHomeAreKeptFromTheReplica(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	h, other := m.head.Load(), head.Identity{ID: m.identity + 1}
	ahead := head.Node{Member: head.Member{Name: "ahead"}, Identity: other.ID, Seen: h.Mark()}
	ahead.Seen.Counter += 9
	failure := m.archive.PutNode(t.Context(), ahead)
	for i, want := range []int{1, 0, 0} { // at first it may be from before a move, and the read that finds the copy out fails
		if records, err := m.readOwnRecords(t.Context(), h, ""); len(records) != want || failure != nil || (err != nil) != (i == 1) {
			t.Errorf("got %d records, not %d: %v, %v", len(records), want, failure, err)
		}
		_, failure = m.bucket.Put(t.Context(), objname.Folder(objname.IdentityPrefix, h.Cluster)+"record", other.Encode(), bucket.Condition{})
	}
}

// Either way the read of the identity does not show that the records were a copy's.
func TestACopysRecordIsKeptFromTheReplicaThoughItsIdentityIsNotRead(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for _, leadsHome := range []bool{false, true} {
		m := joinAlone(t)
		defer m.log.Close()
		h, spy := m.head.Load(), &archivetest.Spy{Bucket: m.bucket.(*memory.Bucket), Requests: map[string]int{}}
		ahead := head.Node{Member: head.Member{Name: "ahead"}, Identity: m.identity + 1, Seen: h.Mark()}
		ahead.Seen.Counter += 9
		archivetest.Must(0, m.archive.PutNode(t.Context(), ahead))
		m.archive = archive.New(spy, archive.Options{})
		spy.Intercept(func(_, name string) error {
			switch {
			case name != objname.Identity(h.Cluster):
				return nil
			case leadsHome:
				return m.bucket.Delete(t.Context(), objname.Node(h.Cluster, ahead.Name))
			}
			return bucket.ErrDenied
		})
		if records, err := m.readOwnRecords(t.Context(), h, ""); len(records) > 0 || (err == nil) != leadsHome {
			t.Errorf("got %d records: %v", len(records), err)
		}
	}
}

func TestOnlyAChunkInTheNodesOwnBucketShowsALaterLeader(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	h, other := *m.head.Load(), head.Identity{ID: m.identity + 1}
	l := archivetest.NewLeaderOf(t, h.Cluster, archivetest.Small, archive.Policy{})
	h.Manifest, h.Epoch = l.Latest.Manifest, l.Latest.Epoch
	l.TakeOver()
	l.Run(1, 1)
	for _, name := range l.Names(objname.ChunksPrefix) {
		archivetest.Must(m.bucket.Put(t.Context(), name, l.Contents(name), bucket.Condition{}))
	}
	for _, atHome := range []bool{true, false} {
		e, answers := (*env)(m), 0
		check := func(made entry.Position, err error) {
			if answers++; (made.Index != 0) != atHome || (err == nil) != atHome {
				t.Errorf("at home: %t, but it has found %v: %v", atHome, made, err)
			}
		}
		e.requests, m.inbox, m.stepping = nil, nil, true // so the answers wait in the inbox
		e.TraceSuccessor(h, nil, check)
		e.TraceNext(h, func(found protocol.Traces, err error) { check(found.Made, err) })
		e.TraceTail(h, 0, func(found protocol.Traces, err error) { check(found.Made, err) })
		for _, request := range e.requests {
			request(t.Context())
		}
		for _, answer := range m.inbox {
			answer()
		}
		if answers != 3 {
			t.Errorf("%d answers", answers)
		}
		archivetest.Must(m.bucket.Put(t.Context(), objname.Identity(h.Cluster), other.Encode(), bucket.Condition{}))
	}
}

func TestOnlyANodeInTheSameStoreIsAnsweredItsGreeting(t *testing.T) {
	m := joinAlone(t)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { m.run(ctx) })
	var record head.Node
	for record.PeerKey == "" && wait.Sleep(ctx, tickInterval) == nil {
		record, _ = m.archive.ReadNode(ctx, m.head.Load().Cluster, m.Name)
	}
	for _, store := range []bucket.Bucket{m.bucket.(*memory.Bucket).Clone(), m.bucket} {
		p := &deps{logger: m.logger, bucket: store, archive: archive.New(store, archive.Options{})}
		if answered := p.greet(ctx, record); answered != (store == m.bucket) {
			t.Errorf("it was answered: %t", answered)
		}
		if records, err := store.List(ctx, objname.NodesPrefix); len(records) != 1 {
			t.Errorf("the records are %v: %v", records, err)
		}
	}
}

// A job that goes on copying brings the original's closed head to the new home. A node that ended would drop what may be the only copy.
func TestAClosedHeadEndsANodeOnlyIfItIsNoRollback(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	closed := head.Version{Head: *m.head.Load()}
	closed.Moved.To = "s3://bucket/moved"
	for puts, want := range []error{identity.ErrMoved, head.RolledBack} {
		var ended bool
		m.end = func(error) { ended = true }
		m.head.Load().Counter += uint64(puts)
		if _, err := (*env)(m).screenHead(closed, nil); !errors.Is(err, want) || ended != (puts == 0) {
			t.Errorf("after %d puts it got %v, and ended: %t", puts, err, ended)
		}
	}
}

func TestAHeadIsNotTakenIfTheEndpointLeadsHomeWhileItsHistoryIsRead(t *testing.T) {
	home := archivetest.NewLeader(t, archivetest.Small, archive.Policy{})
	home.Run(2, 3)
	clone := home.CopyBucket()
	clone.TakeOver()
	clone.Run(1, 5)
	home.Put("confirmed", 10)
	p := &deps{archive: home.Reader()}
	if _, err := p.findIn(t.Context(), &clone.Latest.Head, home.State().Position()); err == nil || head.IsLoss(err) {
		t.Errorf("got %v", err)
	}
	if err := p.archive.Lacks(home.Latest.Manifest); err != nil {
		t.Error(err)
	}
}
