// Package admission decides whose work a busy node or proxy does next, and limits what one
// client may hold. docs/operate/overload.md explains it for operators.
//
// Every call belongs to one Client. With authentication on that is the call's user, and all calls
// without credentials share one anonymous client. With authentication off it is the caller's
// address. A client can ask for three things.
//
//   - A seat at one of a few levels, for as long as a piece of work lasts (queue.go). Work
//     that finds the level full waits, and is taken fairly by client and cost (fair.go).
//   - Memory for a request or a response, for which it also waits (holding.go).
//   - A connection, a stream or a watch. Those last for as long as their client likes, so
//     waiting would not help, and beyond a limit they are refused (limits.go).
//
// Callers avoid deadlock by three rules: a call takes memory for its request before memory for
// its response, holds one seat at a time, and never waits for memory while it holds a seat.
package admission

import (
	"cmp"
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/base/memory"
)

// Config describes a Controller. A zero field means its default.
type Config struct {
	Limits Limits
	// Memory is the account for all bytes in flight. Its maximum overrules that of Limits.
	Memory *memory.Account
	// CallerOf returns where a context's call comes from: first an address, and then ever narrower parts of
	// it, such as a proxy's caller. Each part only subdivides the share of the part before it, so a caller
	// gains nothing by lying about any part but the address. CallerOf is called only for calls that have to
	// wait or are anonymous.
	CallerOf func(context.Context) []string
	// Load measures how busy the process is.
	Load func() Load
}

// A Controller admits the work of one client port. It is safe for concurrent use.
type Controller struct {
	config Config

	levels  [levels]level
	held    [Bytes]atomic.Int64
	refused [resources]atomic.Int64

	memory        [uses]*memory.Account
	memoryWaiters atomic.Int64

	anonymous      *Client
	anonymousCalls Pending
	anonymousRate  *rate.Limiter // limits the cost that the anonymous client passes to Pace
	users          sync.Map      // of *Client, by name

	mu        sync.Mutex // guards addresses, and their references
	addresses map[string]*Client
}

// A Client is one user or address, or all anonymous callers.
type Client struct {
	controller *Controller
	address    string // is empty for a user, and for the anonymous client
	references int

	held   [Bytes]atomic.Int64
	shares [uses]share
}

// New returns an idle Controller.
func New(config Config) *Controller {
	for r := range config.Limits {
		config.Limits[r] = cmp.Or(config.Limits[r], Defaults[r])
	}
	if config.Memory == nil {
		config.Memory = memory.New("bytes in flight", config.Limits[Bytes])
	}
	config.Limits[Bytes] = config.Memory.Max()
	if config.CallerOf == nil {
		config.CallerOf = func(context.Context) []string { return []string{""} }
	}
	if config.Load == nil {
		config.Load = schedulerLoad
	}
	c := &Controller{config: config, addresses: map[string]*Client{}}
	c.openLevels(int64(runtime.GOMAXPROCS(0)))
	c.openAccounts()
	c.anonymous = c.newClient(anonymousEighths)
	return c
}

// A user or an address may hold clientEighths eighths of each limit on memory, and all anonymous calls
// together anonymousEighths.
const clientEighths, anonymousEighths = 6, 1

func (c *Controller) newClient(eighths int64) *Client {
	client := &Client{controller: c}
	for use, account := range c.memory {
		client.shares[use] = share{account.Share(account.Max() / 8 * eighths), make(chan struct{}, 1)}
	}
	return client
}

// AddressOf returns the address that a client at ip is known by. One machine can
// use any address of its IPv6 network, so those count as one.
func AddressOf(ip net.IP) string {
	if ip.To4() == nil {
		ip = ip.Mask(net.CIDRMask(64, 128))
	}
	return ip.String()
}

// Open returns the Client for an address. The caller must Close it.
func (c *Controller) Open(address string) *Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	client := c.addresses[address]
	if client == nil {
		client = c.newClient(clientEighths)
		client.address = address
		c.addresses[address] = client
	}
	client.references++
	return client
}

// Close undoes Open. What the client still holds can be released afterwards.
func (c *Client) Close() {
	c.controller.mu.Lock()
	defer c.controller.mu.Unlock()
	c.references--
	if c.references == 0 {
		delete(c.controller.addresses, c.address)
	}
}

// User returns the Client for an authenticated user. It is never closed.
func (c *Controller) User(name string) *Client {
	client, known := c.users.Load(name)
	if !known {
		client, _ = c.users.LoadOrStore(name, c.newClient(clientEighths))
	}
	return client.(*Client)
}

// Anonymous returns the Client that is shared by all calls that lack credentials while authentication is on.
func (c *Controller) Anonymous() *Client { return c.anonymous }

// Anonymous reports whether c is the Controller's anonymous client.
func (c *Client) Anonymous() bool { return c == c.controller.anonymous }
