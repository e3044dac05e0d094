package admission

import (
	"context"
	"fmt"

	"github.com/cairn-kv/cairn/internal/base/memory"
)

// A Use is a purpose for which clients hold memory. Each has its own account, so that calls which wait for
// the memory of one use do not hold up calls that need an earlier one.
type Use int

// The uses, in the order in which a call takes them.
const (
	Arrivals  Use = iota // bytes that flow control lets a client send at any time, so they cannot be made to wait
	Requests             // the rest of a large request
	Responses            // responses that are being built or sent
	uses
)

// openAccounts creates an account for each Use. Arrivals and Requests have maximums that keep them from
// filling the memory, since a call gives those bytes back only after its response. Arrivals cannot wait, so
// they get a real reserve. The others get a reserve of one byte, because an account with any reserve grants
// one request when it is empty, whatever the rest of the node holds.
func (c *Controller) openAccounts() {
	all := c.config.Memory
	for use, limits := range [uses]memory.Limits{
		Arrivals:  {Reserve: min(all.Reserve()/2, all.Max()/8), Max: all.Max() / 2},
		Requests:  {Reserve: 1, Max: all.Max() / 4},
		Responses: {Reserve: 1},
	} {
		account, err := all.Child(Bytes.String(), limits)
		if err != nil { // the parent has no reserve to divide
			account = all
		}
		c.memory[use] = account
	}
}

// A share is one client's part of an account.
type share struct {
	account *memory.Account
	// turn is a semaphore that lets only one of the client's calls wait in the account's queue at a time, so
	// that clients are served in rotation however many calls they have.
	turn chan struct{}
}

// A Holding is the memory that one call holds for one Use. It is not safe for concurrent use.
type Holding struct {
	client *Client
	use    Use
	bytes  int64
}

// Holding returns an empty Holding. Its owner must call Set(0) when it is done.
func (c *Client) Holding(use Use) Holding { return Holding{client: c, use: use} }

// Bytes returns how much h holds.
func (h *Holding) Bytes() int64 { return h.bytes }

// Max returns the most that h's client may hold for its use.
func (h *Holding) Max() int64 { return h.client.shares[h.use].account.Max() }

// Set makes h hold exactly that many bytes, even beyond the limits.
func (h *Holding) Set(bytes int64) {
	if bytes != h.bytes {
		h.client.shares[h.use].account.Force(bytes - h.bytes)
		h.bytes = bytes
	}
}

// Try makes h hold at least that many bytes, and reports false if it would have to wait for them.
func (h *Holding) Try(bytes int64) bool {
	if bytes <= h.bytes {
		return true
	}
	grown := h.client.shares[h.use].account.TryGrow(bytes - h.bytes)
	if grown {
		h.bytes = bytes
	}
	return grown
}

// Await is like Try, but waits for the bytes. If ctx ends first, it returns the error from Refuse. While it
// waits h holds nothing, since calls that each held a part of what they need could wait for one another for
// ever.
func (h *Holding) Await(ctx context.Context, bytes int64) error {
	if h.Try(bytes) {
		return nil
	}
	h.Set(0)
	share, waiters := &h.client.shares[h.use], &h.client.controller.memoryWaiters
	waiters.Add(1)
	defer waiters.Add(-1)
	select {
	case share.turn <- struct{}{}:
		defer func() { <-share.turn }()
	case <-ctx.Done():
		return h.Refuse()
	}
	if err := share.account.Grow(ctx, bytes); err != nil {
		return h.Refuse()
	}
	h.bytes = bytes
	return nil
}

// Refuse counts a refusal for want of memory, and returns its error.
func (h *Holding) Refuse() error {
	h.client.controller.refused[Bytes].Add(1)
	return fmt.Errorf("too many %v: this client may have %d of this kind on this node (--%s)", Bytes, h.Max(), Bytes.Flag())
}

// ShortOfMemory reports whether any call waits for memory.
func (c *Controller) ShortOfMemory() bool { return c.memoryWaiters.Load() > 0 }
