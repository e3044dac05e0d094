package identity_test

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	. "github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

const (
	besideURL    = "s3://bucket/moved?endpoint=http://127.0.0.1:9000"
	elsewhereURL = "s3://bucket/prod?endpoint=http://127.0.0.1:9001"
)

// places are buckets by their URLs.
type places map[string]bucket.Bucket

func (h *home) withCopies() places {
	return places{homeURL: h.store, besideURL: h.copyTo(h.newStore(), ""), elsewhereURL: h.copyTo(h.newStore(), "")}
}

func (p places) open(url string) *archive.Archive {
	open := func(_ context.Context, url string) (bucket.Bucket, error) {
		if p[url] == nil {
			return nil, bucket.ErrNoBucket
		}
		return reached{&repeatedPuts{Bucket: p[url]}, url}, nil
	}
	return Reopen(openAt(p[url], url), func(o *archive.Options) { o.Open = open })
}

func (p places) requireOnlyHome(t *testing.T, home string) {
	t.Helper()
	for url := range p {
		if _, err := Ensure(t.Context(), p.open(url), homeCluster); (err == nil) != (url == home) || err != nil && !errors.Is(err, ErrCopy) {
			t.Errorf("while the home is %s, a node at %s gets %v", home, url, err)
		}
	}
}

func TestAClusterHasOneHomeAfterAMoveAndAfterMovingBack(t *testing.T) {
	for _, moves := range [][]struct{ to, from string }{
		{{besideURL, ""}, {besideURL, ""}, {homeURL, ""}},
		{{elsewhereURL, homeURL}, {elsewhereURL, homeURL}, {homeURL, elsewhereURL}},
	} {
		p := newHome(t).withCopies()
		for _, move := range moves {
			Must(adopt(p.open(move.to), AdoptOptions{From: move.from}))
			p.requireOnlyHome(t, move.to)
		}
	}
}

func TestAnOriginalInAnotherStoreCanBeClosedAfterwards(t *testing.T) {
	p := newHome(t).withCopies()
	if done := Must(adopt(p.open(elsewhereURL), AdoptOptions{AssumeNoOriginal: true})); !done.Adopted || done.Closed != "" {
		t.Errorf("without its URL: %+v", done)
	}
	Must(adopt(p.open(elsewhereURL), AdoptOptions{From: homeURL}))
	p.requireOnlyHome(t, elsewhereURL)
}

func TestAnEncryptedOriginalIsClosedWithoutItsKey(t *testing.T) {
	h := newHome(t)
	original := openAt(h.store, homeURL)
	v := Must(original.CurrentHead(t.Context()))
	v.Counter, v.Encryption = v.Counter+1, []head.KeyID{{1}}
	Must(original.PutHead(t.Context(), v.Head, v.ETag))
	p := h.withCopies()
	Must(adopt(Reopen(p.open(besideURL), func(o *archive.Options) { o.WithoutData = true }), AdoptOptions{}))
	if _, err := Read(t.Context(), original, homeCluster); !errors.Is(err, ErrCopy) {
		t.Errorf("a node at the original gets %v", err)
	}
}

// A meddled bucket calls before ahead of each put of an object whose name has the prefix, and fails with its error.
type meddled struct {
	bucket.Bucket
	prefix string
	before func() error
}

func (b meddled) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if strings.HasPrefix(name, b.prefix) {
		if err := b.before(); err != nil {
			return "", err
		}
	}
	return b.Bucket.Put(ctx, name, data, cond)
}

// with returns p with a meddled bucket at url.
func (p places) with(url, prefix string, before func() error) places {
	p = maps.Clone(p)
	p[url] = meddled{p[url], prefix, before}
	return p
}

func deny() error { return bucket.ErrDenied }

func TestAnAdoptionThatWasInterruptedLeavesNoHomeAndCanBeRepeatedOrUndone(t *testing.T) {
	for _, interrupted := range []string{homeURL, besideURL} {
		for _, home := range []string{homeURL, besideURL} {
			p := newHome(t).withCopies()
			if done, err := adopt(p.with(interrupted, objname.IdentityPrefix, deny).open(besideURL), AdoptOptions{}); err == nil {
				t.Fatal(done)
			}
			p.requireOnlyHome(t, "nowhere")
			Must(adopt(p.open(home), AdoptOptions{}))
			p.requireOnlyHome(t, home)
		}
	}
}

func TestOfAMoveAndItsUndoingThatRaceOneFails(t *testing.T) {
	p := newHome(t).withCopies()
	Must(adopt(p.open(besideURL), AdoptOptions{}))
	// The undoing has closed the new home, and is about to open the old one, when the move is run again.
	racing := p.with(homeURL, objname.Head, sync.OnceValue(func() error {
		Must(adopt(p.open(besideURL), AdoptOptions{From: homeURL}))
		return nil
	}))
	if done, err := adopt(racing.open(homeURL), AdoptOptions{}); err == nil {
		t.Error(done)
	}
	p.requireOnlyHome(t, besideURL)
}

func TestABidThatWasOnItsWayLosesToTheClosingOrStopsIt(t *testing.T) {
	p := newHome(t).withCopies()
	original := p.open(homeURL)
	v := Must(original.CurrentHead(t.Context()))
	bid := v.Head
	bid.Counter++
	lead(&bid)
	Must(adopt(p.open(besideURL), AdoptOptions{}))
	if _, err := original.PutHead(t.Context(), bid, v.ETag); !errors.Is(err, bucket.ErrConditionFailed) {
		t.Errorf("a bid after the closing: %v", err)
	}

	p = newHome(t).withCopies()
	racing := p.with(homeURL, objname.Head, sync.OnceValue(func() error { amend(p.open(homeURL), lead); return nil }))
	if _, err := adopt(racing.open(besideURL), AdoptOptions{AssumeNoOriginal: true}); !errors.Is(err, ErrOriginalInUse) {
		t.Errorf("a bid just before it: %v", err)
	}
	p.requireOnlyHome(t, homeURL)
}

func TestAnOriginalStaysClosedThoughItsHeadIsPutBack(t *testing.T) {
	p := newHome(t).withCopies()
	open := Must(p.open(homeURL).CurrentHead(t.Context()))
	Must(adopt(p.open(besideURL), AdoptOptions{}))
	Must(p[homeURL].Put(t.Context(), objname.Head, open.Encode(), bucket.Condition{}))
	if _, err := Read(t.Context(), p.open(homeURL), homeCluster); !errors.Is(err, ErrMoved) {
		t.Error(err)
	}
}

func TestACopyIsNotAdoptedUnlessItsOriginalIsClosedOrGoneOrGivenUp(t *testing.T) {
	const renamedURL = "s3://other/prod?endpoint=http://127.0.0.1:9001"
	h := newHome(t)
	p := h.withCopies()
	p[renamedURL] = h.copyTo(h.newStore(), "")
	for name, try := range map[string]struct {
		a    *archive.Archive
		from string
	}{
		"in another store, by the same name": {p.open(elsewhereURL), ""},
		"in another store, by another name":  {p.open(renamedURL), ""},
		"an original that is only read":      {p.with(homeURL, "", deny).open(besideURL), ""},
		"from another copy":                  {p.open(besideURL), elsewhereURL},
	} {
		if _, err := adopt(try.a, AdoptOptions{From: try.from}); !errors.Is(err, ErrOriginalOpen) {
			t.Errorf("%s: %v", name, err)
		}
	}
	p.requireOnlyHome(t, homeURL)
	delete(p, homeURL)
	Must(adopt(p.open(besideURL), AdoptOptions{AssumeNoOriginal: true}))
	p.requireOnlyHome(t, besideURL)
}

func TestAnEmptyPlaceDoesNotShowThatTheOriginalIsGone(t *testing.T) {
	for _, place := range []string{"file:///", "s3://bucket/"} {
		h := &home{T: t}
		h.store = h.newStore()
		Must(bootstrap.Init(t.Context(), openAt(h.store, place+"a"), head.Head{Cluster: homeCluster, Counter: 1, Lease: time.Second, Released: true, Replicas: 1, Quorum: 1}))
		cloned := places{place + "b": h.store.Clone()}
		if _, err := adopt(cloned.open(place+"b"), AdoptOptions{}); !errors.Is(err, ErrOriginalOpen) {
			t.Errorf("%s, whose original is gone: %v", place, err)
		}
		p := places{place + "a": h.store, place + "b": h.store.Clone()}
		Must(adopt(p.open(place+"b"), AdoptOptions{}))
		delete(p, place+"b")
		if _, err := adopt(p.open(place+"a"), AdoptOptions{}); !errors.Is(err, ErrOriginalOpen) {
			t.Errorf("%s, which was closed for a home that is gone: %v", place, err)
		}
	}
}

func TestACopyIsNotAdoptedUnlessItIsWhole(t *testing.T) {
	chunk := objname.Chunk(head.Chunk{Cluster: homeCluster})
	for _, name := range []string{chunk, objname.Index(head.Index{Cluster: homeCluster}), objname.Meta(head.Snapshot{Cluster: homeCluster})} {
		for _, copied := range []string{"", "dat", "dada", "data"} {
			p := newHome(t).withCopies()
			Must(p[homeURL].Put(t.Context(), name, []byte("data"), bucket.Condition{}))
			if copied != "" {
				Must(p[besideURL].Put(t.Context(), name, []byte(copied), bucket.Condition{}))
			}
			_, err := adopt(p.open(besideURL), AdoptOptions{AssumeNoOriginal: true})
			if home := map[bool]string{true: besideURL, false: homeURL}[copied == "data"]; (err == nil) != (home == besideURL) {
				t.Errorf("with %q in %s: %v", copied, name, err)
			} else {
				p.requireOnlyHome(t, home)
			}
		}
	}
	p, lacking := newHome(t).withCopies(), errors.New("an object is missing")
	if _, err := Adopt(t.Context(), p.open(elsewhereURL), AdoptOptions{AssumeNoOriginal: true, Verify: func() error { return lacking }}); !errors.Is(err, lacking) {
		t.Errorf("with no original to compare: %v", err)
	}
	p.requireOnlyHome(t, homeURL)
}

func TestABucketThatIsStillReachedByItsOldNameIsAdoptedAndNotClosed(t *testing.T) {
	h := newHome(t)
	p := places{homeURL: h.store, besideURL: h.store}
	if done := Must(adopt(p.open(besideURL), AdoptOptions{})); !done.Adopted || done.Closed != "" {
		t.Errorf("%+v", done)
	}
	p.requireOnlyHome(t, besideURL)
}

func TestASecondCopyIsNotAdoptedOnceTheClusterHasMovedToTheFirst(t *testing.T) {
	const thirdURL = "s3://bucket/prod?endpoint=http://127.0.0.1:9002"
	h := newHome(t)
	p := h.withCopies()
	p[thirdURL] = h.copyTo(h.newStore(), "")
	Must(adopt(p.open(elsewhereURL), AdoptOptions{From: homeURL}))
	for url, from := range map[string]string{besideURL: "", thirdURL: homeURL} {
		if _, err := adopt(p.open(url), AdoptOptions{From: from}); !errors.Is(err, ErrOriginalInUse) {
			t.Error(url, err)
		}
	}
	p.requireOnlyHome(t, elsewhereURL)
}

func TestACopyIsNotAdoptedWhileItsOriginalHasALeaderOrIsAhead(t *testing.T) {
	for name, change := range map[string]func(*head.Head){
		"it runs":                lead,
		"it has more writes":     func(h *head.Head) { h.Tip.Index, h.Tip.Revision = h.Tip.Index+1, h.Tip.Revision+1 },
		"it has run and stopped": func(h *head.Head) { release(h); h.Epoch++ },
	} {
		p := newHome(t).withCopies()
		amend(p.open(homeURL), change)
		if _, err := adopt(p.open(besideURL), AdoptOptions{AssumeNoOriginal: true}); !errors.Is(err, ErrOriginalInUse) {
			t.Errorf("%s: %v", name, err)
		}
		p.requireOnlyHome(t, homeURL)
	}
}

func TestACopyIsNotAdoptedWhileItsOriginalsOnlyNodeMayBePausedOrCutOff(t *testing.T) {
	h := newHome(t)
	amend(openAt(h.store, homeURL), lead)
	p := h.withCopies()
	if _, err := adopt(p.open(besideURL), AdoptOptions{From: homeURL}); !errors.Is(err, ErrOriginalInUse) {
		t.Error(err)
	}
	p.requireOnlyHome(t, homeURL)
}

func TestNothingIsAdoptedOrClosedIfTheOriginalIsMistypedOrIsTheBucketItself(t *testing.T) {
	h := newHome(t)
	p := h.withCopies()
	p["s3://bucket/empty"] = h.newStore()
	for _, move := range [][2]string{{besideURL, "s3://typo"}, {besideURL, "s3://bucket/empty"}, {besideURL, besideURL}, {homeURL, homeURL}} {
		if done, err := adopt(p.open(move[0]), AdoptOptions{From: move[1]}); err == nil {
			t.Errorf("to %s from %s: %+v", move[0], move[1], done)
		}
	}
	delete(p, "s3://bucket/empty")
	p.requireOnlyHome(t, homeURL)
}

func TestACopyIsNotAdoptedWhileItsOriginalMayBeWritingWithoutTheBucket(t *testing.T) {
	h := newHome(t)
	original := openAt(h.store, homeURL)
	v := Must(original.CurrentHead(t.Context()))
	v.Counter, v.Released, v.Keep.OutageLease = v.Counter+1, false, time.Hour
	v.Voters = head.Voters{{Name: "a", Incarnation: 1}, {Name: "b", Incarnation: 2}}
	Must(original.PutHead(t.Context(), v.Head, v.ETag))
	p := h.withCopies()
	if _, err := adopt(p.open(besideURL), AdoptOptions{}); !errors.Is(err, ErrOriginalInUse) {
		t.Error(err)
	}
	p.requireOnlyHome(t, homeURL)
}

func TestALeaderDoesNotReopenAnOriginalThatWasClosed(t *testing.T) {
	p := newHome(t).withCopies()
	id := Must(Read(t.Context(), p.open(homeURL), homeCluster))
	Must(adopt(p.open(besideURL), AdoptOptions{}))
	if err := Mend(t.Context(), p.open(homeURL), homeCluster, id); !errors.Is(err, ErrCopy) {
		t.Error(err)
	}
	p.requireOnlyHome(t, besideURL)
}

func TestTheBucketDoesNotChooseTheEndpointAtWhichItsOriginalIsLookedFor(t *testing.T) {
	for _, location := range []string{"s3://bucket/prod?endpoint=http://elsewhere&sse=", "gs://bucket/prod"} {
		p := newHome(t).withCopies()
		forged := head.Identity{ID: 1, Location: location}
		Must(p[besideURL].Put(t.Context(), IdentityName(homeCluster), forged.Encode(), bucket.Condition{}))
		a := Reopen(p.open(besideURL), func(o *archive.Options) {
			o.Open = func(_ context.Context, url string) (bucket.Bucket, error) {
				t.Errorf("%s is opened", url)
				return nil, bucket.ErrDenied
			}
		})
		if _, err := adopt(a, AdoptOptions{}); !errors.Is(err, ErrOriginalOpen) {
			t.Error(err)
		}
	}
}

func TestAMoveThatIsRunAgainDoesNotReopenAHomeThatALaterMoveHasClosed(t *testing.T) {
	p := newHome(t).withCopies()
	Must(adopt(p.open(besideURL), AdoptOptions{From: homeURL}))
	Must(adopt(p.open(elsewhereURL), AdoptOptions{From: besideURL}))
	if _, err := adopt(p.open(besideURL), AdoptOptions{From: homeURL}); !errors.Is(err, ErrOriginalInUse) {
		t.Error(err)
	}
	p.requireOnlyHome(t, elsewhereURL)
}

func TestACopyOfAClosedOriginalIsNotAdoptedFromIt(t *testing.T) {
	const thirdURL = "s3://bucket/third?endpoint=http://127.0.0.1:9000"
	h := newHome(t)
	p := h.withCopies()
	Must(adopt(p.open(besideURL), AdoptOptions{}))
	p[thirdURL] = h.copyTo(h.newStore(), "")
	if _, err := adopt(p.open(thirdURL), AdoptOptions{From: homeURL}); !errors.Is(err, ErrOriginalInUse) {
		t.Error(err)
	}
	p.requireOnlyHome(t, besideURL)
}

func TestAFamilyKeepsOneLedgerThroughMovesAndTheirUndoing(t *testing.T) {
	const childURL = "s3://bucket/child"
	h := newHome(t)
	p := h.withCopies()
	p[childURL] = h.newStore()
	start := Must(revisions.JumpForFork(t.Context(), p.open(homeURL), p.open(childURL), 1)).JumpTo
	end := Must(revisions.GivenOut(t.Context(), p.open(childURL)))
	for _, move := range [][2]string{{homeURL, besideURL}, {besideURL, elsewhereURL}, {elsewhereURL, besideURL}} {
		Must(adopt(p.open(move[1]), AdoptOptions{From: move[0]}))
		for _, source := range []string{move[1], childURL, move[0]} {
			to := openAt(h.newStore(), "s3://bucket/drill")
			next := Must(revisions.JumpForFork(t.Context(), p.open(source), to, map[string]int64{childURL: start}[source])).JumpTo
			if next < end || next > end+entry.JumpMin/2 {
				t.Fatalf("after %v, a restore of %s starts at %d, and the last block ends at %d", move, source, next, end)
			}
			end = Must(revisions.GivenOut(t.Context(), to))
		}
	}
}

// drill restores the cluster at url, which has reached that revision, and returns the restore's block.
func (p places) drill(h *home, url string, revision int64) head.Block {
	to := openAt(h.newStore(), "s3://bucket/drill")
	start := Must(revisions.JumpForFork(h.Context(), p.open(url), to, revision)).JumpTo
	return head.Block{Start: start, End: Must(revisions.GivenOut(h.Context(), to))}
}

func (p places) ledger(t *testing.T, url string) *head.Ledger {
	t.Helper()
	data, _, err := p[url].Get(t.Context(), objname.Ledger)
	if err != nil {
		t.Fatal(err)
	}
	return new(Must(head.DecodeLedger(data)))
}

func TestACopyThatLacksTheLedgerOrHasAnOldOneGetsTheOriginals(t *testing.T) {
	for _, hasOld := range []bool{false, true} {
		h := newHome(t)
		p := h.withCopies()
		if p.drill(h, homeURL, 1); hasOld {
			p = h.withCopies()
		}
		last := p.drill(h, homeURL, 1)
		Must(adopt(p.open(besideURL), AdoptOptions{}))
		if l := p.ledger(t, besideURL); !l.IsHome() || l.Family != p.ledger(t, homeURL).Family || l.Next < last.End {
			t.Errorf("after %v: %+v", last, l)
		}
	}
}

func TestAClusterThatComesBackFromALostHomeTakesUpItsLedgerFarAhead(t *testing.T) {
	h := newHome(t)
	p := h.withCopies()
	p.drill(h, homeURL, 1)
	family := p.ledger(t, homeURL).Family
	Must(adopt(p.open(elsewhereURL), AdoptOptions{From: homeURL}))
	unseen := p.drill(h, elsewhereURL, 1)
	delete(p, elsewhereURL)
	Must(adopt(p.open(homeURL), AdoptOptions{AssumeNoOriginal: true}))
	if l := p.ledger(t, homeURL); !l.IsHome() || l.Family != family || l.Next < unseen.End {
		t.Errorf("after %v: %+v", unseen, l)
	}
}

func TestAClusterInAPrefixThatTheFamilysLedgerHasLeftMovesWithoutIt(t *testing.T) {
	const familyURL = "s3://bucket/family"
	h := newHome(t)
	left := head.Ledger{Family: 1, MovedTo: familyURL, Next: 2, Own: []head.Block{{Start: 1, End: 2}}}
	Must(h.store.Put(t.Context(), objname.Ledger, left.Encode(), bucket.Condition{}))
	p := h.withCopies()
	for _, move := range []struct {
		to string
		AdoptOptions
	}{{besideURL, AdoptOptions{}}, {homeURL, AdoptOptions{AssumeNoOriginal: true}}} {
		Must(adopt(p.open(move.to), move.AdoptOptions))
		for url := range p {
			if l := p.ledger(t, url); l.MovedTo != familyURL {
				t.Errorf("after the move to %s, %s has %+v", move.to, url, l)
			}
		}
		delete(p, besideURL)
	}
}
