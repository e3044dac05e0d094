package node

import (
	"context"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A leader's messages carry its head and its entries, so to let a clone's node in is to take the clone's history.
func TestANodeOfACloneIsNotLetInByItsRecord(t *testing.T) {
	type stores struct{ home, clone *archivetest.Leader }
	for name, c := range map[string]struct {
		// arrange returns the store that the endpoint leads to, and the head that the peer's record there tells of.
		arrange func(stores) (*archivetest.Leader, head.Head)
		letIn   bool
	}{
		"the clone's leader": {func(s stores) (*archivetest.Leader, head.Head) { return s.clone, s.clone.Head() }, false},
		"one with an older record": {func(s stores) (*archivetest.Leader, head.Head) {
			return s.clone, head.Head{Cluster: s.home.Head().Cluster}
		}, false},
		"the endpoint leads home before the head is read": {func(s stores) (*archivetest.Leader, head.Head) {
			s.home.Bucket.Intercept(func(_, name string) error {
				if name == objname.Head {
					return s.home.Bucket.Bucket.Delete(context.Background(), objname.Node(s.home.Head().Cluster, "peer"))
				}
				return nil
			})
			return s.home, s.clone.Head()
		}, false},
		"a successor at home": {func(s stores) (*archivetest.Leader, head.Head) {
			s.home.TakeOver()
			return s.home, s.home.Head()
		}, true},
		"a successor whose head was replaced by an older one": {func(s stores) (*archivetest.Leader, head.Head) {
			later := s.home.Head()
			later.Epoch, later.Counter = later.Epoch+1, later.Counter+1
			return s.home, later
		}, true},
		"a successor whose head was damaged": {func(s stores) (*archivetest.Leader, head.Head) {
			s.home.TakeOver()
			s.home.FlipByte(objname.Head, 40)
			return s.home, s.home.Head()
		}, true},
		"a witness against a second branch": {func(s stores) (*archivetest.Leader, head.Head) {
			s.home.TakeOver()
			return s.clone, s.home.Head()
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			home, _ := archivetest.NewSpillingLeader(t)
			known, clone := home.Head(), home.CopyBucket()
			clone.Run(2, 30)

			m := joinAlone(t)
			defer m.log.Close()
			store, seen := c.arrange(stores{home, clone})
			m.archive, m.peers.Cluster = archive.New(store.Bucket, home.Archive.Options()), known.Cluster
			m.head.Store(&known)
			archivetest.Must(0, m.archive.PutNode(t.Context(), head.Node{Member: head.Member{Name: "peer"}, Seen: seen.Mark()}))
			err := whileStepping(m, func() error {
				_, err := m.readPeersRecord(t.Context(), "peer")
				return err
			})
			if (err == nil) != c.letIn {
				t.Errorf("it is to be let in: %t, but got %v", c.letIn, err)
			}
		})
	}
}

func TestANodeWithNoBacklogTakesOnlyAHeadThatGoesOnFromItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		cloned  bool
		further int // chunks
		isPeer  bool
	}{
		"a clone that lacks its writes":    {true, 6, false},
		"a clone whose leader was let in":  {true, 6, true},
		"a successor that has only bid":    {false, 0, false},
		"a successor that has got further": {false, 6, false},
		"a peer that has got further":      {false, 6, true},
	} {
		t.Run(name, func(t *testing.T) {
			home := archivetest.NewLeader(t, archivetest.Small, archive.Policy{})
			home.Run(2, 10)
			clone, next := home.CopyBucket(), home
			home.Put("confirmed", 10)
			home.Flush()
			known := home.Head()
			if c.cloned {
				next = clone
			}
			next.TakeOver()
			next.Run(c.further, 10)
			h := next.Head()
			archivetest.Must(0, known.Mark().Check(&h)) // no number tells them apart

			m := joinAlone(t)
			defer m.log.Close()
			m.archive = archive.New(next.Bucket, home.Archive.Options())
			m.head.Store(&known)
			m.roster.up[h.Holder.Name], m.roster.others[h.Holder.Name] = c.isPeer, transport.Identity{Member: h.Holder}
			if err := whileStepping(m, func() error { return m.refuseStranger(t.Context(), &h) }); (err != nil) != c.cloned || head.IsLoss(err) != c.cloned {
				t.Errorf("got %v", err)
			}
		})
	}
}

// The clone's tip has the backlog's epoch, and lies within it.
func TestANodeTakesOnlyAHeadWhoseTipIsInItsBacklog(t *testing.T) {
	for _, cloned := range []bool{true, false} {
		home, _ := archivetest.NewSpillingLeader(t)
		known, next := home.Head(), home.CopyBucket()
		next.TakeOver()
		h := next.Head()
		if h.Tip = home.Archive.Spilled().Chunks[0].Last; cloned {
			h.Tip.Checksum++
		}
		archivetest.Must(0, known.Mark().Check(&h))

		m := joinAlone(t)
		defer m.log.Close()
		m.archive = home.Archive
		m.head.Store(&known)
		if err := whileStepping(m, func() error { return m.refuseStranger(t.Context(), &h) }); (err != nil) != cloned || head.IsLoss(err) != cloned {
			t.Errorf("cloned: %t, but got %v", cloned, err)
		}
	}
}

// whileStepping handles what ask sends to a member that does not run, and so learns nothing by itself.
func whileStepping(m *member, ask func() error) error {
	answer := make(chan error, 1)
	go func() { answer <- ask() }()
	for len(answer) == 0 {
		m.inboxMu.Lock()
		inputs := m.inbox
		m.inbox = nil
		m.inboxMu.Unlock()
		for _, input := range inputs {
			input()
		}
	}
	return <-answer
}
