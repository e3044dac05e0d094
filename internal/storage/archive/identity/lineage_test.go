package identity_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	. "github.com/cairn-kv/cairn/internal/storage/archive/identity"
)

// begin gives an empty cluster so many entries of an epoch.
func begin(t *testing.T, a *archive.Archive, epoch entry.Epoch, entries int) {
	state, records := store.Empty(), make([]entry.Record, entries)
	for i := range records {
		state, records[i] = state.Apply(entry.Next(state.Position(), epoch, entry.Stamp{}, entry.Body{}))
	}
	chunk := Must(a.PutChunk(t.Context(), homeCluster, epoch, entry.Origin, records))
	empty := head.Manifest{Floor: entry.Origin, Tip: entry.Origin}
	amend(a, func(h *head.Head) { h.Epoch, h.Manifest = epoch, empty.Extend([]head.Chunk{chunk}) })
}

// An earlier release closed only the identity, which a node that had been paused did not read.
func TestAdoptingAgainFindsThatTheOriginalWentOnThoughTheHomeHasGotFurther(t *testing.T) {
	for _, c := range []struct{ wentOn, dropped bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		h := newHome(t)
		p := h.withCopies()
		original, home := p.open(homeURL), p.open(elsewhereURL)
		Must(adopt(home, AdoptOptions{AssumeNoOriginal: true}))
		if begin(t, home, 2, 9); c.dropped {
			amend(home, func(h *head.Head) { h.Floor, h.Chunks = h.Tip, nil })
		}
		if !c.wentOn {
			begin(t, original, 2, 3)
		}
		data, _, _ := h.store.Get(t.Context(), IdentityName(homeCluster))
		closed := Must(head.DecodeIdentity(data))
		closed.MovedTo = closed.Location
		Must(h.store.Put(t.Context(), IdentityName(homeCluster), closed.Encode(), bucket.Condition{}))
		if c.wentOn {
			begin(t, original, 1, 3)
		}
		if _, err := adopt(home, AdoptOptions{From: homeURL}); c.wentOn && !errors.Is(err, ErrOriginalInUse) || !c.wentOn && err != nil {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAHomeGoesOnOnlyFromAnOriginalThatWasSoundAndWasCompared(t *testing.T) {
	for _, kind := range []string{"sound", "put back", "unseen"} {
		h := newHome(t)
		p, o := h.withCopies(), AdoptOptions{From: homeURL}
		switch kind {
		case "put back":
			h.copyTo(h.store, "")
		case "unseen":
			o = AdoptOptions{AssumeNoOriginal: true}
		}
		Must(adopt(p.open(elsewhereURL), o))
		if ids := Must(Lineage(t.Context(), p.open(elsewhereURL), homeCluster)); slices.Contains(ids, h.identity) != (kind == "sound") {
			t.Errorf("an original %d that is %s gives %d", h.identity, kind, ids)
		}
	}
}
