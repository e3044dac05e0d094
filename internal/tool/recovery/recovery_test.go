package recovery

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
)

// A ruin is a bucket without a head, into which a test puts what a cluster has left.
type ruin struct {
	*testing.T
	bucket  bucket.Bucket
	archive *archive.Archive
	state   *store.State
	mark    head.Mark // of the newest head
	log     []*entry.Entry
}

func eachRuin(t *testing.T, stories map[string]func(*ruin), check func(*ruin)) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := &ruin{T: t, bucket: memory.New(time.Now), state: store.Empty()}
				r.archive = archive.New(r.bucket, archive.Options{})
				r.mark = head.Mark{Cluster: 7, Counter: 1, Epoch: 1, Lease: time.Second, Tip: entry.Origin}
				story(r)
				check(r)
			})
		})
	}
}

func (r *ruin) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// write makes an entry and a head that names it. Its chunk survives if uploaded.
func (r *ruin) write(uploaded bool) {
	var record entry.Record
	r.state, record = r.state.Apply(entry.Next(r.mark.Tip, r.mark.Epoch, entry.Stamp{Wall: 1}, entry.Body{}))
	if uploaded {
		_, err := r.archive.PutChunk(r.Context(), r.mark.Cluster, r.mark.Epoch, r.mark.Tip, []entry.Record{record})
		r.must(err)
	}
	r.log, r.mark.Tip, r.mark.Counter = append(r.log, record.Entry), record.Position, r.mark.Counter+1
}

func (r *ruin) takeOver() { r.mark.Epoch, r.mark.Counter = r.mark.Epoch+1, r.mark.Counter+1 }

func (r *ruin) record(name string, n head.Node) {
	n.FlushInterval = time.Second
	n.Name, n.Seen = name, r.mark
	r.must(r.archive.PutNode(r.Context(), n))
}

func (r *ruin) saveLog(name string) {
	r.must(r.archive.SaveLog(r.Context(), head.SavedLog{Node: name, Seen: r.mark, Base: entry.Origin, Last: r.mark.Tip}, r.log))
}

// haltBoth has two nodes do what they do when the head is lost.
func (r *ruin) haltBoth() {
	for _, name := range []string{"a", "b"} {
		r.record(name, head.Node{Halted: true})
		r.saveLog(name)
	}
}

func (r *ruin) survey(o Options) (*Plan, error) {
	o.Logger = slog.New(slog.DiscardHandler)
	return NewPlan(r.Context(), r.archive, o)
}

// givingUp returns the plan for an operator who names the nodes that the command asks about.
func (r *ruin) givingUp(o Options) (*Plan, error) {
	p, err := r.survey(o)
	if unheard, ok := errors.AsType[*UnheardError](err); ok {
		o.GiveUp = unheard.Nodes
		return r.survey(o)
	}
	return p, err
}

func (r *ruin) text(p *Plan, err error) string {
	r.must(err)
	return p.String()
}

func TestARebuildNeedsConsentToALossIfTheNodesMayHaveRunSinceTheyLastSaidAnything(t *testing.T) {
	eachRuin(t, map[string]func(*ruin){
		"a chunk is newer than their logs": func(r *ruin) {
			r.write(true)
			r.haltBoth()
			r.write(true)
		},
		"a record is of a later epoch than their logs": func(r *ruin) {
			r.write(true)
			r.haltBoth()
			r.takeOver()
			r.record("a", head.Node{})
		},
		"their records were put back from when they had left": func(r *ruin) {
			r.write(true)
			r.record("a", head.Node{Left: true})
			r.takeOver()
			r.write(true)
		},
	}, func(r *ruin) {
		if _, err := r.survey(Options{}); !errors.Is(err, ErrLoss) && !errors.As(err, new(*UnheardError)) {
			r.Errorf("without consent: %v", err)
		}
		if plan := r.text(r.givingUp(Options{AcceptLoss: true})); !strings.Contains(plan, "LOST") || !strings.Contains(plan, "do that first") {
			r.Errorf("the plan has no warning:\n%s", plan)
		}
	})
}

func TestARebuildForeseesNoLossIfEveryNodeIsAccountedFor(t *testing.T) {
	eachRuin(t, map[string]func(*ruin){
		"they saved their logs": func(r *ruin) {
			r.write(true)
			r.write(false)
			r.haltBoth()
		},
		"they saved them again at a second loss": func(r *ruin) {
			r.write(true)
			r.haltBoth()
			r.takeOver()
			r.write(true)
			r.haltBoth()
		},
		"they stopped cleanly": func(r *ruin) {
			r.write(true)
			r.record("a", head.Node{Left: true})
		},
	}, func(r *ruin) {
		if plan := r.text(r.survey(Options{})); strings.Contains(plan, "LOST") || !strings.Contains(plan, "unless nodes have served since") {
			r.Errorf("the plan is:\n%s", plan)
		}
	})
}

func TestARebuildRefusesToDestroyWhatOnlyRunningNodesHave(t *testing.T) {
	eachRuin(t, map[string]func(*ruin){
		"a halted node has got past a gap": func(r *ruin) {
			r.write(true)
			r.write(false)
			r.record("a", head.Node{Halted: true})
		},
		"the records were deleted too": func(r *ruin) { r.write(true) },
	}, func(r *ruin) {
		if _, err := r.survey(Options{}); !errors.Is(err, ErrLastCopy) {
			r.Errorf("got %v", err)
		}
		if p, err := r.givingUp(Options{AcceptLoss: true}); err != nil || !strings.Contains(p.String(), "LOST") {
			r.Errorf("with the loss accepted: %v, %v", p, err)
		}
	})
}

func TestARebuildThatFailsTellsNobodyToRestartANodeThatMayHaveTheOnlyCopy(t *testing.T) {
	spoil := func(part string) func(*ruin) {
		return func(r *ruin) {
			r.write(true)
			r.haltBoth()
			objects, err := r.bucket.List(r.Context(), "")
			r.must(err)
			for _, o := range objects {
				if strings.Contains(o.Name, part) {
					data, _, err := r.bucket.Get(r.Context(), o.Name)
					r.must(err)
					data[30] ^= 1
					_, err = r.bucket.Put(r.Context(), o.Name, data, bucket.Condition{})
					r.must(err)
				}
			}
		}
	}
	eachRuin(t, map[string]func(*ruin){"a saved log is damaged": spoil("entries"), "a chunk is": spoil("chunks/")}, func(r *ruin) {
		_, err := r.survey(Options{})
		if said := fmt.Sprint(err); strings.Contains(said, "restart") || !strings.Contains(said, "Do not stop them") || !strings.Contains(said, "out of the prefix") {
			r.Errorf("got %v", err)
		}
	})
}

func TestAPlanWithAGapDoesNotSayThatItKeepsAllThatWasConfirmed(t *testing.T) {
	eachRuin(t, map[string]func(*ruin){"the log begins after the gap": func(r *ruin) {
		r.write(true)
		r.write(false)
		base := r.mark.Tip
		r.write(false)
		r.record("a", head.Node{Halted: true})
		r.must(r.archive.SaveLog(r.Context(), head.SavedLog{Node: "a", Seen: r.mark, Base: base, Last: r.mark.Tip}, r.log[2:]))
	}}, func(r *ruin) {
		p, err := r.survey(Options{AcceptLoss: true})
		r.must(err)
		if plan := p.String(); !strings.Contains(plan, "LOST") || strings.Contains(plan, "That is all") {
			r.Errorf("the plan is:\n%s", plan)
		}
	})
}

// The operator thought better of the first rebuild, and put the head back before any node had started.
func TestARebuildKeepsAJumpOnlyIfSomeNodeHasGoneOnFromIt(t *testing.T) {
	var want entry.Position
	rebuildHead := func(r *ruin) (h head.Head) {
		r.write(true)
		r.haltBoth()
		p, err := r.survey(Options{})
		r.must(err)
		h, err = p.Apply(r.Context())
		r.must(err)
		return h
	}
	follow := func(r *ruin) {
		h := rebuildHead(r)
		var err error
		r.state, _, err = r.archive.Restore(r.Context(), nil)
		r.must(err)
		r.mark = h.Mark()
		r.takeOver()
	}
	eachRuin(t, map[string]func(*ruin){
		"nobody has": func(r *ruin) {
			rebuildHead(r)
			r.takeOver()
			r.write(true)
			r.write(false)
			r.haltBoth()
			want = r.mark.Tip
		},
		"a record shows it": func(r *ruin) {
			follow(r)
			r.record("a", head.Node{})
			want = r.mark.Tip
		},
		"a chunk shows it": func(r *ruin) {
			follow(r)
			r.write(true)
			want = r.mark.Tip
		},
	}, func(r *ruin) {
		remains, err := rebuild.FindSurvivors(r.Context(), r.archive, r.mark.Cluster, head.Version{})
		if r.must(err); remains.Last != want {
			r.Errorf("it keeps %v, not %v", remains.Last, want)
		}
	})
}
