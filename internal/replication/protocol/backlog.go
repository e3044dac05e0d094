package protocol

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// The backlog is the entries that the bucket lacks. Writes that outrun the link to a working bucket must wait once it
// reaches BacklogBytes, or they would fill the disks. So what is spilled is excused from that limit only if the bucket
// was failing, or if it is already on its way there, and only while the disks have room.

// drainShare says that one part in so many of what a drain uploads is taken off the excuse. So a backlog
// drains even if the writes could fill the link, and a drain that is faster builds up slack for its hiccups.
const drainShare = 4

// A bucket is slow if it works, but takes slowLatency to name a chunk. BacklogBytes is meant for the writes of that time.
// Behind a slow bucket the entries in the log count only by the memory that they hold, but for no less than one part in
// slowShare of their size. To spill them instead, every node would have to pack every chunk, and write it once more.
const (
	slowLatency = 2 * time.Second
	slowShare   = 8
)

// backlog is what a leader knows of the backlog on the disks.
type backlog struct {
	excused   int64 // of the spill's size
	inDoubt   int64 // of the rest, what has been spilled since the bucket became late
	spilled   int64 // the spill's size at the last step
	disksFull bool  // this node, or too many voters, can spill no more

	slowThrough entry.Index // the log's end when the bucket was last slow
}

// backlogBytes returns the size of the records that count toward BacklogBytes.
func (l *leader) backlogBytes() int64 {
	size := l.unspilledBytes(l.log.lastIndex()) + l.spill.size
	if !l.backlog.disksFull {
		size -= min(max(l.backlog.excused, l.spilledOnTheWay()), l.spill.size)
	}
	return size
}

// unspilledBytes returns what the entries through index that only the log holds count for. They count by their memory
// until the bucket has all that was written while it was slow, so that writes do not stop as it recovers. That needs no room
// for a spill: an entry takes no more of the local log than of memory, and the log's room is kept apart.
func (l *leader) unspilledBytes(through entry.Index) int64 {
	if l.head.Tip.Index < l.backlog.slowThrough {
		return l.unspilledMemory(through)
	}
	return l.unspilledSize(through)
}

// unspilledMemory is unspilledSize behind a slow bucket.
func (m *Machine) unspilledMemory(through entry.Index) int64 {
	from := min(m.storedTip().Index, through)
	return max(m.log.memory(through)-m.log.memory(from), m.unspilledSize(through)/slowShare)
}

// headLatency returns how long a put of the head takes. The one under way counts as far as chunks have landed
// beside it, so that a slow bucket shows early, and an outage does not pass for one.
func (l *leader) headLatency() time.Duration {
	if p := l.put; p != nil && p.landing == nil {
		landedAt, _ := l.uploads.LastLanded()
		return max(l.uploads.HeadTook(), landedAt-p.firstSent)
	}
	return l.uploads.HeadTook()
}

// BucketLatency returns how long the bucket takes to answer a leader's small put.
func (m *Machine) BucketLatency() time.Duration {
	if m.leader == nil {
		return 0
	}
	return m.leader.headLatency()
}

// bucketSlow is false if the link is what limits the uploads.
func (l *leader) bucketSlow() bool {
	latency := l.headLatency()
	return latency >= slowLatency/4 && l.uploads.Latency(latency) >= slowLatency
}

// spilledOnTheWay returns the size of the spilled chunks that wait only for the bucket's answers.
func (l *leader) spilledOnTheWay() int64 { return l.spill.sizeThrough(l.cut().Index) }

// planSpill decides how far the nodes spill, and how much of that is excused.
func (l *leader) planSpill() {
	b := &l.backlog
	if l.bucketSlow() {
		b.slowThrough = l.log.lastIndex()
	}
	pressing := !l.leased() || len(l.spill.chunks) > 0 || l.backlogBytes() >= l.spillAfterBytes()
	late := pressing && l.outageLeaseLeft() > 0 && l.bucketLate()
	outage := late && !l.chunksLand()
	grown := l.spill.size - b.spilled
	switch {
	case l.spill.size == 0, outage && !l.leased():
		b.excused = l.spill.size
	case grown < 0:
		b.excused = max(b.excused+grown/drainShare, 0)
	case late:
		b.inDoubt += grown
	}
	if outage {
		b.excused = max(b.excused+b.inDoubt, l.spilledOnTheWay()) // which is cut anew if its upload fails
	}
	if outage || !late {
		b.inDoubt = 0
	}
	b.spilled = l.spill.size
	b.disksFull = pressing && l.disksLackRoom()
	// The newest chunk may have had no chance to go up. If that counted, each chunk would call for the next.
	n := len(l.spill.chunks)
	draining := n > 0 && l.cut().Index < l.spill.chunks[n-1].After.Index
	switch {
	case b.disksFull, l.spill.writing:
	case late, draining:
		l.spillWholeChunks(l.shown)
	case pressing && l.latencyFillsBacklog():
		l.spillWholeChunks(min(l.shown, l.cut().Index))
	}
}

// spillWholeChunks has the nodes spill the next few chunks that end before through.
func (l *leader) spillWholeChunks(through entry.Index) {
	ends := l.spillChunkEnds(through)
	for _, end := range ends {
		if end < through || l.unspilledSize(end) >= l.spillChunkBytes() && len(ends) == 1 {
			l.spill.through = end
		}
	}
}

// latencyFillsBacklog reports whether half of the memory holds entries that wait only for the bucket's answers, while the link has room for more.
func (l *leader) latencyFillsBacklog() bool {
	return l.unspilledBytes(l.cut().Index) >= l.BacklogBytes/2 && l.uploads.Latency(l.headLatency()) >= slowLatency && l.outageLeaseLeft() > 0
}

// chunksLand reports whether uploads still succeed as often as they should. The head, or one chunk, may then be late only because
// it shares their link. If that counted as an outage, writes that outrun the link would be excused, and the backlog would grow without end.
func (l *leader) chunksLand() bool {
	at, took := l.uploads.LastLanded()
	return l.now < at+l.lateAfter(took)
}

// bucketLate reports whether the bucket fails, or takes far longer than it did. It is quicker to
// say so than putsFail, since a small node's memory fills in a second or two.
func (l *leader) bucketLate() bool {
	if p := l.put; p != nil && p.landing == nil && l.now >= p.firstSent+l.lateAfter(l.uploads.HeadTook()) {
		return true
	}
	oldest := l.uploads.Oldest()
	return oldest.Expected > 0 && oldest.Waited >= l.lateAfter(oldest.Expected) || l.putsFail()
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
