package wire

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A Client makes unary gRPC calls to one address, for a fraction of the CPU that gRPC's
// client takes. It sends the same frames and headers, so the server's work is the same.
type Client struct {
	Address string

	mu       sync.Mutex
	link     *link // or nil
	failure  error // of the last dial, which every call gets until redialAt
	redialAt time.Time
}

// redialPause is the shortest that the generator gives gRPC's client. Without it each call
// for a dead node would wait its turn to dial, and at a high rate that line would only grow.
const redialPause = 100 * time.Millisecond

// Invoke implements grpc.ClientConnInterface. It ignores the options.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	deadline, _ := ctx.Deadline()
	return c.InvokeUntil(ctx, deadline, method, request, response)
}

// InvokeUntil is Invoke with a deadline, unless that is zero, which costs less than a context's. It dials if it must.
func (c *Client) InvokeUntil(ctx context.Context, deadline time.Time, method string, request, response any) error {
	l, err := c.connect(ctx, deadline)
	if err != nil {
		return err
	}
	u := unaries.Get().(*unary)
	u.link, u.request = l, append(u.request[:0], make([]byte, prefixBytes)...)
	swap, swaps := request.(*Swap)
	if swaps {
		u.request = swap.append(u.request)
	} else if u.request, err = (proto.MarshalOptions{}).MarshalAppend(u.request, request.(proto.Message)); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(u.request[1:], uint32(len(u.request)-prefixBytes))
	stop := func() bool { return true }
	if ctx.Done() != nil {
		stop = context.AfterFunc(ctx, func() { u.abandon(ctx.Err()) })
	}
	l.send(deadline, method, u)
	err = <-u.done
	if stop() && (deadline.IsZero() || u.timeout.Stop()) { // or one of them may yet abandon u's next call
		defer u.free()
	}
	switch {
	case err != nil:
		return err
	case u.response.Len() < prefixBytes:
		return status.Error(codes.Internal, "the call ended with no response")
	case swaps:
		return swap.parse(u.response.Bytes()[prefixBytes:])
	}
	return proto.Unmarshal(u.response.Bytes()[prefixBytes:], response.(proto.Message))
}

// NewStream implements grpc.ClientConnInterface. It always fails: streams are a Call's job.
func (c *Client) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

// Close fails the calls in flight.
func (c *Client) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link != nil {
		c.link.conn.Close()
	}
	return nil
}

func (c *Client) connect(ctx context.Context, deadline time.Time) (*link, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link != nil {
		select {
		case <-c.link.retired:
		default:
			return c.link, nil
		}
	}
	if time.Now().Before(c.redialAt) {
		return nil, c.failure
	}
	conn, err := (&net.Dialer{Timeout: dialTimeout, Deadline: deadline}).DialContext(ctx, "tcp", c.Address)
	if err != nil {
		c.failure, c.redialAt = status.Error(codes.Unavailable, err.Error()), time.Now().Add(redialPause)
		return nil, c.failure
	}
	c.link = newLink(conn, c.Address)
	return c.link, nil
}

// A unary is one call. Whoever takes it out of its link's map sends its outcome on done.
type unary struct {
	id        uint32
	request   []byte
	response  *bytes.Buffer // is small, or borrowed
	small     bytes.Buffer
	window    int // what the server has added to the stream's initial window, less what was sent
	done      chan error
	link      *link
	timeout   *time.Timer
	abandoned error // or nil. Its link's lock guards it
}

var unaries = sync.Pool{New: func() any {
	u := &unary{done: make(chan error, 1)}
	u.response, u.timeout = &u.small, time.AfterFunc(math.MaxInt64, func() { u.abandon(context.DeadlineExceeded) })
	u.timeout.Stop()
	return u
}}

func (u *unary) receive(data []byte) {
	if u.response.Len() == 0 && len(data) >= prefixBytes && binary.BigEndian.Uint32(data[1:]) > readBufferBytes {
		u.response = pageBuffers.Get().(*bytes.Buffer)
	}
	u.response.Write(data)
}

func (u *unary) free() {
	if u.response.Reset(); u.response != &u.small {
		pageBuffers.Put(u.response)
		u.response = &u.small
	}
	unaries.Put(u)
}

// A link is one connection. Callers add frames to out, and one goroutine writes all that it finds there.
type link struct {
	conn      net.Conn
	authority string
	pending   chan struct{} // out is not empty
	retired   chan struct{} // closed once it takes no more calls
	retire    func()

	mu                    sync.Mutex
	widened               sync.Cond // a window has grown, or a call has ended
	out                   *bytes.Buffer
	framer                *http2.Framer // writes to out, which cannot fail
	block                 bytes.Buffer
	encoder               *hpack.Encoder
	calls                 map[uint32]*unary
	lastID                uint32
	window, initialWindow int
	failure               error
}

func newLink(conn net.Conn, authority string) *link {
	l := &link{
		conn: conn, authority: authority, pending: make(chan struct{}, 1), retired: make(chan struct{}),
		out: new(bytes.Buffer), calls: map[uint32]*unary{}, window: initialWindowBytes, initialWindow: initialWindowBytes,
	}
	l.retire, l.widened.L = sync.OnceFunc(func() { close(l.retired) }), &l.mu
	l.framer, l.encoder = http2.NewFramer(l.out, bufio.NewReaderSize(conn, readBufferBytes)), hpack.NewEncoder(&l.block)
	l.framer.SetReuseFrames()
	l.out.WriteString(http2.ClientPreface)
	_ = l.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32})
	_ = l.framer.WriteWindowUpdate(0, WindowBytes-initialWindowBytes)
	ended := make(chan struct{})
	go l.write(ended)
	go func() {
		l.fail(l.read())
		close(ended)
	}()
	return l
}

func (l *link) send(deadline time.Time, method string, u *unary) {
	defer wait.Wake(l.pending)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := cmp.Or(u.abandoned, l.failure); err != nil {
		u.done <- err
		return
	}
	l.lastID = l.lastID + 1 | 1
	u.id, u.window = l.lastID, 0
	l.calls[u.id] = u
	l.block.Reset()
	for _, h := range requestHeaders(method, l.authority) {
		_ = l.encoder.WriteField(h)
	}
	if !deadline.IsZero() {
		left := time.Until(deadline)
		u.timeout.Reset(left)
		_ = l.encoder.WriteField(hpack.HeaderField{Name: "grpc-timeout", Value: timeoutHeader(left)})
	}
	_ = l.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: u.id, BlockFragment: l.block.Bytes(), EndHeaders: true})
	for rest := u.request; len(rest) > 0 && l.calls[u.id] == u; {
		n := min(len(rest), frameBytesMax, l.window, l.initialWindow+u.window)
		if n <= 0 {
			wait.Wake(l.pending)
			l.widened.Wait()
			continue
		}
		_ = l.framer.WriteData(u.id, n == len(rest), rest[:n])
		rest, l.window, u.window = rest[n:], l.window-n, u.window-n
	}
}

// timeoutHeader keeps to gRPC's eight digits.
func timeoutHeader(d time.Duration) string {
	if d < 100*time.Second {
		return strconv.FormatInt(max(d.Microseconds(), 1), 10) + "u"
	}
	return strconv.FormatInt(d.Milliseconds(), 10) + "m"
}

// abandon ends a call, or keeps it from beginning, with a context's error.
func (u *unary) abandon(cause error) {
	l := u.link
	l.mu.Lock()
	defer l.mu.Unlock()
	u.abandoned = status.FromContextError(cause).Err()
	if l.calls[u.id] == u {
		_ = l.framer.WriteRSTStream(u.id, http2.ErrCodeCancel)
		wait.Wake(l.pending)
		l.finish(u.id, u.abandoned)
	}
}

// finish ends a call, unless it has ended. The caller holds mu.
func (l *link) finish(id uint32, err error) {
	if u := l.calls[id]; u != nil {
		delete(l.calls, id)
		u.done <- err
		l.widened.Broadcast()
	}
}

func (l *link) fail(cause error) {
	l.retire()
	l.conn.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure = status.Error(codes.Unavailable, cause.Error())
	for id := range l.calls {
		l.finish(id, l.failure)
	}
}

func (l *link) write(ended <-chan struct{}) {
	var batch bytes.Buffer
	for {
		select {
		case <-l.pending:
		case <-ended:
			return
		}
		runtime.Gosched() // so that callers which are ready share the write, as in gRPC's client
		l.mu.Lock()
		batch, *l.out = *l.out, batch
		l.mu.Unlock()
		if _, err := batch.WriteTo(l.conn); err != nil {
			l.conn.Close()
			return
		}
	}
}

// read handles frames until the connection fails.
func (l *link) read() error {
	var code, message string
	decoder := hpack.NewDecoder(headerTableBytes, func(h hpack.HeaderField) {
		switch h.Name {
		case "grpc-status":
			code = h.Value
		case "grpc-message":
			message = h.Value
		}
	})
	for consumed := uint32(0); ; {
		frame, err := l.framer.ReadFrame()
		if err != nil {
			return err
		}
		l.mu.Lock()
		switch f := frame.(type) {
		case *http2.HeadersFrame:
			code, message = "", ""
			if _, err = decoder.Write(f.HeaderBlockFragment()); f.StreamEnded() {
				l.finish(f.StreamID, outcome(code, message))
			}
			err = cmp.Or(err, decoder.Close())
		case *http2.DataFrame:
			if u := l.calls[f.StreamID]; u != nil {
				u.receive(f.Data())
			}
			if consumed += f.Length; consumed >= WindowBytes/4 {
				_ = l.framer.WriteWindowUpdate(0, consumed)
				consumed = 0
				wait.Wake(l.pending)
			}
		default:
			err = l.control(frame)
		}
		l.mu.Unlock()
		if err != nil {
			return err
		}
	}
}

// control handles any frame but a call's headers and data. The caller holds mu.
func (l *link) control(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			l.window += int(f.Increment)
		} else if u := l.calls[f.StreamID]; u != nil {
			u.window += int(f.Increment)
		}
		l.widened.Broadcast()
	case *http2.SettingsFrame:
		if window, ok := f.Value(http2.SettingInitialWindowSize); ok {
			l.initialWindow = int(window)
			l.widened.Broadcast()
		}
		if !f.IsAck() {
			_ = l.framer.WriteSettingsAck()
			wait.Wake(l.pending)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = l.framer.WritePing(true, f.Data)
			wait.Wake(l.pending)
		}
	case *http2.RSTStreamFrame:
		l.finish(f.StreamID, status.Errorf(codes.Unavailable, "the server reset the stream: %v", f.ErrCode))
	case *http2.GoAwayFrame:
		l.retire()
		for id := range l.calls {
			if id > f.LastStreamID {
				l.finish(id, status.Error(codes.Unavailable, "the server is going away"))
			}
		}
	default:
		return fmt.Errorf("the server sent %v", frame.Header().Type)
	}
	return nil
}

func outcome(code, message string) error {
	n, err := strconv.Atoi(code)
	if err != nil {
		return status.Errorf(codes.Internal, "the call ended with the status %q", code)
	}
	if n == int(codes.OK) {
		return nil
	}
	unescaped, _ := url.PathUnescape(message) // it is only for a complaint
	return status.Error(codes.Code(n), unescaped)
}
