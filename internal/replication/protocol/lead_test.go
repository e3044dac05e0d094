package protocol_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestAnEntryCommitsOnceAQuorumHasItOnDisk(t *testing.T) {
	c, leader, first, second := threeVoters(t)
	c.setBucketDown(true) // or the entry would commit through the bucket
	first.diskHangs, second.diskHangs = true, true
	e := leader.write()
	c.run(time.Second)
	if first.staged[e.Index] != e {
		t.Fatal("the entry has not reached the follower")
	}
	for _, n := range c.nodes {
		if n.hasPublished(e) {
			t.Fatalf("%s has published an entry that is on one disk of three", n.name)
		}
	}

	first.diskHangs = false
	c.run(10 * tick)
	for _, n := range c.nodes {
		if !n.hasPublished(e) {
			t.Errorf("%s has not published an entry that is on two disks of three", n.name)
		}
	}
}

func TestWithoutAQuorumAnEntryCommitsThroughTheBucket(t *testing.T) {
	c, leader, first, second := threeVoters(t)
	first.paused, second.paused = true, true
	e := leader.write()
	c.run(c.config.FlushInterval / 2)
	if c.head.Tip != e.Position {
		t.Errorf("the flushed tip is %v, want %v without waiting for the flush interval", c.head.Tip, e.Position)
	}
	if !leader.hasPublished(e) {
		t.Error("the leader has not published the entry")
	}
}

func TestNothingCommitsWhileTheLeaseHasLapsed(t *testing.T) {
	c, leader, first, second := threeVoters(t)
	c.setBucketDown(true)
	leaseEnd := c.headPutAt + c.config.Lease
	c.run(leaseEnd - c.now - 10*tick)

	// The entry is proposed just before the lease ends, and acknowledged just after.
	first.diskHangs, second.diskHangs = true, true
	e := leader.write()
	c.run(20 * tick)
	first.diskHangs, second.diskHangs = false, false
	c.run(time.Second)
	if leader.hasPublished(e) || leader.Route().Accepting {
		t.Fatalf("without a lease, published is %t and accepting is %t", leader.hasPublished(e), leader.Route().Accepting)
	}

	c.setBucketDown(false)
	c.run(2 * time.Second)
	if !leader.hasPublished(e) {
		t.Error("the entry has not committed after the lease was renewed")
	}
}

func TestAPutOfTheHeadThatReturnedAnErrorMayHaveLanded(t *testing.T) {
	c, leader, _, _ := threeVoters(t)
	epoch := c.head.Epoch
	leader.losesPutReply = true
	c.run(2 * c.config.Lease)
	if route := leader.Route(); route.Epoch != epoch || !route.Accepting {
		t.Errorf("the route is %+v, but the leader of epoch %d could have read that its renewals landed", route, epoch)
	}
}

func TestAReadIsConfirmedByAQuorumOrByTheHead(t *testing.T) {
	for _, test := range []struct {
		name                     string
		cutOff, bucketDown, want bool
	}{
		{name: "quorum", bucketDown: true, want: true},
		{name: "head", cutOff: true, want: true},
		{name: "neither", cutOff: true, bucketDown: true, want: false},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, leader, first, second := threeVoters(t)
			first.paused, second.paused = test.cutOff, test.cutOff
			leader.bucketDown = test.bucketDown
			answered := leader.read()
			c.run(time.Second)
			if answered() != test.want {
				t.Errorf("answered is %t, want %t", answered(), test.want)
			}
		})
	}
}

func TestALeaderThatWakesChangesNothingInTheBucketUntilItIsConfirmed(t *testing.T) {
	c, leader, _, _ := threeVoters(t)
	before := leader.WriteFence().Data
	if before.Until <= c.now {
		t.Fatal("a healthy leader may not upload")
	}
	leader.paused = true
	c.run(c.config.LeaderTimeoutMin() - c.config.Heartbeat)
	if before.Until > c.now {
		t.Error("the fence has outlasted a pause in which another node could have replaced the leader")
	}

	leader.paused = false
	leader.step(nil)
	if leader.WriteFence().Data.Until > c.now {
		t.Error("the leader may upload before it knows that it still leads")
	}
	c.run(10 * tick)
	if leader.WriteFence().Data.Until <= c.now {
		t.Error("the leader may not upload although its followers have answered")
	}
}

func TestALeaderHaltsWhileTheHeadIsRolledBack(t *testing.T) {
	c, leader, _, _ := threeVoters(t)
	older := c.head
	leader.write()
	c.run(2 * c.config.FlushInterval)
	newest := c.head

	c.head = older
	c.run(c.config.Lease)
	for _, n := range c.nodes {
		if err := n.Halted(); !errors.Is(err, head.RolledBack) {
			t.Errorf("%s is halted by %v, want %v", n.name, err, head.RolledBack)
		}
	}
	if c.head.Counter != older.Counter {
		t.Fatal("a node has put the head over the old one")
	}

	c.head = newest
	c.run(5 * time.Second)
	e := c.holder().write()
	c.run(10 * tick)
	if !c.holder().hasPublished(e) {
		t.Error("a write does not commit after the newest head was put back")
	}
}
