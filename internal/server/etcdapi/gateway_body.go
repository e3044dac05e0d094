package etcdapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// A gatewayBody is the body of a request to the gateway. It applies the rules that package grpcserver has for a
// gRPC message: the body is charged as it arrives, and it must keep arriving.
type gatewayBody struct {
	io.ReadCloser
	ctx      context.Context // carries the caller's metadata, as a gRPC call's context does
	client   *admission.Client
	socket   *http.ResponseController
	response gatewayResponse

	// These belong to the one goroutine that reads.
	arrived  int
	progress grpcserver.Progress
	idle     bool // the body is a stream of messages, and is between two of them
	atEnd    bool // the body has ended, so the socket's read deadline belongs to net/http again

	mu      sync.Mutex // guards the remaining fields, because a stream's body may still be read while its handler returns
	charged int64
	memory  admission.Holding
	refusal error
	ended   bool
}

type bodyKey struct{}

// withBody returns a handler that gives each request a gatewayBody, and passes it to api.
func (s *Frontend) withBody(api *runtime.ServeMux) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// As in etcd, a client certificate does not identify a user at the gateway, so the connection is left out of ctx.
		ctx, err := runtime.AnnotateIncomingContext(context.WithValue(r.Context(), connectionKey{}, nil), api, r, "")
		if err == nil {
			md, _ := metadata.FromIncomingContext(ctx)
			err = grpcserver.CheckForwardable(md)
		}
		if err != nil {
			runtime.HTTPError(r.Context(), api, &runtime.JSONPb{}, w, r, err)
			return
		}
		client := s.clientOn(ctx, connectionOf(r.Context()))
		b := &gatewayBody{
			ReadCloser: r.Body, ctx: ctx, client: client, socket: http.NewResponseController(w), atEnd: r.ContentLength == 0,
			memory: client.Holding(admission.Arrivals), response: gatewayResponse{w, client.Holding(admission.Responses)},
		}
		defer b.end()
		defer b.response.memory.Set(0)
		r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, b))
		r.Body = b
		api.ServeHTTP(&b.response, r)
	}
}

func (b *gatewayBody) Read(p []byte) (int, error) {
	n, err := b.readInTime(p)
	var refusal error
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		refusal = grpcserver.ErrStalled
	case status.Code(err) == codes.ResourceExhausted: // over HTTP/2, package grpcserver has charged the bytes too, and may have refused them
		refusal = err
	}
	if refusal == nil {
		refusal = b.charge(int64(jsonFactor * n))
	}
	if refusal == nil {
		return n, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refusal = refusal
	return 0, refusal
}

func (b *gatewayBody) readInTime(p []byte) (int, error) {
	switch {
	case b.atEnd:
	case b.idle:
		b.progress = grpcserver.Progress{}
		b.setDeadline(time.Time{})
	default:
		b.setDeadline(b.progress.Deadline(b.arrived))
	}
	n, err := b.ReadCloser.Read(p)
	b.arrived += n
	b.atEnd = b.atEnd || err != nil
	return n, err
}

func (b *gatewayBody) setDeadline(t time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.ended { // afterwards the socket may be serving another request
		_ = b.socket.SetReadDeadline(t) // fails only if it is closed
	}
}

func (b *gatewayBody) charge(n int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended || n == 0 {
		return nil
	}
	if !b.memory.Try(b.charged + n - grpcserver.CallBytesFree) {
		return grpcserver.OverLimit(b.memory.Refuse())
	}
	b.charged += n
	return nil
}

// release undoes the charges so far. If the body was refused, it returns the reason.
func (b *gatewayBody) release() (refusal error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.memory.Set(0)
	b.charged = 0
	return b.refusal
}

func (b *gatewayBody) end() {
	b.mu.Lock()
	b.ended = true
	b.mu.Unlock()
	_ = b.release()
}

// explainRefusal is the gateway's error handler. If a request's body was refused, it answers with the reason,
// which the gateway would otherwise report as malformed JSON. It first skips the rest of the body, since many
// clients read no response until they have sent all of it.
func explainRefusal(ctx context.Context, api *runtime.ServeMux, m runtime.Marshaler, w http.ResponseWriter, r *http.Request, err error) {
	if b, ok := r.Context().Value(bodyKey{}).(*gatewayBody); ok {
		if refusal := b.release(); refusal != nil {
			err = refusal
			b.skipRest()
		}
	}
	runtime.DefaultHTTPErrorHandler(ctx, api, m, w, r, err)
}

func (b *gatewayBody) skipRest() {
	for scrap := make([]byte, grpcserver.StallBytes); !b.atEnd; {
		_, _ = b.readInTime(scrap) // an error sets atEnd
	}
}

// A jsonCodec is the gateway's usual codec with a different decoder.
type jsonCodec struct{ *runtime.JSONPb }

// NewDecoder returns a decoder that tells the gatewayBody when it is between messages, and makes a large message
// wait for a seat.
func (c jsonCodec) NewDecoder(r io.Reader) runtime.Decoder {
	b, messages := r.(*gatewayBody), json.NewDecoder(r)
	return runtime.DecoderFunc(func(v any) error {
		b.idle = messages.InputOffset() > 0
		messages.More() // waits for the message to begin
		b.idle = false
		var message json.RawMessage
		if err := messages.Decode(&message); err != nil {
			return err
		}
		return grpcserver.Decode(b.ctx, b.client, len(message), func() error { return c.Unmarshal(message, v) })
	})
}
