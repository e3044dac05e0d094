package revisions_test

import (
	"context"
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	. "github.com/cairn-kv/cairn/internal/storage/archive/revisions"
	"github.com/cairn-kv/cairn/test/known"
)

// fail has every request to r's prefix end with err, or none if that is nil.
func (r *relative) fail(err error) {
	r.family.buckets[r.Options().URL].Intercept(func(_, _ string) error { return err })
}

func (r *relative) ledger() head.Ledger {
	l, _, err := ReadLedger(r.family.Context(), r.Archive, r.Bucket())
	return Must(l, err)
}

func TestAnErrorThatPassesTakesNobodyOutOfTheFamily(t *testing.T) {
	f, ctx := newTestFamily(t), t.Context()
	first := f.found(1)
	r, sibling := first.restore(), first.restore()
	first.fail(ErrFlaky)
	for _, source := range []*relative{first, r} {
		if jump, err := JumpForFork(ctx, source.Archive, f.prefix().Archive, source.used.End); !errors.Is(err, ErrUnclaimed) {
			t.Errorf("a restore starts at %d: %v", jump.JumpTo, err)
		}
	}
	if jump, err := JumpPast(ctx, r.Archive, r.used.End); !errors.Is(err, ErrUnclaimed) {
		t.Errorf("a recovery starts at %d: %v", jump.JumpTo, err)
	}
	if file := FileRevision(ctx, r.Archive, r.used.End, false); file < r.ledger().Next+LargeBlock {
		t.Errorf("a snapshot starts at %d", file)
	}
	r.used.End += SmallBlock - BlockReserve
	if err := r.keeper.Step(ctx, r.used.End); !errors.Is(err, ErrUnclaimed) {
		t.Errorf("a leader near the end of its block: %v", err)
	}
	first.fail(nil)
	r.write(3 * SmallBlock)
	sibling.write(3 * SmallBlock)
	if f.wantApart(); r.ledger().Family != first.ledger().Family {
		t.Error("it has left the family")
	}
}

func TestAClusterThatHasLostItsFamilyDoesNotRunOnIntoTheNextBlock(t *testing.T) {
	for name, leave := range map[string]func(first, r *relative){
		"the ledger is deleted": func(first, _ *relative) { Must(0, first.Bucket().Delete(t.Context(), objname.Ledger)) },
		"the operator accepts it": func(first, r *relative) {
			first.fail(ErrFlaky)
			Must(JumpForFork(AcceptChance(t.Context()), r.Archive, r.family.prefix().Archive, r.used.End))
		},
		"half of the reserve is used": func(first, r *relative) {
			first.fail(ErrFlaky)
			r.used.End += SmallBlock - BlockReserve/2
			Must(0, r.keeper.Step(t.Context(), r.used.End))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFamily(t)
			first := f.found(1)
			r := first.restore()
			first.restore().write(SmallBlock / 2)
			leave(first, r)
			r.write(3 * SmallBlock)
			f.wantApart()
		})
	}
}

// garbledOnce spoils the first answer on its way.
type garbledOnce struct {
	bucket.Bucket
	done *bool
}

func (b garbledOnce) Get(ctx context.Context, name string) ([]byte, string, error) {
	data, etag, err := b.Bucket.Get(ctx, name)
	if !*b.done {
		data, *b.done = data[1:], true
	}
	return data, etag, err
}

func TestALedgerIsNotReplacedBecauseOneReadOfItWasDamaged(t *testing.T) {
	first := newTestFamily(t).found(1)
	first.restore()
	before := first.ledger()
	jump := Must(JumpPast(t.Context(), archive.New(garbledOnce{first.Bucket(), new(bool)}, first.Options()), 1))
	if after := first.ledger(); after.Family != before.Family || jump.JumpTo < before.Next {
		t.Errorf("%+v has become %+v", before, after)
	}
}

func TestARestoreThatLosesTheRaceForAPrefixLeavesTheWinnerItsBlock(t *testing.T) {
	f := newTestFamily(t)
	first := f.found(1)
	winner := first.restore()
	first.restore().write(SmallBlock / 2)
	Must(JumpForFork(t.Context(), first.Archive, winner.Archive, first.used.End))
	winner.write(3 * SmallBlock)
	f.wantApart()
}

func TestARestoreFromOutsideAFamilyIntoItsFirstPrefixKeepsItWhole(t *testing.T) {
	for _, refusal := range []error{nil, errors.ErrUnsupported} {
		f := newTestFamily(t)
		first, outsider := f.found(1), f.found(2e6)
		members := []*relative{first.restore(), first.restore()}
		family := first.ledger().Family
		outsider.fail(refusal)
		first.jump(0, Must(JumpForFork(t.Context(), outsider.Archive, first.Archive, outsider.used.End)).JumpTo)
		for _, r := range append(members, first) {
			if r.write(3 * SmallBlock); r.ledger().Family != family {
				t.Errorf("with %v, a cluster has left the family", refusal)
			}
		}
		f.wantApart()
	}
}

// Nothing that the first restore does can be seen by the second.
func TestRestoresOfASourceThatCanOnlyBeReadGetBlocksOfTheirOwn(t *testing.T) {
	known.Bug(t, "N3", "one history used")
	f := newTestFamily(t)
	source := f.found(1)
	f.buckets[source.Options().URL].Intercept(func(verb, _ string) error {
		if verb == "put" {
			return errors.ErrUnsupported
		}
		return nil
	})
	for range 7 { // which need more revisions than they choose among
		source.restore().used.End += LargeBlock - BlockReserve
	}
	f.wantApart()
}
