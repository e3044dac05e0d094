package transport

import "time"

const (
	// sendingInterval fits several times in the shortest wait for a peer's message.
	sendingInterval = 50 * time.Millisecond
	// busyBytes in one interval are far more than heartbeats and acknowledgements come to.
	busyBytes = 8 << 10
)

// A streamMeter tells when an inbound stream is busy.
type streamMeter struct {
	since      time.Time // the start of the present interval
	received   int64     // bytes, before it
	batchEnded bool      // in it
}

// check is called whenever bytes have arrived. If it ends an interval, it reports
// whether that brought many bytes, or only a part of a batch.
func (m *streamMeter) check(now time.Time, received int64) (busy bool) {
	if now.Sub(m.since) < sendingInterval {
		return false
	}
	bytes := received - m.received
	busy = bytes >= busyBytes || bytes > 0 && !m.batchEnded
	*m = streamMeter{since: now, received: received}
	return busy
}
