package archive_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// restorable reports whether m leads to the state at an entry, with all its values.
func restorable(l *Leader, m head.Manifest, at int) bool {
	want := l.States[at]
	a := l.Reader()
	state, err := a.ReachRevision(l.Ctx, m, want.Revision())
	if err != nil {
		return false
	}
	missing, _ := l.ReadValues(a, m, AllKeys(state))
	return missing == 0
}

// A waryHolder fails the test at an amendment that drops the only way to some revision.
type waryHolder struct {
	*Leader
	drops int
}

func (h *waryHolder) Amend(ctx context.Context, change head.Amendment) error {
	before := h.Latest.Manifest
	err := h.Leader.Amend(ctx, change)
	after := h.Latest.Manifest
	for _, s := range before.Snapshots {
		if slices.Contains(after.Snapshots, s) {
			continue
		}
		h.drops++
		// A snapshot serves the revisions after it, and has values of those before it.
		for _, at := range []int{int(s.At.Index) - 3, int(s.At.Index) + 1} {
			if at > int(after.Floor.Index) && at <= int(before.Tip.Index) && restorable(h.Leader, before, at) && !restorable(h.Leader, after, at) {
				h.T.Fatalf("entry %d could be restored until the snapshot at %d was dropped", at, s.At.Index)
			}
		}
	}
	return err
}

func TestNoSnapshotIsDroppedThatIsTheOnlyWayToARevision(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			l := NewLeader(t, Small, Policy{SnapshotChunks: 2, Retention: 30 * time.Second, RestorePeriod: 30 * time.Second})
			holder := &waryHolder{Leader: l}
			for second := range 60 {
				if second%20 == 0 { // a new leader knows of no damage
					l.TakeOver()
					l.Keeper = NewMaintainer(l.Archive, holder, l.Policy)
				}
				if names := l.Names([]string{objname.ChunksPrefix, objname.SnapshotsPrefix}[r.IntN(2)]); len(names) > 0 && r.IntN(6) == 0 {
					if name := names[r.IntN(len(names))]; r.IntN(2) == 0 {
						l.Replace(name, nil)
					} else {
						l.FlipByte(name, r.Int64N(int64(len(l.Contents(name)))))
					}
				}
				l.Now = l.Now.Add(time.Second)
				if seed%2 == 0 { // which gives the snapshots layers
					l.Put(fmt.Sprint("/cold/", second), 300)
				}
				for range 3 {
					l.Write()
				}
				l.Flush()
				_ = l.Keeper.Step(l.Ctx) // it reports the damage that it meets
			}
			if n := len(l.Latest.Snapshots); holder.drops < 5 || n > 2*layers.SnapshotsMax {
				t.Errorf("it has dropped %d snapshots, and has %d", holder.drops, n)
			}
		})
	}
}
