package node

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func TestOnlyAFollowerThatStandsStillBehindItsLeaderHasStalled(t *testing.T) {
	for name, c := range map[string]struct {
		step   time.Duration
		change func(*protocol.Status)
		want   bool
	}{
		"stands still":     {viewInterval, func(*protocol.Status) {}, true},
		"was paused":       {stalledAfter, func(*protocol.Status) {}, false},
		"is catching up":   {viewInterval, func(s *protocol.Status) { s.Committed++ }, false},
		"is idle":          {viewInterval, func(s *protocol.Status) { s.Committed = 1000 }, false},
		"is in a takeover": {viewInterval, func(s *protocol.Status) { s.Head.Epoch = 2 }, false},
		"has halted":       {viewInterval, func(s *protocol.Status) { s.HeadLost = errors.New("lost") }, false},
	} {
		var clock stall
		clock.hear(&protocol.Append{Epoch: 1, Committed: 1000})
		s, got := protocol.Status{Head: head.Head{Epoch: 1}, Committed: 1}, false
		for now := c.step; now <= 2*stalledAfter; now += c.step {
			c.change(&s)
			got = clock.observe(&s, now) || got
		}
		if got != c.want {
			t.Errorf("one that %s has stalled: %v", name, got)
		}
	}
}
