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

// An httpExchange is an HTTP/2 request that is not gRPC, such as one to the JSON gateway. Both kinds must be
// served on one connection: TLS settles on HTTP/2 before the client has said which it wants, and a load balancer
// mixes them. So such a request is a nativeCall like any other, with the same flow control and charges. The
// httpExchange is both the handler's http.ResponseWriter and the request's body.
type httpExchange struct {
	call    *nativeCall
	request *http.Request
	header  http.Header

	// conn.mu guards these fields.
	unread   []byte
	deadline time.Time // for reading; zero if there is none
}

// httpMethod is the method of every call that has an httpExchange.
var httpMethod = &method{streams: true, serve: func(c Call) (any, error) { return nil, c.(*nativeCall).exchange.serve() }}

func newExchange(c *nativeCall, f *http2.MetaHeadersFrame) (*httpExchange, error) {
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

// headerCost returns the memory that all of a request's headers take. An httpExchange, unlike a gRPC call, keeps
// them all.
func headerCost(f *http2.MetaHeadersFrame) (bytes int64) {
	for _, h := range f.Fields {
		bytes += cost(len(h.Name) + len(h.Value))
	}
	return bytes
}

// serve runs the HTTP handler. Like net/http it recovers from a panic, which is how a handler abandons a response.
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

// receive buffers part of the request's body. conn.mu must be held.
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
		switch err := c.contextError(); {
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
			return 0, os.ErrDeadlineExceeded
		default:
			c.await(c.readable, time.After(time.Until(x.deadline)))
		}
	}
}

// take moves buffered bytes to p, releases their charge, and returns their credit to the client.
func (x *httpExchange) take(p []byte) int {
	c, n := x.call, copy(p, x.unread)
	x.unread = x.unread[n:]
	if len(x.unread) == 0 {
		x.unread = nil // an idle stream keeps no buffer
	}
	c.inUse = int64(n)
	c.release()
	wrote := c.giveCredit(n)
	if wrote {
		c.conn.flush()
	}
	return n
}

// Close does nothing: the body ends with the call.
func (x *httpExchange) Close() error { return nil }

// SetReadDeadline is for http.ResponseController.
func (x *httpExchange) SetReadDeadline(t time.Time) error {
	x.call.conn.mu.Lock()
	defer x.call.conn.mu.Unlock()
	x.deadline = t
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
	if c.sentHeaders || c.ended {
		return
	}
	fields, size := []string{":status", strconv.Itoa(code)}, 0
	for name, values := range x.header {
		if name == "Connection" || name == "Transfer-Encoding" || name == "Trailer" { // HTTP/2 forbids the first two
			continue
		}
		for _, value := range values {
			// Headers that do not fit in one frame are dropped. A client can cause that, since a redirection repeats its URL.
			size += len(name) + len(value) + overheadBytes
			if size <= frameBytesMax {
				fields = append(fields, strings.ToLower(name), value)
			}
		}
	}
	c.sentHeaders = true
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

// end writes the end of the response or, if the request was refused, an HTTP status. conn.mu must be held.
func (x *httpExchange) end(err error) {
	c := x.call
	switch {
	case err == nil:
		c.conn.writeFrame(http2.FrameData, http2.FlagDataEndStream, c.id, nil)
	case c.sentHeaders:
		c.conn.writeUint32s(http2.FrameRSTStream, c.id, uint32(http2.ErrCodeInternal))
		return
	case status.Code(err) == codes.ResourceExhausted:
		c.conn.writeHeaders(c.id, http2.FlagHeadersEndStream, ":status", "429")
	default:
		c.conn.writeHeaders(c.id, http2.FlagHeadersEndStream, ":status", "400")
	}
	c.stopClient()
}
