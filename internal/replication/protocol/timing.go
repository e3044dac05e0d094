package protocol

import (
	"math"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// An entry is stamped when it is made, but a restore to a time must know when it committed. So each entry says how
// long the latest commit took. If no entry follows the last, the head says it, and the next leader copies that into its own.
// No rule of the protocol depends on any of this.

// wallJumpMin is the least change of the wall clock, beyond the time that has passed, that spoils a measurement.
const wallJumpMin = 500 * time.Millisecond

// A commitTimer measures how long this node's own entries take to commit, by the clock that stamps them.
type commitTimer struct {
	now Now
	// jumpedAt is the last entry that may have been stamped before that clock jumped.
	jumpedAt entry.Index
	latest   head.Commit
	untold   commitRun // which ends with latest
}

// A commitRun is the commits since the last entry was made.
type commitRun struct {
	logEnd      entry.Position // all that while
	first       entry.Index
	began, last int64 // by the wall clock
}

func (m *Machine) advanceTimer(now Now) {
	t := &m.timer
	moved := time.Duration(now.Wall-t.now.Wall) * time.Millisecond
	if m.leader != nil && (moved-(now.Instant-t.now.Instant)).Abs() >= wallJumpMin {
		t.jumpedAt = m.log.lastIndex() + 1 // a large one is stamped long before it is appended
	}
	t.now = now
}

// timeCommit notes that these entries of this epoch have just committed. An entry that names one of its own epoch thus names the latest.
func (l *leader) timeCommit(first, index entry.Index) {
	run, now := &l.timer.untold, l.timer.now.Wall
	if end := l.log.last(); run.logEnd != end || now-run.began > math.MaxUint16 {
		*run = commitRun{logEnd: end, first: first, began: now}
	}
	run.last = now
	l.timer.latest = head.Commit{}
	// A duration after a stamp that has not been checked would place nothing.
	if index <= max(l.timer.jumpedAt, l.log.base.Index) || !l.timer.now.Skew.Known {
		return
	}
	e := l.log.item(index)
	if took := max(l.timer.now.Wall-e.Wall, 0); took <= math.MaxUint32 {
		l.timer.latest = head.Commit{At: e.Position, Took: uint32(took)}
	}
}

// Timing returns that of the leader's next entry.
func (m *Machine) Timing() entry.Timing {
	t := entry.Timing{Skew: m.timer.now.Skew}
	if c := m.timer.latest; c.At.Epoch == m.epoch {
		t.Committed, t.Took = c.At.Index, c.Took
		if run := m.timer.untold; c.Took > entry.SlowCommitMillis {
			t.Before, t.Spread = uint16(min(c.At.Index-run.first, math.MaxUint16)), uint16(max(run.last-run.began, 0))
		}
	} else if c := m.head.LastCommit; c.At.Epoch != m.epoch && m.log.contains(c.At) {
		t.Committed, t.Took = c.At.Index, c.Took
	}
	return t
}

// noteTiming completes a head that ends where the log does.
func (l *leader) noteTiming(next *head.Head) {
	if l.timer.latest.At == next.Tip {
		next.LastCommit = l.timer.latest
	}
	next.FlushedAhead = next.Flushed // which then vouches for no time
	if skew := l.timer.now.Skew; skew.Known {
		next.FlushedAhead = max(-skew.Milliseconds(), 0)
	}
}
