package sim

import "time"

// turnTime is how long one transfer has a link to itself before the next gets a
// turn. It is short enough that dozens of them together stay within a heartbeat
// or two of a true fair share, and long enough that turns are not most of a run.
const turnTime = 2 * ms

// A bandwidth is one direction of a link. The transfers that use it take turns,
// and so get equal shares, as TCP connections roughly do.
type bandwidth struct {
	bytesPerSecond int64 // 0 means no limit
	freeAt         time.Duration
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
	return bytes, b.freeAt - now
}
