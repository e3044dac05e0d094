package grpcserver

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/admission"
)

const (
	contentType = "application/grpc"
	// statusMessageBytesMax keeps a response's trailers within one frame, even after escaping.
	statusMessageBytesMax = 4096
	// forwardableBytesMax keeps a call's headers within one frame, even after base64 and with gRPC's own headers
	// added.
	forwardableBytesMax = 5 << 10
)

var errMetadataTooLarge = status.Error(codes.ResourceExhausted, "the call's metadata is too large")

// CheckForwardable refuses metadata that might not fit in one frame. The proxy and the gateway must call it,
// because they forward many clients' calls over one connection, and larger headers make a whole connection wait
// for memory (see conn.readFrame).
func CheckForwardable(md metadata.MD) error {
	size := 0
	for key, values := range md {
		for _, value := range values {
			size += int(hpack.HeaderField{Name: key, Value: value}.Size())
		}
	}
	if size > forwardableBytesMax {
		return errMetadataTooLarge
	}
	return nil
}

// A request is the parsed headers of a call.
type request struct {
	path     string
	isGRPC   bool
	timeout  time.Duration // negative if there is none
	metadata metadata.MD
	cost     int64 // the memory that the metadata takes
}

// parseRequest parses a call's headers. It sets isGRPC even if it fails, because that decides whether the error is
// sent as a gRPC status or an HTTP one.
func parseRequest(f *http2.MetaHeadersFrame) (r request, malformed error) {
	r = request{path: f.PseudoValue("path"), timeout: -1}
	for _, h := range f.RegularFields() {
		var err error
		switch h.Name {
		case "te", "user-agent", "grpc-accept-encoding":
		case "grpc-encoding": // beginMessage refuses the first compressed message
		case "content-type":
			rest, ok := strings.CutPrefix(h.Value, contentType)
			r.isGRPC = ok && (rest == "" || rest[0] == '+' || rest[0] == ';') && f.PseudoValue("method") == "POST"
		case "grpc-timeout":
			r.timeout, err = parseTimeout(h.Value)
		default:
			if r.metadata == nil {
				r.metadata = metadata.MD{}
			}
			if strings.HasSuffix(h.Name, "-bin") {
				var value []byte
				value, err = base64.RawStdEncoding.DecodeString(strings.TrimRight(h.Value, "="))
				h.Value = string(value)
			}
			r.metadata[h.Name] = append(r.metadata[h.Name], h.Value)
			r.cost += cost(len(h.Name) + len(h.Value))
		}
		if err != nil && malformed == nil {
			malformed = status.Errorf(codes.Internal, "malformed header %s: %v", h.Name, err)
		}
	}
	if f.Truncated {
		return r, errMetadataTooLarge
	}
	return r, malformed
}

var timeoutUnits = [256]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

func parseTimeout(text string) (time.Duration, error) {
	if text == "" || timeoutUnits[text[len(text)-1]] == 0 {
		return 0, fmt.Errorf("%q has no unit", text)
	}
	unit := timeoutUnits[text[len(text)-1]]
	n, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	return min(time.Duration(n), math.MaxInt64/unit) * unit, err
}

// open starts a call, or refuses it.
func (c *conn) open(f *http2.MetaHeadersFrame) error {
	c.spent += callCost + headerCost(f)/headerBytesPerUnit
	if f.StreamID <= c.lastID {
		return c.endWithTrailers(f)
	}
	if accepted, err := c.acceptStream(f.StreamID); !accepted {
		return err
	}
	call := &nativeCall{conn: c, id: f.StreamID, window: c.callWindow, credit: callWindowBytes, halfClosed: f.StreamEnded()}
	r, err := parseRequest(f)
	switch {
	case r.isGRPC:
		call.method = c.server.methods[r.path]
	case c.server.options.HTTP != nil:
		var badPath error
		call.exchange, badPath = newExchange(call, f)
		call.method = httpMethod
		r.cost = headerCost(f)
		err = cmp.Or(err, badPath)
	default:
		c.writeHeaders(call.id, http2.FlagHeadersEndStream, ":status", "415")
		call.stopClient()
		return nil
	}
	if err == nil {
		err = call.admit(r)
	}
	if err != nil {
		call.writeStatus(err)
		return nil
	}
	c.calls[call.id] = call
	if len(c.calls) == manyCalls {
		c.contended.Store(true)
	}
	c.handlers.Add(1)
	c.server.start(call)
	return nil
}

// endWithTrailers ends a request, and ignores what its trailers say. gRPC's clients send no trailers, but a load
// balancer may pass on one client's over a connection that many share, so they must not end the connection.
func (c *conn) endWithTrailers(f *http2.MetaHeadersFrame) error {
	if !f.StreamEnded() || len(f.PseudoFields()) > 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if call := c.calls[f.StreamID]; call != nil {
		return call.receive(nil, 0, true)
	}
	return nil
}

// admit finds the call's client, charges the call to it, and gives the call its context.
func (c *nativeCall) admit(r request) (err error) {
	s := c.conn.server
	if c.method == nil {
		return unknownMethod(r.path)
	}
	ctx := context.WithValue(c.conn.ctx, callKey{}, c)
	if r.metadata != nil {
		ctx = metadata.NewIncomingContext(ctx, r.metadata)
	}
	c.client, err = s.options.Client(ctx)
	if err != nil {
		return err
	}
	c.arrivals, c.response = c.client.Holding(admission.Arrivals), c.client.Holding(admission.Responses)
	if err := c.charge(r.cost); err != nil {
		return err
	}
	if !c.client.Anonymous() {
		c.conn.client = c.client
		if err := c.client.Take(admission.Streams, 1); err != nil {
			c.arrivals.Set(0)
			return OverLimit(err)
		}
	}
	if r.timeout < 0 {
		c.ctx, c.cancel = context.WithCancel(ctx)
	} else {
		c.ctx, c.cancel = context.WithTimeout(ctx, r.timeout)
	}
	if c.client.Anonymous() {
		var evict io.Closer
		// A connection's first call is never evicted. It is how a client follows the cluster, and the
		// limit on connections already bounds the number of such calls.
		if len(c.conn.calls) > 0 {
			evict = evictor{c}
		}
		c.removeAnonymous = s.options.Admission.AddAnonymousCall(ctx, r.path, evict)
	}
	return nil
}

// An evictor ends an anonymous call to make room for another. It takes no lock.
type evictor struct{ call *nativeCall }

func (e evictor) Close() error {
	e.call.evicted.Store(true)
	e.call.cancel()
	return nil
}

// A headerBlock collects the output of the HPACK encoder.
type headerBlock []byte

func (b *headerBlock) Write(p []byte) (int, error) {
	*b = append(*b, p...)
	return len(p), nil
}

// writeHeaders appends a HEADERS frame. fields holds names and values alternately.
func (c *conn) writeHeaders(id uint32, flags http2.Flags, fields ...string) {
	c.block = c.block[:0]
	for i := 0; i < len(fields); i += 2 {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]}) // writing to a headerBlock cannot fail
	}
	c.writeFrame(http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, id, c.block)
}

// writeStatus writes the end of the response.
func (c *nativeCall) writeStatus(err error) {
	if c.exchange != nil {
		c.exchange.end(err)
		return
	}
	fields := make([]string, 0, 8)
	if !c.sentHeaders {
		fields = append(fields, ":status", "200", "content-type", contentType)
	}
	s, ok := status.FromError(err)
	if !ok {
		s = status.FromContextError(err)
	}
	fields = append(fields, "grpc-status", strconv.Itoa(int(s.Code())))
	if message := s.Message(); message != "" {
		fields = append(fields, "grpc-message", escape(message[:min(len(message), statusMessageBytesMax)]))
	}
	c.conn.writeHeaders(c.id, http2.FlagHeadersEndStream, fields...)
	c.stopClient()
}

// stopClient is called after the end of a response. It resets the stream if the client is still sending, since the
// rest of the request is not wanted.
func (c *nativeCall) stopClient() {
	if !c.halfClosed {
		c.conn.writeUint32s(http2.FrameRSTStream, c.id, uint32(http2.ErrCodeNo))
	}
}

// escape percent-encodes a status message, as gRPC's protocol requires.
func escape(message string) string {
	var escaped strings.Builder
	for i, b := range []byte(message) {
		if b < ' ' || b > '~' || b == '%' || b == ' ' && (i == 0 || i == len(message)-1) {
			fmt.Fprintf(&escaped, "%%%02X", b)
		} else {
			escaped.WriteByte(b)
		}
	}
	return escaped.String()
}
