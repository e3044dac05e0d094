package quota

import (
	"cmp"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/base/fair"
)

const (
	ms   = time.Millisecond
	tick = 2 * ms
)

// A rig is a Gate before a cluster that serves first come, first served, and then takes a while to commit.
type rig struct {
	*Gate
	capacity                  int // cost a second
	commit                    time.Duration
	stopped, voterless, alone atomic.Bool

	mu          sync.Mutex
	line, done  []*job
	credit      int
	gotAway     []*job // by being dropped
	mostWaiting int
}

// A client offers so many writes a second, or else keeps loop of them under way.
type client struct {
	rate, loop int
	cost       int64
	deadline   time.Duration
	stuck      bool   // the cluster never answers it
	group      string // is its own if empty
	aliases    bool   // it has a new name for each write
	expressOf  *client

	id                      int
	due, underWay           int
	served, refused, heldUp int
	slowest, slowestRefusal time.Duration
	tookOver50              int
}

type job struct {
	Ticket
	client    *client
	began, at time.Time
}

var clients atomic.Int64

func onRig(t *testing.T, capacity int, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{capacity: capacity, commit: tick}
		r.Gate = NewGate(GateOptions{Slack: 8 * ms, State: func() GateState { return GateState{r.stopped.Load(), r.voterless.Load(), !r.alone.Load()} }, Settled: func(all []*Ticket) {
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, t := range all {
				if j := t.Owner.(*job); t.Dropped() {
					r.gotAway = append(r.gotAway, j)
				} else if !j.client.stuck {
					r.line = append(r.line, j)
				}
			}
		}})
		go r.Tend(t.Context(), slog.New(slog.DiscardHandler))
		test(r)
	})
}

// run forgets what the clients have seen so far.
func (r *rig) run(d time.Duration, all ...*client) {
	for _, c := range all {
		c.served, c.refused, c.slowest, c.slowestRefusal, c.tookOver50 = 0, 0, 0, 0, 0
	}
	for range d / tick {
		time.Sleep(tick)
		synctest.Wait()
		r.mu.Lock()
		for _, c := range all {
			r.offer(c)
		}
		answered := r.serve()
		r.mu.Unlock()
		r.Leave(true, answered...)
		r.mostWaiting = max(r.mostWaiting, r.Stats().Waiting)
	}
}

func (r *rig) offer(c *client) {
	if c.id == 0 {
		c.id = int(clients.Add(1))
	}
	c.due += c.rate * int(tick/ms)
	n := max(c.due/1000, c.loop-c.underWay)
	c.due %= 1000
	name, now := strconv.Itoa(c.id), time.Now()
	group := cmp.Or(c.group, name)
	for range n {
		if c.aliases {
			name = strconv.Itoa(int(clients.Add(1)))
		}
		caller := CallerFor(group, name, c.cost)
		if c.expressOf != nil {
			caller = Express(CallerFor(strconv.Itoa(c.expressOf.id), strconv.Itoa(c.expressOf.id), c.cost))
		}
		if r.Refuses(caller, false) {
			c.refused++
			continue
		}
		j := &job{client: c, began: now}
		j.Claim, j.Owner = fair.Claim{Caller: caller, Cost: c.cost, Left: Useful(cmp.Or(c.deadline, time.Minute))}, j
		if c.underWay++; r.Enter(&j.Ticket, now) && !c.stuck {
			r.line = append(r.line, j)
		}
	}
}

func (r *rig) serve() (answered []*Ticket) {
	now := time.Now()
	r.credit = min(r.credit, 0) + r.capacity*int(tick/ms)
	for ; r.credit > 0 && len(r.line) > 0; r.line = r.line[1:] {
		j := r.line[0]
		r.credit -= 1000 * int(j.Cost)
		j.at, r.done = now.Add(r.commit), append(r.done, j)
	}
	for ; len(r.done) > 0 && !r.done[0].at.After(now); r.done = r.done[1:] {
		j, c := r.done[0], r.done[0].client
		c.underWay, c.served, c.slowest = c.underWay-1, c.served+1, max(c.slowest, now.Sub(j.began))
		if answered = append(answered, &j.Ticket); now.Sub(j.began) > 50*ms {
			c.tookOver50++
		}
	}
	for _, j := range r.gotAway {
		c := j.client
		if c.underWay--; r.WasHeldUp(&j.Ticket) {
			c.heldUp++
		} else {
			c.refused, c.slowestRefusal = c.refused+1, max(c.slowestRefusal, now.Sub(j.began))
		}
	}
	r.gotAway = nil
	return answered
}

func TestAGateRefusesNothingThatOnlyHasToWaitItsTurn(t *testing.T) {
	for name, story := range map[string]func(*rig, func(time.Duration, client)){
		"a burst": func(r *rig, run func(time.Duration, client)) {
			run(100*ms, client{rate: 800_000})
			run(4*time.Second, client{rate: 1000})
		},
		"a heavy client": func(r *rig, run func(time.Duration, client)) {
			r.capacity = 5000
			run(20*time.Second, client{loop: 20_000})
		},
		"a stall": func(r *rig, run func(time.Duration, client)) {
			run(time.Second, client{rate: 30_000})
			r.capacity = 0
			run(800*ms, client{rate: 30_000})
			r.capacity = 40_000
			run(4*time.Second, client{rate: 30_000})
		},
		"a failover with a slow start": func(r *rig, run func(time.Duration, client)) {
			r.stopped.Store(true)
			r.capacity = 0
			run(500*ms, client{rate: 30_000})
			r.stopped.Store(false)
			r.capacity = 10_000
			run(time.Second, client{rate: 30_000})
			r.capacity = 40_000
			run(5*time.Second, client{rate: 30_000})
		},
		"disks that turn slow": func(r *rig, run func(time.Duration, client)) {
			run(time.Second, client{rate: 10_000})
			r.commit = 200 * ms
			run(5*time.Second, client{rate: 10_000})
		},
		"a sudden load on slow commits": func(r *rig, run func(time.Duration, client)) {
			r.commit = 500 * ms
			run(8*time.Second, client{rate: 6000})
		},
		"commits through the bucket": func(r *rig, run func(time.Duration, client)) {
			r.voterless.Store(true)
			r.commit = 4 * time.Second
			run(20*time.Second, client{rate: 3000})
		},
	} {
		onRig(t, 40_000, func(r *rig) {
			c := new(client)
			story(r, func(d time.Duration, load client) {
				c.rate, c.loop = load.rate, load.loop
				if r.run(d, c); c.refused > 0 {
					t.Errorf("%s had %d writes refused", name, c.refused)
				}
			})
			if waiting := r.Stats().Waiting; waiting > max(c.loop, 100) {
				t.Errorf("after %s, %d writes still wait", name, waiting)
			}
		})
	}
}

func TestWhatAFailoverHasLeftGoesAsFastAsTheClusterCanTakeIt(t *testing.T) {
	const rate, capacity, gap = 30_000, 60_000, 250 * ms
	onRig(t, capacity, func(r *rig) {
		c := &client{rate: rate}
		r.run(2*time.Second, c)
		r.capacity, c.rate = 0, 20_000
		r.run(gap, c)
		r.capacity = capacity
		r.run(gap*rate/(capacity-rate)+20*ms, c)
		if waiting := r.Stats().Waiting; c.slowest > gap+10*ms || waiting > 0 {
			t.Errorf("the slowest write took %v, and %d still wait", c.slowest, waiting)
		}
	})
}

func TestASteadyLoadIsNotHeldBackWhileCommitsAreSlowForAMoment(t *testing.T) {
	const slow = 150 * ms
	onRig(t, 60_000, func(r *rig) {
		c := &client{rate: 20_000}
		r.run(2*time.Second, c)
		for range 10 {
			r.commit = slow
			r.run(400*ms, c)
			slowest := c.slowest
			r.commit = tick
			if r.run(700*ms, c); max(slowest, c.slowest) > slow+10*ms {
				t.Fatalf("a write took %v", max(slowest, c.slowest))
			}
		}
	})
}

func TestANodeThatBeginsToLagSoonServesItsCallersAtTheirRateAgain(t *testing.T) {
	onRig(t, 40_000, func(r *rig) {
		c := &client{loop: 100, cost: 128}
		r.run(2*time.Second, c, &client{rate: 10})
		r.commit = 2500 * ms
		r.run(20*time.Second, c)
		if r.run(10*time.Second, c); c.served < 4*c.loop*3/4 {
			t.Errorf("%d writes were served", c.served)
		}
	})
}

func TestAFloodOnABusyClusterKeepsNoModestCallerWaiting(t *testing.T) {
	onRig(t, 40_000, func(r *rig) {
		modest, busy := &client{rate: 100}, &client{rate: 15_000}
		r.run(2*time.Second, modest, busy)
		if r.run(8*time.Second, modest, busy, &client{rate: 100_000}); modest.refused+busy.refused > 0 || modest.tookOver50 > 0 {
			t.Errorf("%d writes were refused, and the slowest modest one took %v", modest.refused+busy.refused, modest.slowest)
		}
	})
}

func TestAnOverloadKeepsTheClusterBusyAndIsRefusedSoonAndEnds(t *testing.T) {
	const capacity = 10_000
	for name, after := range map[string]client{"a calm": {rate: capacity / 2}, "a heavy client that persists": {loop: 4096}} {
		onRig(t, capacity, func(r *rig) {
			c := &client{rate: 10 * capacity}
			if r.run(4*time.Second, c); c.served < 4*capacity*97/100 || c.slowestRefusal > time.Second || r.Stats().Waiting > PatientWritesMax {
				t.Errorf("%d writes were served, a refusal took %v, and %d are left waiting", c.served, c.slowestRefusal, r.Stats().Waiting)
			}
			c.rate, c.loop = after.rate, after.loop
			if r.run(2*time.Second, c); r.Stats().Overloaded {
				t.Errorf("with %s the overload goes on", name)
			}
		})
	}
}

func TestAnOverloadOfASlowClusterIsRefusedBeforeItsCallersGiveUp(t *testing.T) {
	const capacity, deadline = 1000, 4 * time.Second
	onRig(t, capacity, func(r *rig) {
		c := &client{rate: 2 * capacity, deadline: deadline}
		if r.run(20*time.Second, c); c.slowest >= deadline || c.slowestRefusal >= deadline || c.served < 20*capacity*97/100 {
			t.Errorf("%d were served, in up to %v. A refusal took %v", c.served, c.slowest, c.slowestRefusal)
		}
	})
}

func TestAModestCallerIsNeitherRefusedNorKeptWaiting(t *testing.T) {
	crowd := func(n int, c client) (all []*client) {
		for range n {
			all = append(all, new(c))
		}
		return all
	}
	for name, noise := range map[string][]*client{
		"a flood":                       {{rate: 100_000}},
		"a flood from its own proxy":    {{rate: 100_000, group: "proxy"}},
		"a flood under ever new names":  {{rate: 60_000, aliases: true}},
		"a crowd":                       crowd(100, client{rate: 600}),
		"large writes":                  {{loop: 500, cost: 128}},
		"its own large writes":          {{loop: 500, cost: 128, group: "proxy", id: -1}},
		"writes that wait for a bucket": {{loop: 3000, stuck: true}, {loop: 16, cost: 512, stuck: true}},
	} {
		onRig(t, 20_000, func(r *rig) {
			modest := &client{rate: 100, group: "proxy", id: -1}
			r.run(time.Second, modest)
			if r.run(4*time.Second, append(noise, modest)...); modest.refused > 0 || modest.tookOver50 > 0 || modest.served < 395 {
				t.Errorf("beside %s, %d were served and %d refused. The slowest took %v", name, modest.served, modest.refused, modest.slowest)
			}
		})
	}
}

func TestHeavyCallersGetTheSameCost(t *testing.T) {
	onRig(t, 20_000, func(r *rig) {
		all := []*client{{loop: 4000, cost: 1}, {loop: 1000, cost: 8}, {loop: 500, cost: 1, aliases: true}}
		r.run(4*time.Second, all...)
		for _, c := range all {
			if got := c.served * int(c.cost); got < 4*20_000/3*85/100 {
				t.Errorf("of 80,000, the caller with %d under way got %d", c.loop, got)
			}
		}
	})
}

func TestACallerThatIsAloneHasAWideWindowUntilAnotherComes(t *testing.T) {
	onRig(t, 40_000, func(r *rig) {
		r.alone.Store(true)
		heavy, modest := &client{loop: 3000}, &client{rate: 100}
		if r.run(3*time.Second, heavy); r.Stats().Waiting > 0 {
			t.Errorf("%d of its writes wait", r.Stats().Waiting)
		}
		r.run(200*ms, heavy, modest)
		if r.run(time.Second, heavy, modest); modest.tookOver50 > 0 {
			t.Errorf("the other's writes take up to %v", modest.slowest)
		}
	})
}

func TestAGateCostsAClusterWithSlowCommitsLittle(t *testing.T) {
	for _, commit := range []time.Duration{tick, 20 * ms, 100 * ms} {
		onRig(t, 30_000, func(r *rig) {
			r.commit = commit
			c := &client{loop: 5000}
			r.run(3*time.Second, c)
			if r.run(8*time.Second, c); c.served < 8*30_000*97/100 {
				t.Errorf("with commits of %v, %d of 240,000 were served", commit, c.served)
			}
		})
	}
}

func TestAWriteWithAShortDeadlineIsNotRefusedInAHiccup(t *testing.T) {
	onRig(t, 10_000, func(r *rig) {
		c := &client{rate: 9000, cost: 1, deadline: 100 * ms}
		r.run(3*time.Second, c)
		r.capacity, c.rate = 0, 20_000
		r.run(200*ms, c)
		if c.refused > 0 {
			t.Errorf("%d writes were refused while nothing was served for 200 ms", c.refused)
		}
	})
}

func TestAWriteThatIsLateForATakeoverIsNotOneTooMany(t *testing.T) {
	for _, deadline := range []time.Duration{100 * ms, time.Second, 5 * time.Second} {
		onRig(t, 40_000, func(r *rig) {
			c := &client{rate: 4000, cost: 1, deadline: deadline}
			r.run(2*time.Second, c)
			r.capacity, c.rate = 0, 40_000
			r.run(deadline/5, c)
			refused := c.refused
			c.rate = 100
			r.run(deadline, c)
			refused, r.capacity = refused+c.refused, 40_000
			if r.run(2*time.Second, c); refused+c.refused > 0 || c.heldUp == 0 && deadline > 100*ms {
				t.Errorf("with deadlines of %v, %d writes were too many, and %d were held up", deadline, refused+c.refused, c.heldUp)
			}
		})
	}
}

func TestWhatTheSocketsHeldInAStallIsNoOverload(t *testing.T) {
	onRig(t, 10_000, func(r *rig) {
		c := &client{rate: 7000}
		r.run(2*time.Second, c)
		r.capacity, c.rate = 0, 100
		r.run(2*time.Second, c)
		r.capacity, c.rate = 10_000, 21_000
		r.run(time.Second, c)
		refused := c.refused
		c.rate = 7000
		if r.run(5*time.Second, c); refused+c.refused > 0 || r.Stats().Waiting > 0 {
			t.Errorf("%d writes were refused, and %d still wait", refused+c.refused, r.Stats().Waiting)
		}
	})
}

func TestACallersExpressWritesPassItsQueue(t *testing.T) {
	onRig(t, 10_000, func(r *rig) {
		r.alone.Store(true)
		heavy := &client{loop: 20_000, cost: 1}
		r.run(3*time.Second, heavy)
		express := &client{rate: 100, cost: 1, expressOf: heavy}
		if r.run(3*time.Second, heavy, express); express.served == 0 || express.slowest > heavy.slowest/5 {
			t.Errorf("they took %v, and the others %v", express.slowest, heavy.slowest)
		}
	})
}

func TestAWriteThatIsLateBehindOthersIsOneTooManyAndIsToldInTime(t *testing.T) {
	onRig(t, 1000, func(r *rig) {
		c := &client{rate: 2000, cost: 1, deadline: time.Second}
		if r.run(5*time.Second, c); c.refused == 0 || c.heldUp > 0 || c.slowestRefusal >= c.deadline {
			t.Errorf("%d were refused, the slowest in %v, and %d were held up", c.refused, c.slowestRefusal, c.heldUp)
		}
	})
}

func TestAShortDeadlineThatPassesBehindABurstIsNoOverload(t *testing.T) {
	onRig(t, 40_000, func(r *rig) {
		c := &client{rate: 30_000, cost: 1}
		r.run(2*time.Second, c)
		c.rate = 400_000
		r.run(40*ms, c)
		c.rate, c.deadline = 30_000, 50*ms
		if r.run(300*ms, c); c.refused > 0 || c.heldUp == 0 {
			t.Errorf("%d writes were too many, and %d were held up", c.refused, c.heldUp)
		}
	})
}
