package revisions_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	. "github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

// A family is clusters without data, and the revisions that each has used.
type family struct {
	*testing.T
	mu      sync.Mutex
	buckets map[string]*Spy
	used    []*head.Block
}

type relative struct {
	*archive.Archive
	family *family
	keeper Keeper
	used   *head.Block // since its last jump
}

func newTestFamily(t *testing.T) *family { return &family{T: t, buckets: map[string]*Spy{}} }

func (f *family) use(revision int64) *head.Block {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.used = append(f.used, &head.Block{Start: revision, End: revision})
	return f.used[len(f.used)-1]
}

func (f *family) prefix() *relative {
	f.mu.Lock()
	defer f.mu.Unlock()
	url := fmt.Sprint(len(f.buckets))
	f.buckets[url] = &Spy{Bucket: memory.New(time.Now), Requests: map[string]int{}}
	r := &relative{family: f, Archive: archive.New(f.buckets[url], archive.Options{
		URL: url, Sleep: func(context.Context, time.Duration) error { return nil },
		Now: func() time.Time { panic("no clock may have a say") },
		Open: func(_ context.Context, url string) (bucket.Bucket, error) {
			f.mu.Lock()
			defer f.mu.Unlock()
			return f.buckets[url], nil
		},
	})}
	r.keeper = Keeper{Archive: r.Archive, Jump: func(_ context.Context, revision int64) error {
		r.jump(r.used.End, revision)
		return nil
	}}
	return r
}

func (f *family) found(revision int64) *relative { return f.prefix().jump(0, revision) }

func (r *relative) jump(from, to int64) *relative {
	if from != 0 && !entry.JumpedAhead(to, from) {
		r.family.Errorf("a jump from %d to %d", from, to)
	}
	r.used = r.family.use(to)
	return r
}

func (r *relative) restore() *relative {
	to := r.family.prefix()
	return to.jump(r.used.End, Must(JumpForFork(r.family.Context(), r.Archive, to.Archive, r.used.End)).JumpTo)
}

func (r *relative) recover() {
	r.jump(r.used.End, Must(JumpPast(r.family.Context(), r.Archive, max(r.used.Start, r.used.End-1e6))).JumpTo)
}

func (r *relative) save() {
	r.family.use(FileRevision(r.family.Context(), r.Archive, r.used.End, false)).End += 1e6
}

func (r *relative) write(revisions int64) {
	for ; revisions > 0; revisions -= BlockReserve / 2 {
		r.used.End += min(revisions, BlockReserve/2)
		Must(0, r.keeper.Step(r.family.Context(), r.used.End))
	}
}

// wantApart checks that no history came within a million revisions of another, and returns the highest.
func (f *family) wantApart() (highest int64) {
	f.Helper()
	slices.SortFunc(f.used, func(a, b *head.Block) int { return int(a.Start - b.Start) })
	for i, b := range f.used[1:] {
		if before := f.used[i]; b.Start <= before.End+1e6 {
			f.Fatalf("one history used %v, and another %v", *before, *b)
		}
	}
	return f.used[len(f.used)-1].End
}

func TestNoTwoHistoriesOfAFamilyShareARevision(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		f, dice := newTestFamily(t), rand.New(rand.NewPCG(seed, 0))
		all := []*relative{f.found([]int64{1, 31_852_171_204_816}[seed%2])} // the second has jumped by a clock
		for range 100 {
			switch r := all[dice.IntN(len(all))]; dice.IntN(6) {
			case 0:
				all = append(all, r.restore())
			case 1:
				r.recover()
			case 2:
				r.save()
			case 3:
				r.keeper = Keeper{Archive: r.Archive, Jump: r.keeper.Jump} // a new leader
			default:
				r.write(dice.Int64N(1 << dice.IntN(45)))
			}
		}
		f.wantApart()
	}
}

func TestYearsOfDailySnapshotsAndWeeklyDrillsKeepTo14Digits(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	for _, c := range []struct{ writesPerSecond, years int64 }{{10, 20}, {3000, 20}, {30_000, 20}, {200_000, 8}} {
		f := newTestFamily(t)
		r, jumps := f.found(1), 0
		for day := range c.years * 365 {
			before := r.used
			if r.write(c.writesPerSecond * 24 * 60 * 60); r.used != before {
				jumps++
			}
			r.save()
			switch {
			case day%(5*365) == 1000:
				r = r.restore() // for good
			case day%7 == 0:
				r.restore().write(1e6)
			}
		}
		highest := f.wantApart()
		t.Logf("%+v: %.1e, with %d jumps of a running cluster", c, float64(highest), jumps)
		if highest >= 1e14 {
			t.Error("that has 15 digits")
		}
	}
}

func TestRestoresThatRaceGetBlocksOfTheirOwn(t *testing.T) {
	f := newTestFamily(t)
	source := f.found(1)
	child := source.restore()
	var restores sync.WaitGroup
	for range 20 {
		restores.Go(func() { source.restore().write(SmallBlock / 2) })
		restores.Go(func() { child.restore().write(SmallBlock / 2) })
	}
	restores.Wait()
	f.wantApart()
}

func TestASourceThatCanOnlyBeReadIsRestoredFarBeyondAllThatItsLedgerKnows(t *testing.T) {
	f := newTestFamily(t)
	source := f.found(1)
	earlier := source.restore()
	f.buckets[source.Options().URL].Intercept(func(verb, _ string) error {
		if verb == "put" {
			return bucket.ErrDenied
		}
		return nil
	})
	if later := source.restore(); later.used.Start < earlier.used.End+LargeBlock {
		t.Errorf("it starts at %d, and an earlier restore at %d", later.used.Start, earlier.used.Start)
	}
	// The earlier one loses its home, and keeps its own descendants apart.
	Must(0, source.Bucket().Delete(t.Context(), objname.Ledger))
	for range 3 {
		earlier.restore().write(LargeBlock)
		earlier.write(LargeBlock)
	}
	f.used = slices.Delete(f.used, 2, 3)
	f.wantApart()
}

// Going back to the first prefix keeps its URL, and the policies that name it.
func TestAFamilyOutlivesANewClusterInThePrefixThatHasItsLedger(t *testing.T) {
	for name, jump := range map[string]func(from, to *relative) (entry.Body, error){
		"restore": func(from, to *relative) (entry.Body, error) {
			return JumpForFork(t.Context(), from.Archive, to.Archive, from.used.End)
		},
		"import": func(from, to *relative) (entry.Body, error) {
			return JumpPast(t.Context(), to.Archive, FileRevision(t.Context(), from.Archive, from.used.End, false))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFamily(t)
			first := f.found(1)
			second, third := first.restore(), first.restore()
			first.jump(second.used.End, Must(jump(second, first)).JumpTo)
			for _, r := range []*relative{first, second, third} {
				r.restore()
				r.write(3 * SmallBlock)
			}
			f.wantApart()
		})
	}
}

func TestAnImportThatIsRunAgainAndAgainUsesUpNoRevisions(t *testing.T) {
	f := newTestFamily(t)
	to := f.prefix()
	to.Archive = Reopen(to.Archive, func(o *archive.Options) { o.Now = time.Now })
	failures := 60 * 8 // each run tries 8 times
	f.buckets[to.Options().URL].Intercept(func(verb, name string) error {
		if verb == "put" && strings.HasPrefix(name, objname.SnapshotsPrefix) && failures > 0 {
			failures--
			return ErrFlaky
		}
		return nil
	})
	const file = 5
	state := Must((&store.Seed{Revision: file}).State())
	h, err := head.Head{}, ErrFlaky
	for errors.Is(err, ErrFlaky) {
		h, err = bootstrap.Import(t.Context(), to.Archive, head.Head{Cluster: 1, Lease: time.Second, Replicas: 3, Quorum: 2}, state)
	}
	if start := h.Tip.Revision; err != nil || start < file+LargeBlock || start > 3*LargeBlock {
		t.Errorf("it starts at %d: %v", start, err)
	}
}

func TestWhatIsLeftOfABlockLastsThroughTheLongestOutageOfTheBusiestCluster(t *testing.T) {
	const outage = 6 * 60 * 60 * 200_000
	f := newTestFamily(t)
	source := f.found(1)
	r := source.restore()
	source.restore() // so that r cannot extend its block
	for range 40 {
		r.write(SmallBlock / 20)
		ledger, _, err := ReadLedger(t.Context(), r.Archive, r.Bucket())
		if own := Must(ledger, err).Own; own[len(own)-1].End-r.used.End < outage {
			t.Fatalf("at revision %d its blocks are %v", r.used.End, own)
		}
	}
}

// test/promises/LIST.md gives this figure, in the exception to promise 23.
func TestARestoreKeepsItsHistoryForNineBillionWrites(t *testing.T) {
	source := newTestFamily(t).found(1)
	r := source.restore()
	source.restore() // so that r cannot extend its block
	first := r.used
	if r.write(9e9 - 1); r.used != first {
		t.Errorf("it jumped after %d writes", first.End-first.Start)
	}
}
