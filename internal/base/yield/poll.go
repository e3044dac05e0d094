package yield

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// pollInterval is how long bulk work may keep Go from looking at the network.
const pollInterval = time.Millisecond

var (
	polling  sync.RWMutex // is held by the one goroutine that waits for the poller
	nextPoll atomic.Int64 // since began

	pipe = sync.OnceValues(func() (r, w *os.File) {
		r, w, _ = os.Pipe() // if it fails, so does SyscallConn
		return r, w
	})
)

// yieldProcessor holds all bulk work, now and then, until Go has polled the network.
func yieldProcessor() {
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
