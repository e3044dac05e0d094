package protocol

import (
	"sort"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// In an outage the backlog can grow far larger than memory. So each node spills its oldest
// unflushed entries to chunks on its own disk, and then trims its log as if they were flushed.
//
//  1. Only entries that a leader has called committed are spilled. They are never dropped, and they
//     are the same in every log and in the bucket. So the spill is an immutable prefix of the log.
//  2. An entry leaves the local log only once the bucket has it, or its spilled chunk is durable.
//  3. The leader decides when to spill (backlog.go), and the others spill as far as it has. So a cluster writes nothing
//     twice, however heavy its load, unless its bucket fails or answers too slowly for its memory.

// spill tracks the chunks on the local disk.
type spill struct {
	// chunks have no gap. The first starts at or before the flushed tip, and all end after it.
	chunks   []spilledChunk
	size     int64       // of chunks
	through  entry.Index // how far the log is to be spilled
	writing  bool
	failed   bool // the last write failed, and its entries have yet to be spilled
	retryAt  MonoTime
	loggedAt MonoTime
}

type spilledChunk struct {
	head.Chunk
	size int64 // of its records
	sum  int64 // of the sizes up to and including its own
}

func (s *spill) add(c head.Chunk, size int64) {
	sum := size
	if n := len(s.chunks); n > 0 {
		sum += s.chunks[n-1].sum
	}
	s.chunks = append(s.chunks, spilledChunk{c, size, sum})
	s.size += size
}

// addFile adds a chunk whose records this process has not seen. It does not say how much its entries replaced.
func (s *spill) addFile(c head.Chunk) { s.add(c, max(c.Bytes, c.Weight)) }

// trim forgets the chunks of which the bucket has every entry. The Env deletes them by itself.
func (s *spill) trim(tip entry.Index) {
	for len(s.chunks) > 0 && s.chunks[0].Last.Index <= tip {
		s.size -= s.chunks[0].size
		s.chunks = s.chunks[1:]
	}
}

// last returns the last spilled entry, or the zero position.
func (s *spill) last() entry.Position {
	if n := len(s.chunks); n > 0 {
		return s.chunks[n-1].Last
	}
	return entry.Position{}
}

// chunkAfter returns the chunk that holds the entry after index.
func (s *spill) chunkAfter(index entry.Index) (c spilledChunk, ok bool) {
	i := sort.Search(len(s.chunks), func(i int) bool { return s.chunks[i].Last.Index > index })
	if i == len(s.chunks) || index < s.chunks[i].After.Index {
		return spilledChunk{}, false
	}
	return s.chunks[i], true
}

// sizeThrough returns the size of the chunks that end no later than index.
func (s *spill) sizeThrough(index entry.Index) int64 {
	n := sort.Search(len(s.chunks), func(i int) bool { return s.chunks[i].Last.Index > index })
	if n == 0 {
		return 0
	}
	return s.chunks[n-1].sum - s.chunks[0].sum + s.chunks[0].size
}

// resumeSpill takes over the chunks that an earlier process spilled, and makes the log start after them.
func (m *Machine) resumeSpill(chunks []head.Chunk) {
	if len(chunks) == 0 {
		return
	}
	for _, c := range chunks {
		m.spill.addFile(c)
	}
	end := m.spill.last()
	if !m.log.contains(end) {
		m.restartLog(end)
	}
	m.settled = end.Index
	m.log.trimTo(0, end.Index)
}

// storedTip returns the last entry that the bucket or the spill holds.
func (m *Machine) storedTip() entry.Position {
	if len(m.spill.chunks) > 0 {
		return m.spill.last()
	}
	return m.head.Tip
}

// heldAfter returns the index after which this node has every entry, in its spill or its log.
func (m *Machine) heldAfter() entry.Index {
	if len(m.spill.chunks) > 0 {
		return min(m.spill.chunks[0].After.Index, m.log.base.Index)
	}
	return m.log.base.Index
}

// holdsTip reports whether the log, with the spill before it, passes through a flushed tip. The index is
// enough to tell for the spill, because no two committed entries share one.
func (m *Machine) holdsTip(tip entry.Position) bool {
	return m.heldAfter() <= tip.Index && tip.Index < m.log.base.Index || m.log.contains(tip)
}

// unspilledSize returns the size of the entries through index that only the log holds.
func (m *Machine) unspilledSize(through entry.Index) int64 {
	from := m.storedTip().Index
	if through <= from {
		return 0
	}
	return m.log.size(through) - m.log.size(from)
}

// spillStuck reports whether this node must take no more entries, because it has not been able to spill
// those that it has. It is restoring, or its disk is full or slow. Only committed entries count, so the
// node never refuses the entry that would commit them. The leader's own limit bounds the others.
func (m *Machine) spillStuck() bool {
	return m.spill.through > m.storedTip().Index && m.unspilledMemory(m.settled) >= m.BacklogBytes
}

// spillBatch is how many chunks are spilled at a time. One processor could not pack the heaviest writes.
const spillBatch = 4

// spillChunkEnds returns the last entries, none later than through, of the next chunks to spill. Their memory is freed together, so they are few.
func (m *Machine) spillChunkEnds(through entry.Index) (ends []entry.Index) {
	for end := m.storedTip().Index; end < through && len(ends) < spillBatch && m.unspilledSize(end) < m.spillAfterBytes(); {
		end = m.chunkEnd(end, through, m.spillChunkBytes())
		ends = append(ends, end)
	}
	return ends
}

// maySpill lets a takeover use the disk's reserve, since no room comes back without a leader.
func (m *Machine) maySpill() bool {
	return !m.spill.writing && m.now >= m.spill.retryAt && (!m.DiskFull || m.vacancy != nil)
}

// maybeSpill begins to write the next chunks, if any are due.
func (m *Machine) maybeSpill() {
	s, after := &m.spill, m.storedTip()
	through := min(s.through, m.settled)
	if through <= after.Index {
		s.failed = false
		return
	}
	if !m.maySpill() || m.restore.needed || !m.log.contains(after) {
		return
	}
	// Entries that came during a restore are otherwise shown only with the next, and a stuck node takes no more.
	m.publish(through)
	if through = min(through, m.log.wholeThrough(after.Index)); through == after.Index {
		m.copySpillOverThin()
		return
	}
	var chunks [][]entry.Record
	var sizes []int64
	start := after.Index
	for _, end := range m.spillChunkEnds(through) {
		chunks, sizes = append(chunks, m.log.records(start, end)), append(sizes, m.log.size(end)-m.log.size(start))
		start = end
	}
	s.writing = true
	m.env.SpillChunks(after, chunks, func(written []head.Chunk, err error) { m.chunksSpilled(written, sizes, err) })
}

func (m *Machine) chunksSpilled(written []head.Chunk, sizes []int64, err error) {
	s := &m.spill
	for i, c := range written {
		if len(s.chunks) == 0 && c.Last.Index > m.head.Tip.Index && m.now >= s.loggedAt+time.Minute {
			s.loggedAt = m.now
			m.logger.Info("the bucket is behind; moving the backlog to the disk", "flushed_revision", m.head.Tip.Revision)
		}
		s.add(c, sizes[i])
	}
	s.trim(m.head.Tip.Index)
	if err != nil && !s.failed {
		m.logger.Error("the backlog cannot be moved to the disk; if this node leads or a quorum needs it, writes stop until it can or the bucket is back", "error", err)
	}
	if s.writing, s.failed = false, err != nil; s.failed {
		s.retryAt = m.now + m.retryPause()
	}
}

// lastCommitted returns the last entry that is known to be committed. A log that lags the flushed tip lacks it.
func (m *Machine) lastCommitted() entry.Position {
	if m.head.Tip.Index > m.settled {
		return m.head.Tip
	}
	return m.log.position(m.settled)
}
