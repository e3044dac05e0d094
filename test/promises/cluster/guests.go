package cluster

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"promises/fault"
)

// guestStart is how long a node that restarts without the bucket may take to serve.
const guestStart = 10 * time.Second

func withSpareLender(p *Profile) bool { return withSuccession(p) && p.Nodes >= 5 }

// restartWithoutBucket ends a node twice in one outage, the second time as a guest. Then every node must serve.
func (t *turn) restartWithoutBucket(node int, end func(node int)) {
	t.openLine()
	for range 2 {
		end(node)
		t.must(t.revive())
		t.wait(guestStart)
	}
	t.serve(t.all(), func() { t.wait(outage) })
}

// crash keeps a node down until its disk is old.
func (t *turn) crash(node int) {
	t.kill(node)
	t.wait(3 * time.Second)
	t.lost[node] = "old"
}

// makeGuest begins an outage, and restarts a node in it.
func (t *turn) makeGuest(node int) {
	t.openLine()
	t.crash(node)
	t.must(t.revive())
	t.awaitGuest(node)
}

func (t *turn) awaitGuest(node int) {
	if !t.awaitOK(t.Profile.Serving, node, guestStart) {
		t.must(fmt.Errorf("node %d did not serve as a guest in %s", node, t.Name))
	}
}

// relyOnGuestsDisk has writes confirmed by the leader and one follower. That one becomes a guest, and then all crash and the leader loses its disk.
func (t *turn) relyOnGuestsDisk() {
	guest, behind := t.followers[0], t.followers[1]
	t.openLine()
	t.network.Narrow(t.leader, behind, 100*t.Load.Rate) // so it lends a state that lacks those writes
	t.wait(3 * time.Second)
	t.kill(guest)
	t.must(t.revive())
	t.wait(5 * time.Second)
	t.kill(t.all()...)
	t.wipe(t.leader)
}

// leaveGuestToLead makes the backlog reach the bucket from what a guest was lent, and then has the others restore from that.
func (t *turn) leaveGuestToLead() {
	t.makeGuest(t.leader)
	t.wait(3 * time.Second)
	t.bucketRules(fault.BucketRules{}, t.leader)
	t.wait(pause)
	t.Detail += fmt.Sprint(", then led by ", t.rec.Leader())
	t.must(t.heal())
	t.awaitReady(t.leader)
	t.wipeInTurn()
}

// cutGuest leaves a guest with nobody, while the others go on.
func (t *turn) cutGuest() {
	t.makeGuest(t.leader)
	t.isolate(t.leader)
	t.serve(t.followers, func() { t.mute(0, outage, t.leader) })
}

// killLeaderUnderGuest kills the leader while a node that has restarted may be borrowing.
func (t *turn) killLeaderUnderGuest() {
	guest := t.followers[0]
	t.openLine()
	t.crash(guest)
	t.must(t.revive())
	t.wait(time.Duration(500+t.rng.IntN(500)) * time.Millisecond)
	t.kill(t.leader)
	t.awaitGuest(guest)
	t.serve(t.followers, func() { t.wait(outage) })
}

// killLender slows a guest's loan, and kills the follower that it asks first.
func (t *turn) killLender() {
	lender, guest := slices.Min(t.followers), slices.Max(t.followers)
	t.openLine()
	t.crash(guest)
	t.network.Narrow(lender, guest, 50_000)
	t.must(t.revive())
	t.wait(time.Duration(1000+t.rng.IntN(2000)) * time.Millisecond)
	t.kill(lender)
	t.awaitGuest(guest)
	t.serve(slices.Delete(t.all(), lender, lender+1), func() { t.wait(outage) })
}

// loseHeadUnderGuest ends the outage with a bucket whose head is gone, or older.
func (t *turn) loseHeadUnderGuest(rollBack bool) {
	if rollBack {
		t.must(t.bucket.snapshot(t.object("head"), t.disk("older-head")))
		t.wait(5 * time.Second)
	}
	t.makeGuest(t.leader)
	t.node(t.leader).doomed.Store(true) // it starts over, and so may exit
	t.takeHead(rollBack)
	t.bucketRules(fault.BucketRules{}, t.all()...)
	t.wait(pause) // for the requests that the outage swallowed
	t.returnHead(func() {})
}

// startCopy runs a copy of a follower's disk beside it in an outage. The copy must not get in.
func (t *turn) startCopy() {
	original, slot := t.followers[0], t.Profile.Nodes
	t.openLine()
	t.must(t.node(original).snapshot(t.disk(t.name(original)), t.disk("twin")))
	t.wait(3 * time.Second)
	argv := t.command(t.fill(t.Profile.Node, "{name}", t.name(original), "{bucket}", t.addr(original, portBucket)), slot, t.disk("twin"))
	twin, err := spawn(argv, t.log("twin"), func(error) {})
	if t.must(err); err != nil {
		return
	}
	defer os.RemoveAll(t.disk("twin"))
	defer kill(twin)
	t.serve(t.all(), func() {
		if t.awaitOK(t.Profile.Serving, slot, outage) {
			t.must(fmt.Errorf("a copy of node %d served beside it", original))
		}
	})
}

// showVoidPasses starts a node that has no way to the bucket while the others have, and then in an outage with a pass that has been replaced.
func (t *turn) showVoidPasses() {
	node := t.followers[0]
	refuse := func(what string) {
		if t.must(t.revive()); t.awaitOK(t.Profile.Serving, node, outage) {
			t.must(fmt.Errorf("node %d was let in %s", node, what))
		}
	}
	t.awaitReady(node)
	t.crash(node)
	t.must(t.node(node).snapshot(t.disk(t.name(node)), t.disk("older")))
	t.withoutBucket(node)
	refuse("without an outage")

	t.crash(node)
	t.must(t.heal())
	t.openLine()
	t.wipe(node)
	t.must(os.Rename(t.disk("older"), t.disk(t.name(node))))
	t.lost[node] = "old"
	refuse("by an old pass")
}

// guestChaos restarts one node again and again in an outage, often before it serves, and with a disk that is
// sound, old or damaged. The others stall, lose their links and get the bucket for a moment. At the end all crash.
func (t *turn) guestChaos() {
	t.openLine()
	fragile := t.rng.IntN(t.Profile.Nodes)
	t.Detail += fmt.Sprint(", fragile ", fragile)
	t.repeat(3*pause, time.Second, func() {
		node, did := fragile, "kill"
		other, moment := t.rng.IntN(t.Profile.Nodes), time.Duration(t.rng.IntN(1500))*time.Millisecond
		switch t.rng.IntN(10) {
		case 0:
			did = "roll back"
			t.rollBack(node)
		case 1:
			did = "damage the caches of"
			t.kill(node)
			t.rot(node)
		case 2:
			did = "damage the log of"
			t.kill(node)
			t.rotLog(node)
		case 3, 4:
			did, node = "stall", other
			t.node(node).signal(syscall.SIGSTOP)
			t.wait(moment)
			t.node(node).signal(syscall.SIGCONT)
		case 5:
			did, node = "isolate", other
			t.isolate(node)
			t.wait(moment)
			t.network.Heal()
		case 6:
			did, node = "show the bucket to", other
			t.bucketRules(fault.BucketRules{}, node)
			t.wait(moment)
			t.withoutBucket(node)
		default:
			t.kill(node)
			t.lost[node] = "old"
		}
		t.Steps = append(t.Steps, fmt.Sprint(time.Now().UTC().Format("15:04:05.000 "), did, " ", node))
		t.must(t.revive())
	})
	t.kill(t.all()...)
}
