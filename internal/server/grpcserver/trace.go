package grpcserver

import (
	"context"
	"sync/atomic"
	"time"
)

// A Wait is something that a call can spend its time on.
type Wait int

// The waits. A handler counts all but Sending.
const (
	Queue Wait = iota
	Quorum
	Bucket
	Sending
	waits
)

// A Trace is what a call was about, and what it has cost.
type Trace struct {
	// Subject is the handler's to set, for a call that Options.Ended is to hear of.
	Subject                  any
	ReceivedBytes, SentBytes int // the connection's lock guards them. What is sent counts as it was before packing.
	waited                   [waits]atomic.Int64
}

// Count adds to the time that the call has waited for something.
func (t *Trace) Count(w Wait, d time.Duration) { t.waited[w].Add(int64(d)) }

// Waited returns that time.
func (t *Trace) Waited(w Wait) time.Duration { return time.Duration(t.waited[w].Load()) }

// CountSince counts a wait that has just ended for ctx's call, if it has one.
func CountSince(ctx context.Context, w Wait, began time.Time) {
	if c, is := ctx.Value(callKey{}).(*Call); is {
		c.Count(w, time.Since(began))
	}
}
