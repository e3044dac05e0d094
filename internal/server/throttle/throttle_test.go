package throttle

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A cluster is throttles that have the same limits, and whose news takes a millisecond.
type cluster struct {
	ctx     context.Context
	tasks   sync.WaitGroup
	nodes   []*Throttle
	table   atomic.Pointer[limit.Table]
	cutOff  atomic.Bool // node 0 hears nothing
	letters atomic.Int64

	hasLeader atomic.Bool
}

type peers struct {
	*cluster
	self int
}

func (p peers) Names() (names []string) {
	for i := range p.nodes {
		if i != p.self {
			names = append(names, strconv.Itoa(i))
		}
	}
	return names
}

func (p peers) TellSpending(_ context.Context, name string, news []byte) {
	time.Sleep(time.Millisecond)
	if i, _ := strconv.Atoi(name); i != 0 || !p.cutOff.Load() {
		p.nodes[i].Hear(news)
	}
	p.letters.Add(1)
}

func inCluster(t *testing.T, nodes int, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		c := &cluster{ctx: ctx}
		for range nodes {
			c.nodes = append(c.nodes, New())
		}
		for i, node := range c.nodes {
			node.Follow(Source{func() *limit.Set { return c.table.Load().Set() }, func() bool { return !c.hasLeader.Load() }})
			c.tasks.Go(func() { node.Run(ctx, peers{c, i}) })
		}
		defer c.tasks.Wait()
		defer stop()
		test(c)
	})
}

func (c *cluster) limit(subject limit.Subject, m limit.Measure, bound limit.Bound) {
	l := limit.Limit{Subject: subject}
	l.Bounds[m] = bound
	c.table.Store(c.table.Load().With([]limit.Limit{l}, store.Empty()))
}

func (c *cluster) write(ctx context.Context, node int, user, key string, bytes int) error {
	d := c.nodes[node].Rates().Write(nil, user, []byte(key), bytes)
	paid, err := d.Await(ctx, AsCall)
	if err == nil {
		d.Pay()
		paid()
	}
	return err
}

// flood returns the count of the writes that some threads get through a node.
func (c *cluster) flood(node int, user, key string, bytes int) *atomic.Int64 {
	done := new(atomic.Int64)
	for range 4 {
		c.tasks.Go(func() {
			for ; c.write(c.ctx, node, user, key, bytes) == nil && c.ctx.Err() == nil; time.Sleep(time.Millisecond) {
				done.Add(1)
			}
		})
	}
	return done
}

var tenant, alice = limit.Subject{Name: "a/"}, limit.Subject{IsUser: true, Name: "alice"}

func TestARateHoldsForTheClusterAndNoNodeStarves(t *testing.T) {
	for _, test := range []struct{ nodes, busy, bytes int }{{1, 1, 10}, {3, 1, 10}, {3, 3, 10}, {9, 9, 10}, {3, 3, 700}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			inCluster(t, test.nodes, func(c *cluster) {
				const rate, seconds = 1000, 60
				c.limit(tenant, limit.WrittenBytes, limit.Bound{Amount: rate})
				var done []*atomic.Int64
				for node := range test.busy {
					done = append(done, c.flood(node, "", "a/key", test.bytes))
				}
				time.Sleep(seconds * time.Second)
				var total int64
				for _, writes := range done {
					total += writes.Load() * int64(test.bytes)
				}
				if most := int64(rate*(seconds+test.busy+1) + test.busy*test.bytes); total < rate*seconds*95/100 || total > most {
					t.Errorf("%d bytes were written, want from %d to %d", total, rate*seconds, most)
				}
				for node, writes := range done {
					if own := writes.Load() * int64(test.bytes); own < total/int64(test.busy)/10 {
						t.Errorf("node %d has had %d of %d", node, own, total)
					}
				}
				if used := c.nodes[test.nodes-1].Report(c.table.Load(), nil).Limits[0].Used; used < rate/2 || used > 2*rate {
					t.Errorf("the report has %d a second", used)
				}
			})
		})
	}
}

func TestANodeThatHasMissedNewsDoesNotTakeTheWholeRate(t *testing.T) {
	inCluster(t, 2, func(c *cluster) {
		c.limit(tenant, limit.Writes, limit.Bound{Amount: 100})
		c.cutOff.Store(true)
		other := c.flood(1, "", "a/key", 1)
		time.Sleep(5 * time.Second)
		c.cutOff.Store(false)
		c.flood(0, "", "a/key", 1)
		time.Sleep(5 * time.Second)
		before := other.Load()
		if time.Sleep(10 * time.Second); other.Load()-before < 100 {
			t.Errorf("the other node has had %d of 1,000", other.Load()-before)
		}
	})
}

func TestOnlyTheOffenderWaitsAndAQuietClusterSendsNothing(t *testing.T) {
	inCluster(t, 2, func(c *cluster) {
		c.limit(tenant, limit.Writes, limit.Bound{Amount: 100})
		c.limit(alice, limit.Writes, limit.Bound{Amount: 2})
		if time.Sleep(time.Minute); c.letters.Load() != 0 {
			t.Errorf("%d messages were sent", c.letters.Load())
		}
		c.flood(0, "alice", "a/key", 1)
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			began := time.Now()
			if err := errors.Join(c.write(c.ctx, 0, "bob", "a/key", 1), c.write(c.ctx, 0, "", "a", 1)); err != nil || time.Since(began) > 0 {
				t.Fatalf("others have waited for %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestAWaitEndsWithItsLimitOrNamesIt(t *testing.T) {
	inCluster(t, 1, func(c *cluster) {
		behindDebt := func(bound limit.Bound, meanwhile func()) (time.Duration, error) {
			c.limit(alice, limit.WrittenBytes, bound)
			ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
			defer cancel()
			defer time.AfterFunc(time.Second, meanwhile).Stop()
			began := time.Now()
			err := errors.Join(c.write(ctx, 0, "alice", "k", 1<<30), c.write(ctx, 0, "alice", "k", 1))
			return time.Since(began).Truncate(time.Second), err
		}
		if took, err := behindDebt(limit.Bound{Amount: 1 << 10}, func() {}); took != 10*time.Second || !strings.Contains(fmt.Sprint(err), `user "alice" has reached its limit of --written-bytes 1KiB/s`) {
			t.Errorf("after %v: %v", took, err)
		}
		for name, next := range map[string]limit.Bound{"removed": {}, "changed": {Amount: 5}} {
			if took, err := behindDebt(limit.Bound{Amount: 1}, func() { c.limit(alice, limit.WrittenBytes, next) }); took != time.Second || err != nil {
				t.Errorf("once it was %s, after %v: %v", name, took, err)
			}
		}
		if took, err := behindDebt(limit.Bound{Amount: 2, Until: time.Now().UnixMilli() + 3000}, func() {}); took != 3*time.Second || err != nil {
			t.Errorf("with no leader to end it, after %v: %v", took, err)
		}
	})
}

func TestANodeWhoseClockIsAheadKeepsALimitWhileItHasALeader(t *testing.T) {
	inCluster(t, 1, func(c *cluster) {
		c.limit(alice, limit.WrittenBytes, limit.Bound{Amount: 1, Until: time.Now().Add(-time.Hour).UnixMilli()})
		for _, hasLeader := range []bool{true, false, true} {
			c.hasLeader.Store(hasLeader)
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			if err := errors.Join(c.write(ctx, 0, "alice", "k", 1<<30), c.write(ctx, 0, "alice", "k", 1)); (err != nil) != hasLeader {
				t.Errorf("with a leader: %v, the writes get %v", hasLeader, err)
			}
			cancel()
		}
	})
}

func TestOnlySoManyWait(t *testing.T) {
	inCluster(t, 1, func(c *cluster) {
		c.limit(tenant, limit.WrittenBytes, limit.Bound{Amount: 1})
		var ended atomic.Int64
		for range 50 {
			c.tasks.Go(func() {
				_ = c.write(c.ctx, 0, "", "a/", waitingBytesMax/10)
				ended.Add(1)
			})
			synctest.Wait()
		}
		if stats := c.nodes[0].Stats(c.table.Load())[limit.WrittenBytes]; ended.Load() != 39 || stats.Slowed != 11 || stats.Refused != 38 {
			t.Errorf("%d have ended: %+v", ended.Load(), stats)
		}
	})
}

func TestListsBeginOneAtATimeButASlowOneHoldsUpNoneForLong(t *testing.T) {
	inCluster(t, 1, func(c *cluster) {
		c.limit(tenant, limit.ReadBytes, limit.Bound{Amount: 1000})
		var begun atomic.Int64
		list := func(took time.Duration, bytes int) {
			d := c.nodes[0].Rates().Read(nil, "", []byte("a/"), []byte("a0"), bytes)
			if paid, err := d.Await(c.ctx, InTurn); err == nil {
				begun.Add(1)
				time.Sleep(took)
				d.Pay()
				paid()
			}
		}
		c.tasks.Go(func() { list(time.Minute, 1) })
		synctest.Wait()
		for range 20 {
			c.tasks.Go(func() { list(100*time.Millisecond, 10_000) })
		}
		if time.Sleep(5 * time.Second); begun.Load() != 2 {
			t.Errorf("%d lists have begun", begun.Load())
		}
	})
}

func TestAReadCountsForThePrefixesThatHoldAllOfIt(t *testing.T) {
	inCluster(t, 1, func(c *cluster) {
		for _, prefix := range []string{"", "a/", "a/b/", "\xff"} {
			c.limit(limit.Subject{Name: prefix}, limit.ReadBytes, limit.Bound{Amount: 1})
		}
		for keys, want := range map[[2]string]string{
			{"a/b/c", ""}: `a/b/,a/,,`, {"a/b/", "a/b0"}: `a/b/,a/,,`, {"a/b/c", "a/c"}: `a/,,`, {"a/", "a0"}: `a/,,`, {"a/x", "a1"}: `,`,
			{"a", "a0"}: `,`, {"a/x", "\x00"}: `,`, {"\xff", "\x00"}: "\xff,,",
		} {
			got := ""
			for _, charge := range c.nodes[0].Rates().Read(nil, "", []byte(keys[0]), []byte(keys[1]), 1) {
				got += charge.Name + ","
			}
			if got != want {
				t.Errorf("%q counts for %q, want %q", keys, got, want)
			}
		}
	})
}
