package identity_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	. "github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// putBackAfterAMove writes a copy from before a move over the closed original, and tries to adopt it.
func putBackAfterAMove(t *testing.T, deletingFirst bool) {
	for _, movedTo := range []string{besideURL, elsewhereURL} {
		h := newHome(t)
		p, earlier := h.withCopies(), &home{T: t, store: h.store.Clone()}
		Must(adopt(p.open(movedTo), AdoptOptions{From: homeURL}))
		amend(p.open(movedTo), lead)
		if deletingFirst {
			h.store = h.newStore()
		}
		p[homeURL] = earlier.copyTo(h.store, "")
		if _, err := adopt(p.open(homeURL), AdoptOptions{}); err == nil {
			t.Fatal("it is adopted")
		}
		p.requireOnlyHome(t, movedTo)
	}
}

func TestACopyThatIsPutBackOverAClosedOriginalIsNotAdopted(t *testing.T) { putBackAfterAMove(t, false) }

func TestACopyIsNotAdoptedWhereAClosedOriginalHasBeenDeleted(t *testing.T) {
	putBackAfterAMove(t, true)
}

// An earlier home keeps the chunks that have expired since, and a recovery would ask for their key.
func TestACopyIsNotAdoptedWithLeftoversUnderARetiredKey(t *testing.T) {
	for key, refused := range map[string]bool{"old": true, "new": false} {
		h := newHome(t)
		v := Must(openAt(h.store, homeURL).CurrentHead(t.Context()))
		v.Encryption = crypttest.Ring(t, "new").Needed()
		Must(h.store.Put(t.Context(), objname.Head, v.Encode(), bucket.Condition{}))
		p := h.withCopies()
		_, record := store.Empty().Apply(entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{}))
		Must(archive.New(p[besideURL], archive.Options{Keys: crypttest.Ring(t, key)}).PutChunk(t.Context(), homeCluster, 1, entry.Origin, []entry.Record{record}))
		_, err := adopt(Reopen(p.open(besideURL), func(o *archive.Options) { o.WithoutData = true }), AdoptOptions{})
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "retired") {
			t.Errorf("under the %s key: %v", key, err)
		}
	}
}

func TestAClosedOriginalThatWasWrittenOverIsNotMovedToAThirdStoreUnderTheSameName(t *testing.T) {
	const thirdURL = "s3://bucket/prod?endpoint=http://third"
	h := newHome(t)
	p, earlier := h.withCopies(), &home{T: t, store: h.store.Clone()}
	Must(adopt(p.open(elsewhereURL), AdoptOptions{From: homeURL}))
	earlier.copyTo(h.store, "")
	p[thirdURL] = earlier.copyTo(h.newStore(), "")
	if _, err := adopt(p.open(thirdURL), AdoptOptions{From: homeURL}); !errors.Is(err, ErrOriginalInUse) {
		t.Errorf("got %v", err)
	}
}

func TestRestoresFromBothHomesShareALedgerThoughThereWasNoneAtTheMove(t *testing.T) {
	h := newHome(t)
	p := h.withCopies()
	Must(adopt(p.open(besideURL), AdoptOptions{}))
	first, second := p.drill(h, homeURL, 1), p.drill(h, besideURL, 1)
	if p.ledger(t, homeURL).Family != p.ledger(t, besideURL).Family || second.Start < first.End {
		t.Errorf("they got %v and %v, from two ledgers", first, second)
	}
}

func TestACopyOfAClosedOriginalCanBeReadThoughItHasTheSameName(t *testing.T) {
	h := newHome(t)
	Must(adopt(h.withCopies().open(besideURL), AdoptOptions{}))
	closed := Must(openAt(h.store, homeURL).CurrentHead(t.Context())).Head
	for a, want := range map[*archive.Archive]error{
		openAt(h.store, homeURL):                         ErrMoved,
		openAt(h.store, aliasURL):                        ErrMoved,
		openAt(h.copyTo(h.store.Clone(), ""), homeURL):   ErrMoved,
		openAt(h.copyTo(h.newStore(), ""), elsewhereURL): nil,
	} {
		if err := CheckOpen(t.Context(), a, &closed); !errors.Is(err, want) {
			t.Errorf("at %s: got %v, and not %v", a.Options().URL, err, want)
		}
	}
}

// A job that still copies the original would put each of those objects over the new home's.
func TestAdoptingAgainWritesNothingInAnOriginalThatIsClosed(t *testing.T) {
	p := newHome(t).withCopies()
	Must(adopt(p.open(besideURL), AdoptOptions{From: homeURL}))
	p[homeURL] = meddled{p[homeURL], "", func() error { return errors.ErrUnsupported }}
	if done, err := adopt(p.open(besideURL), AdoptOptions{From: homeURL}); err != nil || done.Closed == "" {
		t.Errorf("got %+v, %v", done, err)
	}
}

func TestOnlyTheClosingOfAnEarlierHomeIsMended(t *testing.T) {
	for _, movedTo := range []string{besideURL, elsewhereURL} {
		h := newHome(t)
		p := h.withCopies()
		Must(adopt(p.open(movedTo), AdoptOptions{From: homeURL}))
		id := Must(Read(t.Context(), p.open(movedTo), homeCluster))
		h.copyTo(p[movedTo].(*memory.Bucket), objname.Head)
		h.check(Mend(t.Context(), p.open(movedTo), homeCluster, id))
		p.requireOnlyHome(t, movedTo)
		if l := p.ledger(t, movedTo); !l.IsHome() {
			t.Errorf("the ledger is %+v", l)
		}

		h.copyTo(p[movedTo].(*memory.Bucket), "")
		amend(p.open(homeURL), func(h *head.Head) { h.Moved = head.Move{} }) // as 13136ef0 leaves it
		for url, id := range map[string]uint64{movedTo: id, homeURL: h.identity} {
			if err := Mend(t.Context(), p.open(url), homeCluster, id); !errors.Is(err, ErrMoved) {
				t.Errorf("at %s: %v", url, err)
			}
		}
	}
}

func TestAnOriginalIsFoundThoughItsPathMustBeEscaped(t *testing.T) {
	for _, url := range []string{"file:///data%0D/bucket", "file:///100%2541/bucket", "file:///disk%231/bucket"} {
		h := newHomeAt(t, url)
		p := places{url: h.store, "file:///copy": h.copyTo(h.newStore(), "")}
		Must(adopt(p.open("file:///copy"), AdoptOptions{}))
		p.requireOnlyHome(t, "file:///copy")
	}
}

func TestAnOriginalThatAnEarlierReleaseClosedIsNotOpenThoughItsHeadIs(t *testing.T) {
	h := newHome(t)
	a := openAt(h.store, homeURL)
	open := Must(a.CurrentHead(t.Context())).Head
	Must(0, CheckOpen(t.Context(), a, &open))
	data, _, _ := h.store.Get(t.Context(), objname.Identity(homeCluster))
	record := Must(head.DecodeIdentity(data))
	record.MovedTo = besideURL
	Must(h.store.Put(t.Context(), objname.Identity(homeCluster), record.Encode(), bucket.Condition{}))
	if err := CheckOpen(t.Context(), a, &open); !errors.Is(err, ErrMoved) {
		t.Error("the original:", err)
	}
	if err := CheckOpen(t.Context(), openAt(h.copyTo(h.newStore(), ""), besideURL), &open); err != nil {
		t.Error("a copy of it:", err)
	}
}
