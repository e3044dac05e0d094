package grpcserver

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// pausedLooks, a second apart, are fewer than a response waits for room. They are
// counted, and not timed, so that a pause of this process is not taken for the client's.
const pausedLooks = 15

// A suspect is a connection that has been pinged because it keeps room.
type suspect struct {
	answered <-chan struct{}
	traffic  int64
	looks    int
}

// DropPaused closes, until ctx ends, the connections of processes that have stopped while they keep room for
// responses. It suspects one only while room is wanted. One that answers a ping, or moves any data, is only slow.
func (s *Server) DropPaused(ctx context.Context, wanted func() bool, dropped func()) {
	suspects := map[*conn]*suspect{}
	for wait.Sleep(ctx, time.Second) == nil {
		for c, was := range suspects {
			if was.looks++; c.hasStirred(was) {
				delete(suspects, c)
			} else if was.looks == pausedLooks {
				delete(suspects, c)
				if c.socket.Close() == nil {
					dropped()
				}
			}
		}
		if !wanted() {
			continue
		}
		s.mu.Lock()
		conns := slices.Collect(maps.Keys(s.conns))
		s.mu.Unlock()
		for _, c := range conns {
			if suspects[c] != nil {
				continue
			}
			if found := c.suspect(); found != nil {
				suspects[c] = found
			}
		}
	}
}

// suspect returns nil unless a call keeps room while it waits for its client.
func (c *conn) suspect() *suspect {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.calls {
		if call.blocked && call.room.Load() != nil {
			return &suspect{answered: c.askForEcho(), traffic: c.arrived + c.sent}
		}
	}
	return nil
}

func (c *conn) hasStirred(was *suspect) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-was.answered:
		return true
	default:
		return c.arrived+c.sent != was.traffic
	}
}
