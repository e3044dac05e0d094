package recovery

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
)

const etcdID, leaseID, leaseTTL = 3, 11, 60

// follow leaves a live import with one voter, whose saved log has a key with a lease, and perhaps the switch.
func (r *ruin) follow(switched, headLost bool) {
	seed, err := (&store.Seed{Revision: 1, Source: etcdID}).State()
	r.must(err)
	first := head.Head{Cluster: r.mark.Cluster, Lease: time.Second}
	first.SetReplicas(3)
	_, err = bootstrap.ImportHistory(r.Context(), r.archive, first, seed, func(func(entry.Record) error) error { return nil })
	r.must(err)
	state, v, err := r.archive.Restore(r.Context(), nil)
	r.must(err)
	v.Counter, v.Epoch, v.Released, v.Holder = v.Counter+1, v.Epoch+1, false, head.Member{Name: "a", Incarnation: voter}
	v.Voters = head.Voters{v.Holder}
	_, err = r.archive.PutHead(r.Context(), v.Head, v.ETag)
	r.must(err)

	key := entry.KeyValue{Key: []byte("k"), Value: entry.ValueOf([]byte("v")), Version: 1, CreateRevision: 2, Lease: leaseID}
	steps := []*store.Import{{Source: etcdID, After: 1, Revisions: [][]entry.KeyValue{{key}}}}
	if switched {
		steps = append(steps, &store.Import{Source: etcdID, After: 2, Switch: true, Keys: 1, Leases: []store.Lease{{ID: leaseID, TTL: leaseTTL}}})
	}
	for _, im := range steps {
		result, body := state.Decide(store.Proposal{Command: store.Command{Kind: store.KindImport, Import: im}, Caller: auth.Node}, state.Stamp())
		r.must(result.Err())
		r.log = append(r.log, entry.Next(state.Position(), v.Epoch, state.Stamp(), *body))
		state, _ = state.Apply(r.log[len(r.log)-1])
	}
	r.mark = v.Mark()
	r.record("a", head.Node{})
	r.must(r.archive.SaveLog(r.Context(), head.SavedLog{Node: "a", Seen: r.mark, Base: v.Tip, Last: state.Position(), Process: voter, Sealed: !headLost}, r.log))
	if headLost {
		r.must(r.bucket.Delete(r.Context(), objname.Head))
	}
}

func TestARecoveryLeavesNoImportThatCouldNeverEnd(t *testing.T) {
	var switched bool
	story := func(kept, headLost bool) func(*ruin) {
		return func(r *ruin) {
			switched = kept
			r.follow(kept, headLost)
		}
	}
	eachRuin(t, map[string]func(*ruin){
		"the switch is lost":   story(false, false),
		"and the head":         story(false, true),
		"a log has the switch": story(true, false),
		"but the head is lost": story(true, true),
	}, func(r *ruin) {
		if _, err := r.survey(Options{}); switched && err != nil || !switched && !errors.Is(err, ErrImporting) {
			r.Errorf("without consent: %v", err)
		}
		p, err := r.survey(Options{AcceptLoss: true})
		if plan := r.text(p, err); strings.Contains(plan, "ends the import") == switched {
			r.Errorf("the plan is:\n%s", plan)
		}
		_, err = p.Apply(r.Context())
		r.must(err)
		state, _, err := r.archive.Restore(r.Context(), nil)
		r.must(err)
		want := int64(rebuild.UnknownLeaseTTL.Seconds())
		if switched {
			want = leaseTTL
		}
		if lease, _ := state.Lease(leaseID); state.Source().SwitchedAt != 2 || lease.TTL != want || state.Get([]byte("k")) == nil {
			r.Errorf("the source is %+v, and the lease %+v, with %d keys", state.Source(), lease, state.Keys())
		}
	})
}
