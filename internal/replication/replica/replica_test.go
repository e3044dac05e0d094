package replica

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// Every test here writes to this one key.
var key = []byte("key")

func put() *Call {
	return NewWrite(store.Proposal{Command: store.Put(&pb.PutRequest{Key: key})})
}

// putIfVersion returns a compare-and-set.
func putIfVersion(version int64) *Call {
	c := store.Put(&pb.PutRequest{Key: key})
	c.Txn.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: version}}}
	return NewWrite(store.Proposal{Command: c})
}

// version returns how many puts n's clients can see.
func (n *node) version() int64 {
	if kv := n.visible.Get(key); kv != nil {
		return kv.Version
	}
	return 0
}

func (c *Call) isDone() bool {
	select {
	case <-c.Done:
		return true
	default:
		return false
	}
}

func TestAFollowerFindsItsWritesResultInTheEntry(t *testing.T) {
	c, _, follower, _ := start(t)
	replies := 0
	c.drop = func(_, _ *node, m protocol.Message) bool {
		if is[*Reply](m) {
			replies++
		}
		return false
	}
	call := follower.submit(putIfVersion(0))
	if !call.isDone() || !call.Result.Succeeded || follower.version() != 1 || replies != 0 {
		t.Errorf("done: %v, with %+v, at version %d, after %d replies; want a success at version 1, and no reply",
			call.isDone(), call.Result, follower.version(), replies)
	}
}

func TestWritesAreDecidedAgainstEntriesThatClientsCannotSeeYet(t *testing.T) {
	c, leader, _, _ := start(t)
	allowCommits := c.preventCommits()
	first, second := leader.submit(putIfVersion(0)), leader.submit(putIfVersion(1))
	if first.isDone() || second.isDone() || leader.version() != 0 {
		t.Fatal("a write was confirmed or visible before it was committed")
	}
	allowCommits()
	c.runUntil("results", second.isDone)
	if !first.Result.Succeeded || !second.Result.Succeeded || leader.version() != 2 {
		t.Errorf("got %+v and %+v, at version %d; want two successes", first.Result, second.Result, leader.version())
	}
}

func TestAFailedCompareWaitsForTheEntriesThatItRead(t *testing.T) {
	c, leader, follower, _ := start(t)
	allowCommits := c.preventCommits()
	leader.submit(put())
	// The follower's request is itself proof that the leader still leads, so only the put is in doubt.
	loser := follower.submit(putIfVersion(0))
	if loser.isDone() {
		t.Fatal("a compare failed because of a put that may never commit")
	}
	allowCommits()
	c.runUntil("result", loser.isDone)
	if loser.Result.Succeeded || follower.version() != 1 {
		t.Errorf("got %+v at version %d; want a failure at version 1", loser.Result, follower.version())
	}
}

func TestAReadAtALaggingFollowerWaitsUntilItHasCaughtUp(t *testing.T) {
	c, leader, follower, _ := start(t)
	c.drop = func(_, to *node, m protocol.Message) bool { return to == follower && is[*protocol.Append](m) }
	if !leader.submit(put()).isDone() {
		t.Fatal("two of three nodes did not confirm a write")
	}
	read := follower.submit(NewRead())
	if read.isDone() {
		t.Fatal("a read was let through before the follower had a confirmed write")
	}
	c.drop = nil
	c.runUntil("read", read.isDone)
	if follower.version() != 1 {
		t.Errorf("the read saw version %d, want 1", follower.version())
	}
}

func TestAWriteThatOutlivesItsLeaderGetsItsResultAndIsAppliedOnce(t *testing.T) {
	c, leader, follower, other := start(t)
	// The entry reaches only the other follower, and then the leader dies.
	c.drop = func(from, to *node, _ protocol.Message) bool { return from == leader && to == follower }
	call := follower.submit(put())
	if other.version() != 1 || call.isDone() {
		t.Fatal("the write should be committed without the follower knowing it")
	}
	leader.dead = true
	c.runUntil("result from the next leader", call.isDone)
	c.runUntil("later write", follower.submit(put()).isDone)
	if !call.Result.Wrote || follower.version() != 2 {
		t.Errorf("got %+v, and version %d after two puts", call.Result, follower.version())
	}
}

func TestARepeatKeepsItsIDWhileTheFirstCopyIsUncommitted(t *testing.T) {
	c, leader, follower, _ := start(t)
	allowCommits := c.preventCommits()
	call := follower.submit(put())
	follower.post(func() { follower.PeerUp(leader.Self.Name) }) // a new stream, so the first copy may be lost
	c.deliver()
	if call.attemptsInDoubt != 2 {
		t.Fatalf("the write was sent %d times, want 2", call.attemptsInDoubt)
	}
	allowCommits()
	c.runUntil("result", call.isDone)
	if follower.version() != 1 {
		t.Errorf("one put led to version %d", follower.version())
	}
}

func TestCancelRefusesOnlyAWriteThatWasNeverSent(t *testing.T) {
	c, leader, follower, other := start(t)
	done := follower.submit(put())
	leader.dead, other.dead = true, true
	sent := follower.submit(put())
	c.runUntil("loss of the leader", func() bool { return follower.Route().Leader == "" })
	held := follower.submit(put())
	for call, want := range map[*Call]error{done: nil, sent: store.ErrUnknown, held: store.ErrRefused} {
		if err := follower.cancel(call); !errors.Is(err, want) {
			t.Errorf("Cancel returned %v, want %v", err, want)
		}
	}
}

func TestACongestedQueueIsServedFromBothEnds(t *testing.T) {
	for congested, want := range map[bool][]int{false: {1, 2, 3, 4, 5}, true: {5, 1, 4, 2, 3}} {
		q := writeQueue[int]{items: []int{1, 2, 3, 4, 5}}
		var got []int
		for q.len() > 0 {
			got = append(got, q.pop(congested))
		}
		if !slices.Equal(got, want) {
			t.Errorf("congested %v: served %v, want %v", congested, got, want)
		}
	}
}
