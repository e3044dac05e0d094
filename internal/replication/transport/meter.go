package transport

import "time"

const (
	// sendingInterval fits several times in the shortest wait for a peer's message.
	sendingInterval = 50 * time.Millisecond
	// busyBytes in one interval make a stream busy. Heartbeats and acknowledgements come to far
	// less.
	busyBytes = 8 << 10
)

// A streamMeter tells when an inbound stream is busy.
type streamMeter struct {
	since      time.Time // the start of the present interval
	received   int64     // the bytes that had arrived before this interval
	batchEnded bool      // whether a batch has ended in this interval
}

// check is called whenever bytes have arrived, with their total so far. At the end of an interval
// it reports whether the interval brought many bytes, or only a part of a batch. At other times it
// reports false.
func (m *streamMeter) check(now time.Time, received int64) (busy bool) {
	if now.Sub(m.since) < sendingInterval {
		return false
	}
	bytes := received - m.received
	busy = bytes >= busyBytes || bytes > 0 && !m.batchEnded
	*m = streamMeter{since: now, received: received}
	return busy
}
