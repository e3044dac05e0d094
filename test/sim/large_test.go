package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// largePlan takes over a second to decide, and again to apply, a deletion of all keys.
func largePlan() plan {
	p := usualPlan(3, 3)
	p.keyCount, p.config.StepKeys, p.computeTime, p.grantsLeases = 60, 30, 1200*ms, true
	return p
}

func (w *world) deleteAll(through *node) *write {
	x := w.begin(&write{expects: -1, deletes: &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}}, true)
	through.process.write(x, 20*second)
	return x
}

func TestALargeDeletionHoldsUpNoStepNoReadAndNoHeartbeat(t *testing.T) {
	tell(t, largePlan(), func(w *world) {
		epoch, voters, leader := w.head.Epoch, len(w.head.Voters), w.holder().process
		w.expect(w.newest().Keys() > w.config.StepKeys, "there are many keys")
		before := w.computed
		x := w.deleteAll(w.follower())
		read := false
		w.runFor(10 * ms)
		w.follower().process.read(50*ms, func() { read = true })
		w.runFor(100 * ms)
		w.expect(w.computed == before+1 && !x.answered, "the leader decides it beside its steps")
		w.expect(read, "a read does not wait for it")
		for end := w.now + 10*second; w.now < end; w.runFor(10 * ms) {
			for _, f := range leader.replica.Status().Followers {
				w.expect(f.Live, "the followers go on answering")
			}
		}
		w.expect(x.answered && x.revision != 0, "it is carried out")
		w.expect(w.computed >= before+len(w.nodes), "each follower applies it beside its steps")
		w.expect(w.head.Epoch == epoch && len(w.head.Voters) == voters, "the leader and the voters stay")
	})
}

func TestACompareOfALargeRangeHoldsUpNoWriteAndSeesThoseThatPassIt(t *testing.T) {
	p := largePlan()
	p.valueBytes, p.grantsLeases = 8, false
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(5 * second)
		for _, inside := range []bool{false, true} {
			// Only the write that passes it has this value.
			passing := numberedValue(len(w.writes)+1, w.valueBytes)
			x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: []byte("a")}, comparesValue: &pb.Compare{
				Key: keyName(1), RangeEnd: []byte{0}, Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL, TargetUnion: &pb.Compare_Value{Value: passing},
			}}, false)
			w.expect(w.newest().Exceeds(&x.proposal.Command, w.config.StepKeys), "it compares many keys")
			w.follower().process.write(x, 20*second)
			w.runFor(10 * ms)
			key := map[bool]uint64{false: 0, true: 7}[inside]
			_, took := w.put(w.follower().process, key, 0)
			w.runFor(100 * ms)
			w.expect(*took > 0 && !x.answered, "another write goes ahead")
			w.runFor(4 * second)
			w.expect(x.answered && (x.revision == 0) == inside, "its compare fails only if that write is in its range")
		}
		w.idle = false
	})
}

func TestALargeDeletionIsAppliedOnceWheneverItsLeaderGoes(t *testing.T) {
	tell(t, largePlan(), func(w *world) {
		for _, kill := range []bool{false, true, false} {
			old := w.holder()
			x := w.deleteAll(w.follower())
			w.runFor(w.about(w.computeTime))
			if kill {
				old.kill()
				old.start()
			} else {
				old.process.pause()
				w.runFor(second)
				old.process.resume()
			}
			w.runFor(15 * second)
			w.expect(x.answered, "its client gets an answer")
			w.awaitHealth()
		}
	})
}

// A step takes no time here, so a pause of the winner stands for the step in which it applies the deletion.
func TestALargeDeletionThatIsAppliedInsideAStepCostsOnlyTime(t *testing.T) {
	for _, step := range []time.Duration{second, 10 * second} {
		p := largePlan()
		p.computeTime = 50 * ms
		t.Run(step.String(), func(t *testing.T) {
			tell(t, p, func(w *world) {
				w.idle = true
				x := w.deleteAll(w.follower())
				for !x.answered {
					w.runFor(ms)
				}
				w.expect(x.revision > w.head.Tip.Revision, "only the logs have the deletion")
				epoch, computed := w.head.Epoch, w.computed
				for _, n := range w.nodes {
					n.kill()
					n.start()
				}
				for w.head.Epoch == epoch {
					w.runFor(ms)
				}
				winner := w.holder().process
				winner.pause()
				w.runFor(step)
				winner.resume()
				w.runFor(15 * second)
				w.expect(w.head.Tip.Revision >= x.revision, "it reaches the bucket")
				w.expect(w.computed-computed < len(w.nodes), "some node has applied it inside a step")
				w.expect(w.head.Epoch <= epoch+1 || step > w.config.BucketTimeout && w.head.Epoch == epoch+2, "only a very long step costs a takeover, and then one")
				w.awaitHealth()
			})
		})
	}
}

func TestWhileTheBacklogStaysFullNoWriteIsPassedOverForEver(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.BacklogBytes, p.valueBytes, p.linkLatency, p.requestGap = 64<<10, 3<<10, 10*ms, 25*ms
	p.config.StepKeys, p.computeTime = 0, 5*ms
	tell(t, p, func(w *world) {
		w.offer(100, 2*second)
		x := w.newWrite(w.follower().process)
		w.follower().process.write(x, time.Minute)
		for end := w.now + 30*second; !x.answered && w.now < end; {
			w.offer(100, second)
		}
		w.expect(x.answered, "a write gets its turn, however many come after it")
	})
}

func TestWritesThatAreHandedBackAreServedBeforeNewerOnes(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.BacklogBytes, p.valueBytes, p.linkLatency, p.requestGap = 64<<10, 3<<10, 10*ms, 25*ms
	tell(t, p, func(w *world) {
		// The others give up after two seconds, so only those can rightly come first.
		crowd := func(d time.Duration) {
			for end := w.now + d; w.now < end; w.runFor(2 * ms) {
				n := pick(w.dice, w.nodes...)
				n.process.write(w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(n.index)}}, false), 2*second)
			}
		}
		w.idle = true
		crowd(2 * second)
		var patient []*write
		for range 10 {
			n := pick(w.dice, w.nodes...)
			x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(n.index)}}, false)
			n.process.write(x, time.Minute)
			patient = append(patient, x)
		}
		crowd(8 * second)
		for _, x := range patient {
			w.expect(x.revision != 0, "a write that has waited longest is served")
		}
		w.idle = false
	})
}

// The leader has forgotten these writes by the time that it has room, so their order is up to the follower.
func TestAFollowerOffersItsOldestWritesFirstAfterAnOutage(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.BacklogBytes, p.valueBytes = 64<<10, 3<<10
	p.outageLease = 0 // so that the writes wait
	tell(t, p, func(w *world) {
		w.idle = true
		var heals []func()
		for _, n := range w.nodes {
			heals = append(heals, n.cutFromBucket())
		}
		put := func(n *node) *write {
			x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(n.index)}}, false)
			n.process.write(x, time.Minute)
			w.runFor(50 * ms)
			return x
		}
		leader, follower := w.holder(), w.follower()
		for leader.process.replica.Route().Accepting {
			put(leader)
		}
		var writes []*write
		for range 40 {
			writes = append(writes, put(follower))
		}
		w.runFor(4 * second)
		for _, heal := range heals {
			heal()
		}
		w.until("all are applied", func() bool { return !slices.ContainsFunc(writes, func(x *write) bool { return x.revision == 0 }) })
		// A crowded line is served from both ends, and never from its middle.
		for i := 1; i+1 < len(writes); i++ {
			w.expect(writes[i].revision > min(writes[i-1].revision, writes[i+1].revision), "they stood in line in the order of their age")
		}
		w.idle = false
	})
}

// Each node is offered more than the backlog takes from all of them together.
func TestFollowersGetAShareOfAFullBacklog(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.BacklogBytes, p.valueBytes, p.linkLatency, p.requestGap = 64<<10, 3<<10, 10*ms, 25*ms
	tell(t, p, func(w *world) {
		w.idle = true
		var offered [nodesMax][]*write
		for end := w.now + 5*second; w.now < end; w.runFor(10 * ms) {
			for _, n := range w.nodes {
				x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(n.index)}}, false)
				n.process.write(x, 2*second)
				offered[n.index] = append(offered[n.index], x)
			}
		}
		var applied [nodesMax]int
		for i, writes := range offered {
			for _, x := range writes {
				if x.revision != 0 {
					applied[i]++
				}
			}
		}
		for _, n := range w.others(w.holder()) {
			w.expect(applied[n.index] > applied[w.holder().index]/10, n.name+" has over a tenth as many writes applied as the leader")
		}
		w.idle = false
	})
}

func TestAVoterThatWasAwayCatchesUpWhileTheBacklogStaysFull(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.BacklogBytes, p.config.RecentBytes, p.valueBytes, p.requestGap = 128<<10, 16<<10, 3<<10, 25*ms
	tell(t, p, func(w *world) {
		away := w.follower()
		away.process.pause()
		for w.head.Voters.Contains(away.process.self) {
			w.offer(200, second)
		}
		away.weather.slowReplies = 100 * ms // so that a restore outlasts a put of the head
		away.process.resume()
		for end := w.now + 20*second; !w.head.Voters.Contains(away.process.self); {
			w.expect(w.now < end, "it votes again while the writes go on")
			w.offer(200, second)
		}
	})
}
