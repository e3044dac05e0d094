package node

import (
	"context"
	"time"
)

// askInterval is how often a follower asks for its leader's word.
const askInterval = time.Second

// keepAbreast keeps finding out that this node has heard all that its leader has said. Bytes that arrive do not show that: they may be minutes old.
func (m *member) keepAbreast(ctx context.Context) {
	var answered time.Time // when the last read that ended was begun
	every(ctx, viewInterval, func() {
		switch s, now := m.Status(), time.Now(); {
		case s.Leading:
			answered = now
		case s.Ready && now.Sub(answered) >= askInterval && m.Sync(ctx) == nil:
			answered = now
		}
		m.admin.ObserveAbreast(answered)
	})
}

// flushAwaited has a leader flush what keeps the nodes from being ready, however long the flush interval is.
func (m *member) flushAwaited() {
	if through, awaited := m.admin.AwaitedFlush(); awaited {
		m.do(func() { m.replica.Flush(through) })
	}
}
