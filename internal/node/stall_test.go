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
			got = clock.observe(&s, false, now) || got
		}
		if got != c.want {
			t.Errorf("one that %s has stalled: %v", name, got)
		}
	}
}

func TestAFollowerThatMovesHasStalledOnceItHasBeenFarBehindThroughout(t *testing.T) {
	var clock stall
	clock.hear(&protocol.Relayed{Append: protocol.Append{Epoch: 1, Committed: 1}})
	s, now := protocol.Status{Head: head.Head{Epoch: 1}}, time.Duration(0)
	stalls := func(farBehind bool, d time.Duration) (stalled bool) {
		for end := now + d; now < end; {
			now, s.Committed = now+viewInterval, s.Committed+1
			stalled = clock.observe(&s, farBehind, now)
		}
		return stalled
	}
	for range 3 {
		if stalls(true, stalledAfter-viewInterval) || stalls(false, viewInterval) {
			t.Fatal("it has, though it came near in time")
		}
	}
	if !stalls(true, stalledAfter) || stalls(false, viewInterval) {
		t.Error("it has not, or still has once it is near")
	}
}
