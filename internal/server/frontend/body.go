package frontend

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// A gatewayBody is a request to the gateway, under the rules that package grpcserver has for a
// message: it is charged as it arrives, it must keep arriving, and it may be large
// only if its sender is known.
//
// The gateway reads a stream's body on a goroutine of its own, where nothing recovers from
// a panic. So reading never touches the response, and has stopped when the handler returns.
type gatewayBody struct {
	io.ReadCloser
	ctx        context.Context // says who is calling, as a gRPC call's does
	vet        func(context.Context) error
	account    *quota.Account
	socket     *http.ResponseController
	answer     answer
	messageMax int
	endStream  context.CancelFunc // is nil unless the body is a stream of requests

	reading sync.Mutex  // is held during each Read
	whole   atomic.Bool // all of it has been read

	// These belong to the one goroutine that reads.
	arrived int
	decoded int  // what of that has been passed on
	peak    int  // the most that has waited to be, which the decoder keeps room for
	due     int  // what must have arrived by the read deadline; 0 if there is none
	idle    bool // it is a stream, before a message
	atEnd   bool // the socket's deadline is now net/http's again
	called  bool // it is no stream, and its request is whole, so the call is made whatever follows

	mu      sync.Mutex // guards what follows: a stream is read on while its request ends
	charged int64
	refusal error // is final
	ended   bool
}

type bodyKey struct{}

var errBodyTooLong = status.Error(codes.InvalidArgument, "http: request body too large")

// withBody replaces the body of each request to api.
func (s *Frontend) withBody(api *runtime.ServeMux) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// A certificate counts for nothing at the gateway, so the connection is hidden.
		ctx, err := runtime.AnnotateIncomingContext(context.WithValue(r.Context(), connectionKey{}, nil), api, r, "")
		if err == nil {
			md, _ := metadata.FromIncomingContext(ctx)
			err = grpcserver.CheckForwardable(md)
		}
		if err != nil {
			runtime.HTTPError(r.Context(), api, &runtime.JSONPb{}, w, r, err)
			return
		}
		b := &gatewayBody{
			ReadCloser: r.Body, vet: s.options.Vet, account: s.accountOn(ctx, connectionOf(r.Context())),
			socket: http.NewResponseController(w), atEnd: r.ContentLength == 0,
			// Base64 and field names make JSON longer than the request that it stands for.
			messageMax: 2 * (s.options.MaxRequestBytes + MessageOverheadBytes),
		}
		defer b.end()
		var stopWaiting context.CancelFunc
		b.ctx, stopWaiting = context.WithCancel(ctx)
		defer stopWaiting()
		b.whole.Store(b.atEnd)
		b.answer = answer{ResponseWriter: w, account: b.account}
		defer b.answer.release()
		ctx, cancel := context.WithCancel(context.WithValue(r.Context(), bodyKey{}, b))
		defer cancel()
		if r.URL.Path == "/v3/watch" || r.URL.Path == "/v3/lease/keepalive" {
			b.endStream, b.answer.stream = cancel, b
			// Otherwise HTTP/1 throws away the rest of the body as the first response is sent.
			_ = b.socket.EnableFullDuplex() // HTTP/2 has no need
		}
		r = r.WithContext(ctx)
		r.Body = b
		api.ServeHTTP(&b.answer, r)
	}
}

func (b *gatewayBody) Read(p []byte) (int, error) {
	b.reading.Lock()
	defer b.reading.Unlock()
	if err := b.over(); err != nil { // json.Decoder's More drops an error, and reads on
		return 0, err
	}
	before := b.arrived
	n, err := b.readInTime(p)
	waiting := b.arrived - b.decoded
	var refusal error
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		refusal = grpcserver.ErrStalled
	case status.Code(err) == codes.ResourceExhausted: // over HTTP/2, bytes are charged before they are read too
		refusal = err
	case waiting > b.messageMax:
		refusal = errBodyTooLong
	case b.account.Anonymous() && before <= grpcserver.UnvettedBytesMax && b.arrived > grpcserver.UnvettedBytesMax:
		refusal = b.vet(b.ctx)
	}
	if refusal == nil && waiting > b.peak {
		refusal, b.peak = b.charge(int64(jsonFactor*(waiting-b.peak))), waiting
	}
	if refusal == nil {
		return n, err
	}
	b.refuse(refusal)
	return 0, refusal
}

func (b *gatewayBody) readInTime(p []byte) (int, error) {
	switch {
	case b.atEnd:
	case b.idle:
		b.due = 0
		b.setDeadline(time.Time{})
	case b.arrived >= b.due:
		b.due = b.arrived + grpcserver.StallBytes
		b.setDeadline(time.Now().Add(grpcserver.StallTimeout))
	}
	n, err := b.ReadCloser.Read(p)
	b.arrived, b.atEnd = b.arrived+n, b.atEnd || err != nil
	if err == io.EOF {
		b.whole.Store(true)
	}
	return n, err
}

func (b *gatewayBody) setDeadline(t time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.ended { // or the socket may be another request's
		_ = b.socket.SetReadDeadline(t) // fails only if it is closed
	}
}

func (b *gatewayBody) refuse(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refusal = cmp.Or(b.refusal, err)
}

// over returns an error once no more may be read.
func (b *gatewayBody) over() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended {
		return http.ErrBodyReadAfterClose
	}
	return b.refusal
}

func (b *gatewayBody) charge(n int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended {
		return nil
	}
	if err := b.account.TakeMore(quota.Bytes, n, b.charged); err != nil {
		return LimitError(err)
	}
	b.charged += n
	return nil
}

// reserve is charge for bytes that must all fit.
func (b *gatewayBody) reserve(n int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended {
		return http.ErrBodyReadAfterClose
	}
	if err := b.account.Reserve(quota.Bytes, n); err != nil {
		return LimitError(err)
	}
	b.charged += n
	return nil
}

// release undoes the charges so far, and returns why the body was refused, if it was.
func (b *gatewayBody) release() (refusal error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.account.Release(quota.Bytes, b.charged)
	b.charged = 0
	return b.refusal
}

func (b *gatewayBody) end() {
	b.mu.Lock()
	b.ended = true
	b.mu.Unlock()
	_ = b.release()
	if b.endStream == nil || b.whole.Load() {
		return
	}
	b.answer.begin()
	_ = b.socket.SetReadDeadline(time.Now()) // interrupts a read; it fails only if the socket is closed
	b.reading.Lock()
	defer b.reading.Unlock()
	// To close with bytes unread would reset the connection, so net/http first skips some.
	_ = b.socket.SetReadDeadline(time.Now().Add(grpcserver.StallTimeout))
}

// explainRefusal answers a request whose body was refused with the reason, where the
// gateway would call it malformed. It first skips the rest of the body, since many
// clients read no answer before they have sent all of that.
func explainRefusal(ctx context.Context, api *runtime.ServeMux, m runtime.Marshaler, w http.ResponseWriter, r *http.Request, err error) {
	if b, ok := r.Context().Value(bodyKey{}).(*gatewayBody); ok {
		if refusal := b.release(); refusal != nil {
			if b.endStream == nil { // a stream may have no end
				b.skipRest()
			}
			if !b.called { // or a write of unknown outcome would pass for refused
				err = refusal
			}
		}
	}
	// The gateway puts words of its own before an error of chargeJSON's, and clients know an outcome by its first words.
	if cause, ok := errors.Unwrap(err).(interface{ GRPCStatus() *status.Status }); ok {
		if err = cause.GRPCStatus().Err(); r.Header.Get(runtime.MetadataHeaderPrefix+requestid.IDKey) == "" {
			err = requestid.WithoutID(err)
		}
	}
	runtime.DefaultHTTPErrorHandler(ctx, api, m, w, r, err)
}

// explainStreamsEnd is explainRefusal for a stream, which the gateway would call canceled.
func explainStreamsEnd(ctx context.Context, err error) *status.Status {
	return status.Convert(cmp.Or(ctx.Value(bodyKey{}).(*gatewayBody).release(), err))
}

func (b *gatewayBody) skipRest() {
	for scrap := make([]byte, grpcserver.StallBytes); !b.atEnd && b.arrived <= b.messageMax; {
		_, _ = b.readInTime(scrap) // an error sets atEnd
	}
}

// A jsonCodec is the gateway's own, but for how it reads a body.
type jsonCodec struct{ *runtime.JSONPb }

// NewDecoder ends a stream at a request that cannot be read, with the reason. The
// gateway would drop that one and all later ones, and tell only its own log.
func (c jsonCodec) NewDecoder(r io.Reader) runtime.Decoder {
	b, messages := r.(*gatewayBody), json.NewDecoder(r)
	return runtime.DecoderFunc(func(v any) error {
		err := c.decode(b, messages, v)
		if b.endStream == nil {
			b.called = err == nil
			return err
		}
		if err == nil || err == io.EOF {
			return err
		}
		b.refuse(status.Error(codes.InvalidArgument, err.Error()))
		b.endStream()
		return io.EOF
	})
}

// decode tells a body where its messages begin, and has large ones wait for a core.
func (c jsonCodec) decode(b *gatewayBody, messages *json.Decoder, v any) error {
	b.decoded = int(messages.InputOffset())
	b.idle = b.endStream != nil
	messages.More() // waits for the message to begin
	b.idle = false
	var message json.RawMessage
	if err := messages.Decode(&message); err != nil {
		return err
	}
	lists, stack := decodedBytes(message)
	if stack >= grpcserver.DeepBytes && b.endStream == nil { // over HTTP/1 the goroutine is the connection's
		b.answer.Header().Set("Connection", "close")
	}
	if decoded := lists + stack; decoded > grpcserver.DecodedBytesFree {
		if err := b.reserve(decoded); err != nil {
			b.refuse(err)
			return err
		}
	}
	// c.Unmarshal would look for the end of the message once more, which takes longer than to parse it.
	unmarshal := func() error {
		if m, ok := v.(proto.Message); ok {
			return c.UnmarshalOptions.Unmarshal(message, m)
		}
		return json.Unmarshal(message, v)
	}
	if len(message) < grpcserver.QueuedBytesMin {
		return unmarshal()
	}
	return b.account.Do(b.ctx, quota.Decoding, 1, unmarshal)
}

// decodedBytes is grpcserver.DecodedBytes for well-formed JSON, whose decoder takes twice the stack.
func decodedBytes(message []byte) (lists, stack int64) {
	// Each message in a list begins with a brace, an operation has two, and base64 has none.
	braces, deepest := bytes.Count(message, []byte("{")), 0
	for i, depth, quoted := 0, 0, false; braces > grpcserver.LevelsFree && i < len(message); i++ {
		switch c := message[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == '{' && !quoted:
			depth++
			deepest = max(deepest, depth)
		case c == '}' && !quoted:
			depth--
		}
	}
	return int64(braces) * grpcserver.ItemBytes / 2, 2 * grpcserver.LevelBytes * int64(max(deepest-grpcserver.LevelsFree, 0))
}
