// Package background keeps bulk work out of the way of requests.
//
// Go looks at the network only when a processor is idle, or else every 10 ms. So
// bulk work pauses now and then until it has, at points where the work holds nothing
// that a request needs. See journal/47-giving-way.md.
package background

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// pollInterval is how long bulk work may keep Go from looking at the network.
const pollInterval = time.Millisecond

var (
	began = time.Now()

	polling  sync.RWMutex // is held by the one goroutine that waits for the poller
	nextPoll atomic.Int64 // since began

	pipe = sync.OnceValues(func() (r, w *os.File) {
		r, w, _ = os.Pipe() // if it fails, so does SyscallConn
		return r, w
	})
)

func now() int64 { return int64(time.Since(began)) }

// Yield holds all bulk work, now and then, until Go has polled the network. Call it
// after each fraction of a millisecond of work. Work that never yields cannot starve
// it: where it has had to wait long, it does nothing for as long again.
func Yield() {
	before := now()
	if before < nextPoll.Load() || !polling.TryLock() {
		polling.RLock()
		defer polling.RUnlock()
		return
	}
	defer polling.Unlock()
	awaitPoll()
	after := now()
	nextPoll.Store(after + max(int64(pollInterval), after-before))
}

// awaitPoll sends itself a byte by way of the poller.
func awaitPoll() {
	r, w := pipe()
	raw, err := r.SyscallConn()
	if err != nil {
		return
	}
	var b [1]byte
	written := false
	if raw.Read(func(uintptr) (done bool) {
		if done = written; !done {
			_, err = w.Write(b[:])
			written = true
		}
		return done || err != nil
	}) == nil && err == nil {
		_, _ = r.Read(b[:])
	}
}
