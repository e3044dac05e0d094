package failover

import (
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// An Outlet pays for what a proxy's stream keeps, and takes the responses that need no decoding.
// None of its methods waits. The receiver calls Dropped and the two that try, or another does while the receiver waits.
type Outlet interface {
	// Keep reports whether the stream may keep requests of that weight in all. If not, it takes no more until it has fewer.
	Keep(requestBytes int) bool
	// Dropped says that the responses that were announced will not be given to the caller.
	Dropped()
	// TryExpect reports whether it has paid for a response that is announced. If not, RecvMsg returns the announcement.
	TryExpect(bytes int64) bool
	// TryPass reports whether the caller is sure to get an encoded response, after a Flush. If not, RecvMsg returns it.
	TryPass(encoded []byte) bool
	Flush()
}

type outletKey struct{}

// WithOutlet returns the context for a stream that o pays for. Its caller also receives
// an extension.Announcement before each large response, in time to Shed the stream.
func WithOutlet(ctx context.Context, o Outlet) context.Context {
	return metadata.AppendToOutgoingContext(context.WithValue(ctx, outletKey{}, o), extension.AnnounceKey, "true")
}

// errShed ends a stream that was shed, and cannot be resumed.
var errShed = status.Error(codes.Unavailable, "cairn: the proxy is short of memory for streams (--max-inflight-bytes)")

// Shed has a stream let go of its node, and of all that has arrived and has not been
// received. The next RecvMsg resumes it. Only its receiver may call this, and not amid fragments.
func Shed(resumable grpc.ClientStream) {
	s := resumable.(*stream)
	if s.err != nil { // it has no node, and is handing over
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current.cancel()
	s.current, s.err = &streamAttempt{ClientStream: shedStream{}, cancel: func() {}, attempt: new(attempt)}, s.position.interrupt(errShed)
}

// EndWatches ends a watch stream whose caller will resume it by itself. RecvMsg gives the progress notices
// that the caller needs for that, and then err, which must be Unavailable. Only its receiver may call this.
func EndWatches(resumable grpc.ClientStream, err error) {
	s := resumable.(*stream)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.position.(*watchPosition).giveUp()
	s.err = err
}

// A shedStream stands in for the leg that was shed.
type shedStream struct{ grpc.ClientStream }

func (shedStream) SendMsg(any) error            { return io.EOF }
func (shedStream) CloseSend() error             { return nil }
func (shedStream) RecvMsg(any) error            { return errShed }
func (shedStream) Header() (metadata.MD, error) { return nil, nil }
func (shedStream) Trailer() metadata.MD         { return nil }
