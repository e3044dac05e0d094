package protocol

import (
	"fmt"
	"sort"

	"github.com/cairn-kv/cairn/internal/base/deque"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A log is the newest entries, in memory. It always reaches back to the flushed
// tip, or else ends before it.
//
// It keeps three running sums. Offsets count the entries' own bytes, which is what
// a peer or the disk is sent. Sizes count entry.Record's Size, which is what they
// take on their way to the bucket. For a deletion that is vastly more. Memory counts what they hold while they only wait.
type log struct {
	base       entry.Position // what the first item follows
	baseOffset int64
	baseSize   int64
	baseMemory int64
	thin       deque.Deque[entry.Index] // the entries that are, in order
	items      deque.Deque[logItem]
}

type logItem struct {
	entry.Record
	at     MonoTime // when it was appended
	offset int64    // the bytes of all entries up to and including it
	size   int64    // the size of all records up to and including it
	memory int64    // and their MemoryBytes
}

func (l *log) last() entry.Position { return l.position(l.lastIndex()) }

func (l *log) lastIndex() entry.Index { return l.base.Index + entry.Index(l.items.Len()) }

func (l *log) item(index entry.Index) *logItem { return l.items.At(int(index - l.base.Index - 1)) }

func (l *log) position(index entry.Index) entry.Position {
	if index == l.base.Index {
		return l.base
	}
	return l.item(index).Position
}

// contains reports whether the log passes through p, or starts just after it.
func (l *log) contains(p entry.Position) bool {
	return l.base.Index <= p.Index && p.Index <= l.last().Index && l.position(p.Index) == p
}

func (l *log) offset(index entry.Index) int64 {
	if index <= l.base.Index {
		return l.baseOffset
	}
	return l.item(index).offset
}

func (l *log) size(index entry.Index) int64 {
	if index <= l.base.Index {
		return l.baseSize
	}
	return l.item(index).size
}

func (l *log) memory(index entry.Index) int64 {
	if index <= l.base.Index {
		return l.baseMemory
	}
	return l.item(index).memory
}

// memoryAfter returns what the records after index hold.
func (l *log) memoryAfter(index entry.Index) int64 { return l.memory(l.lastIndex()) - l.memory(index) }

// sizeAfter returns the size of the records in memory after index.
func (l *log) sizeAfter(index entry.Index) int64 { return l.size(l.lastIndex()) - l.size(index) }

// bytesAfter returns the bytes of the entries in memory after index.
func (l *log) bytesAfter(index entry.Index) int64 { return l.offset(l.lastIndex()) - l.offset(index) }

// fitting returns the last of the entries after index that fit in bytesMax. That is at least one, if there is one.
func (l *log) fitting(index entry.Index, bytesMax int64) entry.Index {
	if l.bytesAfter(index) <= bytesMax {
		return l.last().Index
	}
	start, first := l.offset(index), index+1
	more := sort.Search(int(l.last().Index-first), func(i int) bool { return l.offset(first+1+entry.Index(i))-start > bytesMax })
	return first + entry.Index(more)
}

func (l *log) entriesAfter(index entry.Index, bytesMax int64) []*entry.Entry {
	return l.entries(index, l.fitting(index, bytesMax))
}

func (l *log) entries(after, through entry.Index) []*entry.Entry {
	entries := make([]*entry.Entry, 0, through-after)
	for index := after + 1; index <= through; index++ {
		entries = append(entries, l.item(index).Entry)
	}
	return entries
}

func (l *log) records(after, through entry.Index) []entry.Record {
	records := make([]entry.Record, 0, through-after)
	for index := after + 1; index <= through; index++ {
		records = append(records, l.item(index).Record)
	}
	return records
}

// bytesSince returns the weight of the entries in memory that came after a time.
func (l *log) bytesSince(at MonoTime) int64 { return l.bytesAfter(l.lastBy(at)) }

// lastBy returns the last entry that had come by a time, or the base.
func (l *log) lastBy(at MonoTime) entry.Index {
	return l.base.Index + entry.Index(sort.Search(l.items.Len(), func(i int) bool { return l.items.At(i).at > at }))
}

func (l *log) append(r entry.Record, now MonoTime) {
	last := l.last()
	if !r.Follows(last) {
		panic(fmt.Sprintf("protocol: entry %v does not follow %v", r.Position, last))
	}
	if r.Thin() {
		l.thin.Push(r.Index)
	}
	offset := l.offset(last.Index) + int64(len(r.Bytes())) + entry.OverheadBytes
	l.items.Push(logItem{r, now, offset, l.size(last.Index) + r.Size(), l.memory(last.Index) + r.MemoryBytes()})
}

// restage gives each entry the record that stage makes of it.
func (l *log) restage(stage func(*entry.Entry) entry.Record) {
	size, memory := l.baseSize, l.baseMemory
	for i := range l.items.Len() {
		item := l.items.At(i)
		item.Record = stage(item.Entry)
		size, memory = size+item.Size(), memory+item.MemoryBytes()
		item.size, item.memory = size, memory
	}
}

// thinThrough counts the thin entries up to and including index.
func (l *log) thinThrough(index entry.Index) int {
	return sort.Search(l.thin.Len(), func(i int) bool { return *l.thin.At(i) > index })
}

// wholeThrough returns the entry before the first thin one after index, or else the last.
func (l *log) wholeThrough(after entry.Index) entry.Index {
	if i := l.thinThrough(after); i < l.thin.Len() {
		return *l.thin.At(i) - 1
	}
	return l.lastIndex()
}

func (l *log) hasThin(after, through entry.Index) bool {
	return l.thinThrough(after) < l.thinThrough(through)
}

func (l *log) dropAfter(index entry.Index) {
	l.items.Truncate(int(index - l.base.Index))
	l.thin.Truncate(l.thinThrough(index))
}

// trimTo drops the oldest entries, none past limit, until the rest are within size.
func (l *log) trimTo(size int64, limit entry.Index) {
	base := l.base.Index
	for base < limit && l.sizeAfter(base) > size {
		base++
	}
	dropped := int(base - l.base.Index)
	l.base, l.baseOffset, l.baseSize, l.baseMemory = l.position(base), l.offset(base), l.size(base), l.memory(base)
	l.items.DropFront(dropped)
	l.thin.DropFront(l.thinThrough(base))
}

// accept makes the log pass through entries, the first of which must follow a
// position that it contains. It drops only what differs from them.
func (m *Machine) accept(entries []*entry.Entry) {
	for _, e := range entries {
		if !m.log.contains(e.Position) {
			m.dropAfter(e.Index - 1)
			m.log.append(m.stage(e), m.now)
		}
	}
}

// stage applies e, unless there is no state yet to apply it to.
func (m *Machine) stage(e *entry.Entry) entry.Record {
	if m.restore.needed {
		return entry.Record{Entry: e}
	}
	return m.app.Stage(e)
}

func (m *Machine) dropAfter(index entry.Index) {
	if index == m.log.last().Index {
		return
	}
	if index < m.settled {
		panic(fmt.Sprintf("protocol: dropping the log after %d, but it is committed through %d", index, m.settled))
	}
	if m.log.position(index+1).Epoch != m.led { // a leader knows that it has not confirmed its own
		m.noteDropped()
	}
	m.log.dropAfter(index)
	if !m.restore.needed {
		m.app.DropAfter(index)
	}
	m.disk.synced = min(m.disk.synced, index)
}
