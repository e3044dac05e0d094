package failover

import "sync/atomic"

// traffic holds the counters through which the calls on one node inform the pool without taking its lock.
type traffic struct {
	// waiting counts the unanswered requests that were made since the last probe. Each probe replaces the
	// counter, so a call that waits by design, such as Lock, causes only one probe.
	waiting atomic.Pointer[atomic.Int32]
	// answered says that a request has been answered. pushed says that a message has arrived which answers no
	// request, such as a watch event. The pool clears both when it starts to wait for a probe.
	answered, pushed atomic.Bool
}

// setFlag sets a flag. It reads the flag first, because every call of a busy proxy comes here, and writing
// each time would make the cores contend for the cache line.
func setFlag(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}

// asked notes that a's call has made a request of its node.
func (a *attempt) asked() {
	if n := a.picked.Load(); n != nil {
		waiting := n.traffic.waiting.Load()
		waiting.Add(1)
		a.countIn(waiting)
	}
}

// received notes that a message has arrived for a's call. stillWaiting says that the call has other requests
// unanswered.
func (a *attempt) received(isAnswer, stillWaiting bool) {
	switch n := a.picked.Load(); {
	case n == nil:
	case isAnswer:
		setFlag(&n.traffic.answered)
	default:
		setFlag(&n.traffic.pushed)
	}
	if !stillWaiting && a.countedIn.Load() != nil {
		a.countIn(nil)
	}
}

// countIn records that the counter waiting, which may be nil, now includes a's call, and removes the call
// from the counter that included it before.
func (a *attempt) countIn(waiting *atomic.Int32) {
	if old := a.countedIn.Swap(waiting); old != nil {
		old.Add(-1)
	}
}
