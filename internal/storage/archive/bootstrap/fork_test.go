package bootstrap_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	. "github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

func TestForkIsANewClusterHoweverOftenItIsInterrupted(t *testing.T) {
	l := Busy(t)
	at := archive.RestorePoint{Revision: l.Latest.Floor.Revision + 1} // compacted, but retained
	target := &Spy{Bucket: memory.New(time.Now), Requests: map[string]int{}}
	to := archive.New(target, l.Opts)
	var (
		forked *store.State
		h      head.Head
	)
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "put" && name != objname.Ledger {
			t.Errorf("the source's %s is put", name)
		}
		return nil
	})
	requests := l.Bucket.Count(func() {
		for allowed, err := int64(0), ErrFlaky; err != nil; allowed++ {
			if !errors.Is(err, ErrFlaky) || slices.ContainsFunc(Must(target.Bucket.List(l.Ctx, "")), func(o bucket.Object) bool { return o.Name == objname.Head }) {
				t.Fatalf("after %d requests: %v", allowed, err)
			}
			var made atomic.Int64
			target.Intercept(func(string, string) error {
				if made.Add(1) > allowed {
					return ErrFlaky
				}
				return nil
			})
			forked, h, err = Fork(l.Ctx, l.Reader(), to, at, 99)
		}
	})
	target.Intercept(nil)
	if requests["delete"] > 0 {
		t.Errorf("the source got %v", requests)
	}
	if forked.Revision() != at.Revision || h.Cluster != 99 || !h.Released || len(h.Voters) > 0 || h.Tip.Revision < l.Latest.Tip.Revision+entry.JumpMin {
		t.Errorf("forked at %v: %+v", forked.Position(), h)
	}
	state, _, err := to.Restore(l.Ctx, nil)
	if err != nil || state.Compacted() != h.Tip.Revision || state.Bytes() != l.States[forked.Position().Index].Bytes() {
		t.Fatal(state, err)
	}
	if _, err := l.ReadValues(to, h.Manifest, archive.AllKeys(state)); err != nil {
		t.Error(err)
	}
	if report := Must(verify.Archive(l.Ctx, to)); len(report.Damaged) > 0 {
		t.Error(report.Damaged)
	}
	if _, _, err := Fork(l.Ctx, l.Reader(), to, at, 100); !errors.Is(err, ErrClusterExists) {
		t.Errorf("forking over a cluster: %v", err)
	}
}

func TestARunThatIsInterruptedAfterItsHeadIsFinishedOnlyByItsLike(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(3, 3)
	other := l.State()
	l.Run(3, 3)
	for name, run := range map[string]func(*archive.Archive, *store.State, uint64) (head.Head, error){
		"restore": func(to *archive.Archive, state *store.State, cluster uint64) (head.Head, error) {
			_, h, err := Fork(l.Ctx, l.Reader(), to, archive.RestorePoint{Revision: state.Revision()}, cluster)
			return h, err
		},
		"import": func(to *archive.Archive, state *store.State, cluster uint64) (head.Head, error) {
			seed := store.Seed{Revision: 5, Checksum: state.Position().Checksum}
			return Import(l.Ctx, to, head.Head{Cluster: cluster, Lease: time.Second, Replicas: 1, Quorum: 1}, Must(seed.State()))
		},
	} {
		target, options := &Spy{Bucket: memory.New(time.Now), Requests: map[string]int{}}, l.Opts
		options.URL = "s3://bucket/" + name
		to := archive.New(target, options)
		target.Intercept(func(verb, object string) error {
			if verb == "put" && strings.HasPrefix(object, "identity/") {
				return ErrFlaky
			}
			return nil
		})
		if _, err := run(to, l.State(), 97); !errors.Is(err, ErrFlaky) {
			t.Fatalf("the first %s: %v", name, err)
		}
		target.Intercept(nil)
		if _, err := run(to, other, 98); !errors.Is(err, ErrClusterExists) {
			t.Errorf("%s of other data: %v", name, err)
		}
		if h, err := run(to, l.State(), 99); err != nil || h.Cluster != 97 {
			t.Errorf("the same %s: cluster %d, %v", name, h.Cluster, err)
		}
		if _, err := run(to, l.State(), 100); !errors.Is(err, ErrClusterExists) {
			t.Errorf("%s over a finished one: %v", name, err)
		}
	}
}

func TestFoundingSurvivesALostReply(t *testing.T) {
	target := &Spy{Bucket: memory.New(time.Now), Requests: map[string]int{}}
	l := NewLeader(t, Small, archive.Policy{})
	found := func(b bucket.Bucket, cluster uint64) error {
		h := l.Latest.Head
		h.Cluster = cluster
		_, err := Found(l.Ctx, archive.New(b, l.Opts), h, l.State(), entry.Body{})
		return err
	}
	var once sync.Once
	target.Intercept(func(_, name string) (err error) {
		if name == objname.Head {
			once.Do(func() { err = errors.Join(ErrFlaky, found(target.Bucket, 1)) })
		}
		return err
	})
	if err := found(target, 1); err != nil {
		t.Error(err)
	}
	if err := found(target, 2); !errors.Is(err, ErrClusterExists) {
		t.Error(err)
	}
}

// The keys went on changing in the source, of which the fork knows nothing.
func TestAForkIsNotRestoredToATimeBeforeItWasMade(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(3, 3)
	between := l.Now.Add(time.Minute)
	l.Now = between.Add(time.Minute)
	fork := archive.New(memory.New(time.Now), l.Opts)
	if _, _, err := Fork(l.Ctx, l.Reader(), fork, archive.RestorePoint{Revision: 2}, 99); err != nil {
		t.Fatal(err)
	}
	for then, want := range map[time.Time]error{between: archive.ErrNotRetained, l.Now: nil} {
		if _, _, err := fork.RestoreAt(l.Ctx, archive.RestorePoint{Time: then}); !errors.Is(err, want) {
			t.Errorf("%v before the fork: got %v, want %v", l.Now.Sub(then), err, want)
		}
	}
}

func TestNoClusterIsMadeOverOneThatLostItsHead(t *testing.T) {
	l := Busy(t)
	l.Replace(objname.Head, nil)
	if err := CheckNoCluster(l.Ctx, l.Reader()); !errors.Is(err, ErrClusterExists) {
		t.Errorf("with data objects: %v", err)
	}
	a := archive.New(memory.New(time.Now), archive.Options{})
	for _, left := range []bool{false, true} {
		if err := a.PutNode(l.Ctx, head.Node{Member: head.Member{Name: "a"}, Seen: l.Latest.Mark(), Left: left}); err != nil {
			t.Fatal(err)
		}
		if err := CheckNoCluster(l.Ctx, a); errors.Is(err, ErrClusterExists) == left {
			t.Errorf("with only the record of a node that has left (%t): %v", left, err)
		}
	}
}
