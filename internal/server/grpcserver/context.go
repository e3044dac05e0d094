package grpcserver

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/base/incoming"
)

type callKey struct{}

// CallOf returns the call that a handler's context belongs to.
func CallOf(ctx context.Context) *Call { return ctx.Value(callKey{}).(*Call) }

// Context ends when the client gives up, or the handler has returned and its
// response has been written. A call has none until it has a goroutine.
func (c *Call) Context() context.Context { return c.ctx }

// ErrWouldWait is the error of a hurried context.
var ErrWouldWait = errors.New("this would have to wait")

// Hurried returns the context for work that borrows a goroutine, and so must not wait.
// It has the call's values and deadline, and has ended already.
func (c *Call) Hurried() context.Context { return hurried{lasting{c}} }

// InHurry reports whether ctx is a hurried context, or comes from one.
func InHurry(ctx context.Context) bool { return errors.Is(ctx.Err(), ErrWouldWait) }

// withoutCancel is context.WithoutCancel under a layer, without which each look for a value allocates.
func withoutCancel(ctx context.Context) context.Context {
	return context.WithValue(context.WithoutCancel(ctx), callKey{}, nil)
}

// lasting is a context with a call's values, which never ends.
type lasting struct{ call *Call }

func (lasting) Deadline() (time.Time, bool)       { return time.Time{}, false }
func (lasting) Done() <-chan struct{}             { return nil }
func (lasting) Err() error                        { return nil }
func (l lasting) IncomingFields() incoming.Fields { return l.call.fields }

func (l lasting) Value(key any) any {
	c := l.call
	switch {
	case key == callKey{}:
		return c
	case key != incoming.Key || len(c.fields) == 0:
		return c.conn.ctx.Value(key)
	}
	if c.metadata.Load() == nil {
		c.metadata.Store(new(metadata.Pairs(c.fields...)))
	}
	return *c.metadata.Load()
}

type hurried struct{ lasting }

var alreadyDone = func() chan struct{} {
	done := make(chan struct{})
	close(done)
	return done
}()

func (h hurried) Deadline() (time.Time, bool) { return h.call.deadline, !h.call.deadline.IsZero() }
func (hurried) Done() <-chan struct{}         { return alreadyDone }
func (hurried) Err() error                    { return ErrWouldWait }

// makeContext needs the connection's lock.
func (c *Call) makeContext() {
	if c.deadline.IsZero() {
		c.ctx, c.cancel = context.WithCancel(lasting{c})
	} else {
		c.ctx, c.cancel = context.WithDeadline(lasting{c}, c.deadline)
	}
	if c.ended {
		c.cancel()
	}
}
