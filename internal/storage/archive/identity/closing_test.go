package identity_test

import (
	"testing"

	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	. "github.com/cairn-kv/cairn/internal/storage/archive/identity"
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
