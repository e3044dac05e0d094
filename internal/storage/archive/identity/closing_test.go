package identity_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	. "github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/known"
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
	known.Bug(t, "moves-10", "it is adopted")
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
