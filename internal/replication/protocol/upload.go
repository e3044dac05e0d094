package protocol

import (
	"sort"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/upload"
)

// This file cuts the unflushed entries into chunks, for package upload to send. A chunk comes from
// the spill if it has been moved there, and else from the log. All sizes here are entry.Record's Size.

// On a fast link a drain would take the disk and the processors from the writes, a window of chunks at a time.
// So unless somebody waits for the bucket its chunks go at an even pace: drainSpeed times as fast as they were
// written, or at DrainBytes if that is faster. Under heavy writes that would fill the links that carry them, so
// beyond drainSpeed times DrainBytes it slows down, as far as drainSpeedMin.
const drainSpeed, drainSpeedMin = 8, 3

// A cutter is a leader's queue of uploads, and its pace.
type cutter struct {
	uploads *upload.Queue
	cutAt   MonoTime
	drainAt MonoTime // when the pace allows the next spilled chunk
}

func (l *leader) newUploads(headTook time.Duration) *upload.Queue {
	c := upload.Config{ChunkBytes: l.ChunkBytes, WindowBytesMax: l.UploadBytes, Timeout: l.BucketTimeout, FlushInterval: l.FlushInterval}
	return upload.New(c, chunkSource{l}, l.head.Tip, headTook)
}

// cut returns the last entry that is in a chunk.
func (l *leader) cut() entry.Position { return l.uploads.End() }

// hasRoom leaves the link to a put of the head that has used up much of the lease.
func (l *leader) hasRoom(size int64) bool {
	headLate := l.put != nil && l.put.landing == nil && l.now >= l.put.firstSent+l.head.Lease/4
	return l.uploads.HasRoom(size) && (!headLate || l.uploads.Idle())
}

// cutSpilled uploads the spilled chunks that follow the last one cut, and reports whether none is left.
func (l *leader) cutSpilled(urgent bool) bool {
	for {
		c, ok := l.spill.chunkAfter(l.cut().Index)
		if !ok {
			return true
		}
		s := c.spanAfter(l.cut())
		if !l.hasRoom(s.Size) || !urgent && l.now < l.drainAt {
			return false
		}
		// Steps come only so often, so the pace makes up for a little lateness. It saves up no debt.
		l.drainAt = min(max(l.drainAt, l.now-l.Heartbeat/4), l.now) + l.drainPause(c)
		l.uploads.Add(s)
		l.cutAt = l.now
	}
}

// drainPause returns the time that a chunk takes of a drain.
func (l *leader) drainPause(c spilledChunk) time.Duration {
	pause := time.Duration(float64(time.Second) * float64(c.Bytes) / float64(l.DrainBytes))
	if next, ok := l.spill.chunkAfter(c.Last.Index); ok {
		written := max(0, time.Duration(next.Wall-c.Wall)*time.Millisecond)
		pause = min(max(written, pause)/drainSpeed, written/drainSpeedMin, pause)
	}
	return pause
}

// spanAfter counts a chunk twice, since it is in memory as a file and as an object while that is built.
func (c spilledChunk) spanAfter(after entry.Position) upload.Span {
	return upload.Span{After: after, Last: c.Last, Size: 2 * c.Bytes}
}

func (l *leader) cutChunks(urgent bool) {
	for cut := l.cut(); cut != l.log.last(); cut = l.cut() {
		end := l.chunkEnd(cut.Index, l.log.lastIndex(), l.uploads.ChunkSizeMax())
		full := end < l.log.lastIndex() || l.log.bytesAfter(cut.Index) >= l.ChunkBytes
		awaited := urgent && l.now >= l.cutAt+l.Heartbeat || cut.Index < l.awaited
		due := full || awaited || l.waited(cut.Index) >= l.FlushInterval
		size := l.log.size(end) - l.log.size(cut.Index)
		if !due || !l.hasRoom(size) {
			return
		}
		l.uploads.Add(upload.Span{After: cut, Last: l.log.position(end), Size: size})
		l.cutAt = l.now
	}
}

// chunkEnd returns the last entry, no later than through, of the chunk that follows after. That has at least one.
// Neither its entries nor what they replaced exceed ChunkBytes, nor both together sizeMax.
func (m *Machine) chunkEnd(after, through entry.Index, sizeMax int64) entry.Index {
	tooLarge := func(end entry.Index) bool {
		bytes, size := m.log.offset(end)-m.log.offset(after), m.log.size(end)-m.log.size(after)
		return bytes > m.ChunkBytes || size-bytes > m.ChunkBytes || size > sizeMax
	}
	if !tooLarge(through) {
		return through
	}
	first := after + 1
	return first + entry.Index(sort.Search(int(through-first), func(i int) bool { return tooLarge(first + 1 + entry.Index(i)) }))
}

// chunkSource implements upload.Source.
type chunkSource struct{ l *leader }

func (s chunkSource) Now() time.Duration                 { return s.l.now }
func (s chunkSource) Backoff(failures int) time.Duration { return s.l.backoff(failures) }
func (s chunkSource) HeldBytesMax() int64                { return s.l.BacklogBytes }
func (s chunkSource) BucketSlow() bool                   { return s.l.bucketSlow() }

func (s chunkSource) Find(span upload.Span) upload.Span {
	if c, spilled := s.l.spill.chunkAfter(span.After.Index); spilled && !s.l.log.contains(span.After) {
		return c.spanAfter(span.After)
	}
	return span
}

func (s chunkSource) Put(span upload.Span, built func(int64), done func(head.Chunk, error)) (cancel func()) {
	l := s.l
	answered := func(c head.Chunk, err error) {
		if err != nil {
			l.logger.Debug("an upload failed", "after", span.After, "error", err)
		}
		done(c, err)
	}
	if c, spilled := l.spill.chunkAfter(span.After.Index); spilled && c.Last == span.Last {
		return l.env.PutSpilled(l.epoch, span.After, c.Chunk, built, answered)
	}
	return l.env.PutChunk(l.epoch, span.After, l.log.records(span.After.Index, span.Last.Index), built, answered)
}
