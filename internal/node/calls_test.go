package node

import (
	"log/slog"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// A restoringEnv answers nothing but a replica's first restore.
type restoringEnv struct {
	replica.Env
	restored func(*store.State, head.Version, error)
}

func (e *restoringEnv) Restore(_ *store.State, done func(*store.State, head.Version, error)) {
	e.restored = done
}
func (*restoringEnv) HeadChanged(head.Head)                            {}
func (*restoringEnv) ReadHead(func(head.Version, error))               {}
func (*restoringEnv) PutNode(head.Node, func(head.NodeVersion, error)) {}
func (*restoringEnv) Elapsed() time.Duration                           { return 0 }

// replicaWith returns a replica that has applied the records' entries, which begin a history.
func replicaWith(records []entry.Record) *replica.Replica {
	start := protocol.Start{Base: entry.Origin}
	start.Head.Head = head.Head{Cluster: 7, Counter: 1, Epoch: 1, Quorum: 1, Lease: time.Hour, Holder: head.Member{Name: "leader"}, Manifest: head.Manifest{Tip: entry.Origin}}
	for _, r := range records {
		start.Entries = append(start.Entries, r.Entry)
	}
	config, env, now := protocol.DefaultConfig(), new(restoringEnv), protocol.Now{Instant: 24 * time.Hour}
	config.Self = head.Member{Name: "follower", Incarnation: 1}
	r := replica.New(config, env, slog.New(slog.DiscardHandler), start, now)
	r.Step(now, func() {})
	r.Step(now, func() { env.restored(store.Empty(), start.Head, nil) })
	return r
}

func TestALostChunkIsMadeAgainWhicheverPreviousValuesItsWriterLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 16 << 20})
		for _, size := range []int{uploadedPreviousBytesMax, uploadedPreviousBytesMax + 1, 2000, 0} {
			n.Put("key", strings.Repeat("v", size))
		}
		last := n.Records()[len(n.Records())-1].Position
		m := &member{stepping: true, replica: replicaWith(n.Records()), deps: &deps{history: n.History, archive: archive.New(n.Bucket, archive.Options{})}}
		records := m.replica.Records(entry.Origin, last)
		m.head.Store(&head.Head{Voters: make(head.Voters, 3)})

		kinds := map[uint64]bool{}
		for omits, built := range map[string]*archive.BuiltChunk{
			"the long one": (*env)(m).buildChunk(1, entry.Origin, records),
			"none":         m.archive.BuildChunk(0, 1, entry.Origin, n.History.WithPreviousUpTo(math.MaxInt, records, time.Minute, new([]byte))),
			"all":          m.archive.BuildChunk(0, 1, entry.Origin, records),
		} {
			chunk, made := built.Chunk(), make(chan []byte)
			kinds[chunk.Omitted] = true
			go func() { made <- (*calls)(m).localChunk(chunk) }()
			synctest.Wait()
			m.inbox[len(m.inbox)-1]() // as a step would
			if !m.archive.IsChunk(chunk, <-made) {
				t.Errorf("the chunk that omits %s was not made again", omits)
			}
		}
		if len(kinds) != 3 {
			t.Errorf("the three chunks leave out only %d different sets of values", len(kinds))
		}
	})
}
