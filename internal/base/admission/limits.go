package admission

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// A Resource is something of which a node or proxy allows only a limited amount.
type Resource int

// The resources. Bytes are held through a Holding, and the others by Take.
const (
	Connections Resource = iota
	Streams              // gRPC calls in progress, of any kind
	Watches
	Bytes // of requests being served, and of responses being sent
	resources
)

// Limits holds the limit on each Resource. A zero means the default.
type Limits [resources]int64

// Defaults are the default limits. They are high enough for one address to carry a whole fleet, as a proxy's
// does.
var Defaults = Limits{Connections: 100_000, Streams: 1_000_000, Watches: 2_000_000, Bytes: 2 << 30}

const (
	// allowanceMin is what any client may hold while the node has room. It matters only under very low limits.
	allowanceMin = 8
	// anonymousCallsMax bounds the anonymous calls in progress. It lets a whole fleet sign in at once, and
	// keeps the memory of those calls within a gigabyte.
	anonymousCallsMax = 32 << 10
)

var resourceNames = [resources]struct{ noun, flag string }{
	Connections: {"connections", "max-connections"},
	Streams:     {"streams and calls", "max-streams"},
	Watches:     {"watches", "max-watches"},
	Bytes:       {"bytes in flight", "max-inflight-bytes"},
}

// Flag returns the name of the flag that sets r's limit.
func (r Resource) Flag() string { return resourceNames[r].flag }

func (r Resource) String() string { return resourceNames[r].noun }

// ErrShare is wrapped by Take's error if the client has reached its own share of a limit, which is three
// quarters, whatever other clients hold. Its text is a part of that error's sentence.
var ErrShare = errors.New("three quarters")

// A Usage is the state of one limit.
type Usage struct{ Held, Limit, Refusals int64 }

// Usage returns the state of each limit, by Resource.
func (c *Controller) Usage() []Usage {
	all := make([]Usage, resources)
	for r := range all {
		all[r] = Usage{Limit: c.config.Limits[r], Refusals: c.refused[r].Load()}
	}
	for r := range c.held {
		all[r].Held = c.held[r].Load()
	}
	all[Streams].Held += c.anonymous.held[Streams].Load()
	all[Bytes].Held = c.config.Memory.Used()
	return all
}

// Take adds n to what c holds of r, unless a limit has already been reached. The last request to be admitted
// may overshoot the limit, so no request is too large ever to be admitted.
//
// One client may hold three quarters of a limit. Once only a quarter is free, what one client may hold falls
// with the square of what is free. So it takes over a hundred greedy clients to shut out one that needs
// little.
func (c *Client) Take(r Resource, n int64) (err error) {
	limit := c.controller.config.Limits[r]
	quarter := limit / 4
	// The counts go up first, and back down after a refusal, so that no lock is needed.
	own := c.held[r].Add(n) - n
	free := limit - (c.controller.held[r].Add(n) - n)
	switch {
	case own >= limit-quarter:
		err = fmt.Errorf("too many %v: one user or address may have %d on this node, %w of --%s", r, limit-quarter, ErrShare, r.Flag())
	case free <= 0:
		err = fmt.Errorf("too many %v: this node allows %d (--%s)", r, limit, r.Flag())
	case free <= quarter && own >= max(free*free/quarter, allowanceMin): // with a tenth of the quarter free, a client may hold a tenth of that
		err = fmt.Errorf("too many %v: this node allows %d (--%s), and keeps what is left for clients that hold less", r, limit, r.Flag())
	default:
		return nil
	}
	c.Release(r, n)
	c.controller.refused[r].Add(1)
	return err
}

// Force is like Take, but ignores the limits. It is for things that it is too late to refuse.
func (c *Client) Force(r Resource, n int64) {
	c.held[r].Add(n)
	c.controller.held[r].Add(n)
}

// Release gives back what was taken.
func (c *Client) Release(r Resource, n int64) { c.Force(r, -n) }

// AddAnonymousCall is used instead of Take for an anonymous call. Such a call is never refused, since it may
// be a sign-in. When there are too many, an older one is closed instead: the oldest in the largest group of
// calls with the same address and method. If call is nil it is counted, but can't be closed. The caller must
// call remove once, when the call has ended.
func (c *Controller) AddAnonymousCall(ctx context.Context, method string, call io.Closer) (remove func()) {
	c.anonymous.held[Streams].Add(1)
	leave := func() {}
	if call != nil {
		group := c.config.CallerOf(ctx)[0] + method
		if int64(c.anonymousCalls.Len()) >= min(c.config.Limits[Streams]/4, anonymousCallsMax) {
			if evicted := c.anonymousCalls.Evict(group); evicted {
				c.refused[Streams].Add(1)
			}
		}
		leave = c.anonymousCalls.Add(group, call)
	}
	return func() {
		leave()
		c.anonymous.held[Streams].Add(-1)
	}
}
