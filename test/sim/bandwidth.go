package sim

import (
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// turnTime is how long one transfer has a link to itself before the next gets a
// turn. It is short enough that dozens of them together stay within a heartbeat
// or two of a true fair share, and long enough that turns are not most of a run.
const turnTime = 2 * ms

// A bandwidth is one direction of a link. The transfers that use it take turns,
// and so get equal shares, as TCP connections roughly do.
type bandwidth struct {
	bytesPerSecond int64 // 0 means no limit
	freeAt         time.Duration
	carried        int64 // bytes, while it had a limit
}

// takeTurn queues the next part of a transfer that has so many bytes left, and
// stands for so many connections. It returns how many bytes that part has, and
// how long it takes until they are through.
func (b *bandwidth) takeTurn(now time.Duration, left int64, connections int) (bytes int64, wait time.Duration) {
	if b.bytesPerSecond == 0 {
		return left, 0
	}
	bytes = min(left, max(1, b.bytesPerSecond*int64(turnTime)/int64(second))*int64(connections))
	b.freeAt = max(b.freeAt, now) + time.Duration(bytes*int64(second)/b.bytesPerSecond)
	b.carried += bytes
	return bytes, b.freeAt - now
}

// A machineLink is the one link that all of a node's paths share. Unless a story or a seed asks for that, it is zero.
type machineLink struct{ out, in *bandwidth }

// shareLinks gives each node one link of that speed. Its requests to the bucket either share it, or have no limit,
// which stands for followers that upload the leader's chunks.
func (w *world) shareLinks(bytesPerSecond int64, withBucket bool) {
	for _, n := range w.nodes {
		link := &w.machines[n.index]
		if withBucket {
			*link = machineLink{&n.uplink, &n.downlink}
		} else if link.out == nil {
			*link = machineLink{new(bandwidth), new(bandwidth)}
		}
		link.out.bytesPerSecond, link.in.bytesPerSecond = bytesPerSecond, bytesPerSecond
	}
}

func (s *stream) sharesLinks() bool { return s.from.w.machines[s.from.node.index].out != nil }

// weighed returns m as far as it takes up the link. Shared links are scaled down with the writes, and a head cannot be, so it is left out.
func (s *stream) weighed(m protocol.Message) protocol.Message {
	if !s.sharesLinks() {
		return m
	}
	switch m := m.(type) {
	case *protocol.Append:
		a := *m
		a.Head = nil
		return &a
	case *protocol.Relay:
		r := *m
		r.Head = nil
		return &r
	case *protocol.Relayed:
		r := *m
		r.Head = nil
		return &r
	}
	return m
}

// takeTurn is bandwidth.takeTurn for the start of a stream's queue. On shared links a turn may take several messages.
func (s *stream) takeTurn() (bytes int64, wait time.Duration) {
	w := s.from.w
	if !s.sharesLinks() {
		return s.path().takeTurn(w.now, s.queue[0].left, 1)
	}
	for _, m := range s.queue {
		bytes += m.left
	}
	for _, link := range []*bandwidth{w.machines[s.from.node.index].out, &s.path().bandwidth, w.machines[s.to.node.index].in} {
		part, through := link.takeTurn(w.now, bytes, 1)
		bytes, wait = part, max(wait, through)
	}
	return bytes, wait
}
