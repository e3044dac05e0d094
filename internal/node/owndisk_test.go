package node

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/test/known"
)

// agedOut returns a small state, and the same once all of its history has expired.
func agedOut(t *testing.T) (before, after *store.State) {
	b := newBranch(t)
	b.flush(puts("key", 3)...)
	before = b.state
	b.flush(store.Command{Kind: store.KindCompact, Revision: before.Revision()})
	return before, b.state
}

func TestASingleNodeKeepsASmallerReserveOnceWaitingWouldFreeNothing(t *testing.T) {
	young, old := agedOut(t)
	for _, c := range []struct {
		state     *store.State
		free      int64
		takesPuts bool
	}{{young, 129 * mib, true}, {young, 127 * mib, false}, {old, 100 * mib, true}, {old, 60 * mib, false}} {
		if room := roomIn(c.free, c.state); (room.PutBytes > 0) != c.takesPuts {
			t.Errorf("with %d MiB free and history from revision %d, there is room for %d bytes", c.free/mib, c.state.Compacted(), room.PutBytes)
		}
	}
}

// The chunks that led up to the last revision stay until there is another. So one more put would free them, and a snapshot still fits.
func TestASingleNodeWithLittleRoomTakesThePutThatWouldFreeItsHistory(t *testing.T) {
	known.Bug(t, "owndisk-1", "puts are refused")
	_, old := agedOut(t)
	room := roomIn(90*mib, old)
	if !room.FitsSnapshot {
		t.Fatal("no snapshot fits, so a put would free nothing")
	}
	if room.PutBytes <= 0 {
		t.Errorf("puts are refused until %d more bytes are free", -room.PutBytes)
	}
}
