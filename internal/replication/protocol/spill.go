package protocol

import (
	"sort"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// Under an outage lease the backlog can grow far larger than memory. So each node spills its oldest
// unflushed entries to chunks on its own disk, and then trims its log as if they were flushed.
//
// Only published entries are spilled. They are committed, so they are never dropped, and they are the
// same in every log and in the bucket. The spill is thus an immutable prefix of this node's log. Three
// things read it: the leader, to upload it; a node that is sent a Fetch; and the App.

// spill tracks the chunks on the local disk.
type spill struct {
	// chunks have no gap. The first starts at or before the flushed tip, and all end after it.
	chunks    []spilledChunk
	size      int64 // of chunks, by spilledSize
	fileBytes int64
	writing   bool
	failed    bool // the last write failed, and the entries still need to be spilled
	retryAt   MonoTime
}

type spilledChunk struct {
	head.Chunk
	at MonoTime // when its first entry joined the log, or 0 if that was in an earlier process
}

// drainState is the part of a leader that deals with spilled entries.
type drainState struct {
	// excused is how much of the spill an outage has caused. Only that much is exempt from
	// BacklogBytes, so writes that outrun a working bucket are still made to wait.
	excused int64
	// diskFull says that this node, or too many voters, can spill no more.
	diskFull bool

	reading    bool // a spilled chunk is being read, to be uploaded
	readFailed bool
	readAt     MonoTime // the earliest retry
}

// spilledSize estimates the size that c's records had in memory. It leaves out the values that they replaced.
func spilledSize(c head.Chunk) int64 {
	return c.Weight + int64(c.Last.Index-c.After.Index)*entry.OverheadBytes
}

func (s *spill) add(c head.Chunk, at MonoTime) {
	s.chunks = append(s.chunks, spilledChunk{c, at})
	s.size += spilledSize(c)
	s.fileBytes += c.Bytes
}

// trim forgets the chunks of which the bucket has every entry. The Env deletes them by itself.
func (s *spill) trim(tip entry.Index) {
	for len(s.chunks) > 0 && s.chunks[0].Last.Index <= tip {
		s.size -= spilledSize(s.chunks[0].Chunk)
		s.fileBytes -= s.chunks[0].Bytes
		s.chunks = s.chunks[1:]
	}
}

// chunkAfter returns the chunk that holds the entry after index.
func (s *spill) chunkAfter(index entry.Index) (c head.Chunk, ok bool) {
	i := sort.Search(len(s.chunks), func(i int) bool { return s.chunks[i].Last.Index > index })
	if i == len(s.chunks) || index < s.chunks[i].After.Index {
		return head.Chunk{}, false
	}
	return s.chunks[i].Chunk, true
}

// resumeSpill takes over the chunks that an earlier process spilled, and makes the log start after them.
func (m *Machine) resumeSpill(chunks []head.Chunk) {
	if len(chunks) == 0 {
		return
	}
	for _, c := range chunks {
		m.spill.add(c, 0)
	}
	end := chunks[len(chunks)-1].Last
	if !m.log.contains(end) {
		m.restartLog(end)
	}
	m.committed = end.Index
	m.log.trimTo(0, end.Index)
}

// stored returns the last entry that the bucket or the spill holds.
func (m *Machine) stored() entry.Position {
	if n := len(m.spill.chunks); n > 0 {
		return m.spill.chunks[n-1].Last
	}
	return m.head.Tip
}

// holds reports whether the log, with the spill before it, passes through a flushed tip. The index is
// enough to tell for the spill, because no two committed entries share one.
func (m *Machine) holds(tip entry.Position) bool {
	_, spilled := m.spill.chunkAfter(tip.Index)
	return spilled || m.log.contains(tip)
}

// spills reports whether this node moves its backlog to the disk. Once it has begun, it goes on until
// the bucket has caught up, whatever the head says.
func (m *Machine) spills() bool { return m.head.OutageLease > 0 || len(m.spill.chunks) > 0 }

// unspilledSize returns the size of the entries through index that only the log holds.
func (m *Machine) unspilledSize(through entry.Index) int64 {
	from := m.stored().Index
	if through <= from {
		return 0
	}
	return m.log.size(through) - m.log.size(from)
}

// spillStuck reports whether this node must take no more entries, because it has not been able to spill
// those that it has. It is restoring, or its disk is full or slow. Only committed entries count, so the
// node never refuses the entry that would commit them. The leader's own limit bounds the others.
func (m *Machine) spillStuck() bool {
	return m.spills() && m.unspilledSize(m.committed) >= m.BacklogBytes
}

// spillDue reports whether the backlog in memory is nearly full, or is large while the bucket is late with
// its oldest entry. A backlog that is only large comes from heavy writes, and is about to be flushed anyway.
func (m *Machine) spillDue() bool {
	if !m.spills() || m.restore.needed || m.unspilledSize(m.published) < m.spillAfterBytes() || !m.log.contains(m.stored()) {
		return false
	}
	if m.unspilledSize(m.published) >= m.BacklogBytes-m.spillAfterBytes() {
		return true
	}
	if len(m.spill.chunks) > 0 {
		return m.now >= m.spill.chunks[0].at+m.BucketTimeout
	}
	return m.now >= m.log.item(m.head.Tip.Index+1).at+m.BucketTimeout
}

// maybeSpill begins to write the next chunk, if that is due.
func (m *Machine) maybeSpill() {
	s := &m.spill
	// Entries that came during a restore are not published until the next ones come, and a stuck node
	// takes no more. They are past the tip, so it was a leader that called them committed.
	if m.spillStuck() {
		m.publish(m.committed)
	}
	if !m.spillDue() {
		s.failed = false
		return
	}
	if s.writing || m.now < s.retryAt {
		return
	}
	after := m.stored()
	first := after.Index + 1
	at := m.log.item(first).at
	through := first + entry.Index(sort.Search(int(m.published-first), func(i int) bool {
		return m.unspilledSize(first+1+entry.Index(i)) > m.spillChunkBytes()
	}))
	s.writing = true
	m.env.SpillChunk(after, m.log.records(after.Index, through), func(c head.Chunk, err error) { m.chunkSpilled(c, at, err) })
}

func (m *Machine) chunkSpilled(c head.Chunk, at MonoTime, err error) {
	s := &m.spill
	s.writing = false
	if err != nil {
		if !s.failed {
			m.logger.Error("the backlog cannot be moved to the disk; writes are refused if this node leads or a quorum needs it, until the disk has room or the bucket is back", "error", err)
		}
		s.failed = true
		s.retryAt = m.now + m.BucketTimeout
		return
	}
	if len(s.chunks) == 0 {
		m.logger.Info("the bucket is behind; moving the backlog to the disk", "flushed_revision", m.head.Tip.Revision)
	}
	s.failed = false
	s.add(c, at)
	s.trim(m.head.Tip.Index)
}

// limitSpill updates the two limits on the writes of a leader that spills.
func (l *leader) limitSpill() {
	m := l.m
	l.excused = min(l.excused, m.spill.size)
	l.diskFull = false
	if !m.spills() {
		return
	}
	if l.bucketUnreachable() || l.bucketFailing() {
		l.excused = m.spill.size
	}
	// Writes that too few voters could take would wait with their outcome unknown. It is better
	// to refuse them before they have a revision.
	var full, able int
	for _, v := range m.head.Voters {
		switch p := l.peerFor(v); {
		case p != nil && p.ack.SpillFailed:
			full++
		case v == m.Self || p != nil && l.live(p):
			able++
		}
	}
	l.diskFull = m.spill.failed || full > 0 && able < m.head.Quorum()
}

// cutSpilled reads the spilled entries that follow the last chunk, and makes the next chunk of them.
func (l *leader) cutSpilled() {
	c, ok := l.m.spill.chunkAfter(l.cut.Index)
	if !ok || l.reading || l.m.now < l.readAt || len(l.uploads) >= uploadsMax {
		return
	}
	// The records that are read back take memory beside the log's, until they are uploaded.
	if l.uploading() >= l.m.spillAfterBytes() {
		return
	}
	l.reading = true
	l.m.env.ReadSpilled(c, l.cut.Index, func(records []entry.Record, err error) {
		l.reading, l.readFailed = false, err != nil
		if err != nil {
			l.m.logger.Error("cannot read the backlog from the disk, so another node must upload it", "error", err)
			l.readAt = l.m.now + l.m.BucketTimeout
			return
		}
		u := &upload{after: l.cut, records: records, started: l.m.now}
		for _, r := range records {
			u.size += r.Size()
		}
		l.uploads = append(l.uploads, u) // resend sends it once the window has room
		l.cut, l.cutAt = c.Last, l.m.now
	})
}

// sendSpilled answers a Fetch from the spill. It reads one chunk at a time for each peer.
func (m *Machine) sendSpilled(p *peer, f *Fetch) {
	c, ok := m.spill.chunkAfter(f.After.Index)
	if !ok || p.readingSpill {
		return
	}
	p.readingSpill = true
	m.env.ReadSpilled(c, f.After.Index, func(records []entry.Record, err error) {
		p.readingSpill = false
		if err != nil {
			m.logger.Warn("cannot read the backlog from the disk for another node", "node", p.name, "error", err)
			return
		}
		entries := make([]*entry.Entry, len(records))
		for i, r := range records {
			entries[i] = r.Entry
		}
		m.env.Send(p.name, &Fetched{Attempt: f.Attempt, Entries: entries, Committed: true})
	})
}

// lastCommitted returns the last entry that is known to be committed, in a log that holds the flushed tip.
func (m *Machine) lastCommitted() entry.Position {
	return m.log.position(max(m.committed, m.head.Tip.Index))
}

// fetchSpilled asks the leader for the next of the entries that have left its memory.
func (m *Machine) fetchSpilled(f *follower) {
	if m.now >= f.fetchAt && m.committed < f.fetchThrough && !m.spillStuck() {
		f.fetchAt = m.now + m.BucketTimeout
		m.env.Send(f.leader.Name, &Fetch{After: m.lastCommitted()})
	}
}

// acceptSpilled adds entries from another node's spill to the log. They are committed, so every later
// leader has them too, and a node may take them whatever it has sealed. A candidate therefore need not
// keep them apart until it has won, which could take more memory than it has.
func (m *Machine) acceptSpilled(entries []*entry.Entry) {
	if m.leader != nil || m.put != nil || !m.holds(m.head.Tip) {
		return
	}
	known := m.lastCommitted().Index
	for len(entries) > 0 && entries[0].Index <= known {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return
	}
	if after := entries[0].Index - 1; after > m.log.last().Index || !entries[0].Follows(m.log.position(after)) {
		return
	}
	last := entries[len(entries)-1]
	m.observeEpoch(last.Epoch) // the sender may have spilled them after it followed a later leader
	m.accept(entries)
	m.publish(last.Index)
	if f := m.follower; f != nil {
		f.fetchAt = 0
		f.ackDue = true
		m.fetchSpilled(f)
	}
	if ls := m.leaderless; ls != nil {
		ls.attempt = nil // the next one starts from the longer log
	}
}
