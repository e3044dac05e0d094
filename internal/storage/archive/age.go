package archive

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// History ages by the entries' Clock, which counts the time that the cluster has
// spent with a leader and never runs ahead of real time. No wall clock has a say,
// so a leader whose clock is wrong cannot end history early. The price is that
// history does not age while the cluster is down.

// stampsMax bounds the chunks' stamps that a keeper remembers.
const stampsMax = 1024

// ageState is how a keeper tells the age of history.
type ageState struct {
	// The newest entry's Clock, and when the keeper first saw it. An idle cluster
	// makes no entries, so the time since then is added.
	clock  int64
	seenAt time.Time
	began  int64                          // the Wall of the cluster's first chunk, once that has been looked up
	stamps *lru[entry.Index, entry.Stamp] // of the end of the chunk that holds an entry; zero for a damaged one
}

// noteClock must be called at each step.
func (k *Maintainer) noteClock() {
	if clock := k.holder.State().Stamp().Clock; clock != k.clock || k.seenAt.IsZero() {
		k.clock, k.seenAt = clock, k.archive.opts.Now()
	}
}

// cutoff returns the latest Clock of an entry that is at least that old. The Clock may have
// stood still since seenAt, so the time that has passed says nothing of entries that came later.
func (k *Maintainer) cutoff(age time.Duration) int64 {
	return k.clock + min(k.archive.opts.Now().Sub(k.seenAt)-age, 0).Milliseconds()
}

// isOlder reports whether the chunk that holds an entry is at least that old.
func (k *Maintainer) isOlder(ctx context.Context, m head.Manifest, index entry.Index, age time.Duration) (bool, error) {
	if age == 0 {
		return true, nil
	}
	// This is asked at each step, so it must not keep reading indexes.
	stamp, _ := k.stamps.get(index)
	holds := func(after, last entry.Position) bool { return after.Index < index && index <= last.Index }
	for _, pick := range []filter{holds, entriesAfter(index - 1)} { // a damaged chunk takes the age of a later one
		if stamp == (entry.Stamp{}) {
			chunks, err := k.archive.chunks(ctx, m, pick)
			if err == nil {
				_, stamp, err = k.earlyStamp(ctx, chunks)
			}
			if err != nil {
				return false, err
			}
		}
	}
	if stamp == (entry.Stamp{}) {
		return false, nil
	}
	k.stamps.add(index, stamp, 1)
	return stamp.Clock <= k.cutoff(age), nil
}

// countOlder returns how many of the chunks, from the first, are at least that old.
func (k *Maintainer) countOlder(ctx context.Context, chunks []head.Chunk, age time.Duration) (int, error) {
	then := k.cutoff(age)
	// A binary search, in which a damaged chunk takes the age of a later one.
	older, young := 0, len(chunks)
	for then >= 0 && older < young {
		middle := (older + young) / 2
		i, stamp, err := k.earlyStamp(ctx, chunks[middle:young])
		switch {
		case err != nil:
			return 0, err
		case middle+i < young && stamp.Clock <= then:
			older = middle + i + 1
		default:
			young = middle
		}
	}
	return older, nil
}

// earlyStamp returns the place and the last stamp of the first chunk or, if that is damaged, of a later one, or else len(chunks).
// Thousands may be lost, and each try takes requests. So its strides grow, and it stops for a repair, which shares its goroutine.
func (k *Maintainer) earlyStamp(ctx context.Context, chunks []head.Chunk) (int, entry.Stamp, error) {
	for i := 0; i < len(chunks); i = max(i+1, min(2*i, len(chunks)-1)) {
		c := chunks[i]
		stamp, known := k.stamps.get(c.Last.Index)
		if !known {
			var err error
			if stamp, err = k.archive.lastStamp(ctx, c); err != nil && !IsDamage(err) {
				return 0, stamp, err
			}
			k.stamps.add(c.Last.Index, stamp, 1)
		}
		if stamp != (entry.Stamp{}) {
			return i, stamp, nil
		}
		if m := k.holder.Head().Manifest; k.archive.Lacks(m) != nil && !k.archive.losses.gaveUp(m) {
			break
		}
	}
	return len(chunks), entry.Stamp{}, nil
}

// lastStamp returns that of c's last entry. It reads the footer and one block.
func (a *Archive) lastStamp(ctx context.Context, c head.Chunk) (entry.Stamp, error) {
	t, err := a.table(ctx, source{chunk: c})
	if err != nil {
		return entry.Stamp{}, err
	}
	footer := &t.chunks[0]
	if err := footer.check(); err != nil {
		return entry.Stamp{}, err
	}
	block := footer.block(len(footer.blocks) - 1)
	sections, err := a.fetchCached(ctx, chunkObject(c), block.Offset, block.Bytes)
	if err != nil {
		return entry.Stamp{}, err
	}
	records, err := Packed{Block: block, section: sections[0]}.summaries(new(Scratch))
	if err != nil {
		return entry.Stamp{}, err
	}
	return records[len(records)-1].Stamp, nil
}
