package archive

import (
	"context"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// The last two snapshots, and all chunks since the first of them, stay however old they are. Only another snapshot lets
// them go. In a bucket that has a size, that snapshot cannot wait for the writes for which there is no room.

// A Room is what is left of a bucket that has a size.
type Room struct {
	// PutBytes is how much more it takes before puts are refused. It is negative while they are.
	PutBytes int64
	// FitsSnapshot says that there is room for a snapshot.
	FitsSnapshot bool
}

// A snapshot is taken early only to free more than gainBytesMin, and than one part in gainShare of the live data.
const gainBytesMin, gainShare = 4 << 20, 4

// FitIn tells k that the bucket has a size.
func (k *Maintainer) FitIn(room func() Room) { k.room = room }

// dueForRoom reports whether a snapshot of state should be taken early, so that history can go.
func (k *Maintainer) dueForRoom(ctx context.Context, m head.Manifest, state *store.State, room Room) (bool, error) {
	newest := m.NewestSnapshot()
	if state.Revision() == newest.At.Revision { // the prelude would keep it all
		return false, nil
	}
	if room.PutBytes >= 0 && k.sinceSnapshot.bytes < max(room.PutBytes, state.Bytes()) {
		return false, nil
	}
	var before head.Snapshot
	if n := len(m.Snapshots); n > 1 {
		before = m.Snapshots[n-2]
	}
	chunks, err := k.archive.chunks(ctx, m, entriesAfter(before.At.Index))
	gain := before.Weight + newest.Weight - 2*state.Bytes()
	for _, c := range chunks {
		gain += c.Bytes
	}
	return gain > max(gainBytesMin, state.Bytes()/gainShare), err
}
