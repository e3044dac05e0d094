package sim

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// These stories play a two-hundredth of a cluster that writes 70 MB a second, with its limits scaled alike.
// Node a leads, b and c vote, and each node has one link, of which the leader's is 70% full.

func init() {
	const dir, paused = "replication/protocol/", "TestAPausedVoterIsSoonBack"
	mistakes = append(mistakes,
		mistake{name: "the leader feeds a node that is behind", story: paused + ".*/3s/24", edits: []edit{
			{dir + "routes.go", "	return toCatchUp, feeders\n", "	return why, usual\n"}}},
		mistake{name: "a light node that is behind costs the leader more", story: "TestALightNodeThatIsBehind.*/beside_the_leader", edits: []edit{
			{dir + "routehealth.go", "p.behind = fed && ", "p.behind = fed && !p.ack.Light && "}}},
		mistake{name: "a voter that another feeds hears nothing of its leader", story: "TestAVoterThatIsFedByAnother", edits: []edit{
			{dir + "lead.go", "l.keepInTouch(p, news)", ""}}},
		mistake{name: "a feeder that gets nothing through is kept", story: "TestAVoterCatchesUpThough.*/cut", edits: []edit{
			{dir + "routehealth.go", "return heldUp || waited >= l.ProgressTimeout", "return heldUp || waited >= time.Hour"}}},
		mistake{name: "a feeder that lacks the entries says nothing", story: "TestAVoterThatLacksALaggardsEntries", edits: []edit{
			{dir + "relay.go", "passed.After, passed.Oldest = r.Through, false", "return"}}},
		mistake{name: "a voter waits behind a feeder that is slow", story: "TestNoCommitWaitsLongForAFeeder", edits: []edit{
			{dir + "routehealth.go", "return heldUp || ", "return heldUp && false || "}}},
		mistake{name: "a voter that gains slowly never restores", story: "TestAVoterRestoresIfThatIsQuicker", edits: []edit{
			{dir + "laggards.go", " && !l.leavesToRestore(p)", ""}}},
		mistake{name: "a voter that is too slow restores again and again", story: "TestAVoterRestoresIfThatIsQuicker", edits: []edit{
			{dir + "laggards.go", " && l.now >= g.noRestore", ""}}})
}

// TestSharedLinkSeeds runs a twentieth as many seeds as TestSeeds, with a busy leader, light nodes, and one link for each node.
func TestSharedLinkSeeds(t *testing.T) {
	var fed atomic.Int64
	seeds := (seedsToRun() + 19) / 20
	runSeeds(t, seeds, func(seed uint64, trace io.Writer) (*world, error) {
		d := newDice(seed + 3<<58)
		p := drawPlan(d)
		p.drawLights(d)
		p.drawLaggardBytes(d)
		p.fickle, p.config.DirectBytes = true, 0
		w := newWorld(p, d, trace)
		w.messages = *messages
		w.shareLinks(pick[int64](d, 1<<20, 4<<20), false)
		err := w.play(lightSwarm)
		fed.Add(int64(min(w.catchUps, 1)))
		return w, err
	})
	t.Logf("in %d seeds of %d, a follower fed a node that was catching up", fed.Load(), seeds)
	if seeds >= 100 && *oneSeed == 0 && fed.Load() < int64(seeds/10) {
		t.Error("too few seeds reach those routes")
	}
}

const (
	steadyGap   = 10 * ms
	steadyBytes = 3500
)

// fullLinkPlan has two light nodes beside c, and one beside b.
func fullLinkPlan() plan {
	p := thinPlan("z", "z", "y")
	c := &p.config
	c.DirectBytes, c.WindowBytes, c.ChunkBytes = 160<<10, 80<<10, 80<<10
	c.BacklogBytes, c.RecentBytes, c.LaggardBytes = 8<<20, 1<<20, 8<<20
	c.Lease, p.valueBytes, p.keyCount, p.restoreReadsMin = 15*second, steadyBytes, 24, 8
	return p
}

// A fullLink is such a cluster under its steady load.
type fullLink struct {
	*world
	a, b, c *node
	lights  []*node

	gap       time.Duration
	burstSeed uint64
	bursts    dice
	written   int
	latencies []time.Duration
	calmP99   time.Duration
	calmBytes float64 // that the leader sends for each write
}

// fillLinks has the light nodes want so many of the keys, and measures the calm.
func (w *world) fillLinks(wanted int, withBucket bool) *fullLink {
	f := &fullLink{world: w, a: w.nodes[0], b: w.nodes[1], c: w.nodes[2], lights: w.lightNodes(), gap: steadyGap, burstSeed: w.Uint64()}
	w.makeLeader(f.a)
	for _, n := range f.lights {
		n.process.want(w.Perm(w.keyCount)[:wanted]...)
	}
	w.idle = true
	f.write()
	w.shareLinks(100<<20, withBucket)
	w.runFor(4 * second)
	f.calmBytes = 1
	bytes := f.copiesSent()
	w.runFor(6 * second)
	f.calmBytes = bytes()
	w.shareLinks(int64(f.calmBytes*float64(second/steadyGap)/0.7), withBucket)
	f.takeP99()
	w.runFor(20 * second)
	f.calmP99 = f.takeP99()
	return f
}

func (f *fullLink) write() {
	if f.gap == 0 {
		return
	}
	// The same bursts come again every two seconds, or the p99 would say more of them than of the cluster.
	if f.written%200 == 0 {
		f.bursts = newDice(f.burstSeed)
	}
	f.written++
	f.after(f.bursts.about(f.gap), f.write)
	x, p := f.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(f.IntN(f.keyCount))}}, false), f.a.process
	p.submit(replica.NewWrite(x.proposal), ages, func(v store.Result, err error) {
		if x.answered = err == nil; x.answered {
			p.checkVerdict(x, v)
		}
		f.latencies = append(f.latencies, f.now-x.began)
	})
}

// end leaves the cluster to the usual clients.
func (f *fullLink) end() {
	f.gap, f.idle = 0, false
	for _, link := range f.machines[:f.nodeCount] {
		link.out.bytesPerSecond, link.in.bytesPerSecond = 0, 0
	}
}

func (f *fullLink) takeP99() time.Duration {
	all := f.latencies
	f.latencies = nil
	slices.Sort(all)
	return all[len(all)*99/100]
}

// feeder returns the node that is passing entries on to c, or nil.
func (f *fullLink) feeder() *node {
	for _, p := range f.processes() {
		if f.now < p.links[f.c.index].relayedAt+200*ms {
			return p.node
		}
	}
	return nil
}

func (f *fullLink) isFed() bool { return f.feeder() != nil }

// isCurrent reports whether n shows what the leader did a tenth of a second ago.
func (f *fullLink) isCurrent(n *node) bool {
	return n.process != nil && n.process.shown != nil && int(f.shown-n.process.shown.Position().Index) <= int(100*ms/steadyGap)
}

func (f *fullLink) votes(n *node) bool {
	return f.isCurrent(n) && f.head.Voters.Contains(n.process.self)
}

// timeUntil fails if that takes longer than limit.
func (f *fullLink) timeUntil(limit time.Duration, claim string, holds func() bool) time.Duration {
	began := f.now
	for ; !holds(); f.runFor(10 * ms) {
		f.expect(f.now < began+limit, fmt.Sprintf("within %v %s", limit, claim))
	}
	return f.now - began
}

// mostBehind runs for d, and returns by how much time the slowest of nodes trailed at worst.
func (f *fullLink) mostBehind(nodes []*node, d time.Duration) (most time.Duration) {
	for end := f.now + d; f.now < end; f.runFor(10 * ms) {
		for _, n := range nodes {
			most = max(most, time.Duration(f.shown-n.process.shown.Position().Index)*steadyGap)
		}
	}
	return most
}

// copiesSent returns a function that says how many bytes the leader has since sent for each write, as a multiple of the calm's.
func (f *fullLink) copiesSent() func() float64 {
	out := f.machines[f.a.index].out
	bytes, shown := out.carried, f.shown
	return func() float64 { return float64(out.carried-bytes) / float64(f.shown-shown) / f.calmBytes }
}

// tellOnFullLinks tells a story with light nodes that want few values and all, and with the uploads on the leader's link and off it.
func tellOnFullLinks(t *testing.T, p plan, story func(t *testing.T, f *fullLink)) {
	t.Parallel()
	for _, wanted := range []int{1, p.keyCount} {
		for _, withBucket := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d keys wanted, uploads %v", wanted, withBucket), func(t *testing.T) {
				tellTimes(t, (*tellings+4)/5, p, func(w *world) {
					f := w.fillLinks(wanted, withBucket)
					epoch := w.head.Epoch
					story(t, f)
					w.expect(w.head.Epoch == epoch, "the leader stays")
					f.end()
				})
			})
		}
	}
}

func TestAPausedVoterIsSoonBackThoughTheLeadersLinkIsFull(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{3 * second, second / 2, 10 * second, 30 * second} {
		t.Run(length.String(), func(t *testing.T) {
			tellOnFullLinks(t, fullLinkPlan(), func(t *testing.T, f *fullLink) {
				resume := pause(f.world, f.c)
				f.expect(f.mostBehind(f.lights, length) < 600*ms, "the light nodes go on without it")
				resume()
				copies := f.copiesSent()
				took := f.timeUntil(min(3*length, 10*second), "it votes again", func() bool { return f.votes(f.c) })
				most := f.mostBehind(f.nodes, 8*second)
				f.expect(most < 400*ms, fmt.Sprint("all stay current, and not ", most, " behind"))
				p99 := f.takeP99()
				t.Logf("it took %v; the p99 was %.2f times the calm's, and the leader's bytes %.2f", took, float64(p99)/float64(f.calmP99), copies())
				f.expect(copies() < 1.1, fmt.Sprintf("the leader sends %.2f times as much as before", copies()))
				f.expect(p99 <= 2*f.calmP99, fmt.Sprintf("the p99 is %v, and was %v", p99, f.calmP99))
			})
		})
	}
}

func TestAVoterComesBackThoughTheLeadersLinkIsFull(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]fault{"restarted": kill, "with an empty disk": destruction} {
		t.Run(name, func(t *testing.T) {
			tellOnFullLinks(t, fullLinkPlan(), func(t *testing.T, f *fullLink) {
				end := strike(f.world, f.c)
				f.runFor(3 * second)
				end()
				t.Log("it took", f.timeUntil(9*second, "it votes again", func() bool { return f.votes(f.c) }))
			})
		})
	}
}

func TestALightNodeTakesASeatThoughTheLeadersLinkIsFull(t *testing.T) {
	p := fullLinkPlan()
	p.config.Lease = 4 * second
	tellOnFullLinks(t, p, func(t *testing.T, f *fullLink) {
		rebuild := destruction(f.world, f.c)
		t.Log("it took", f.timeUntil(2*p.config.Lease+4*second, "one votes", func() bool { return slices.ContainsFunc(f.lights, f.votes) }))
		rebuild()
	})
}

func TestTheVotersAreAllBackAfterABulkLoad(t *testing.T) {
	tellOnFullLinks(t, fullLinkPlan(), func(t *testing.T, f *fullLink) {
		f.gap = steadyGap * 3 / 4
		widen := f.narrow(0.5)
		f.timeUntil(20*second, "the slowest voter loses its seat", func() bool { return !f.head.Voters.Names(f.c.name) })
		f.gap = steadyGap
		widen()
		t.Log("it took", f.timeUntil(30*second, "both vote", func() bool { return f.votes(f.b) && f.votes(f.c) }))
	})
}

func TestAVoterCatchesUpThoughTheOneThatFeedsItFails(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(f *fullLink) func(){
		"killed": func(f *fullLink) func() { return kill(f.world, f.feeder()) },
		"paused": func(f *fullLink) func() { return pause(f.world, f.feeder()) },
		"cut":    func(f *fullLink) func() { return f.cut([]*node{f.feeder()}, []*node{f.c}) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOnFullLinks(t, fullLinkPlan(), func(t *testing.T, f *fullLink) {
				resume := pause(f.world, f.c)
				f.runFor(3 * second)
				resume()
				f.timeUntil(second, "another node feeds it", f.isFed)
				end := strike(f)
				f.runFor(second)
				last := f.c.process.replica.Status().Last.Index
				f.runFor(4 * second)
				f.expect(f.c.process.replica.Status().Last.Index > last+100, "it goes on")
				end()
				t.Log("it took", f.timeUntil(30*second, "both vote", func() bool { return f.votes(f.b) && f.votes(f.c) }))
			})
		})
	}
}

func TestALightNodeThatIsBehindGainsAndCostsTheLeaderNoMore(t *testing.T) {
	t.Parallel()
	for name, zones := range map[string][]string{"beside the leader": {"x", "z", "z"}, "beside a voter": {"z", "z", "y"}, "without a voter": {"w", "w", "y"}} {
		t.Run(name, func(t *testing.T) {
			p := fullLinkPlan()
			copy(p.zones[3:], zones)
			tellOnFullLinks(t, p, func(t *testing.T, f *fullLink) {
				resume := pause(f.world, f.lights[0])
				f.runFor(3 * second)
				resume()
				copies := f.copiesSent()
				took := f.timeUntil(9*second, "it is current", func() bool { return f.isCurrent(f.lights[0]) })
				f.runFor(2 * second)
				t.Logf("it took %v; the leader's bytes were %.2f times the calm's", took, copies())
				f.expect(copies() < 1.15, fmt.Sprintf("the leader sends %.2f times as much as before", copies()))
			})
		})
	}
}

// narrow has c's link take in only so many times the steady writes.
func (f *fullLink) narrow(times float64) (widen func()) {
	in := f.machines[f.c.index].in
	was := in.bytesPerSecond
	in.bytesPerSecond = int64(times * float64(steadyBytes*second/steadyGap))
	return func() { in.bytesPerSecond = was }
}

// restores runs for d, and counts how often c begins to restore.
func (f *fullLink) restores(d time.Duration) (count int) {
	for end, was := f.now+d, false; f.now < end; f.runFor(10 * ms) {
		is := f.c.process.replica.Status().Restoring
		if is && !was {
			count++
		}
		was = is
	}
	return count
}

func TestAVoterRestoresIfThatIsQuickerButNotAgainAndAgain(t *testing.T) {
	p := fullLinkPlan()
	p.config.LaggardBytes = 1 << 30
	tellTimes(t, 2, p, func(w *world) {
		f := w.fillLinks(1, false)
		resume := pause(w, f.c)
		w.runFor(25 * second)
		resume()
		w.expect(f.restores(5*second) == 1 && f.votes(f.c), "it restores after a long pause")
		f.narrow(0.4)
		w.expect(f.restores(50*second) == 0, "but not again within a minute")
		w.expect(f.restores(100*second) == 1, "and then once in two")
		f.end()
	})
}

// No transport's heartbeat speaks for the leader here, and nothing that is relayed may.
func TestAVoterThatIsFedByAnotherKeepsItsLeader(t *testing.T) {
	tellTimes(t, 2, fullLinkPlan(), func(w *world) {
		f := w.fillLinks(1, false)
		widen := f.narrow(0.7)
		f.timeUntil(10*second, "the other voter feeds it", f.isFed)
		for end := w.now + 3*second; w.now < end; w.runFor(10 * ms) {
			w.expect(f.c.process.replica.Route().Leader != "" && f.isFed(), "it keeps its leader, and its route")
		}
		w.expect(f.c.process.replica.CatchingUp() && !f.b.process.replica.CatchingUp(), "it alone knows that it is catching up")
		widen()
		f.timeUntil(5*second, "that is over", func() bool { return f.votes(f.c) && !f.c.process.replica.CatchingUp() })
		f.end()
	})
}

func TestAVoterThatLacksALaggardsEntriesSaysSo(t *testing.T) {
	tellTimes(t, 2, fullLinkPlan(), func(w *world) {
		f := w.fillLinks(1, false)
		voter, laggard := f.b.process, f.c.process
		voter.do(fromClient, func() {
			through := voter.replica.Status().Last
			order := &protocol.Relay{To: f.c.name, Append: protocol.Append{Epoch: through.Epoch, After: w.states[1].Position()}, Through: through}
			voter.replica.Receive(f.a.process.self, order)
			passed := voter.outboxes[laggard.node.index]
			w.expect(len(passed) == 1, "it passes something on")
			a := passed[0].(*protocol.Relayed)
			w.expect(a.After == through && len(a.Entries) == 0, "which shows the gap")
			voter.outboxes[laggard.node.index] = nil
		})
		w.runFor(second)
		f.end()
	})
}

// The light nodes have given c up as their inlet, so b feeds it though it is current. Then b's own entries come late.
func TestNoCommitWaitsLongForAFeederThatIsSlow(t *testing.T) {
	p := fullLinkPlan()
	p.zones[5] = "x"
	tellTimes(t, 2, p, func(w *world) {
		f := w.fillLinks(1, false)
		setLag := func(lag time.Duration, paths ...*route) {
			for _, path := range paths {
				path.lag = lag
			}
		}
		onward, slow := []*route{w.path(f.c, f.lights[0]), w.path(f.c, f.lights[1])}, w.path(f.a, f.b)
		setLag(180*ms, onward...)
		f.timeUntil(2*second, "the other voter feeds it", f.isFed)
		setLag(180*ms, slow)
		w.runFor(second)
		f.takeP99()
		w.runFor(second)
		slices.Sort(f.latencies)
		w.expect(f.latencies[len(f.latencies)/10] < 100*ms, "commits do without the feeder")
		setLag(0, append(onward, slow)...)
		f.end()
	})
}
