package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func TestAFollowerThatHearsTheLeaderDoesNotSeal(t *testing.T) {
	c, _, first, second := threeVoters(t)
	sent := first.receive(second, &protocol.Seal{Epoch: c.head.Epoch, Tip: c.head.Tip})
	if reply := find[protocol.SealReply](sent); reply != nil {
		t.Errorf("it has replied %+v", reply)
	}
}

func TestAFollowerThatHasSealedAnEpochRejectsItsEntries(t *testing.T) {
	c, leader, first, second := threeVoters(t)
	c.cutOff(first)
	c.run(2 * c.config.LeaderTimeout)
	sent := first.receive(second, &protocol.Seal{Epoch: c.head.Epoch, Tip: c.head.Tip})
	reply := find[protocol.SealReply](sent)
	if reply == nil {
		t.Fatal("a follower that has lost the leader does not seal")
	}

	e := leader.write()
	sent = first.receive(leader, &protocol.Append{Epoch: e.Epoch, After: reply.Last, Entries: []*entry.Entry{e}, HearsYou: true})
	if reject := find[protocol.AppendReject](sent); reject == nil || !reject.Sealed {
		t.Errorf("the rejection is %+v, want one that says Sealed", reject)
	}
	if first.staged[e.Index] != nil || find[protocol.Ack](sent) != nil {
		t.Error("the follower has taken or acknowledged the entry")
	}
}

// A Fetch may be so late that it is answered from a spill which has entries of a later epoch.
func TestAFollowerThatHasSpilledEntriesOfALaterEpochRejectsTheOldOne(t *testing.T) {
	c, leader, first, _ := threeVoters(t)
	last := first.Status().Last
	later := entry.Next(last, c.head.Epoch+1, entry.Stamp{}, entry.Body{})
	first.receive(leader, &protocol.Fetched{Entries: []*entry.Entry{later}, Committed: true})

	e := leader.write()
	sent := first.receive(leader, &protocol.Append{Epoch: e.Epoch, After: last, Entries: []*entry.Entry{e}, HearsYou: true})
	if find[protocol.AppendReject](sent) == nil || !first.hasPublished(later) {
		t.Error("the follower has not rejected an entry that conflicts with a committed one")
	}
}

func TestACandidatePutsTheHeadOnlyAfterTheSeals(t *testing.T) {
	c, leader, _, _ := threeVoters(t)
	old := c.head
	leader.paused = true
	c.drop = func(_, _ *node, m protocol.Message) bool {
		_, isSeal := m.(*protocol.Seal)
		return isSeal
	}
	c.run(2 * c.config.Lease)
	if c.head.Epoch != old.Epoch {
		t.Fatal("a candidate has taken over with no seal but its own")
	}

	c.drop = nil
	c.run(2 * c.config.Heartbeat)
	if c.head.Epoch != old.Epoch+1 || !slices.Equal(c.head.Voters, old.Voters) {
		t.Errorf("the head has epoch %d and voters %v, want %d and %v", c.head.Epoch, c.head.Voters, old.Epoch+1, old.Voters)
	}
}

func TestACandidateFetchesTheCommittedEntriesThatItLacks(t *testing.T) {
	c, leader, behind, ahead := threeVoters(t)
	c.cutOff(behind)
	e := leader.write()
	c.run(10 * tick)
	if !leader.hasPublished(e) || behind.staged[e.Index] != nil || c.head.Tip.Index >= e.Index {
		t.Fatal("the entry should be committed by two voters, and be nowhere else")
	}

	// The node with the better log would go first, so its Seals are lost.
	leader.paused = true
	c.drop = func(from, _ *node, m protocol.Message) bool {
		_, isSeal := m.(*protocol.Seal)
		return isSeal && from == ahead
	}
	c.run(time.Second)
	if c.holder() != behind {
		t.Fatalf("%s holds the lease, want %s", c.holder().name, behind.name)
	}
	if !behind.hasPublished(e) {
		t.Error("the new leader has lost a committed entry")
	}
}

func TestARestartedVoterCannotSealForItsPredecessor(t *testing.T) {
	c, leader, behind, restarted := threeVoters(t)
	epoch := c.head.Epoch
	c.cutOff(behind)
	leader.write()
	c.run(10 * tick)

	// Now only the paused leader has the entry, although it is committed.
	leader.paused = true
	restarted.start()
	c.drop = nil
	c.run(2 * c.config.Lease)
	if c.head.Epoch != epoch {
		t.Errorf("%s has taken over without a committed entry", c.holder().name)
	}
}

func TestNobodySealsWhileTheBucketIsDown(t *testing.T) {
	c, leader, _, _ := threeVoters(t)
	c.setBucketDown(true)
	leader.paused = true
	c.run(2 * time.Second)
	leader.paused = false
	c.run(time.Second)
	e := leader.write()
	c.run(10 * tick)
	if !leader.hasPublished(e) {
		t.Error("the leader cannot commit after its pause, and nobody can replace it")
	}
}

func TestWithoutVotersATakeoverWaitsForTheLeaseAndAMargin(t *testing.T) {
	c := newCluster(t, 2, 0)
	leader, other := c.holder(), c.followers()[0]
	leader.paused = true
	leaseEnd := c.headPutAt + c.config.Lease
	c.run(leaseEnd - c.now + c.config.Lease/20)
	if c.holder() != leader {
		t.Fatal("the leader has been replaced while a slow clock could still show it a valid lease")
	}
	c.run(c.config.Lease / 10)
	if c.holder() != other {
		t.Error("nobody has taken over")
	}
}
