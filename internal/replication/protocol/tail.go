package protocol

import (
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// Chunks beyond the tip, by a leader that the head tells of, prove no rollback: it may have died before it named them.
// So they halt nobody. But they are a part of that leader's log, and a winner that has not followed it to its end
// inherits those that go on from its own. They are harmless if they were never confirmed, and precious if they were.

// tailSilence is how long a read of them may bring nothing new. The bucket ends a get that hangs after 15 s, and this leaves time to repeat it.
const tailSilence = 16 * time.Second

// A tail is what a winner inherits from such chunks.
type tail struct {
	chunks  []bucket.Object // that are yet to be read
	entries []*entry.Entry  // that follow the log
	reading bool
	singly  bool // a read has failed, and a bucket that throttles may never answer them all at once
	stuck   bool // the last read failed, though it was of one chunk
	retryAt MonoTime
	arrived func() int64 // the bytes of the read that is under way
	counted int64        // of those
	// busyAt is when a read last began, got new bytes or ended, unless the winner was stuck. The time
	// until then is not held against it, since its successor would begin again.
	busyAt MonoTime
}

// mayLackTail reports whether this winner has a predecessor, and was away, has just started, or has no entry of that one's.
func (l *leader) mayLackTail() bool {
	return !l.opened() && l.bidOver.Epoch != 0 && (l.bidLate || l.shown == 0 || l.log.last().Epoch < l.bidOver.Epoch)
}

// Traces are what one listing shows of the thousand entries around the tip.
type Traces struct {
	Made entry.Position  // as from Env.TraceSuccessor
	Tail []bucket.Object // the chunks that reach beyond the log
}

func (l *leader) traceTail(copies int, h head.Head) request {
	return func(answered func(error)) {
		hedge(copies, func(done func(Traces, error)) { l.env.TraceTail(h, l.log.last().Index, done) }, func(found Traces, err error) {
			if found.Made.Index != 0 {
				l.noteMade(found.Made)
			}
			if err == nil && !l.win.look.done {
				l.win.tail.chunks = found.Tail
			}
			answered(err)
		})
	}
}

// hasTail reports whether the chunks that the look has listed are read. They may be large, so no read is hedged.
func (l *leader) hasTail() bool {
	t := &l.win.tail
	if t.reading && !t.stuck {
		if bytes := t.arrived(); bytes > t.counted {
			t.counted, t.busyAt = bytes, l.now
		}
	}
	if len(t.chunks) == 0 || t.reading || l.now < t.retryAt {
		return len(t.chunks) == 0
	}
	after := l.log.last()
	if n := len(t.entries); n > 0 {
		after = t.entries[n-1].Position
	}
	next := t.chunks
	if t.singly {
		next = next[:1]
	}
	if t.reading, t.counted = true, 0; !t.stuck {
		t.busyAt = l.now
	}
	t.arrived = l.env.ReadTail(next, after, func(entries []*entry.Entry, err error) {
		if err == nil || !t.stuck {
			t.busyAt = l.now
		}
		t.entries, t.reading, t.stuck = append(t.entries, entries...), false, err != nil && t.singly
		if err != nil {
			t.singly, t.retryAt = true, l.now+l.ProgressTimeout
			l.logger.Error("cannot serve before the chunks that follow the head are read", "error", err)
			return
		}
		t.chunks = t.chunks[len(next):]
	})
	return false
}

// getsOnWithTail reports whether a read is under way that is not yet taken to hang.
func (l *leader) getsOnWithTail() bool {
	t := &l.win.tail
	return t.reading && !t.stuck && l.now < t.busyAt+tailSilence
}

// tailFillsLink reports whether bytes of the chunks have lately arrived. A read beside them is then slow, and not lost.
func (l *leader) tailFillsLink() bool {
	t := &l.win.tail
	return t.busyAt != 0 && l.now < t.busyAt+2*l.BucketTimeout
}

// open makes the epoch's first entry, after the tail.
func (l *leader) open() {
	if entries := l.win.tail.entries; len(entries) > 0 {
		l.logger.Info("inheriting entries from chunks that the head does not name", "after", l.log.last(), "entries", len(entries))
		l.accept(entries)
		l.win.tail, l.opening = tail{}, l.log.last().Index+1
		if l.change != nil {
			l.change.through = l.opening
		}
	}
	l.Propose(entry.Body{})
}
