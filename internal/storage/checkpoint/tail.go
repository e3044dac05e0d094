package checkpoint

import (
	"sync"

	"github.com/cairn-kv/cairn/internal/base/deque"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A tail is the entries of the local log that the trail lacks. It is safe for concurrent use.
type tail struct {
	mu        sync.Mutex // guards the rest, and is never held across I/O
	holdBytes int64
	after     entry.Position // what the first item follows
	offset    int64          // of that
	items     deque.Deque[item]
	// settled is the last item that is known to be in the bucket or the backlog. Only those go to the trail.
	settled entry.Index
	// unlogged is the last item that the log has lost, by being written afresh.
	unlogged entry.Index

	gaps  uint64      // counts the lines that this process has begun
	start entry.Index // what the last of them follows
}

type item struct {
	*entry.Entry
	offset int64 // the bytes of all entries up to and including it
}

// A stretch is a copy of some of a tail.
type stretch struct {
	after   entry.Position
	entries []*entry.Entry
	settled entry.Index
	gaps    uint64
	start   entry.Index
}

func (t *tail) last() entry.Index { return t.after.Index + entry.Index(t.items.Len()) }

func (t *tail) at(index entry.Index) (entry.Position, int64) {
	if index == t.after.Index {
		return t.after, t.offset
	}
	item := t.items.At(int(index - t.after.Index - 1))
	return item.Position, item.offset
}

func (t *tail) contains(p entry.Position) bool {
	if p.Index < t.after.Index || p.Index > t.last() {
		return false
	}
	found, _ := t.at(p.Index)
	return found == p
}

func (t *tail) heldBytes() int64 {
	_, offset := t.at(t.settled)
	return offset - t.offset
}

func (t *tail) push(entries []*entry.Entry) {
	_, offset := t.at(t.last())
	for _, e := range entries {
		offset += entry.OverheadBytes + int64(len(e.Bytes()))
		t.items.Push(item{e, offset})
	}
}

func (t *tail) dropThrough(index entry.Index) {
	n := int(index - t.after.Index)
	t.after, t.offset = t.at(index)
	t.items.DropFront(n)
}

func (t *tail) beginLine() { t.gaps, t.start = t.gaps+1, t.after.Index }

// restart forgets every entry.
func (t *tail) restart(after entry.Position) {
	t.items.Truncate(0)
	t.after, t.settled, t.unlogged = after, after.Index, 0
	t.beginLine()
}

func (t *tail) append(entries []*entry.Entry) {
	if len(entries) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if kept := entries[0].Index - 1; kept < t.settled || kept > t.last() { // a recovery has discarded what was flushed
		t.restart(entries[0].Position)
		entries = entries[1:]
	} else {
		t.items.Truncate(int(kept - t.after.Index))
	}
	t.push(entries)
}

func (t *tail) replace(base entry.Position, entries []*entry.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.contains(base) {
		t.items.Truncate(int(base.Index - t.after.Index))
		t.settled, t.unlogged = base.Index, base.Index
		t.shed()
	} else {
		t.restart(base)
	}
	t.push(entries)
}

// trim notes that the protocol is done with the entries through an index, and returns how far the log may be trimmed.
// It reports whether the writer has fallen so far behind that the line was given up.
func (t *tail) trim(through entry.Index) (_ entry.Index, behind bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.settled = max(t.settled, min(through, t.last()))
	behind = t.shed() && t.holdBytes > 0
	return min(through, t.after.Index), behind
}

// shed gives up the line if too much waits for it, and reports whether it did.
func (t *tail) shed() bool {
	if t.heldBytes() <= t.holdBytes {
		return false
	}
	t.dropThrough(t.settled)
	t.beginLine()
	return true
}

// settle notes that some positions have been flushed, and returns a copy of the whole tail.
func (t *tail) settle(flushed []entry.Position) stretch {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range flushed {
		if t.contains(p) {
			t.settled = max(t.settled, p.Index)
		}
	}
	return t.copyThrough(t.last())
}

// held returns the settled entries if they come to bytesMin, and otherwise none. It also returns them if some are
// not flushed. Those are in the backlog, whose limits count on the log's being trimmed of them. Nor do those wait that the log has lost.
func (t *tail) held(bytesMin int64, flushed entry.Index) stretch {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.heldBytes() < bytesMin && t.settled <= flushed && t.unlogged <= t.after.Index {
		return t.copyThrough(t.after.Index)
	}
	return t.copyThrough(t.settled)
}

func (t *tail) copyThrough(index entry.Index) stretch {
	s := stretch{t.after, make([]*entry.Entry, index-t.after.Index), t.settled, t.gaps, t.start}
	for i := range s.entries {
		s.entries[i] = t.items.At(i).Entry
	}
	return s
}

// release drops the entries through one that the trail now has, and reports whether its line goes on.
func (t *tail) release(gaps uint64, through entry.Position) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gaps != gaps {
		return false
	}
	if t.contains(through) && through.Index <= t.settled {
		t.dropThrough(through.Index)
		return true
	}
	t.beginLine()
	return false
}

// doubt begins a line, so that no file so far is counted on.
func (t *tail) doubt() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.beginLine()
}

func (t *tail) gapCount() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.gaps
}

func (t *tail) hold(bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holdBytes = bytes
	t.shed()
}

// from returns the entries after p, or false unless s passes through p.
func (s stretch) from(p entry.Position) ([]*entry.Entry, bool) {
	switch n := p.Index - s.after.Index; {
	case p == s.after:
		return s.entries, true
	case p.Index > s.after.Index && n <= entry.Index(len(s.entries)) && s.entries[n-1].Position == p:
		return s.entries[n:], true
	}
	return nil, false
}
