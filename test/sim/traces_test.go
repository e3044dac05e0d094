package sim

import (
	"context"
	"fmt"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/known"
)

// In these stories a rollback is hidden as well as it can be, and one trace of it is left.

// All of it happens within the half second for which the leader counts on its only other voter.
func TestALeaderGoesByNoHeadThatWasAwayForAMomentWhileARivalServed(t *testing.T) {
	tellOfAHeadThatWasAwayForAMoment(t, false)
}

func TestALeaderThatCannotListGoesByNoHeadThatWasAwayForAMoment(t *testing.T) {
	tellOfAHeadThatWasAwayForAMoment(t, true)
}

func tellOfAHeadThatWasAwayForAMoment(t *testing.T, refusesLists bool) {
	p := rollbackPlan(3)
	p.bucketLatency = 4 * ms
	tell(t, p, func(w *world) {
		leader, rival, third := w.holder(), w.others(w.holder())[0], w.others(w.holder())[1]
		third.kill()
		w.until("there are two voters", func() bool { return len(w.head.Voters) == 2 })
		w.idle = true
		w.runFor(3 * second)
		third.start()
		before := w.head
		w.finely("there are three", func() bool {
			if len(w.head.Voters) == 2 {
				before = w.head
			}
			return len(w.head.Voters) == 3
		})
		leader.weather.slowRecord, leader.weather.refusesLists = 380*ms, refusesLists
		newest := w.head
		w.runFor(20 * ms)
		w.replaceHead(before)
		w.isolate(rival)
		rival.process.do(leader.index, func() { rival.process.replica.PeerDown(leader.name, true) })
		w.awaitService(330*ms, rival)
		rival.cutFromBucket()
		w.replaceHead(newest)
		w.forked = true
		served := w.probe(2*second, []*node{leader})
		if refusesLists {
			w.runFor(2 * second)
			leader.weather.refusesLists = false
		}
		w.runFor(2 * second)
		w.expect(!served(leader) && leader.process.replica.Halted() != nil, "the leader has halted")
	})
}

// erase deletes the objects of those kinds that a later epoch than last's wrote, or that are the records of other nodes than away.
func (w *world) erase(last head.Head, away *node, kinds ...string) {
	for _, kind := range kinds {
		listed, _ := w.objects.List(context.Background(), kind)
		for _, o := range listed {
			if l, isData := objname.Parse(o.Name); isData && l.Writer > last.Epoch || !isData && o.Name != objname.Node(last.Cluster, away.name) {
				w.expect(w.objects.Delete(context.Background(), o.Name) == nil, "an object can be deleted")
			}
		}
	}
}

func (w *world) eraseIndexesBeyond(tip entry.Position) {
	listed, _ := w.objects.List(context.Background(), objname.IndexesPrefix)
	for _, o := range listed {
		if l, _ := objname.Parse(o.Name); l.Last > tip.Index {
			w.expect(w.objects.Delete(context.Background(), o.Name) == nil, "an index can be deleted")
		}
	}
}

// hideSuccessor has the others replace a leader that is away, serve, and die. Then the head is put back, and their objects of those kinds are deleted.
func (w *world) hideSuccessor(away func(*world, *node) func(), kinds ...string) {
	old := w.holder()
	w.afterRenewal()
	last := w.head
	w.isolate(old)
	back := away(w, old)
	w.awaitService(2*w.config.Lease, w.others(old)...)
	w.runFor(3 * second)
	for _, n := range w.others(old) {
		n.kill()
	}
	w.runFor(second)
	w.erase(last.Head, old, kinds...)
	w.replaceHead(head.Version{Head: last.Head})
	w.forked = true
	back()
	served := w.probe(w.config.Lease, []*node{old})
	w.runFor(w.config.Lease)
	w.expect(!served(old) && old.process.replica.Halted() != nil, "the old leader has halted")
}

func TestALeaderThatWasAwayHaltsAtItsSuccessorsChunksThoughNoRecordTellsOfThem(t *testing.T) {
	t.Parallel()
	for i, away := range []func(*world, *node) func(){pause, exile} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			tell(t, rollbackPlan(3), func(w *world) { w.hideSuccessor(away, objname.NodesPrefix) })
		})
	}
}

// The successor has led for so long that its retention has deleted the objects which follow the older head.
func TestANodeThatWasLongAwayHaltsAtAnIndexBeyondAGap(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(*world) *node{"leader": (*world).holder, "follower": (*world).follower} {
		t.Run(name, func(t *testing.T) {
			p := rollbackPlan(1)
			p.policy.IndexChunks, p.config.Lease, p.config.ChunkBytes = 2, 4*second, 1<<10
			if name == "leader" {
				p.config.Replicas = 3
			}
			tell(t, p, func(w *world) {
				w.idle = true
				w.runFor(3 * second)
				w.afterRenewal()
				w.runFor(200 * ms)
				n, last := away(w), w.head.Head
				w.isolate(n)
				back := pause(w, n)
				w.idle = false
				w.runFor(4 * w.config.Lease)
				for _, other := range w.others(n) {
					other.kill()
				}
				w.runFor(second)
				w.erase(last, n, objname.NodesPrefix)
				w.eraseWhatFollows(last.Tip)
				w.replaceHead(head.Version{Head: last})
				w.forked = true
				back()
				served := w.probe(3*w.config.Lease, []*node{n})
				w.runFor(3 * w.config.Lease)
				w.expect(!served(n) && n.process.replica.Halted() != nil, "it has halted")
			})
		})
	}
}

// eraseWhatFollows deletes the chunks beyond tip, and the indexes that go on from it.
func (w *world) eraseWhatFollows(tip entry.Position) {
	for _, kind := range []string{objname.ChunksPrefix, objname.IndexesPrefix} {
		listed, _ := w.objects.List(context.Background(), kind)
		for _, o := range listed {
			if l, _ := objname.Parse(o.Name); l.Last > tip.Index && (kind == objname.ChunksPrefix || l.First <= tip.Index+1) {
				w.expect(w.objects.Delete(context.Background(), o.Name) == nil, "an object can be deleted")
			}
		}
	}
}

// The bucket is then just as if the others had died as the leader went away.
func TestALeaderThatWasAwayHaltsThoughEveryTraceOfItsSuccessorIsGone(t *testing.T) {
	known.Bug(t, "N13", "two histories|stale read")
	tell(t, rollbackPlan(3), func(w *world) {
		w.idle = true
		w.runFor(3 * second) // so that it has no chunk for its successor to delete
		w.hideSuccessor(exile, objname.NodesPrefix, objname.ChunksPrefix)
	})
}

// hideFirstWinner has a winner serve and die, deletes its objects of those kinds, and lets a rival's bid land on the head that is put back.
func (w *world) hideFirstWinner(kinds ...string) {
	old := w.holder()
	w.idle = true
	w.runFor(3 * second)
	w.afterRenewal()
	last := w.head
	old.kill()
	late, first := w.holdUpABid(2*second, w.others(old))
	late.weather.refusesReads = true
	w.finely("the other has won", func() bool { return w.holder() == first })
	w.isolate(late)
	old.start()
	w.awaitService(2*second, first)
	for _, n := range w.others(late) {
		n.kill()
	}
	w.runFor(100 * ms)
	w.erase(last.Head, late, kinds...)
	w.replaceHead(last)
	w.clearWeather()
	w.idle, w.forked = false, true
	w.runFor(2 * w.config.Lease)
}

func TestASecondWinnerConfirmsNothingThoughTheFirstOnesRecordsAreDeleted(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) { w.hideFirstWinner(objname.NodesPrefix) })
}

// The bucket is then just as if the first bid had never landed, as it is until the first winner's first flush.
func TestASecondWinnerConfirmsNothingThoughTheFirstHasLeftNoChunk(t *testing.T) {
	known.Bug(t, "N11", "two histories|stale read")
	tell(t, rollbackPlan(3), func(w *world) { w.hideFirstWinner(objname.NodesPrefix, objname.ChunksPrefix, objname.IndexesPrefix) })
}

// cutOff has a node reach nobody, and the bucket refuse it at once.
func cutOff(w *world, n *node) func() {
	n.weather.refusesPuts, n.weather.refusesReads = true, true
	return func() { n.weather = weather{} }
}

// hideFromStandby has a cluster without voters go on while a standby is away, and die. Then the head that the
// standby knew is put back, and the others' records are deleted. The standby must neither serve nor bid.
func hideFromStandby(t *testing.T, goOn func(w *world, leader, other *node)) {
	t.Parallel()
	for i, away := range []fault{pause, cutOff, kill} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			p := rollbackPlan(1)
			p.policy.IndexChunks = 4
			tell(t, p, func(w *world) {
				leader, standby, other := w.holder(), w.others(w.holder())[0], w.others(w.holder())[1]
				w.idle = true
				w.runFor(6 * second)
				w.afterRenewal()
				w.until("the standby has the head", func() bool { return standby.process.head.Counter == w.head.Counter })
				last, before := w.head.Head, standby.process
				w.isolate(standby)
				back := away(w, standby)
				goOn(w, leader, other)
				leader.kill()
				other.kill()
				w.runFor(second)
				w.erase(last, standby, objname.NodesPrefix, objname.IndexesPrefix)
				w.replaceHead(head.Version{Head: last})
				w.forked = true
				back()
				w.runFor(3 * w.config.Lease)
				w.expect(w.head.Counter == last.Counter, "the standby has put no head")
				p := standby.process
				w.expect(p == nil || p.replica == nil || p == before, "no new process has joined")
			})
		})
	}
}

func succeed(w *world, leader, other *node) {
	leader.kill()
	w.awaitService(2*w.config.Lease, other)
	w.idle = false
	w.runFor(5 * second)
}

func TestAStandbyThatWasAwayDoesNotTakeOverPastASuccessorsChunks(t *testing.T) {
	hideFromStandby(t, succeed)
}

func TestAStandbyThatWasAwayFindsASuccessorWhoseFirstChunkWasLostWithTheHead(t *testing.T) {
	hideFromStandby(t, func(w *world, leader, other *node) {
		next := w.head.Tip.Index + 1
		first := fmt.Sprintf("%s/%016d-", objname.Thousand(w.head.Cluster, next/objname.FolderEntries), next)
		succeed(w, leader, other)
		listed, _ := w.objects.List(context.Background(), first)
		w.expect(len(listed) == 1 && w.objects.Delete(context.Background(), listed[0].Name) == nil, "its first chunk is deleted")
	})
}

func TestAStandbyThatWasAwayDoesNotTakeOverPastItsLeadersLaterIndexes(t *testing.T) {
	hideFromStandby(t, func(w *world, _, _ *node) {
		w.idle = false
		w.runFor(5 * second)
	})
}

// hideFromVoters is hideFromStandby for a quorum of the voters, which bids without a read.
func (w *world) hideFromVoters(goOnAndDie func(leader *node)) {
	leader, away := w.holder(), w.others(w.holder())
	w.idle = true
	w.runFor(6 * second)
	w.afterRenewal()
	w.runFor(200 * ms)
	last := w.head.Head
	w.isolate(leader)
	for _, n := range away {
		cutOff(w, n)
	}
	goOnAndDie(leader)
	w.expect(w.objects.Delete(context.Background(), objname.Node(last.Cluster, leader.name)) == nil, "a record can be deleted")
	w.replaceHead(head.Version{Head: last})
	w.clearWeather()
	w.forked = true
	w.runFor(2 * w.config.Lease)
}

func TestVotersThatWereCutOffDoNotTakeOverPastTheirLeadersLaterIndexes(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		w.hideFromVoters(func(leader *node) {
			w.idle = false
			w.runFor(3 * w.config.Lease)
			leader.kill()
			w.runFor(second)
		})
	})
}

func TestVotersThatWereCutOffDoNotServeInAnEpochThatHasChunksAlready(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		w.hideFromVoters(func(leader *node) {
			last := w.head.Head
			w.until("there are no voters", func() bool { return len(w.head.Voters) == 0 })
			leader.kill()
			leader.start()
			w.until("it has taken over", func() bool { return w.head.Tip.Epoch > last.Epoch })
			w.idle = false
			w.runFor(w.config.Lease)
			leader.kill()
			w.runFor(second)
			w.erase(last, nil, objname.IndexesPrefix)
		})
	})
}

// The second winner's bid was held up. Its followers could take over from it, and so could a new process.
func TestNobodyTakesOverFromASecondWinnerThatHasFoundTheFirstOnesChunk(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			p := rollbackPlan(replicas)
			p.policy.IndexChunks = 4 // so that the chunks inside the head soon get their objects
			tell(t, p, func(w *world) {
				old := w.holder()
				w.idle = true
				w.runFor(6 * second)
				w.afterRenewal()
				last := w.head
				old.kill()
				late, first := w.others(old)[0], w.others(old)[1]
				if replicas == 1 { // both would bid at the same moment
					first.weather.refusesPuts, late.weather.refusesPuts = true, true
					late.delayed = delayedPut{"head", 12 * second}
					w.until("a bid is sent", func() bool { return late.delayed.prefix == "" })
					w.clearWeatherOf(first)
					w.isolate(late)
				} else {
					late, first = w.holdUpABid(12*second, w.others(old))
				}
				cutOff(w, late)
				w.finely("the other has won", func() bool { return w.holder() == first })
				w.isolate(late)
				w.awaitService(5*second, first)
				w.idle = false
				w.runFor(4 * second)
				first.kill()
				w.runFor(100 * ms)
				w.erase(last.Head, late, objname.NodesPrefix, objname.IndexesPrefix)
				w.replaceHead(last)
				w.until("the bid has landed", func() bool { return w.holder() == late })
				w.clearWeather()
				w.forked = true
				w.runFor(2 * w.config.Lease)
				w.expect(late.process.replica.Halted() != nil, "the second winner has halted")
				late.kill()
				late.start()
				old.start()
				w.runFor(2 * w.config.Lease)
				w.expect(w.head.Epoch == last.LastEpoch()+1, "nobody has taken over from it")
			})
		})
	}
}

// The second winner finds no trace of the first, and serves. Its successor's head passes every mark.
func TestAFirstWinnerStaysHaltedThoughTheSecondBranchHasOvertakenIt(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		first, other := w.holder(), w.head
		for _, n := range w.others(first) {
			n.cutFromBucket()
		}
		first.weather.refusesPuts = true
		w.awaitService(second, first)
		w.isolate(first)
		other.Holder = head.Member{Name: w.follower().name, Incarnation: 1}
		w.replaceHead(other)
		w.clearWeatherOf(first)
		w.until("it has halted", func() bool { return first.process.replica.Halted() != nil })
		other.Counter, other.Epoch = other.Counter+100, other.Epoch+1
		for range 20 {
			r := entry.Record{Entry: entry.Next(other.Tip, other.Epoch, w.newest().Stamp(), entry.Body{})}
			other.Manifest = other.Extend([]head.Chunk{w.auditor().InlineChunk(other.Cluster, other.Epoch, other.Tip, []entry.Record{r})})
		}
		w.replaceHead(other)
		w.forked = true
		w.runFor(w.config.Lease)
		w.expect(first.process.replica.Halted() != nil, "it is still halted")
	})
}

func TestALeaderOutlastsAFollowerThoughTheBucketAnswersNoListing(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader, follower, epoch := w.holder(), w.follower(), w.head.Epoch
		setWeather(weather{ignoresLists: true}, w.nodes...)
		follower.kill()
		w.runFor(10 * second)
		w.expect(len(leader.process.head.Voters) == 2, "the leader has taken in the change of the voters")
		w.runFor(20 * second)
		w.expect(w.head.Epoch == epoch, "the leader has kept its lease")
		w.awaitService(second, leader)
		w.clearWeather()
		follower.start()
	})
}

func TestALearnerTakesAnEmptySeatThoughTheBucketRefusesListings(t *testing.T) {
	tell(t, usualPlan(4, 3), func(w *world) {
		leader := w.holder()
		voters, _ := w.votersAndLearner()
		setWeather(weather{refusesLists: true}, w.nodes...)
		for _, n := range voters {
			n.kill()
			w.runFor(8 * second)
		}
		w.awaitService(second, leader)
		w.clearWeather()
		for _, n := range voters {
			n.start()
		}
	})
}

func init() {
	mistakes = append(mistakes,
		mistake{name: "an index beyond a gap is no trace", story: "TestANodeThatWasLongAway", edits: []edit{
			{"storage/archive/successor.go", "if err == nil && last.Index == 0 {", "if false {"}}},
		mistake{name: "a leader that was long away lists no indexes", story: "TestANodeThatWasLongAway", edits: []edit{
			{"replication/protocol/traces.go", "return m.now >= l.leaseEnd+l.head.Lease", "return false"}}},
	)
}
