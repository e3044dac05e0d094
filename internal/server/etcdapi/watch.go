package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/watch"
)

// A watch stream's caller is checked again after every anonymousRequestsMax requests, and the stream is ended if
// it has no valid user. That bounds the refusals that such a stream can pile up unread.
const anonymousRequestsMax = 64

// errAnonymousStream is Unavailable so that etcd's Go client opens another stream, with a new token if it can get
// one.
var errAnonymousStream = status.Error(codes.Unavailable, "cairn: too many requests on a stream without a valid user")

// errNoStartRevision is Unavailable so that the proxy and package client open another stream, and create the watch
// again.
var errNoStartRevision = status.Error(codes.Unavailable, "cairn: no leader has said where a new watch begins")

type watchService struct {
	*Server
	pb.UnsafeWatchServer
}

// Watch goes on sending after the client has closed its side, as etcd does: the
// JSON gateway depends on that.
func (s watchService) Watch(conn pb.Watch_WatchServer) error {
	if s.backend.Cluster().LeftBehind {
		return errLeftBehind
	}
	ctx, cancel := context.WithCancelCause(s.rememberCaller(conn.Context()))
	defer cancel(nil)
	stream := s.hub.NewStream()
	defer stream.Close()
	out := &watchSender{Server: s.Server, ctx: ctx, stream: stream, Call: grpcserver.CallOf(ctx)}
	out.EndIfUnread(grpcserver.StallTimeout, s.shouldEndUnreadWatch)
	stream.DirectSender = out
	stream.Resumable = extension.IsResumable(ctx)
	g := &watchGuard{ctx, cancel, stream}
	s.watchGuards.Store(g, nil)
	defer s.watchGuards.Delete(g)
	go func() { // ends with the stream, just after this call
		if err := s.receive(ctx, conn, stream); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	}()

	err := stream.Send(ctx, out.send)
	if errors.Is(err, context.Canceled) {
		return rpctypes.ErrGRPCWatchCanceled
	}
	return err
}

// receive handles a watch stream's requests until one fails or the client closes its side.
func (s watchService) receive(ctx context.Context, conn pb.Watch_WatchServer, stream *watch.Stream) error {
	var seen int64 // the latest revision that a resumed watch may have seen on another node
	tokenRefused := false
	for requests := 1; ; requests++ {
		request, err := conn.Recv()
		switch {
		case err != nil:
		case requests%anonymousRequestsMax == 0 && s.isAnonymous(ctx):
			err = errAnonymousStream
		case request.GetCreateRequest() != nil:
			seen = max(seen, request.GetCreateRequest().StartRevision-1)
			err = s.create(ctx, stream, request.GetCreateRequest(), &tokenRefused)
		case request.GetCancelRequest() != nil:
			err = stream.Cancel(ctx, request.GetCancelRequest().WatchId)
		case request.GetProgressRequest() != nil:
			if stream.Resumable && seen > s.history.Current().Revision() {
				_ = s.sync(ctx) // a node that is still behind does not answer, and the client asks again
			}
			err = stream.RequestProgress(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (s *Server) isAnonymous(ctx context.Context) bool {
	_, _, err := s.authorize(ctx, anyUser)
	return err != nil
}

// create starts a watch. A watch without a start revision must begin after every write that any node confirmed
// before the request, so the node first syncs with the leader. If that times out, the watch is refused and the
// stream's other watches go on. A resumable stream is ended instead, since another node may have a leader.
//
// If the stream's token has expired since its first watch, one new watch is refused, as in etcd, and *tokenRefused
// is set. The next such watch ends the stream, because only that makes etcd's Go client authenticate again.
func (s watchService) create(ctx context.Context, stream *watch.Stream, r *pb.WatchCreateRequest, tokenRefused *bool) error {
	if r.StartRevision < 0 {
		return stream.Refuse(ctx, rpctypes.ErrCompacted)
	}
	if r.StartRevision == 0 && s.sync(ctx) != nil {
		if stream.Resumable {
			return errNoStartRevision
		}
		return stream.Refuse(ctx, rpctypes.ErrNoLeader)
	}
	if len(r.Key) == 0 {
		r.Key = []byte{0}
	}
	if _, _, err := s.authorize(forgetCaller(ctx), mayRead(r.Key, r.RangeEnd)); err != nil {
		expired := stream.Client != nil && errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken)
		if expired && *tokenRefused {
			return errAnonymousStream
		}
		*tokenRefused = *tokenRefused || expired
		return stream.Refuse(ctx, err)
	}
	if stream.Client == nil { // the call itself was admitted as anonymous if this node did not know the user yet
		stream.Client, _ = s.clientFor(ctx)
	}
	return stream.Watch(ctx, watch.Request{
		ID:       r.WatchId,
		Range:    entry.RangeOf(r.Key, r.RangeEnd),
		Start:    r.StartRevision,
		PrevKV:   r.PrevKv,
		NoPut:    slices.Contains(r.Filters, pb.WatchCreateRequest_NOPUT),
		NoDelete: slices.Contains(r.Filters, pb.WatchCreateRequest_NODELETE),
		Fragment: r.Fragment,
		Progress: r.ProgressNotify,
	})
}

// A watchSender writes a watch stream's responses to its gRPC call. An encoded protobuf message is just its fields
// one after another. So the sender encodes only the fields other than the events, and appends the events, which
// package watch has already encoded.
type watchSender struct {
	*Server
	grpcserver.Call
	ctx    context.Context
	stream *watch.Stream

	// These fields are reused so that sending a response allocates nothing.
	head    pb.WatchResponse // the response without its events
	header  pb.ResponseHeader
	encoded []byte
	pieces  [][]byte
}

// piecesKeptMax bounds the memory that an idle stream keeps from a large response.
const piecesKeptMax = 128

// TrySend implements watch.DirectSender. It reports false for a response that ends the stream, needs fragments, or
// would have to wait. The stream's own goroutine then passes that response to send.
func (w *watchSender) TrySend(r *watch.Response) bool {
	if w.fillHead(r) != nil || w.eventsThatFit(r, r.Events) < len(r.Events) {
		return false
	}
	defer w.clearPieces()
	w.encodeHead()
	w.pieces, _, _ = w.stream.AppendEvents(w.ctx, w.pieces, r.Events)
	return w.TryWrite(w.pieces...)
}

// send sends one response, in fragments if necessary, and waits for flow control.
func (w *watchSender) send(r *watch.Response) error {
	err := w.fillHead(r)
	for events, more := r.Events, true; more && err == nil; {
		n := w.eventsThatFit(r, events)
		more = n < len(events)
		w.head.Fragment = more
		err = w.write(events[:n])
		events = events[n:]
	}
	return err
}

// write sends one message. The gateway reads a whole message whether or not its own client is reading, so a large
// message for the gateway must first reserve bytes in flight.
func (w *watchSender) write(events []watch.Event) error {
	defer w.clearPieces()
	w.encodeHead()
	size := len(w.encoded)
	for _, event := range events {
		size += event.Len()
	}
	if cost := jsonFactor * int64(size); size >= largeResponseBytes && connectionOf(w.ctx) == nil {
		if err := w.awaitMemory(w.ctx, w.Response(), cost); err != nil {
			return grpcserver.OverLimit(err)
		}
		defer w.Response().Set(0)
	}
	for {
		var err error
		w.pieces, events, err = w.stream.AppendEvents(w.ctx, w.pieces, events)
		if err != nil {
			w.Abort() // the client has part of a revision, and will ask for it again
			return err
		}
		if err := w.WritePart(size, w.pieces...); err != nil || len(events) == 0 {
			return err
		}
		w.clearPieces()
	}
}

// fillHead fills in w.head for r, or returns the error that ends the stream.
func (w *watchSender) fillHead(r *watch.Response) error {
	if r.Damage != nil {
		r.Reason = strings.ToValidUTF8(fmt.Sprint("cairn: cannot read the history: ", r.Damage), "?")
		// etcd's Go client hides why a single watch was canceled, but tells why a stream ended.
		if len(w.stream.Ranges()) == 0 {
			return status.Error(codes.DataLoss, r.Reason)
		}
	}
	if r.Range != nil && w.history.Current().Policy().Enabled() {
		if err := w.checkWatch(w.ctx, *r.Range); err != nil {
			return err
		}
	}
	h := &w.head
	h.Header, h.WatchId, h.Fragment = w.fillHeader(&w.header, r.Revision), r.ID, false
	if r.Checkpoint {
		h.WatchId = extension.CheckpointID
	}
	h.Created, h.Canceled, h.CompactRevision, h.CancelReason = r.Created, r.Canceled, r.CompactRevision, r.Reason
	return nil
}

// encodeHead makes the head the first piece of a message.
func (w *watchSender) encodeHead() {
	w.encoded, _ = proto.MarshalOptions{}.MarshalAppend(w.encoded[:0], &w.head) // fails only on invalid UTF-8, and the one string is the server's own
	w.pieces = append(w.pieces, w.encoded)
}

func (w *watchSender) clearPieces() {
	clear(w.pieces)
	w.pieces = w.pieces[:0]
	if cap(w.pieces) > piecesKeptMax {
		w.pieces = nil
	}
}

// eventsThatFit returns how many of events, which are the rest of r's, go in the next message.
func (w *watchSender) eventsThatFit(r *watch.Response, events []watch.Event) int {
	if !r.MayFragment || len(events) < 2 {
		return len(events)
	}
	const fragmentFlagBytes = 2
	w.head.Fragment = false
	room := w.options.MaxRequestBytes + messageOverheadBytes - proto.Size(&w.head) - fragmentFlagBytes
	for i, event := range events {
		room -= event.Len()
		if room <= 0 {
			return max(1, i)
		}
	}
	return len(events)
}
