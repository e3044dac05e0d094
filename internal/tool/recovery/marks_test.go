package recovery

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A fate is what has become of a node's record, along with the head.
type fate string

const (
	intact  fate = "intact"
	deleted fate = "deleted"
	damaged fate = "damaged"
	left    fate = "left"    // put back from when the node had stopped
	running fate = "running" // put back from before that
)

// crash leaves three voters that were once stopped, and then ran again under a. Only c has saved its log, and a and
// b have a write that it lacks. Before that a node was retired. old says that v0.5.0 wrote it all, whose marks have no voters.
func (r *ruin) crash(fates map[string]fate, newEpoch, old bool) {
	versions := map[string]map[fate]head.Node{"a": {}, "b": {}, "c": {}}
	note := func(f fate, process entry.Incarnation) {
		for name := range versions {
			versions[name][f] = head.Node{Member: head.Member{Name: name, Incarnation: process}, Seen: r.mark, Left: f == left}
		}
	}
	setVoters := func(names string) {
		if r.mark.Counter++; !old {
			r.mark.Voters = names
		}
	}
	r.mark.Holder = head.Member{Name: "a", Incarnation: 1}
	r.record("retired", head.Node{Left: true})
	setVoters("a,b,c")
	r.write(true)
	note(running, 1)
	setVoters("")
	note(left, 1)
	if newEpoch {
		r.takeOver()
		r.mark.Holder.Incarnation = 2
	}
	setVoters("a,b,c")
	r.write(false)
	note(intact, 2)
	note(damaged, 2)
	r.saveLog("c")
	for name, f := range fates {
		n, there := versions[name][f]
		data := n.Encode()
		if f == damaged {
			data[len(data)/2] ^= 1
		}
		if there {
			_, err := r.bucket.Put(r.Context(), objname.Node(r.mark.Cluster, name), data, bucket.Condition{})
			r.must(err)
		}
	}
}

func TestARebuildAsksForEveryVoterWhateverHasBecomeOfTheRecords(t *testing.T) {
	var fates map[string]fate
	stories, all := map[string]func(*ruin){}, []fate{intact, deleted, damaged, left, running}
	for i := range len(all) * len(all) * len(all) {
		a, b, c := all[i%len(all)], all[i/len(all)%len(all)], all[i/len(all)/len(all)]
		add := func(name string, newEpoch, old bool) {
			stories[fmt.Sprint(name, " ", a, " ", b, " ", c)] = func(r *ruin) {
				fates = map[string]fate{"a": a, "b": b, "c": c}
				r.crash(fates, newEpoch, old)
			}
		}
		add("a new epoch", true, false)
		add("the same epoch", false, false)
		if b != deleted && (b != left || a != intact) { // or else nothing that v0.5.0 wrote tells of b's return
			add("of v0.5.0", true, true)
		}
	}
	eachRuin(t, stories, func(r *ruin) {
		_, err := r.survey(Options{AcceptLoss: true})
		unheard, ok := errors.AsType[*UnheardError](err)
		if !ok || !slices.Contains(unheard.Nodes, "a") || !slices.Contains(unheard.Nodes, "b") {
			r.Fatalf("got %v", err)
		}
		if fates["a"] == intact && fates["b"] == intact && fates["c"] == intact && len(unheard.Nodes) != 2 {
			r.Errorf("though the records are sound, it asks for %v", unheard.Nodes)
		}
		// The two are a quorum, and may only be cut off from the bucket.
		p, err := r.survey(Options{GiveUp: unheard.Nodes, AcceptLoss: true, AssumeStopped: true})
		r.must(err)
		if _, mayServe := p.roll.outageLease(); !mayServe {
			r.Error("it would not wait for their outage lease")
		}
	})
}

func TestARecoveryAsksForALearnerWhoseRecordIsDamaged(t *testing.T) {
	eachRuin(t, map[string]func(*ruin){"the head is sound": func(r *ruin) {
		r.strand("a", "b", "c")
		_, err := r.bucket.Put(r.Context(), objname.Node(r.mark.Cluster, "learner"), []byte("damaged"), bucket.Condition{})
		r.must(err)
	}}, func(r *ruin) {
		_, err := r.survey(Options{GiveUp: []string{"a", "b", "c"}})
		if unheard, ok := errors.AsType[*UnheardError](err); !ok || !slices.Equal(unheard.Nodes, []string{"learner"}) {
			r.Errorf("got %v", err)
		}
	})
}
