package identity_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	. "github.com/cairn-kv/cairn/internal/storage/archive/identity"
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
		return repeatedPuts{p[url]}, nil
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
			Must(Adopt(t.Context(), p.open(move.to), move.from))
			p.requireOnlyHome(t, move.to)
		}
	}
}

func TestAnOriginalInAnotherStoreCanBeClosedAfterwards(t *testing.T) {
	p := newHome(t).withCopies()
	if done := Must(Adopt(t.Context(), p.open(elsewhereURL), "")); !done.Adopted || done.Closed != "" {
		t.Errorf("without its URL: %+v", done)
	}
	Must(Adopt(t.Context(), p.open(elsewhereURL), homeURL))
	p.requireOnlyHome(t, elsewhereURL)
}

func TestAnEncryptedOriginalIsClosedWithoutItsKey(t *testing.T) {
	h := newHome(t)
	original := openAt(h.store, homeURL)
	v := Must(original.CurrentHead(t.Context()))
	v.Counter, v.Encryption = v.Counter+1, []head.KeyID{{1}}
	Must(original.PutHead(t.Context(), v.Head, v.ETag))
	p := h.withCopies()
	Must(Adopt(t.Context(), Reopen(p.open(besideURL), func(o *archive.Options) { o.WithoutData = true }), ""))
	if _, err := Read(t.Context(), original, homeCluster); !errors.Is(err, ErrCopy) {
		t.Errorf("a node at the original gets %v", err)
	}
}

func TestAnAdoptionThatWasInterruptedLeavesNoHomeAndCanBeRepeated(t *testing.T) {
	p := newHome(t).withCopies()
	a := p.open(besideURL)
	Must(CloseOriginal(t.Context(), a, homeURL, new(Must(a.CurrentHead(t.Context())).Head)))
	p.requireOnlyHome(t, "nowhere")
	Must(Adopt(t.Context(), a, ""))
	p.requireOnlyHome(t, besideURL)
}

func TestASecondCopyIsNotAdoptedOnceTheClusterHasMovedToTheFirst(t *testing.T) {
	p := newHome(t).withCopies()
	Must(Adopt(t.Context(), p.open(elsewhereURL), homeURL))
	if _, err := Adopt(t.Context(), p.open(besideURL), ""); !errors.Is(err, ErrOriginalInUse) {
		t.Error(err)
	}
	p.requireOnlyHome(t, elsewhereURL)
}

func TestACopyIsNotAdoptedWhileItsOriginalRunsOrIsAhead(t *testing.T) {
	p := newHome(t).withCopies()
	original, a := p.open(homeURL), p.open(besideURL)
	write := func(ctx context.Context, _ time.Duration) error {
		v := Must(original.CurrentHead(ctx))
		v.Counter++
		_, err := original.PutHead(ctx, v.Head, v.ETag)
		return err
	}
	a = Reopen(a, func(o *archive.Options) { o.Sleep = write })
	if _, err := Adopt(t.Context(), a, ""); !errors.Is(err, ErrOriginalInUse) {
		t.Errorf("while it runs: %v", err)
	}
	behind := Must(a.CurrentHead(t.Context())).Head
	behind.Tip.Revision--
	if _, err := CloseOriginal(t.Context(), p.open(besideURL), homeURL, &behind); !errors.Is(err, ErrOriginalInUse) {
		t.Errorf("when it is ahead: %v", err)
	}
	p.requireOnlyHome(t, homeURL)
}

func TestNothingIsAdoptedOrClosedIfTheOriginalIsMistypedOrIsTheBucketItself(t *testing.T) {
	h := newHome(t)
	p := h.withCopies()
	p["s3://bucket/empty"] = h.newStore()
	for _, move := range [][2]string{{besideURL, "s3://typo"}, {besideURL, "s3://bucket/empty"}, {besideURL, besideURL}, {homeURL, homeURL}} {
		if done, err := Adopt(t.Context(), p.open(move[0]), move[1]); err == nil {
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
	if _, err := Adopt(t.Context(), p.open(besideURL), ""); !errors.Is(err, ErrOriginalInUse) {
		t.Error(err)
	}
	p.requireOnlyHome(t, homeURL)
}

func TestALeaderDoesNotReopenAnOriginalThatWasClosed(t *testing.T) {
	p := newHome(t).withCopies()
	id := Must(Read(t.Context(), p.open(homeURL), homeCluster))
	Must(Adopt(t.Context(), p.open(besideURL), ""))
	if err := Mend(t.Context(), p.open(homeURL), homeCluster, id); !errors.Is(err, ErrCopy) {
		t.Error(err)
	}
	p.requireOnlyHome(t, besideURL)
}
