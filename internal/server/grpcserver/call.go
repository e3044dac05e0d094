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

	"github.com/cairn-kv/cairn/internal/base/admission"
)

// prefixBytes is the length of the prefix before each gRPC message: a compression flag, and the message's length.
const prefixBytes = 5

// A nativeCall is a Call on a nativeServer. A Client also uses one as the sending half of each of its streams.
type nativeCall struct {
	conn     *conn
	id       uint32
	method   *method
	ctx      context.Context
	cancel   context.CancelFunc
	client   *admission.Client
	exchange *httpExchange // nil unless the request is plain HTTP
	response admission.Holding

	// removeAnonymous takes an anonymous call off the list of those that may be evicted.
	removeAnonymous func()
	evicted         atomic.Bool

	// conn.mu guards all the remaining fields.
	ended bool // no more frames may be written for it

	// These fields are for receiving.
	prefix     [prefixBytes]byte
	prefixed   int               // bytes of prefix that have arrived
	partial    *buffer           // the message that is arriving
	missing    int               // bytes that partial still lacks
	inbox      []*buffer         // whole messages that the handler has not taken yet
	halfClosed bool              // the client has ended its request
	refusal    error             // returned once the inbox is empty; data that arrives after it is set is dropped
	credit     int               // bytes that the client may still send
	unreturned int               // bytes consumed, for which the client has not been given new credit yet
	held       int64             // the memory that the call's metadata and messages take
	large      admission.Holding // the charge for a message that exceeds the window
	arrivals   admission.Holding // the charge for the rest of held, beyond CallBytesFree
	inUse      int64             // the part of held that is the message which the handler took last
	readable   chan struct{}     // like writable, made only when first needed, since few calls ever wait

	// These fields are for sending.
	unsent      outgoing      // the rest of the message that is being written
	sentHeaders bool          // the response's headers have been written
	midMessage  bool          // only part of a message has been written
	partsLeft   int           // bytes that WritePart has yet to be given; only the sender uses it, without the lock
	window      int           // bytes that the client lets the call send
	queued      *list.Element // the call's place in conn.writers, or nil
	writable    chan struct{}
	// These fields are for EndIfUnread.
	unreadTimeout time.Duration
	shouldEnd     func() bool
	sent          int           // bytes written since waited was last reset
	waited        time.Duration // time spent waiting for the client to read
}

// Context ends when the client gives up, or the handler has returned and its
// response has been written.
func (c *nativeCall) Context() context.Context { return c.ctx }

func (c *nativeCall) Client() *admission.Client    { return c.client }
func (c *nativeCall) Response() *admission.Holding { return &c.response }

var errNoMetadata = errors.New("grpcserver: responses carry no metadata")

// SetHeader always fails, because responses carry no metadata.
func (c *nativeCall) SetHeader(metadata.MD) error { return errNoMetadata }

// SendHeader always fails, because responses carry no metadata.
func (c *nativeCall) SendHeader(metadata.MD) error { return errNoMetadata }

// SetTrailer panics, because responses carry no metadata and it cannot return an error.
func (c *nativeCall) SetTrailer(metadata.MD) { panic(errNoMetadata) }

// run calls the handler, releases all that the call was charged, and writes the response and its status.
func (c *nativeCall) run() {
	defer c.conn.handlers.Done()
	response, err := c.method.serve(c)
	if err == nil && response != nil {
		err = c.writeMessage(response)
	}
	if err != nil && c.evicted.Load() {
		err = errEvicted
	}
	c.response.Set(0)
	if c.client.Anonymous() {
		c.removeAnonymous()
	} else {
		c.client.Release(admission.Streams, 1)
	}

	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.arrivals.Set(0)
	c.large.Set(0)
	switch {
	case c.ended:
		return
	case c.midMessage:
		c.conn.reset(c.id, http2.ErrCodeCancel)
	default:
		c.writeStatus(err)
		c.end()
	}
	c.conn.flush()
}

// end removes the call from its connection and cancels its context. conn.mu must be held.
func (c *nativeCall) end() {
	c.ended = true
	c.cancel()
	delete(c.conn.calls, c.id)
	c.conn.closeIfDone()
}

// await releases conn.mu until wake is signaled, the call's context ends, or timeout fires. timeout may be nil.
func (c *nativeCall) await(wake <-chan struct{}, timeout <-chan time.Time) {
	c.conn.mu.Unlock()
	defer c.conn.mu.Lock()
	select {
	case <-wake:
	case <-c.ctx.Done():
	case <-timeout:
	}
}

// contextError returns the gRPC error for a call whose context has ended, or else nil.
func (c *nativeCall) contextError() error {
	if err := c.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	return nil
}
