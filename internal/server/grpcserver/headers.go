package grpcserver

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/quota"
)

const (
	contentType = "application/grpc"
	// statusMessageBytesMax keeps trailers, escaped, within one frame.
	statusMessageBytesMax = 4096
	// metadataBytesFree are not worth charging for, beside a call's goroutine.
	metadataBytesFree = 4096
	// userAgentBytesMax is the longest user agent that is kept, since it is not charged for.
	userAgentBytesMax = 512
	timeoutDigitsMax  = 8
)

var errMetadataTooLarge = status.Error(codes.ResourceExhausted, "the call's metadata is too large")

// A request is what a call's headers say.
type request struct {
	path       string
	userAgent  string
	isGRPC     bool
	timeout    time.Duration // negative if there is none
	fields     incoming.Fields
	cost       int64 // of the metadata
	compressed bool  // it names an encoding that is not served
	gzip       bool
	plain      bool  // it names the server's PlainEncoding
	bodyBytes  int64 // negative if it does not say
	forbidden  bool  // by HTTP/2, which wants its stream reset
}

// parseRequest sets isGRPC even if it fails, since that decides how to say so.
func (c *conn) parseRequest(f *http2.MetaHeadersFrame) (r request, malformed error) {
	fields := make(incoming.Fields, 0, 16)
	r.path, r.timeout, r.bodyBytes = f.PseudoValue("path"), -1, -1
	verb := f.PseudoValue("method")
	r.forbidden = !f.Truncated && verb != http.MethodConnect && (verb == "" || r.path == "" || f.PseudoValue("scheme") == "")
	for _, h := range f.RegularFields() {
		var err error
		switch h.Name {
		case "grpc-accept-encoding":
		case "te":
			r.forbidden = r.forbidden || !strings.EqualFold(h.Value, "trailers")
		case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
			r.forbidden = true
		case "content-length":
			n, bad := strconv.ParseUint(h.Value, 10, 63)
			r.forbidden = r.forbidden || bad != nil || r.bodyBytes >= 0 && r.bodyBytes != int64(n) || f.StreamEnded() && n > 0
			r.bodyBytes = int64(n)
		case "user-agent":
			if len(h.Value) <= userAgentBytesMax {
				r.userAgent = h.Value
			}
		case "grpc-encoding": // is refused with the first message that uses it
			if h.Value == "" || h.Value == "identity" || r.gzip || r.compressed { // PlainEncoding may follow the one in use
				break
			}
			r.plain = h.Value == c.server.options.PlainEncoding
			r.gzip = h.Value == "gzip"
			r.compressed = !r.plain && !r.gzip
		case "content-type":
			rest, ok := strings.CutPrefix(h.Value, contentType)
			r.isGRPC = ok && (rest == "" || rest[0] == '+' || rest[0] == ';') && verb == http.MethodPost
		case "grpc-timeout":
			r.timeout, err = parseTimeout(h.Value)
		default:
			if strings.HasSuffix(h.Name, "-bin") {
				fields, err = r.appendBinary(fields, h, c.server.options.HeaderBytesMax)
			} else {
				fields, r.cost = append(fields, h.Name, h.Value), r.cost+cost(len(h.Name)+len(h.Value))
			}
		}
		if err != nil && malformed == nil {
			malformed = status.Errorf(codes.Internal, "malformed header %s: %v", h.Name, err)
		}
	}
	r.fields = c.metadata.copyOf(fields, r.cost)
	if f.Truncated {
		return r, errMetadataTooLarge
	}
	return r, malformed
}

// appendBinary appends a binary header's values, which a proxy may have joined with commas. They
// may cost no more than the most that headers of bytesMax could if nothing was joined.
func (r *request) appendBinary(fields incoming.Fields, h hpack.HeaderField, bytesMax int) (incoming.Fields, error) {
	for text := range strings.SplitSeq(h.Value, ",") {
		value, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(strings.TrimSpace(text), "="))
		if err != nil {
			return fields, err
		}
		if r.cost += cost(len(h.Name) + len(value)); r.cost > 2*int64(bytesMax) {
			return fields, errors.New("it has too many values")
		}
		fields = append(fields, h.Name, string(value))
	}
	return fields, nil
}

// A metadataCache is the metadata of a connection's last call, which is mostly that of the next too.
type metadataCache struct{ last incoming.Fields }

func (m *metadataCache) copyOf(fields incoming.Fields, cost int64) incoming.Fields {
	if slices.Equal(fields, m.last) {
		return m.last
	}
	kept := make(incoming.Fields, len(fields))
	if copy(kept, fields); cost <= metadataBytesFree {
		m.last = kept
	}
	return kept
}

// UserAgent returns what the client calls itself, or nothing if that is very long.
func (c *Call) UserAgent() string { return c.userAgent }

var timeoutUnits = [256]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

func parseTimeout(text string) (time.Duration, error) {
	if text == "" || timeoutUnits[text[len(text)-1]] == 0 {
		return 0, fmt.Errorf("%q has no unit", text)
	}
	if len(text) > timeoutDigitsMax+1 {
		return 0, fmt.Errorf("%q has more than %d digits", text, timeoutDigitsMax)
	}
	unit := timeoutUnits[text[len(text)-1]]
	n, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	return min(time.Duration(n), math.MaxInt64/unit) * unit, err
}

// open starts a call, or refuses it.
func (c *conn) open(f *http2.MetaHeadersFrame) error {
	c.pacing.rest += time.Duration(repeatedBytes(f)) * restPerHeaderByte
	if f.StreamID <= c.lastID {
		return c.endWithTrailers(f)
	}
	if heeded, err := c.acceptStream(f.StreamID); !heeded {
		return err
	}
	c.pacing.calls++
	call := spareCalls.Get().(*Call)
	*call = Call{conn: c, id: f.StreamID, window: c.callWindow, credit: c.server.callWindowBytes(), halfClosed: f.StreamEnded()}
	r, err := c.parseRequest(f)
	if r.forbidden {
		return http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeProtocol}
	}
	call.compressed, call.gzip, call.plain, call.bodyLeft = r.compressed, r.gzip, r.plain, r.bodyBytes
	call.userAgent, call.fields, call.inbox = r.userAgent, r.fields, call.inboxSpace[:0]
	switch {
	case r.isGRPC:
		call.method = c.server.methods[r.path]
	case c.server.options.HTTP != nil:
		var badPath error
		call.exchange, badPath = newExchange(call, f)
		call.method, r.cost, err = httpMethod, headerCost(f), cmp.Or(err, badPath)
	default:
		c.writeHeaders(call.id, http2.FlagHeadersEndStream, ":status", "415")
		call.stopClient()
		return nil
	}
	if call.method == nil {
		call.writeStatus(cmp.Or(err, status.Errorf(codes.Unimplemented, "unknown method %s", r.path)))
		return nil
	}
	if call.countStart(); err == nil {
		err = call.admit(r)
	}
	if err != nil {
		call.countEnd(err, call.began)
		call.writeStatus(err)
		return nil
	}
	if c.calls[call.id] = call; len(c.calls) == crowdedCalls {
		c.crowded.Store(true)
	}
	c.handlers.Add(1)
	if call.isPrompt() {
		c.unbegun = append(c.unbegun, call)
	} else {
		c.server.start(call)
	}
	return nil
}

// endWithTrailers ends a request, and ignores what its trailers say. gRPC's clients send
// none, but a load balancer may pass on one client's down a connection that many share.
func (c *conn) endWithTrailers(f *http2.MetaHeadersFrame) error {
	if !f.StreamEnded() || len(f.PseudoFields()) > 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if call := c.calls[f.StreamID]; call != nil {
		return call.receive(nil, 0, true)
	}
	return nil
}

// admit gives a call its account and its deadline.
func (c *Call) admit(r request) (err error) {
	s := c.conn.server
	if c.account, err = s.options.Account(lasting{c}); err != nil {
		return err
	}
	c.conn.pacing.known = c.conn.pacing.known || !c.account.Anonymous()
	if c.prepaid = c.method.streams && s.options.Prepaid != nil && s.options.Prepaid(lasting{c}); !c.prepaid {
		if err := c.account.Take(quota.Streams, 1); err != nil {
			return s.options.OverLimit(err)
		}
	}
	if r.cost > metadataBytesFree {
		if err := c.charge(r.cost); err != nil {
			c.releaseStream()
			return err
		}
	}
	if r.timeout >= 0 {
		c.deadline = time.Now().Add(r.timeout)
	}
	return nil
}

func (c *Call) releaseStream() {
	if !c.prepaid {
		c.account.Release(quota.Streams, 1)
	}
}

// A headerBlock collects what the encoder writes.
type headerBlock []byte

func (b *headerBlock) Write(p []byte) (int, error) {
	*b = append(*b, p...)
	return len(p), nil
}

// writeHeaders takes names and values by turns.
func (c *conn) writeHeaders(id uint32, flags http2.Flags, fields ...string) {
	c.block = c.block[:0]
	for i := 0; i < len(fields); i += 2 {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]}) // the block takes everything
	}
	if len(c.block) > len(fields)/2 { // so the encoder's table may have changed
		clear(c.repeated[:])
	}
	c.writeFrame(http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, id, c.block)
}

// These blocks are in nearly every response, or every one of an overload.
const (
	openingBlock = iota
	gzipOpeningBlock
	successBlock
	screenedBlock // is the whole response to a call that the Screen has refused
	repeatedBlocks
)

var repeatedFields = [repeatedBlocks][]string{
	openingBlock:     {":status", "200", "content-type", contentType},
	gzipOpeningBlock: {":status", "200", "content-type", contentType, "grpc-encoding", "gzip"},
	successBlock:     {"grpc-status", "0"},
}

// writeRepeated is writeHeaders for one of those. Once the encoder has all its fields in its table, and
// so takes a byte for each, it is not asked again until that table changes.
func (c *conn) writeRepeated(id uint32, flags http2.Flags, block int) {
	if known := c.repeated[block]; known != nil {
		c.writeFrame(http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, id, known)
		return
	}
	if c.writeHeaders(id, flags, repeatedFields[block]...); len(c.block) == len(repeatedFields[block])/2 {
		c.repeated[block] = slices.Clone(c.block)
	}
}

// writeStatus writes the end of the response.
func (c *Call) writeStatus(err error) {
	if c.exchange != nil {
		c.exchange.end(err)
		return
	}
	defer c.stopClient()
	if c.begun && err == nil {
		c.conn.writeRepeated(c.id, http2.FlagHeadersEndStream, successBlock)
		return
	}
	repeats := c.screenedOut && !c.compressed
	if known := c.conn.repeated[screenedBlock]; repeats && known != nil && errors.Is(err, c.conn.screenedWith) {
		c.conn.writeFrame(http2.FrameHeaders, http2.FlagHeadersEndStream|http2.FlagHeadersEndHeaders, c.id, known)
		return
	}
	fields := make([]string, 0, 8)
	if !c.begun {
		fields = append(fields, repeatedFields[openingBlock]...)
	}
	if c.compressed {
		fields = append(fields, "grpc-accept-encoding", "identity,gzip")
	}
	s := statusOf(err)
	fields = append(fields, "grpc-status", strconv.Itoa(int(s.Code())))
	if message := s.Message(); message != "" {
		fields = append(fields, "grpc-message", escape(message[:min(len(message), statusMessageBytesMax)]))
	}
	if c.conn.writeHeaders(c.id, http2.FlagHeadersEndStream, fields...); repeats && len(c.conn.block) == len(fields)/2 {
		c.conn.repeated[screenedBlock], c.conn.screenedWith = slices.Clone(c.conn.block), err
	}
}

// stopClient follows the end of a response: whatever else the client has to send is not wanted.
func (c *Call) stopClient() {
	if !c.halfClosed {
		c.conn.writeUint32s(http2.FrameRSTStream, c.id, uint32(http2.ErrCodeNo))
	}
}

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
