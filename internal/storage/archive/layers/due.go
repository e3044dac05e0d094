package layers

import "github.com/cairn-kv/cairn/internal/format/entry"

const (
	// A snapshot waits until the chunks since the last weigh chunksPerSnapshot times what it would write, not counting its
	// first FreeBytes. That bounds its share of all uploads, whatever the size of the store and the rate of its writes.
	chunksPerSnapshot = 4
	// FreeBytes of a snapshot cost too little to wait for.
	FreeBytes = 64 << 20
	// A restore makes a request for each chunk. It may make one more than Rules.Chunks for each bytesPerChunk of the store.
	bytesPerChunk = 8 << 20
	// Where outlines keep a restore short, chunks of heavyChunkBytes count only by their weight.
	// Light ones still bring a snapshot about, or a quiet cluster could never let go of its history.
	heavyChunkBytes = 1 << 20
	// Without outlines a snapshot waits no longer than for ReplayEntriesMax, since the time of a restore follows the entries.
	ReplayEntriesMax = 12_000_000
	// An outline waits for an entry for each keysPerEntry of the store. So a write pays for that many keys, however many there are.
	keysPerEntry = 2
)

// Rules have the least that a snapshot or an outline waits for.
type Rules struct {
	Bytes          int64 // of chunks, for a snapshot
	Chunks         int
	OutlineEntries int
}

// A Store is what the rules need to know of one.
type Store struct {
	Weight int64 // of its newest snapshot
	Keys   int
	// Outlined says that an outline of it is worth writing.
	Outlined bool
}

// Since sums up the history after a snapshot or an outline.
type Since struct {
	Chunks  int
	Weight  int64 // of those
	Entries entry.Index
}

func (r Rules) chunksMax(s Store) int { return r.Chunks + int(s.Weight/bytesPerChunk) }

// SnapshotDue reports whether one is worth writing, given what has come since the newest. It calls cost, for
// the weight that this one would write, only if the answer depends on that.
func (r Rules) SnapshotDue(s Store, since Since, cost func() int64) bool {
	counted := since.Chunks
	if s.Outlined {
		counted -= int(since.Weight / heavyChunkBytes)
	}
	switch {
	case counted >= r.chunksMax(s):
		return true
	case since.Weight < max(s.Weight, r.Bytes):
		return false
	case !s.Outlined && since.Entries >= ReplayEntriesMax:
		return true
	}
	// A store that grows would never be due by its cost alone.
	return Affords(since, s.Weight) || Affords(since, cost())
}

// Affords reports whether there have been enough chunks for a snapshot that writes so much.
func Affords(since Since, cost int64) bool { return since.Weight >= chunksPerSnapshot*(cost-FreeBytes) }

// OutlineDue reports whether one is worth writing, given what has come since the newest snapshot or outline.
func (r Rules) OutlineDue(s Store, since Since) bool {
	return s.Outlined && (since.Chunks >= r.chunksMax(s) || int(since.Entries) >= max(r.OutlineEntries, s.Keys/keysPerEntry))
}
