package recovery

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/replication/wire"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

// These tests show the rules by example. test/recovery runs the command against real nodes.

var options = Options{Logger: slog.New(slog.DiscardHandler)}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newLeader returns a leader whose bucket holds k=flushed, at revision 2.
func newLeader(t *testing.T) *archivetest.Leader {
	l := archivetest.NewLeader(t, memory.New(time.Now), 0xc1)
	l.Put("k", "flushed")
	l.Flush()
	return l
}

// newPlan makes a plan, and requires its description to contain each of the phrases.
func newPlan(t *testing.T, l *archivetest.Leader, phrases ...string) Plan {
	t.Helper()
	plan, err := NewPlan(t.Context(), l.Archive, options)
	check(t, err)
	for _, phrase := range phrases {
		if !strings.Contains(plan.String(), phrase) {
			t.Errorf("the plan does not say %q:\n%v", phrase, plan)
		}
	}
	return plan
}

// wantRecovered applies the plan. The result must have that value for k, a revision that
// no lost write can have had, and a head that any node may take over.
func wantRecovered(t *testing.T, l *archivetest.Leader, plan Plan, value string) {
	t.Helper()
	_, err := plan.Apply(t.Context())
	check(t, err)
	state, h, err := l.Archive.Restore(t.Context(), nil)
	check(t, err)
	if got := string(state.Get([]byte("k")).Value.Bytes()); got != value {
		t.Errorf("k is %q, want %q", got, value)
	}
	if state.Revision() < 10_000_000_000 || !h.Released || len(h.Voters) > 0 {
		t.Errorf("the revision is %d, and the head has released=%v and voters %v", state.Revision(), h.Released, h.Voters)
	}
}

func TestAClusterWithoutVotersNeedsNoRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := NewPlan(t.Context(), newLeader(t).Archive, options); !errors.Is(err, ErrNotNeeded) {
			t.Errorf("got %v, want %v", err, ErrNotNeeded)
		}
	})
}

func TestALeaderThatRenewsItsLeaseIsLeftAlone(t *testing.T) {
	// One renewal may be a dead leader's last put. A second one proves that it is alive.
	for renewals, want := range map[int]error{1: ErrNotNeeded, 2: archive.ErrHeadMoved} {
		synctest.Test(t, func(t *testing.T) {
			l := newLeader(t)
			go func() {
				for range renewals {
					time.Sleep(l.Head.Lease - time.Millisecond) // on synctest's clock
					l.PutHead()
				}
			}()
			if _, err := NewPlan(t.Context(), l.Archive, options); !errors.Is(err, want) {
				t.Errorf("after %d renewals got %v, want %v", renewals, err, want)
			}
			time.Sleep(time.Minute) // lets the goroutine end if NewPlan returned too early
		})
	}
}

// loseHead publishes the records of the named nodes, and then deletes the head.
func loseHead(t *testing.T, l *archivetest.Leader, nodes ...string) {
	for _, name := range nodes {
		check(t, l.Archive.PutNode(t.Context(), head.Node{Member: head.Member{Name: name, Incarnation: 1}, Serial: 1, Seen: l.Head.Mark()}))
	}
	check(t, l.Bucket.Delete(t.Context(), "head"))
}

// saveLog saves the unflushed entries as the log of the named node.
func saveLog(t *testing.T, l *archivetest.Leader, node string) {
	entries := l.Unflushed()
	log := head.SavedLog{Node: node, Seen: l.Head.Mark(), Base: l.Head.Tip, Last: entries[len(entries)-1].Position}
	check(t, l.Archive.SaveLog(t.Context(), log, entries))
}

func TestALostHeadIsRebuiltFromTheLongestSavedLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLeader(t)
		loseHead(t, l, "a", "b", "c")
		l.Put("k", "on a and b")
		saveLog(t, l, "a")
		l.Put("k", "on b")
		saveLog(t, l, "b")
		plan := newPlan(t, l, "through revision 4", "from the log of b", "c has saved no log", "only the disks of [c] hold is LOST")
		wantRecovered(t, l, plan, "on b")
	})
}

func TestAPlanWritesNothingAndIsRefusedOnceANodeHasSavedALog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLeader(t)
		loseHead(t, l, "a")
		objects := func() []bucket.Object {
			objects, err := l.Bucket.List(t.Context(), "")
			check(t, err)
			return objects
		}
		before := objects()
		plan := newPlan(t, l, "through revision 2", "from the bucket alone")
		if after := objects(); !slices.Equal(after, before) {
			t.Errorf("making a plan changed the objects from %v to %v", before, after)
		}
		l.Put("k", "saved late")
		saveLog(t, l, "a")
		if _, err := plan.Apply(t.Context()); err == nil {
			t.Fatal("the old plan was applied, although it loses a write that survives")
		}
		wantRecovered(t, l, newPlan(t, l), "saved late")
	})
}

func TestTheOperatorChoosesAmongSeveralClusters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLeader(t)
		loseHead(t, l, "a")
		other := archivetest.NewLeader(t, l.Bucket, 0xc2)
		other.Put("k", "of the other cluster")
		other.Flush()
		loseHead(t, other, "a")
		if _, err := NewPlan(t.Context(), l.Archive, options); err == nil || !strings.Contains(err.Error(), "[c1 c2]") {
			t.Fatalf("got %v, want an error that lists both clusters", err)
		}
		plan, err := NewPlan(t.Context(), l.Archive, Options{Cluster: 0xc2, Logger: options.Logger})
		check(t, err)
		wantRecovered(t, l, plan, "of the other cluster")
	})
}

// newLeaderWithVoters is newLeader with the voters a, b and c. Its lease is short,
// because tests that use the network wait for it in real time.
func newLeaderWithVoters(t *testing.T) *archivetest.Leader {
	l := newLeader(t)
	l.Head.Voters = head.Voters{{Name: "a", Incarnation: 1}, {Name: "b", Incarnation: 1}, {Name: "c", Incarnation: 1}}
	l.Head.Lease = time.Millisecond
	l.PutHead()
	return l
}

// startNode runs a stand-in for a node whose log is the given entries. It answers a Seal
// with reply, in which it sets Last, and a Fetch with one entry at a time.
func startNode(t *testing.T, l *archivetest.Leader, name string, reply protocol.SealReply, log []*entry.Entry) {
	credentials, err := transport.NewCredentials(transport.Files{})
	check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	self := transport.Identity{Member: head.Member{Name: name, Incarnation: 1}, Address: listener.Addr().String()}
	check(t, l.Archive.PutNode(t.Context(), head.Node{Member: self.Member, PeerAddress: self.Address, PeerKey: credentials.Fingerprint(), Serial: 1, Seen: l.Head.Mark()}))

	reply.Last = log[len(log)-1].Position
	answer := func(question protocol.Message) protocol.Message {
		if fetch, ok := question.(*protocol.Fetch); ok {
			i := slices.IndexFunc(log, func(e *entry.Entry) bool { return e.Follows(fetch.After) })
			return &protocol.Fetched{Entries: log[i : i+1]}
		}
		return &reply
	}
	cluster := l.Head.Cluster
	var peers *transport.Transport
	started := make(chan struct{})
	peers = transport.Start(transport.Config{
		Self: self, Listener: listener, Cluster: cluster, Credentials: credentials,
		Lookup: func(ctx context.Context, name string) (head.Node, error) {
			return l.Archive.ReadNode(ctx, cluster, name)
		},
		Receive: func(from head.Member, frames [][]byte) {
			<-started
			questions, _ := wire.Decode(frames)
			for _, question := range questions {
				var batch transport.Batch
				batch.Add(wire.Encode(answer(question))...)
				peers.Send(from.Name, &batch)
			}
		},
		Hello: func(transport.Identity) {}, Up: func(string) {}, Alive: func(string) {}, Sending: func(string) {}, Down: func(string, bool) {},
	})
	close(started)
	t.Cleanup(peers.Close)
}

func TestTheLongestLogThatPassesThroughTheTipIsKept(t *testing.T) {
	t.Parallel()
	l := newLeaderWithVoters(t)
	l.Put("k", "on b")
	startNode(t, l, "b", protocol.SealReply{Remembers: true, HoldsTip: true}, l.Unflushed())
	l.Put("k", "on a learner")
	startNode(t, l, "learner", protocol.SealReply{HoldsTip: true}, l.Unflushed())
	// c came back with an old disk. It reports the longest log, but not one that holds the tip.
	l.Put("k", "on c")
	startNode(t, l, "c", protocol.SealReply{}, l.Unflushed())

	plan := newPlan(t, l, "through revision 4", "from the log of learner", "a did not answer", "only the disks of [a c] hold is LOST")
	wantRecovered(t, l, plan, "on a learner")
}

func TestThePlanSaysWhenAnEmptyNodeWouldDo(t *testing.T) {
	t.Parallel()
	l := newLeaderWithVoters(t)
	l.Put("k", "on b and c")
	for _, name := range []string{"b", "c"} {
		startNode(t, l, name, protocol.SealReply{Remembers: true, HoldsTip: true}, l.Unflushed())
	}
	newPlan(t, l, "a did not answer", "You do NOT need this", "an empty node under its --name")
}

func TestNoAnswerIsAwaitedFromAnAddressThatRefusesConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// No node can answer, because the transport knows of none.
		peers := transport.Start(transport.Config{Listener: idleListener{closed: make(chan struct{})}})
		defer peers.Close()
		waited := func(refusing bool, nodes ...head.Node) time.Duration {
			c := &peerClient{transport: peers, nodes: nodes, refusedAt: map[string]time.Time{}}
			time.AfterFunc(askInterval*9/10, func() { c.noteDown("a", refusing) })
			began := time.Now() // on synctest's clock
			_, err := c.seal(t.Context(), &head.Head{})
			check(t, err)
			return time.Since(began)
		}
		a, b := head.Node{Member: head.Member{Name: "a"}}, head.Node{Member: head.Member{Name: "b"}}
		got := []time.Duration{waited(false), waited(true, a), waited(false, a), waited(true, a, b)}
		if want := []time.Duration{0, askInterval, answerTimeout, answerTimeout}; !slices.Equal(got, want) {
			t.Errorf("with no node, a dead one, a silent one, and one of each, it waited %v, want %v", got, want)
		}
	})
}

// An idleListener accepts no connection.
type idleListener struct {
	net.Listener
	closed chan struct{}
}

func (l idleListener) Accept() (net.Conn, error) {
	<-l.closed
	return nil, net.ErrClosed
}

func (l idleListener) Close() error {
	close(l.closed)
	return nil
}

func TestChunksThatNoHeadNamesAreKeptIfNoLogIsLonger(t *testing.T) {
	t.Parallel()
	l := newLeaderWithVoters(t)
	l.Put("k", "on b")
	startNode(t, l, "b", protocol.SealReply{Remembers: true, HoldsTip: true}, l.Unflushed())
	l.Put("k", "uploaded")
	l.Upload()
	wantRecovered(t, l, newPlan(t, l, "through revision 4, from the bucket alone"), "uploaded")
}

func TestAPlanIsRefusedIfTheLeaderHasComeBack(t *testing.T) {
	t.Parallel()
	l := newLeaderWithVoters(t)
	l.Put("k", "on b")
	startNode(t, l, "b", protocol.SealReply{Remembers: true, HoldsTip: true}, l.Unflushed())
	plan := newPlan(t, l)
	l.PutHead()
	if _, err := plan.Apply(t.Context()); !errors.Is(err, archive.ErrHeadMoved) {
		t.Errorf("got %v, want %v", err, archive.ErrHeadMoved)
	}
	if h, err := l.Archive.ReadHead(t.Context()); err != nil || h.ETag != l.Head.ETag {
		t.Errorf("the leader's head was replaced by one of epoch %d (%v)", h.Epoch, err)
	}
}

func TestALostHeadIsRebuiltOnlyOnceNoQuorumCanBeConfirmingWrites(t *testing.T) {
	for name, c := range map[string]struct {
		saved        []string
		recordsLost  []string
		leaderIsDead bool
		waits        bool
	}{
		"two nodes are silent":                {saved: []string{"c"}, waits: true},
		"their records are lost too":          {saved: []string{"c"}, recordsLost: []string{"a", "b"}, waits: true},
		"only a saved log tells of the lease": {saved: []string{"c"}, recordsLost: []string{"a", "b", "c"}, waits: true},
		"only the records tell of the lease":  {waits: true},
		"the logs may be of an earlier loss":  {saved: []string{"a", "b", "c"}, waits: true},
		"the operator knows them dead":        {saved: []string{"c"}, leaderIsDead: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newLeader(t)
			l.Head.OutageLease = 10 * time.Minute
			l.PutHead()
			loseHead(t, l, "a", "b", "c")
			l.Put("k", "saved")
			for _, node := range c.saved {
				saveLog(t, l, node)
			}
			for _, node := range c.recordsLost {
				check(t, l.Bucket.Delete(t.Context(), archive.NodeName(l.Head.Cluster, node)))
			}
			began := time.Now() // on synctest's clock
			_, err := NewPlan(t.Context(), l.Archive, Options{LeaderIsDead: c.leaderIsDead, Logger: options.Logger})
			check(t, err)
			if took := time.Since(began); took > l.Head.OutageLease != c.waits {
				t.Errorf("%s: the plan took %v", name, took)
			}
		})
	}
}

func TestOnlyAnswersThatRuleOutAQuorumSaveWaitingForTheOutageLease(t *testing.T) {
	voters := head.Voters{{Name: "a", Incarnation: 1}, {Name: "b", Incarnation: 1}, {Name: "c", Incarnation: 1}}
	usual := head.Head{Holder: voters[0], Voters: voters, Settings: head.Settings{Replicas: 3, OutageLease: time.Hour}}
	trusting := usual
	trusting.TrustDisks = true
	replaced := trusting // an empty node under a's name has taken over, and has not yet changed the voters
	replaced.Holder.Incarnation = 2
	ownDisk, otherDisk := protocol.SealReply{Remembers: true}, protocol.SealReply{}
	for name, c := range map[string]struct {
		head    head.Head
		answers []answer
		want    time.Duration
	}{
		"nobody":                       {usual, nil, time.Hour},
		"one follower and a learner":   {usual, []answer{{"c", ownDisk}, {"d", otherDisk}}, time.Hour},
		"empty nodes with the names":   {usual, []answer{{"a", otherDisk}, {"b", otherDisk}, {"c", ownDisk}}, time.Hour},
		"both followers":               {usual, []answer{{"b", ownDisk}, {"c", ownDisk}}, 0},
		"the leader itself":            {usual, []answer{{"a", protocol.SealReply{Led: true}}}, 0},
		"the leader's disk, or a copy": {usual, []answer{{"a", ownDisk}}, time.Hour},
		"the leader's trusted disk":    {trusting, []answer{{"a", ownDisk}}, 0},
		"the leader's namesake":        {replaced, []answer{{"a", ownDisk}}, time.Hour},
	} {
		p := votersPlan{head: head.Version{Head: c.head}, answers: c.answers}
		if got := p.outageLease(); got != c.want {
			t.Errorf("%s answered: waits for %v, want %v", name, got, c.want)
		}
	}
}
