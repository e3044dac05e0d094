package failover

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// A crowd is many affinities of one pool, on a clock of its own.
type crowd struct {
	*testing.T
	pool       *pool
	now        time.Time
	placements [3000]*placement
	moves      int
}

func newCrowd(t *testing.T, zone string, zones ...string) *crowd {
	c := &crowd{T: t, pool: &pool{scope: Scope{Zone: zone}}, now: time.Now()}
	for _, zone := range zones {
		c.add(zone)
	}
	c.run(time.Second)
	return c
}

func readyLink(zone string) *link {
	return &link{admitted: true, view: &extension.View{Ready: true, Zone: zone}}
}

func (c *crowd) add(zone string) { c.pool.nodes = append(c.pool.nodes, &node{link: readyLink(zone)}) }

func (c *crowd) picker() *picker {
	k := &picker{pool: c.pool, usable: slices.DeleteFunc(slices.Clone(c.pool.nodes), func(n *node) bool { return !n.usable() })}
	k.ready = slices.DeleteFunc(slices.Clone(k.usable), func(n *node) bool { return !n.ready() })
	k.homes = c.pool.findHomes(k.usable, c.now)
	return k
}

// run has each affinity make a call every second.
func (c *crowd) run(d time.Duration) {
	for end := c.now.Add(d); c.now.Before(end); c.now = c.now.Add(time.Second) {
		k := c.picker()
		for i, old := range c.placements {
			if c.placements[i] = k.place(old, nil, func() time.Time { return c.now }); old != nil && old.node != c.placements[i].node {
				c.moves++
			}
		}
	}
}

// expect checks the moves since it was last called, and the numbers on each node. It allows seven standard deviations.
func (c *crowd) expect(when string, moves int, on ...int) {
	c.Helper()
	got := make([]int, len(on))
	for _, p := range c.placements {
		got[slices.Index(c.pool.nodes, p.node)]++
	}
	near := func(got, want int) bool { return got == want || want > 0 && max(got-want, want-got) < 200 }
	if !near(c.moves, moves) || !slices.EqualFunc(got, on, near) {
		c.Errorf("%s, %d moves have left %v, and not %d moves %v", when, c.moves, got, moves, on)
	}
	c.moves = 0
}

func TestOnlyTheShareOfANodeThatIsAddedOrComesBackMoves(t *testing.T) {
	c := newCrowd(t, "", "", "", "")
	c.add("")
	c.add("")
	c.run(settledAfter)
	c.expect("before the new nodes have settled", 0, 1000, 1000, 1000, 0, 0)
	c.run(3 * settledAfter)
	c.expect("with two more nodes", 1200, 600, 600, 600, 600, 600)
	c.pool.nodes[0].link = nil
	c.run(4 * settledAfter)
	c.expect("after a death", 600, 0, 750, 750, 750, 750)
	c.pool.nodes[0].link = readyLink("")
	c.run(4 * settledAfter)
	c.expect("with that node back", 600, 600, 600, 600, 600, 600)
	for _, ready := range []bool{false, true} {
		for _, n := range c.pool.nodes {
			n.link.view.Ready = ready
			c.run(time.Second)
		}
	}
	c.run(4 * settledAfter)
	c.expect("after a takeover", 0, 600, 600, 600, 600, 600)
}

func TestANewNodeKeepsItsShareOfReadersThoughItWasOnceBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t, "", "", "", "")
		c.add("")
		c.run(4 * settledAfter)
		c.expect("with one more node", 750, 750, 750, 750, 750)
		added := c.pool.nodes[3]
		for i := range c.placements {
			c.readWhileBehind(i, added, 300*time.Millisecond)
		}
		c.run(2 * time.Minute)
		if left := slices.DeleteFunc(c.placements[:], func(p *placement) bool { return p.node != added }); len(left) < 550 {
			t.Errorf("long after it has caught up, the node has %d clients, where its share is 750", len(left))
		}
	})
}

func TestReadersTryANodeThatStaysBehindEverLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t, "", "", "", "")
		behind, visits := c.pool.nodes[0], 0
		i := slices.IndexFunc(c.placements[:], func(p *placement) bool { return p.node == behind })
		for k, end := c.picker(), c.now.Add(time.Hour); c.now.Before(end); c.now = c.now.Add(time.Second) {
			if c.placements[i] = k.place(c.placements[i], nil, func() time.Time { return c.now }); c.placements[i].node == behind {
				visits++
				c.readWhileBehind(i, behind, time.Hour)
			}
		}
		if visits < 8 || visits > 20 {
			t.Errorf("it was there %d times in an hour", visits)
		}
	})
}

// readWhileBehind has an affinity repeat a read until it is at another node than n, or n has caught up.
func (c *crowd) readWhileBehind(i int, n *node, lag time.Duration) {
	loop, k := retryLoop{retrier: &Retrier{Patience: 30 * time.Second}, method: pb.KV_Range_FullMethodName}, c.picker()
	loop.begin(c.Context())
	for began := time.Now(); c.placements[i].node == n && time.Since(began) < lag; {
		loop.last.picked.Store(n)
		if err := loop.again(c.Context(), errBehind); err != nil {
			c.Fatal(err)
		}
		loop.begin(c.Context())
		c.placements[i] = k.place(c.placements[i], loop.last.avoid, func() time.Time { return c.now })
	}
}

func TestAZoneIsPreferredWhileItHasANodeThatKeepsUp(t *testing.T) {
	c := newCrowd(t, "A", "a", "b", "c")
	own := c.pool.nodes[0]
	c.expect("at the start", 0, 3000, 0, 0)
	own.link = nil
	c.run(time.Second)
	c.expect("as soon as its node is dead", 3000, 0, 1500, 1500)
	own.link = readyLink("a")
	c.run(4 * settledAfter)
	c.expect("with that back", 3000, 3000, 0, 0)

	for _, took := range []time.Duration{slowProbe, slowProbe, 0, slowProbe, slowProbe} {
		own.noteProbe(own.link, took)
	}
	c.run(4 * settledAfter)
	c.expect("after a few slow probes", 0, 3000, 0, 0)
	own.noteProbe(own.link, slowProbe)
	c.run(4 * settledAfter)
	c.expect("once the node is strained", 2000, 1000, 1000, 1000)
	c.now = c.now.Add(2 * spillFor)
	c.run(time.Second)
	c.expect("long after that", 2000, 3000, 0, 0)

	newCrowd(t, "elsewhere", "a", "b", "").expect("in a zone without nodes", 0, 1000, 1000, 1000)
}

func TestVotersAreSparedOnceThereAreLearnersEnough(t *testing.T) {
	c := newCrowd(t, "", "", "", "")
	addLearners := func(n int) {
		for range n {
			c.add("")
			c.pool.nodes[len(c.pool.nodes)-1].link.view.Learner = true
		}
		c.run(4 * settledAfter)
	}
	addLearners(5)
	c.expect("with five learners", 1875, 375, 375, 375, 375, 375, 375, 375, 375)
	addLearners(1)
	c.expect("with six", 3*375+500, 0, 0, 0, 500, 500, 500, 500, 500, 500)
}
