package node

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// stalledAfter is long enough for a large entry to arrive and be applied.
const stalledAfter = 5 * time.Second

// A stall measures for how long a follower has been far behind, or has shown nothing new though its leader has committed more.
// It goes by those effects alone, since the causes are many: a slow link, a full disk, a restore that cannot end, a leader's damaged backlog.
type stall struct {
	epoch     entry.Epoch
	committed entry.Index // as that epoch's leader last said
	shown     entry.Index
	at        protocol.MonoTime
	lasted    time.Duration
}

func (t *stall) hear(message any) {
	if r, ok := message.(*protocol.Relayed); ok {
		message = &r.Append
	}
	if a, ok := message.(*protocol.Append); ok && a.Epoch >= t.epoch {
		t.epoch, t.committed = a.Epoch, a.Committed
	}
}

// observe reports whether the stall has lasted for stalledAfter.
func (t *stall) observe(s *protocol.Status, farBehind bool, now protocol.MonoTime) bool {
	t.lasted += min(now-t.at, 2*viewInterval) // a pause of this process does not count
	standsStill := s.Committed == t.shown && s.Committed < t.committed
	if !standsStill && !farBehind || s.NewestEpoch() != t.epoch || s.HeadLost != nil {
		t.lasted = 0
	}
	t.shown, t.at = s.Committed, now
	return t.lasted >= stalledAfter
}

// stalledFor says what a stalled node waits for.
func (m *member) stalledFor() string {
	if room := m.room.Load(); room != nil && room.Full {
		return "room for the backlog on its disk, or the bucket: the cluster is going on without this node"
	}
	return "writes that it has been unable to get or to store in time: the cluster is going on without this node"
}
