package protocol

import (
	"slices"
	"time"
)

// While clients wait for a request to the bucket, several copies of it are sent, and only the fastest counts.
// A bucket that refuses reads may be throttling them. It then gets single copies, with growing pauses between.

// hedge sends copies of a request, and calls done with the first that succeeds, or else the last.
func hedge[T any](copies int, request func(func(T, error)), done func(T, error)) {
	waiting := copies
	for range copies {
		request(func(answer T, err error) {
			if waiting--; waiting == 0 || waiting > 0 && err == nil {
				waiting = 0
				done(answer, err)
			}
		})
	}
}

// read makes a read of the bucket, which is hedged if clients wait for it and the last one succeeded.
func read[T any](m *Machine, awaited bool, request func(func(T, error)), done func(T, error)) {
	hedge(m.copies(awaited), request, func(answer T, err error) {
		m.readFailures++
		if err == nil {
			m.readFailures = 0
		}
		done(answer, err)
	})
}

// A repeat is a read that has failed, and waits to be made again.
type repeat struct {
	at   MonoTime
	send func()
}

// insist makes the reads one after another, and repeats each that fails for up to a BucketTimeout.
//
// It is for the rest of an attempt whose first reads have succeeded. If that began again instead, on a bucket
// that throttles, those would take each read that is allowed, for ever. To every rule a repeated read is a slow one.
func (m *Machine) insist(reads []request, done func(error)) {
	if len(reads) == 0 {
		done(nil)
		return
	}
	end := m.now + m.BucketTimeout
	var answered func(error)
	answered = func(err error) {
		if err == nil {
			m.insist(reads[1:], done)
			return
		}
		m.repeats = append(m.repeats, repeat{m.now + m.Heartbeat, func() {
			if m.now < end {
				reads[0](answered)
			} else {
				done(err)
			}
		}})
	}
	reads[0](answered)
}

func (m *Machine) repeatReads() {
	for len(m.repeats) > 0 && m.now >= m.repeats[0].at {
		due := m.repeats[0]
		m.repeats = slices.Delete(m.repeats, 0, 1)
		due.send()
	}
}

func (m *Machine) copies(awaited bool) int {
	if awaited && m.readFailures == 0 {
		return m.Hedge
	}
	return 1
}

// headAwaited reports whether clients are waiting, or soon will be, for what a read of the head would show.
func (m *Machine) headAwaited() bool {
	if l := m.leader; l != nil {
		return l.announcing() || l.heldUp()
	}
	bidding := m.vacancy != nil && m.put != nil
	return bidding && (m.put.outbidAt != 0 || m.bidIsSlow()) || m.chasesHead()
}

// bidIsSlow reports whether a read may well show what became of the bid before its own answer does.
func (m *Machine) bidIsSlow() bool {
	return m.now >= m.put.firstSent+m.commonSilence && m.now < m.put.firstSent+m.BucketTimeout && m.put.inFlight > 1
}

// heldUp reports whether writes can be confirmed only by the bucket, and wait for a read that ends a lapse or a doubt, or settles a put.
func (l *leader) heldUp() bool {
	return !l.quorumActive() && (!l.leased() || l.headReads.answered < l.leaderDoubted() || l.putOverdue())
}

// readPause returns the least time between one read and the next of its kind.
func (m *Machine) readPause() time.Duration {
	return min(time.Duration(m.readFailures)*m.Heartbeat/2, m.commonSilence)
}
