package protocol

import (
	"slices"
	"time"
)

// The backlog is the entries that the bucket lacks. Writes that outrun a working bucket
// must wait once it reaches BacklogBytes, or they would fill the disks. So only the part
// that was spilled while the bucket was failing is excused from that limit, and only
// while the disks have room.

// drainShare says that one part in so many of what a drain uploads is taken off the excuse. So a backlog
// drains even if the writes could fill the link, and a drain that is faster builds up slack for its hiccups.
const drainShare = 4

// On a fast link a drain would take the disk and the processors from the writes, a window of chunks at a time.
// So unless somebody waits for the bucket its chunks go at an even pace: drainSpeed times as fast as they were
// written, or at DrainBytes if that is faster.
const drainSpeed = 8

// backlog is what a leader knows of the backlog on the disks.
type backlog struct {
	excused   int64    // of the spill's size
	spilled   int64    // the spill's size at the last step
	disksFull bool     // this node, or too many voters, can spill no more
	drainAt   MonoTime // when the pace allows the next spilled chunk
}

// backlogBytes returns the size of the records that count toward BacklogBytes.
func (l *leader) backlogBytes() int64 {
	size := l.log.sizeAfter(l.storedTip().Index) + l.spill.size
	if !l.backlog.disksFull {
		size -= min(l.backlog.excused, l.spill.size)
	}
	return size
}

// planSpill decides how far the nodes spill, and how much of that is excused.
func (l *leader) planSpill() {
	b := &l.backlog
	pressing := !l.leased() || len(l.spill.chunks) > 0 || l.backlogBytes() >= l.spillAfterBytes()
	outage := pressing && l.outageLeaseLeft() > 0 && l.bucketLate()
	outage = outage && !l.drainFillsLink()
	grown := l.spill.size - b.spilled
	switch {
	case l.spill.size == 0, outage && !l.leased():
		b.excused = l.spill.size
	case grown < 0:
		b.excused = max(b.excused+grown/drainShare, 0)
	case outage:
		b.excused += grown
	}
	b.spilled = l.spill.size
	b.disksFull = pressing && l.disksLackRoom()
	// The newest chunk may have had no chance to go up. If that counted, each chunk would call for the next.
	n := len(l.spill.chunks)
	draining := n > 0 && l.cut.Index < l.spill.chunks[n-1].After.Index
	if (outage || draining) && !b.disksFull && l.unspilledSize(l.shown) >= l.spillChunkBytes() {
		l.spill.through = l.spillChunkEnd(l.shown)
	}
}

// drainFillsLink reports whether the head is late only because it shares the link with a drain whose uploads are on time.
// If that counted as an outage, writes that outrun the link would be excused, and the backlog would grow without end.
func (l *leader) drainFillsLink() bool {
	first := slices.IndexFunc(l.uploads, func(u *upload) bool { return u.chunk == nil })
	return len(l.spill.chunks) > 0 && l.headTook > l.head.Lease*2/5 &&
		first >= 0 && l.now < l.uploads[first].started+l.lateAfter(l.uploadTook)
}

// bucketLate reports whether the bucket fails, or takes far longer than it did. It is quicker to
// say so than putsFail, since a small node's memory fills in a second or two.
func (l *leader) bucketLate() bool {
	if p := l.put; p != nil && p.landing == nil && l.now >= p.firstSent+l.lateAfter(l.headTook) {
		return true
	}
	for _, u := range l.uploads {
		if u.chunk == nil {
			expected := l.uploadTook * time.Duration(max(1, u.size/max(1, l.uploadSize)))
			return expected > 0 && l.now >= u.started+l.lateAfter(expected) || l.putsFail()
		}
	}
	return l.putsFail()
}

// disksLackRoom reports whether the backlog must stop growing. Writes that too few voters could
// take would wait with their outcome unknown, so it is better to refuse them before they have a revision.
func (l *leader) disksLackRoom() bool {
	var full, able int
	for _, v := range l.head.Voters {
		switch p := l.peerFor(v); {
		case p != nil && p.ack.DiskFull:
			full++
		case v == l.Self || p != nil && l.live(p):
			able++
		}
	}
	return l.DiskFull || full > 0 && able < l.head.Quorum
}

// cutSpilled uploads the spilled chunks that follow the last one cut, and reports whether none is left.
func (l *leader) cutSpilled(urgent bool) bool {
	for {
		c, ok := l.spill.chunkAfter(l.cut.Index)
		if !ok {
			return true
		}
		if len(l.uploads) >= uploadsMax || !l.hasRoomForSpilled(c.uploadSize()) {
			return false
		}
		if !urgent && l.now < l.backlog.drainAt {
			return false
		}
		// Steps come only so often, so the pace makes up for a little lateness. It saves up no debt.
		l.backlog.drainAt = min(max(l.backlog.drainAt, l.now-l.Heartbeat/4), l.now) + l.drainPause(c)
		l.send(l.cutFromSpill(c))
	}
}

// drainPause returns the time that a chunk takes of a drain.
func (l *leader) drainPause(c spilledChunk) time.Duration {
	pause := time.Duration(float64(time.Second) * float64(c.Bytes) / float64(l.DrainBytes))
	if next, ok := l.spill.chunkAfter(c.Last.Index); ok {
		pause = min(pause, max(0, time.Duration(next.Wall-c.Wall)*time.Millisecond/drainSpeed))
	}
	return pause
}

// uploadSize counts a chunk twice, since it is in memory as a file and as an object.
func (c spilledChunk) uploadSize() int64 { return 2 * c.Bytes }

// cutFromSpill adds an upload, not yet sent, of the entries of c that follow the last one cut.
func (l *leader) cutFromSpill(c spilledChunk) *upload {
	u := &upload{after: l.cut, spilled: &c.Chunk, size: c.uploadSize(), started: l.now}
	l.uploads = append(l.uploads, u)
	l.cut, l.cutAt = c.Last, l.now
	return u
}

// releaseUploads gives up the uploads that keep spilled records in memory, once newer writes need
// that room. Their entries go up from the spill instead. The bucket has been late for no less long.
func (l *leader) releaseUploads() {
	spilled := l.spill.last().Index
	keepsSpilled := func(u *upload) bool { return u.records != nil && u.after.Index < spilled }
	first := slices.IndexFunc(l.uploads, keepsSpilled)
	if first < 0 {
		return
	}
	held := l.log.sizeAfter(spilled)
	for _, u := range l.uploads[first:] {
		if keepsSpilled(u) {
			held += u.size - l.unspilledSize(u.records[len(u.records)-1].Index)
		}
	}
	old := l.uploads[first]
	c, ok := l.spill.chunkAfter(old.after.Index)
	if !ok || held < l.BacklogBytes {
		return
	}
	for _, u := range l.uploads[first:] {
		u.cancel()
		u.records = nil
	}
	l.uploads, l.cut = slices.Delete(l.uploads, first, len(l.uploads)), old.after
	u := l.cutFromSpill(c)
	u.started, u.failures = old.started, old.failures
}
