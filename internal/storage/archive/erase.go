package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
)

// A deleted value must leave the bucket within about a day of its history, however few writes follow. It leaves once the floor
// has risen to a snapshot that has no layer from before, which takes two. So each of the two lines is begun again once it is
// layers.AgeMax old, if any key has changed since. A cluster in which none changes comes to rest, and its prelude then stays.

// hasOutlasted reports whether layers.AgeMax has passed since an entry with that time. A wrong clock costs only two snapshots, and ends no history.
func (k *Maintainer) hasOutlasted(wall int64) bool {
	k.noteClock()
	now := k.holder.State().Stamp().Time().Add(k.archive.opts.Now().Sub(k.seenAt)) // an idle cluster makes no entries
	return now.Sub(time.UnixMilli(wall)).Abs() >= layers.AgeMax
}

// lineIsStale reports whether a snapshot is due because of the age of what the floor could rise to at best.
func (k *Maintainer) lineIsStale(ctx context.Context, m head.Manifest) (bool, error) {
	oldest, found := layers.OtherLine(m.Snapshots)
	switch {
	case found:
		oldest = oldest.Chain()[0]
	case m.Floor.Index > 0:
		oldest = m.Snapshots[0].Chain()[0]
	case k.began == 0:
		first, err := k.archive.chunks(ctx, m, func(after, _ entry.Position) bool { return after.Index == 0 })
		if len(first) == 0 {
			return false, err
		}
		k.began = first[0].Wall
		fallthrough
	default:
		oldest = head.Snapshot{At: entry.Origin, Wall: k.began}
	}
	return oldest.At.Revision < k.holder.State().Revision() && k.hasOutlasted(oldest.Wall), nil
}

// dropPrelude lets go of one that no watch can start in any more, and that keeps a stale line. The floor may not rise again for a day.
func (k *Maintainer) dropPrelude(ctx context.Context) error {
	m, state := k.holder.Head().Manifest, k.holder.State()
	if !m.Prelude.Exists() || state.Compacted() <= m.Floor.Revision || !k.hasOutlasted(cmp.Or(m.Prelude.Snapshot.Chain()[0].Wall, k.began)) {
		return nil
	}
	return k.amend(ctx, head.Amendment{Needs: state.Position().Index, DropPrelude: true})
}

// makeEntry commits one that changes no key. A snapshot needs an entry of its own, and takes its time from that.
func (k *Maintainer) makeEntry(ctx context.Context) error {
	at := k.holder.State().Position()
	id := store.RequestID{Since: at.Revision}
	binary.LittleEndian.PutUint64(id.Nonce[:], uint64(at.Checksum)) // which no other request will have
	_, err := k.holder.Submit(ctx, store.Proposal{Command: store.Command{Kind: store.KindFence}, ID: id})
	return err
}
