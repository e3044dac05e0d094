// Package yield keeps bulk work, such as a snapshot or a replay, from delaying requests.
//
// Go polls the network only when a processor is idle, or otherwise every 10 ms. While bulk work keeps every
// processor busy, a request could wait that long to be noticed. So bulk work calls Yield, at points where it
// holds nothing that a request needs, and now and then all of it pauses until Go has polled. See
// journal/47-giving-way.md.
package yield

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// pollInterval is how long bulk work may keep Go from polling the network.
const pollInterval = time.Millisecond

var (
	began = time.Now()

	polling  sync.RWMutex // is held by the one goroutine that waits for the poller
	nextPoll atomic.Int64 // when the next pause is due, in nanoseconds since began

	pipe = sync.OnceValues(func() (r, w *os.File) {
		r, w, _ = os.Pipe() // after a failure SyscallConn fails too, and Yield does not pause
		return r, w
	})
)

func now() int64 { return int64(time.Since(began)) }

// Yield pauses all bulk work until Go has polled the network, at most once in each pollInterval. Call it
// after each fraction of a millisecond of work.
//
// Other work that never yields can make a pause long, but cannot starve the bulk work: after a long pause,
// Yield does nothing for as long again.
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

// awaitPoll returns once Go has polled the network. It waits for a pipe to become readable, and writes a byte
// to the pipe only after that wait has been prepared, so that only the poller can wake it.
func awaitPoll() {
	r, w := pipe()
	raw, err := r.SyscallConn()
	if err != nil {
		return
	}
	var b [1]byte
	written := false
	waitErr := raw.Read(func(uintptr) (done bool) {
		if written {
			return true
		}
		written = true
		_, err = w.Write(b[:])
		return err != nil
	})
	if waitErr == nil && err == nil {
		_, _ = r.Read(b[:])
	}
}
