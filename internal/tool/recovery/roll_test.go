package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// voter is the incarnation of each voter that strand names.
const voter = 5

// strand leaves a sound head with the voters a, b and c, a record of each node named, and one entry that the bucket lacks.
func (r *ruin) strand(nodes ...string) {
	r.mark.Holder = head.Member{Name: "a", Incarnation: voter}
	h := head.Head{Cluster: r.mark.Cluster, Counter: 2, Epoch: 1, Holder: r.mark.Holder, Lease: r.mark.Lease, Manifest: head.Manifest{Tip: entry.Origin}}
	h.Voters = head.Voters{h.Holder, {Name: "b", Incarnation: voter}, {Name: "c", Incarnation: voter}}
	h.SetReplicas(3)
	_, err := r.archive.PutHead(r.Context(), h, "")
	r.must(err)
	r.mark, r.log = h.Mark(), logOf(1, 1)
	for _, name := range nodes {
		r.record(name, head.Node{})
	}
}

func (r *ruin) seal(name string, process entry.Incarnation) {
	r.must(r.archive.SaveLog(r.Context(), head.SavedLog{Node: name, Seen: r.mark, Base: entry.Origin, Last: end(r.log), Process: process, Sealed: true}, r.log))
}

func TestARecoveryNamesEveryNodeThatHasSavedNoCurrentLog(t *testing.T) {
	var want []string
	eachRuin(t, map[string]func(*ruin){
		"voters without records, and a learner": func(r *ruin) {
			r.strand("heard", "learner", head.Visitor)
			r.record("stopped", head.Node{Left: true})
			r.seal("heard", 9)
			want = []string{"a", "b", "c", "learner"}
		},
		"a learner that has left with entries that nobody else has saved": func(r *ruin) {
			r.strand("a", "b", "c")
			r.record("stopped", head.Node{Left: true, Holds: end(r.log)})
			want = []string{"a", "b", "c", "stopped"}
		},
		"one that may have come back as a guest": func(r *ruin) {
			r.strand("a", "b", "c")
			r.record("stopped", head.Node{Left: true, HasPass: true})
			want = []string{"a", "b", "c", "stopped"}
		},
		"nodes that have restarted, or have fetched more, since they sealed their logs": func(r *ruin) {
			r.strand()
			for name, n := range map[string]head.Node{"a": {Member: head.Member{Incarnation: 8}}, "b": {Holds: end(logOf(1, 1, 1))}, "c": {Holds: end(r.log)}} {
				n.Incarnation = cmp.Or(n.Incarnation, voter)
				r.record(name, n)
				r.must(r.archive.SaveLog(r.Context(), head.SavedLog{Node: name, Seen: r.mark, Base: entry.Origin, Last: end(r.log), Process: voter, By: voter, Sealed: true}, r.log))
			}
			want = []string{"a", "b"}
		},
		"one whose entries another has saved": func(r *ruin) {
			r.strand("a", "b", "c")
			r.record("stopped", head.Node{Left: true, Holds: end(r.log)})
			r.seal("c", voter)
			want = []string{"a", "b"}
		},
		"an empty node under a voter's name": func(r *ruin) {
			r.strand("a", "b", "c")
			r.seal("b", 9)
			r.seal("c", voter)
			want = []string{"a", "b"}
		},
		"a log that is not final": func(r *ruin) {
			r.strand("a", "b", "c")
			r.saveLog("c")
			want = []string{"a", "b", "c"}
		},
		"a log that was sealed under an earlier head": func(r *ruin) {
			r.strand("a", "b", "c")
			r.mark.Counter--
			r.seal("c", voter)
			want = []string{"a", "b", "c"}
		},
		"nodes that lagged as the head was lost": func(r *ruin) {
			r.write(true)
			r.record("halted", head.Node{Halted: true, Saved: r.mark.Tip})
			r.saveLog("halted")
			r.record("resumed", head.Node{Saved: r.mark.Tip})
			r.saveLog("resumed")
			for name, last := range map[string]entry.Incarnation{"ended": 3, "restarted": 4} {
				r.must(r.archive.SaveLog(r.Context(), head.SavedLog{Node: name, Seen: r.mark, Base: entry.Origin, Last: r.mark.Tip, Process: 3}, r.log))
				r.record(name, head.Node{Member: head.Member{Incarnation: last}})
			}
			r.write(true)
			r.haltBoth()
			want = []string{"restarted", "resumed"}
		},
	}, func(r *ruin) {
		for named := range want {
			_, err := r.survey(Options{GiveUp: want[:named], AcceptLoss: true})
			if unheard, ok := errors.AsType[*UnheardError](err); !ok || !slices.Equal(unheard.Nodes, want[named:]) {
				r.Errorf("with %v given up: %v", want[:named], err)
			}
		}
		if _, err := r.survey(Options{GiveUp: append(want, "typo")}); !strings.Contains(fmt.Sprint(err), `no node "typo"`) {
			r.Errorf("with a name that no node has: %v", err)
		}
		if plan := r.text(r.survey(Options{GiveUp: want})); strings.Count(plan, "is given up") != len(want) || !strings.Contains(plan, fmt.Sprint("disks of ", want)) {
			r.Errorf("the plan is:\n%s", plan)
		}
	})
}

func TestAPlanIsNotCarriedOutOnceANodeHasShownItself(t *testing.T) {
	var meanwhile func()
	eachRuin(t, map[string]func(*ruin){
		"it saved its log": func(r *ruin) { meanwhile = func() { r.seal("b", voter) } },
		"it restarted":     func(r *ruin) { meanwhile = func() { r.record("b", head.Node{Member: head.Member{Incarnation: 9}}) } },
		"it is new":        func(r *ruin) { meanwhile = func() { r.record("d", head.Node{}) } },
	}, func(r *ruin) {
		r.strand("a", "b", "c")
		p, err := r.survey(Options{GiveUp: []string{"a", "b", "c"}, AcceptLoss: true})
		r.must(err)
		meanwhile()
		if _, err := p.Apply(r.Context()); !errors.Is(err, ErrStale) {
			r.Errorf("got %v", err)
		}
	})
}

func TestNoPlanIsMadeWithoutALogThatCannotBeRead(t *testing.T) {
	eachRuin(t, map[string]func(*ruin){"it is damaged": func(r *ruin) {
		r.strand("a", "b", "c")
		r.seal("c", voter)
		saved, err := r.bucket.List(r.Context(), "logs/")
		r.must(err)
		_, err = r.bucket.Put(r.Context(), saved[1].Name, []byte("damaged"), bucket.Condition{})
		r.must(err)
	}}, func(r *ruin) {
		if _, err := r.survey(Options{GiveUp: []string{"a", "b"}, AcceptLoss: true}); !strings.Contains(fmt.Sprint(err), "the log that c saved") {
			r.Errorf("got %v", err)
		}
	})
}

func TestGivingUpANodeThatMayBeAGuestIsNoConsentToAGap(t *testing.T) {
	eachRuin(t, map[string]func(*ruin){
		"it has seen a flush that is gone": func(r *ruin) {
			r.write(true)
			r.record("a", head.Node{})
			r.saveLog("a")
			r.mark.Tip.Index, r.mark.Tip.Revision, r.mark.Counter = r.mark.Tip.Index+5, r.mark.Tip.Revision+5, r.mark.Counter+1
			r.record("stopped", head.Node{Left: true, HasPass: true})
		},
	}, func(r *ruin) {
		if _, err := r.survey(Options{GiveUp: []string{"stopped"}}); !errors.Is(err, ErrLoss) {
			r.Errorf("got %v", err)
		}
	})
}

func TestARebuildWaitsForTheRecordOfANodeThatLaggedAndHasJustSavedItsLog(t *testing.T) {
	var record head.Node
	eachRuin(t, map[string]func(*ruin){"its log has landed": func(r *ruin) {
		r.write(true)
		r.record("lagging", head.Node{Halted: true})
		r.saveLog("lagging")
		record = head.Node{Member: head.Member{Name: "lagging"}, Seen: r.mark, Halted: true, Saved: r.mark.Tip, FlushInterval: time.Second}
		r.write(true)
		r.haltBoth()
	}}, func(r *ruin) {
		put := make(chan error)
		time.AfterFunc(quietTimeout/2, func() { put <- r.archive.PutNode(r.Context(), record) })
		_, err := r.survey(Options{})
		r.must(errors.Join(err, <-put))
	})
}

func TestARecoveryWritesNoHeadThatARunningNodeCouldNotRead(t *testing.T) {
	h := &head.Head{Counter: 3, Epoch: 1}
	for name, c := range map[string]struct {
		node            head.Node
		sealed, refused bool
		givenUp         []string
	}{
		"it waits for voters":      {sealed: true, refused: true},
		"it has halted":            {node: head.Node{Halted: true}, refused: true},
		"it has been upgraded":     {node: head.Node{FlushInterval: time.Second}, sealed: true},
		"it has left":              {node: head.Node{Left: true}, sealed: true},
		"it has not been heard":    {},
		"it has halted, and ended": {node: head.Node{Halted: true}, givenUp: []string{"a"}},
	} {
		c.node.Name = "a"
		r := roll{head: h, records: []head.Node{c.node}, logs: []head.SavedLog{{Node: "a", Seen: h.Mark(), Sealed: c.sealed}}}
		if err := r.checkRelease(true, c.givenUp); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
