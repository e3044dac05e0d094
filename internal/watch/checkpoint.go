package watch

import (
	"math/rand/v2"
	"time"
)

// checkpointInterval is the average time between a resumable stream's checkpoints.
// It bounds what a wide watch replays when it resumes; a narrow one skips its quiet
// past by the index. Each costs an idle client's node a write and a read.
const checkpointInterval = 20 * time.Second

// firstCheckpoint is the average time until a stream's first. It is short, since the stream
// may carry on from one that broke before it had any, and may soon break too.
const firstCheckpoint = 600 * time.Millisecond

// checkpoints tell the client of a resumable stream how far its watches have come,
// so that a quiet watch does not have to resume from its last event. One is also
// sent after each compaction, which would otherwise leave such a watch nowhere to
// resume from. All of this belongs to the hub's goroutine.
type checkpoints struct {
	hub       *Hub
	streams   map[*Stream]*checkpointState
	compacted int64
}

type checkpointState struct {
	timer *time.Timer
	sent  int64 // the revision of the last one
	due   bool  // one is due, and waits for a watch that lags
}

// placed is called when one of a resumable stream's watchers has been placed.
func (c *checkpoints) placed(s *Stream) {
	switch state := c.streams[s]; {
	case state == nil:
		c.streams[s] = &checkpointState{timer: time.AfterFunc(jitter(firstCheckpoint), func() { c.hub.post(task{checkpoint: s}) })}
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
	state.timer.Reset(jitter(checkpointInterval))
}

// noteCompaction is called when the live group has passed a state's revision.
func (c *checkpoints) noteCompaction(compacted int64) {
	if compacted == c.compacted {
		return
	}
	c.compacted = compacted
	for s, state := range c.streams {
		c.send(s, state)
	}
}

func (c *checkpoints) send(s *Stream, state *checkpointState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	state.due = true
	if s.closed || !s.mayAnswer() || s.lagging > 0 {
		return
	}
	state.due, state.sent = false, c.hub.live.next-1
	s.push(Response{Checkpoint: true, Revision: state.sent})
}

// jitter spreads an average time, since streams tend to be opened all at once.
func jitter(average time.Duration) time.Duration { return average/2 + rand.N(average) }
