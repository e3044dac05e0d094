package watch

import (
	"math/rand/v2"
	"time"
)

// checkpointInterval is the average time between a resumable stream's checkpoints. It bounds how
// much a quiet watch of many keys replays when it resumes. (A watch of few keys skips its quiet
// revisions by the key index.) It is not shorter because each checkpoint costs an otherwise idle
// connection a write and a read.
const checkpointInterval = 20 * time.Second

// checkpoints schedules the checkpoints of all resumable streams. A checkpoint tells the client how
// far its watches have come, so that a quiet watch need not resume from its last event. One is also
// sent after each compaction, which would otherwise leave a quiet watch with no revision to resume
// from. Only the hub's goroutine uses this type.
type checkpoints struct {
	hub       *Hub
	streams   map[*Stream]*checkpointState
	compacted int64
}

type checkpointState struct {
	timer *time.Timer
	sent  int64 // the revision of the last checkpoint
	due   bool  // a checkpoint is due, but had to wait for a lagging watcher or for room
}

// placed is called when one of a resumable stream's watchers has been placed.
func (c *checkpoints) placed(s *Stream) {
	switch state := c.streams[s]; {
	case state == nil:
		c.streams[s] = &checkpointState{timer: time.AfterFunc(nextCheckpoint(), func() { c.hub.post(task{checkpoint: s}) })}
	case state.due:
		c.send(s, state)
	}
}

// due is called when a stream's timer has fired.
func (c *checkpoints) due(s *Stream) {
	s.mu.Lock()
	closed := s.closed
	s.mu.Unlock()
	if closed {
		delete(c.streams, s)
		return
	}
	state := c.streams[s]
	if state.due || state.sent < c.hub.live.next-1 {
		c.send(s, state)
	}
	state.timer.Reset(nextCheckpoint())
}

// noteCompaction sends every resumable stream a checkpoint if the compaction revision has changed.
// compacted must come from a state whose revision the live group has passed.
func (c *checkpoints) noteCompaction(compacted int64) {
	if compacted == c.compacted {
		return
	}
	c.compacted = compacted
	for s, state := range c.streams {
		c.send(s, state)
	}
}

// send queues a checkpoint if all the stream's watchers are live, and otherwise leaves it due.
func (c *checkpoints) send(s *Stream, state *checkpointState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	state.due = true
	if s.closed || !s.mayAnswer() || s.lagging > 0 {
		return
	}
	state.due = false
	state.sent = c.hub.live.next - 1
	s.push(Response{Checkpoint: true, Revision: state.sent})
}

// nextCheckpoint returns the time until a stream's next checkpoint. It has jitter, since streams
// tend to be opened all at once.
func nextCheckpoint() time.Duration { return checkpointInterval/2 + rand.N(checkpointInterval) }
