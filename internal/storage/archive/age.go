package archive

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// The age of history is measured by the entries' Clock, which counts the time that the cluster
// has spent with a leader, and never runs ahead of real time. Wall clocks are not used, so a
// leader whose clock is wrong cannot delete history early. The price is that history does not
// age while the cluster is down.

// stampsMax bounds the cache of chunks' stamps.
const stampsMax = 1024

// ageState is what a Maintainer needs to tell the age of history.
type ageState struct {
	// clock is the newest entry's Clock, and seenAt is when the Maintainer first saw it. An
	// idle cluster makes no entries, so the time since seenAt is added to clock.
	clock  int64
	seenAt time.Time
	// stamps caches the stamp of each chunk's last entry. It is zero for a damaged chunk.
	stamps *lru[entry.Index, entry.Stamp]
}

// noteClock updates ages.clock. Every Step calls it.
func (mt *Maintainer) noteClock() {
	if clock := mt.holder.State().Stamp().Clock; clock != mt.ages.clock || mt.ages.seenAt.IsZero() {
		mt.ages.clock, mt.ages.seenAt = clock, mt.archive.opts.Now()
	}
}

// cutoff returns the highest Clock that an entry of at least the given age can have.
func (mt *Maintainer) cutoff(age time.Duration) int64 {
	return mt.ages.clock + (mt.archive.opts.Now().Sub(mt.ages.seenAt) - age).Milliseconds()
}

// isOlder reports whether the chunk that holds the entry at index has at least the given age.
func (mt *Maintainer) isOlder(ctx context.Context, m head.Manifest, index entry.Index, age time.Duration) (bool, error) {
	if age == 0 {
		return true, nil
	}
	chunks, err := mt.archive.chunks(ctx, m, entriesAfter(index-1))
	if err != nil {
		return false, err
	}
	i, stamp, err := mt.firstStamp(ctx, chunks)
	return i < len(chunks) && stamp.Clock <= mt.cutoff(age), err
}

// countOlder returns how many of the leading chunks have at least the given age.
func (mt *Maintainer) countOlder(ctx context.Context, chunks []head.Chunk, age time.Duration) (int, error) {
	then := mt.cutoff(age)
	// A binary search, in which a damaged chunk takes the age of the next sound one.
	older, young := 0, len(chunks)
	for then >= 0 && older < young {
		middle := (older + young) / 2
		i, stamp, err := mt.firstStamp(ctx, chunks[middle:young])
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

// firstStamp finds the first chunk that is not damaged, and returns its index in chunks and
// the stamp of its last entry. The index is len(chunks) if all are damaged.
func (mt *Maintainer) firstStamp(ctx context.Context, chunks []head.Chunk) (int, entry.Stamp, error) {
	for i, c := range chunks {
		stamp, known := mt.ages.stamps.get(c.Last.Index)
		if !known {
			var err error
			stamp, err = mt.archive.lastStamp(ctx, c)
			if err != nil && !isDamage(err) {
				return 0, stamp, err
			}
			mt.ages.stamps.add(c.Last.Index, stamp, 1)
		}
		if stamp != (entry.Stamp{}) {
			return i, stamp, nil
		}
	}
	return len(chunks), entry.Stamp{}, nil
}

// lastStamp returns the stamp of c's last entry. It reads the footer and one block.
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
	block.Chunk = c // unlike the footer's copy, c has the bytes of an inline chunk
	packed, err := a.FetchBlock(ctx, block)
	if err != nil {
		return entry.Stamp{}, err
	}
	records, err := packed.Records(nil)
	if err != nil {
		return entry.Stamp{}, err
	}
	return records[len(records)-1].Stamp, nil
}
