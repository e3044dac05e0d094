package grpcclient

import (
	"context"
	"io"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// timeoutMax is the most that grpc-timeout's eight digits hold, in milliseconds.
const timeoutMax = 99_999_999 * time.Millisecond

// appendFields appends the names and values of a call's headers, by turns. Its metadata must be text.
func (s *stream) appendFields(fields []string, ctx context.Context, method string) []string {
	fields = append(fields, ":method", "POST", ":scheme", s.conn.scheme, ":path", method, ":authority", s.conn.authority,
		"content-type", "application/grpc", "te", "trailers")
	if !s.deadline.IsZero() {
		if left := max(time.Until(s.deadline), 0); left < timeoutMax {
			fields = append(fields, "grpc-timeout", strconv.FormatInt(left.Milliseconds()+1, 10)+"m")
		}
	}
	md, _ := metadata.FromOutgoingContext(ctx)
	label, _ := s.conn.label.Load().(metadata.MD)
	return appendMetadata(appendMetadata(fields, md), label)
}

func appendMetadata(fields []string, md metadata.MD) []string {
	for key, values := range md {
		for _, value := range values {
			fields = append(fields, key, value)
		}
	}
	return fields
}

// Label sets metadata that every later call has beside its own.
func (c *Conn) Label(md metadata.MD) { c.label.Store(md) }

// writeHeaders needs the lock.
func (c *Conn) writeHeaders(s *stream, fields []string) {
	c.block.Reset()
	for i := 0; i < len(fields); i += 2 {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]})
	}
	first := c.block.Next(frameBytesMax)
	_ = c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: first, EndHeaders: c.block.Len() == 0})
	for c.block.Len() > 0 {
		next := c.block.Next(frameBytesMax)
		_ = c.frames.WriteContinuation(s.id, c.block.Len() == 0, next)
	}
}

// trailers are what a response's headers say of its end.
type trailers struct {
	last          bool // these headers end it
	code, message string
	httpStatus    string
}

func (t *trailers) note(h hpack.HeaderField) {
	switch h.Name {
	case ":status":
		t.httpStatus = h.Value
	case "grpc-status":
		t.code = h.Value
	case "grpc-message":
		t.message = h.Value
	}
}

// beginErrorPage reports whether a balancer is answering for itself, so that what follows is not gRPC.
func (t *trailers) beginErrorPage() bool {
	return t.code == "" && t.httpStatus != "" && t.httpStatus != "200" && t.httpStatus[0] != '1'
}

// pageError has a code that leaves a write in doubt, since the balancer may have passed it on.
func (t *trailers) pageError() error {
	code := codes.Internal
	switch t.httpStatus {
	case "429", "502", "503", "504":
		code = codes.Unavailable
	}
	return status.Errorf(code, "cairn: a balancer or another server has answered with HTTP status %.3s", t.httpStatus)
}

// err returns io.EOF for a call that has succeeded.
func (t *trailers) err() error {
	code, err := strconv.ParseUint(t.code, 10, 32)
	switch {
	case t.beginErrorPage():
		return t.pageError()
	case err != nil:
		return errNoStatus
	case codes.Code(code) == codes.OK:
		return io.EOF
	}
	if message, err := url.PathUnescape(t.message); err == nil {
		return status.Error(codes.Code(code), message)
	}
	return status.Error(codes.Code(code), t.message)
}

var errNoStatus = status.Error(codes.Internal, "cairn: the response has no gRPC status")

// resetError has the code that gRPC's client would give.
func (s *stream) resetError(reason http2.ErrCode) error {
	code := codes.Internal
	switch {
	case reason == http2.ErrCodeRefusedStream:
		code = codes.Unavailable
	case reason == http2.ErrCodeCancel && !s.deadline.IsZero() && time.Now().After(s.deadline):
		code = codes.DeadlineExceeded
	case reason == http2.ErrCodeCancel:
		code = codes.Canceled
	}
	return status.Errorf(code, "cairn: the node has reset the stream: %v", reason)
}
