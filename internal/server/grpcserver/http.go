package grpcserver

import (
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// An httpExchange is a request that is not gRPC. TLS agrees on HTTP/2 before the client
// has said which it wants, and a load balancer sends both down one connection, so such
// a request is a Call like any other, with the same flow control and charges. The
// exchange is its handler's http.ResponseWriter, and the request's body.
type httpExchange struct {
	call    *Call
	request *http.Request
	header  http.Header

	// The connection's lock guards these.
	unread   []byte
	deadline time.Time // for reading; zero if there is none
	turns    turns     // since that was set; are zero, and excuse nothing, if it was set to interrupt
}

// httpMethod is the method of every exchange.
var httpMethod = &method{streams: true, serve: func(c *Call) (any, error) { return nil, c.exchange.serve() }}

func newExchange(c *Call, f *http2.MetaHeadersFrame) (*httpExchange, error) {
	x := &httpExchange{call: c, header: http.Header{}}
	x.request = &http.Request{
		Method: f.PseudoValue("method"), Host: f.PseudoValue("authority"), RequestURI: f.PseudoValue("path"),
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}, Body: x, RemoteAddr: c.conn.socket.RemoteAddr().String(),
	}
	if !f.StreamEnded() {
		x.request.ContentLength = -1
	}
	for _, h := range f.RegularFields() {
		x.request.Header.Add(h.Name, h.Value)
	}
	var err error
	x.request.URL, err = url.ParseRequestURI(x.request.RequestURI)
	return x, err
}

// headerCost is what an exchange is charged for its headers. Unlike a gRPC call, it keeps them all.
func headerCost(f *http2.MetaHeadersFrame) (bytes int64) {
	for _, h := range f.Fields {
		bytes += cost(len(h.Name) + len(h.Value))
	}
	return bytes
}

// serve survives a panic, as net/http does: that is how a handler gives up on a response.
func (x *httpExchange) serve() (err error) {
	defer func() {
		if reason := recover(); reason != nil {
			err = status.Errorf(codes.Internal, "the handler gave up: %v", reason)
		}
	}()
	x.call.conn.server.options.HTTP.ServeHTTP(x, x.request.WithContext(x.call.ctx))
	x.WriteHeader(http.StatusOK)
	return nil
}

// receive needs the connection's lock.
func (x *httpExchange) receive(data []byte) {
	c := x.call
	if c.refusal == nil {
		c.refusal = c.charge(int64(len(data)))
	}
	if c.refusal == nil {
		x.unread = append(x.unread, data...)
	}
	wait.Wake(c.readable)
}

// Read reads the request's body.
func (x *httpExchange) Read(p []byte) (int, error) {
	c := x.call
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	for {
		switch err := c.over(); {
		case err != nil:
			return 0, err
		case len(x.unread) > 0:
			return x.take(p), nil
		case c.refusal != nil:
			return 0, c.refusal
		case c.halfClosed:
			return 0, io.EOF
		case c.readable == nil:
			c.readable = make(chan struct{}, 1)
		case x.deadline.IsZero():
			c.await(c.readable, nil)
		case time.Until(x.deadline) <= 0:
			if !x.turns.excuse(c.conn) {
				return 0, os.ErrDeadlineExceeded
			}
			x.deadline = time.Now().Add(StallTimeout)
		default:
			c.await(c.readable, time.After(time.Until(x.deadline)))
			if x.turns.rivals > 0 {
				x.turns.count(c.conn)
			}
		}
	}
}

func (x *httpExchange) take(p []byte) int {
	c, n := x.call, copy(p, x.unread)
	x.unread = x.unread[n:]
	if len(x.unread) == 0 {
		x.unread = nil // an idle stream keeps no buffer
	}
	c.inUse = int64(n)
	c.release()
	if c.giveCredit(n) {
		c.conn.flush()
	}
	return n
}

// Close does nothing: the body ends with the call.
func (x *httpExchange) Close() error { return nil }

// SetReadDeadline is for http.ResponseController. A deadline that lies ahead is put off while
// the request is only waiting for its turn on the connection.
func (x *httpExchange) SetReadDeadline(t time.Time) error {
	x.call.conn.mu.Lock()
	defer x.call.conn.mu.Unlock()
	x.deadline, x.turns = t, turns{}
	if time.Until(t) > 0 {
		x.turns = x.call.conn.turnsFromNow()
	}
	wait.Wake(x.call.readable)
	return nil
}

// Header implements http.ResponseWriter.
func (x *httpExchange) Header() http.Header { return x.header }

// WriteHeader implements http.ResponseWriter. The response has no trailers.
func (x *httpExchange) WriteHeader(code int) {
	c := x.call
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.begun || c.ended {
		return
	}
	fields, size := []string{":status", strconv.Itoa(code)}, 0
	for name, values := range x.header {
		if name == "Connection" || name == "Transfer-Encoding" || name == "Trailer" { // HTTP/2 forbids the first two
			continue
		}
		for _, value := range values {
			if size += len(name) + len(value) + overheadBytes; size <= frameBytesMax { // a redirection repeats the client's URL
				fields = append(fields, strings.ToLower(name), value)
			}
		}
	}
	c.begun = true
	c.conn.writeHeaders(c.id, 0, fields...)
}

// Write implements http.ResponseWriter.
func (x *httpExchange) Write(p []byte) (int, error) {
	x.WriteHeader(http.StatusOK)
	if x.request.Method == http.MethodHead {
		return len(p), nil
	}
	if err := x.call.write(outgoing{written: prefixBytes, piece: p, left: len(p)}); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Flush implements http.Flusher.
func (x *httpExchange) Flush() {
	x.WriteHeader(http.StatusOK)
	x.call.Flush()
}

// end writes the end of the response, or the status of a request that was not served.
// It needs the connection's lock.
func (x *httpExchange) end(err error) {
	c := x.call
	switch {
	case err == nil:
		c.conn.writeFrame(http2.FrameData, http2.FlagDataEndStream, c.id, nil)
	case c.begun:
		c.conn.writeUint32s(http2.FrameRSTStream, c.id, uint32(http2.ErrCodeInternal))
		return
	case status.Code(err) == codes.ResourceExhausted:
		c.conn.writeHeaders(c.id, http2.FlagHeadersEndStream, ":status", "429")
	default:
		c.conn.writeHeaders(c.id, http2.FlagHeadersEndStream, ":status", "400")
	}
	c.stopClient()
}
