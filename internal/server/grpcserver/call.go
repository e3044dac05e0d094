package grpcserver

import (
	"container/list"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/quota"
)

// prefixBytes go before each message: whether it is compressed, and its length.
const prefixBytes = 5

// A Call is one gRPC call, and its grpc.ServerStream. As with any, one goroutine at
// a time may send, and one may receive.
type Call struct {
	conn      *conn
	id        uint32
	userAgent string
	method    *method
	fields    incoming.Fields
	metadata  atomic.Pointer[metadata.MD] // is made of those when first asked for
	deadline  time.Time                   // is zero if there is none
	ctx       context.Context             // is nil until the call has a goroutine, as is cancel
	cancel    context.CancelFunc
	account   *quota.Account
	exchange  *httpExchange // nil for gRPC
	tally     *tally
	began     time.Duration // the server's age then
	Trace
	// Announce, if not nil, returns a message to send before one of that size, or nil. It is set before any is sent.
	Announce func(size int) []byte
	deep     bool // its request may have grown the stack of the goroutine that decoded it

	// IsWrite is a Screen's to set. The call then counts among its connection's unsent writes while its response waits for room.
	IsWrite bool

	room     atomic.Pointer[quota.Room] // see Keep
	endTurn  atomic.Pointer[func()]     // see KeepTurn
	finished atomic.Bool                // its handler has returned, and its response is written

	// These are for a prompt method: see prompt.go.
	request       *buffer // while it is being begun
	screened      bool    // its request, or a frame's worth of it, has passed the Screen
	screenedOut   bool    // it has not
	pending       Pending
	refusedWith   error // see Refuse
	overdueAt     time.Time
	claimed       atomic.Bool // by Resume or by interrupt, whichever came first
	response      any         // that Resume has got, and could not write
	responseBytes int         // see encodeResponses

	// The connection's lock guards the rest.
	ended     bool // no more frames may be written for it
	suspended bool

	// These are for receiving.
	prefix     [prefixBytes]byte
	prefixed   int // bytes of prefix that have come
	partial    *buffer
	missing    int // bytes of partial
	inbox      []*buffer
	inboxSpace [1]*buffer
	halfClosed bool
	compressed bool  // its headers name an encoding that is not served
	gzip       bool  // they name that
	plain      bool  // they name the server's PlainEncoding
	prepaid    bool  // see Options.Prepaid
	idle       bool  // RecvMsg waits, and for no message in particular
	bodyLeft   int64 // of its content-length; negative if it has none
	listener   Listener
	refusal    error         // follows the inbox; whatever else arrives is dropped
	credit     int           // what the client may still send
	owed       int           // credit that has not been given back yet
	unvetted   int           // bytes that have been announced, and that Options.Vet has yet to hear of
	held       int64         // the cost of its metadata and messages
	charged    int64         // how much of that the account was charged for
	inUse      int64         // how much of it is for the message that was last received
	readable   chan struct{} // is made when first needed, as is writable: few calls wait

	// These are for sending.
	begun    bool    // the response's headers are written
	torn     bool    // part of a message is
	toCome   int     // bytes of the message that WritePart has yet to be given; belongs to whoever sends
	scratch  *buffer // belongs to whoever sends, too
	window   int
	place    *list.Element // in the connection's line
	writable chan struct{}
	// These are for Stalled.
	blocked, wasBlocked bool // a write waits for room, and one did at the last look
	sent                int  // bytes since then
}

// Method returns the path of a gRPC call's method.
func (c *Call) Method() string { return c.method.path }

// Account returns what Options.Account did.
func (c *Call) Account() *quota.Account { return c.account }

// Keep takes over the room of the call's next response, which may be nil, and releases that
// of the last. It releases this one when the call has finished. Any goroutine may call it.
func (c *Call) Keep(room *quota.Room) {
	c.room.Swap(room).Release()
	if c.finished.Load() {
		c.room.Swap(nil).Release()
	}
}

// KeepTurn takes over a turn at the processors, which may be nil, and ends the last. It ends this one once the
// call's next response is encoded. Whoever calls it must wait for nothing until then.
func (c *Call) KeepTurn(end *func()) {
	if end == nil && c.endTurn.Load() == nil {
		return
	}
	if last := c.endTurn.Swap(end); last != nil {
		(*last)()
	}
}

// TryKeep makes the room that the call keeps at least so large, if it can now.
func (c *Call) TryKeep(bytes int64) bool {
	room := c.room.Swap(nil)
	if room == nil {
		room = new(c.account.Room())
	}
	if bytes > room.Bytes() && !room.TryGrow(bytes) {
		room.Release()
		return false
	}
	c.Keep(room)
	return true
}

// Fit resizes the room that the call keeps, and reports whether there is one.
func (c *Call) Fit(bytes int64) bool {
	room := c.room.Swap(nil)
	if room != nil {
		room.Resize(bytes)
		c.Keep(room)
	}
	return room != nil
}

var errNoMetadata = errors.New("rpc: responses carry no metadata")

// SetHeader fails.
func (c *Call) SetHeader(metadata.MD) error { return errNoMetadata }

// SendHeader fails.
func (c *Call) SendHeader(metadata.MD) error { return errNoMetadata }

// SetTrailer panics, having no other way to fail.
func (c *Call) SetTrailer(metadata.MD) { panic(errNoMetadata) }

func (c *Call) run() {
	defer c.conn.handlers.Done()
	c.conn.server.started.Add(1)
	response, err := c.respond()
	answered := c.conn.server.age()
	if a, is := response.(Appender); is {
		response = Encoded(a.AppendTo(nil))
	}
	if encoded, is := response.(Encoded); is && err == nil {
		err = c.Write(encoded)
	} else if response != nil && err == nil {
		err = c.queue(response)
	}

	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	now := c.conn.server.age()
	if c.Count(Sending, now-answered); c.finish(err, now) {
		c.conn.flush()
	}
}

func (c *Call) respond() (response any, err error) {
	switch {
	case c.response != nil:
		return c.response, nil
	case c.pending != nil:
		return c.pending.Finish(c.ctx)
	}
	return c.method.serve(c)
}

// finish gives back all that a call holds, and ends it. It needs the connection's lock, and reports whether it wrote a frame.
func (c *Call) finish(err error, now time.Duration) (wrote bool) {
	if c.countEnd(err, now); c.Subject != nil {
		c.conn.server.options.Ended(c, now-c.began, err)
	}
	c.finished.Store(true)
	c.KeepTurn(nil)
	c.room.Swap(nil).Release()
	c.account.Release(quota.Bytes, c.charged)
	c.releaseStream()
	switch {
	case c.ended:
		return false
	case c.torn:
		c.conn.reset(c.id, http2.ErrCodeCancel)
	default:
		c.writeStatus(err)
		c.end()
	}
	return true
}

// end takes a call off its connection, whose lock it needs.
func (c *Call) end() {
	if c.ended = true; c.cancel != nil {
		c.cancel()
	}
	c.interrupt()
	delete(c.conn.calls, c.id)
	c.conn.closeIfDone()
}

// await lets go of the connection's lock until it is roused or the call's context
// ends. It reports whether timeout, which may be nil, came first.
func (c *Call) await(wake <-chan struct{}, timeout <-chan time.Time) (late bool) {
	c.conn.mu.Unlock()
	defer c.conn.mu.Lock()
	select {
	case <-wake:
	case <-c.ctx.Done():
	case <-timeout:
		return true
	}
	return false
}

// over returns an error once the call's context has ended.
func (c *Call) over() error {
	if err := c.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	return nil
}
