package failover

import (
	"sync"
	"sync/atomic"
)

// traffic is what the calls on one node tell the pool, without taking its lock.
type traffic struct {
	// waiting counts the unanswered requests that were made since the last probe. Each probe
	// replaces it, so a call that waits by design, as Lock does, costs one probe and no more.
	waiting atomic.Pointer[atomic.Int32]
	// answered says that a request has been answered, and pushed that a message has come which
	// answers none, such as a watch's event. The pool clears both when it starts to wait.
	answered, pushed atomic.Bool
	// strained says that the node seems to have more than it can bear. The pool clears it when it looks.
	strained atomic.Bool
	// lagged says that the last call to give up on the node did so only because it was behind.
	lagged atomic.Bool
	// renewers is the set of attempts that are streams of renewals.
	renewers sync.Map
}

// setFlag sets a flag. It mostly only reads, since every call of a busy proxy comes here.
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

// received notes that a message has come for a's call, which may have other requests unanswered.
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

// countIn makes waiting, which may be nil, the only count that includes a's call.
func (a *attempt) countIn(waiting *atomic.Int32) {
	if old := a.countedIn.Swap(waiting); old != nil {
		old.Add(-1)
	}
}
