package etcdapi

import (
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/throttle"
	"github.com/cairn-kv/cairn/internal/server/workarounds"
	"github.com/cairn-kv/cairn/internal/watch"
)

type watchService struct {
	*Server
	pb.UnsafeWatchServer
}

// Watch goes on sending after the client has closed its side, as etcd does: the
// JSON gateway depends on that.
func (s watchService) Watch(conn pb.Watch_WatchServer) error {
	stays := asksToStay(conn.Context())
	if s.backend.Cluster().LeftBehind && !stays {
		return turnWatchAway(conn.Context())
	}
	ctx, cancel := context.WithCancelCause(s.rememberCaller(conn.Context()))
	defer cancel(nil)
	stream := s.hub.NewStream()
	defer stream.Close()
	g := &watchGuard{server: s.Server, ctx: ctx, end: cancel, stream: stream, stays: stays, stranger: frontend.IsStranger(ctx)}
	out := &watchSender{Server: s.Server, ctx: ctx, stream: stream, guard: g, Call: grpcserver.CallOf(ctx)}
	out.workarounds = workarounds.For(out.UserAgent())
	stream.Shortcut, stream.HoldsAnswers, stream.ReaderPays = out, true, frontend.IsGateways(ctx)
	stream.Resumable, stream.GoClient = extension.IsResumable(ctx), workarounds.IsGoClient(ctx)
	stream.NumberFrom(extension.NextWatchID(ctx))
	g.usesToken = stream.Resumable || out.workarounds.KeepsItsToken()
	s.guards.Store(g, nil)
	defer s.guards.Delete(g)
	go func() { // ends with the stream, just after this call
		in := watchReceiver{Server: s.Server, ctx: ctx, call: out.Call, stream: stream}
		if err := in.run(out.workarounds.ReadAhead(ctx, cancel, conn.Recv, out.Retain)); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	}()

	err := stream.Send(ctx, out.send)
	if errors.Is(err, context.Canceled) {
		return rpctypes.ErrGRPCWatchCanceled
	}
	// A resumable stream has checkpoints. But the last may be behind a compaction, which matters if etcd's client must resume it.
	if status.Code(err) == codes.Unavailable && out.Context().Err() == nil && (!stream.Resumable || isNotPermitted(err)) {
		for _, notice := range stream.FinalNotices() {
			if out.send(&notice) != nil {
				break
			}
		}
	}
	return err
}

func asksToStay(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, workarounds.StaysKey)) > 0
}

// turnWatchAway ends a new stream at a node that is left behind.
func turnWatchAway(ctx context.Context) error {
	// etcd's Go client takes its endpoints in turn, and signs in before each stream. With two, every
	// stream would come here. gRPC itself takes one that is turned away to the next, with no sign-in between.
	if len(metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC)) > 0 && !extension.IsResumable(ctx) {
		grpcserver.CallOf(ctx).TurnAway()
	}
	workarounds.For(grpcserver.CallOf(ctx).UserAgent()).BeforeTurningAway(ctx)
	return errLeftBehind
}

// A watchSender puts a stream's responses on its call. A protobuf message is its
// fields end to end, so the events follow the rest as they are.
type watchSender struct {
	*Server
	*grpcserver.Call
	ctx         context.Context
	stream      *watch.Stream
	guard       *watchGuard
	workarounds workarounds.Set
	createdAt   time.Time // when it last answered a request for a watch

	// These are kept only so that a response makes no garbage.
	head    pb.WatchResponse // all but the events
	header  pb.ResponseHeader
	encoded []byte
	pieces  [][]byte
	demand  throttle.Demand
}

// piecesKeptMax bounds the memory that an idle stream keeps from a large response.
const piecesKeptMax = 128

// TrySend implements watch.Shortcut. It leaves all that is unusual to send.
func (w *watchSender) TrySend(r *watch.Response) bool {
	if r.Canceled && (r.Created || r.Reason != "" || r.Damage != nil) || r.Created && w.workarounds.CountsAnswers() || w.fillHead(r) != nil || w.eventsThatFit(r, r.Events) < len(r.Events) {
		return false
	}
	demand := w.demandOf(r)
	if !demand.MayGo() {
		return false
	}
	defer w.clearPieces()
	w.encodeHead()
	w.pieces, _, _ = w.stream.AppendEvents(w.ctx, w.pieces, r.Events)
	sent := w.TryWrite(w.pieces...)
	if sent {
		demand.Pay()
		w.meterEvents(r)
	}
	return sent
}

func (w *watchSender) send(r *watch.Response) error {
	if err := w.payForEvents(r); err != nil {
		return err
	}
	first := w.createdAt.IsZero()
	err := w.fillHead(r)
	if err == nil && first {
		err = workarounds.InPlaceOfFirst(w.ctx, &w.head)
	}
	if err == nil {
		err = w.workarounds.Answer(&w.head)
	}
	inPieces := w.stream.ReaderPays && !r.MayFragment && eventsWithin(r.Events, w.JSONWholeMax()) < len(r.Events)
	for events, more := r.Events, true; more && err == nil; {
		n := w.eventsThatFit(r, events)
		if inPieces {
			n = eventsWithin(events, frontend.JSONPieceBytes)
		}
		more = n < len(events)
		w.head.Fragment = more && !inPieces
		err, events = w.write(events[:n], more && inPieces), events[n:]
	}
	if err != nil {
		return err
	}
	w.meterEvents(r)
	return w.workarounds.AfterRefusal(&w.head)
}

// write sends one message.
func (w *watchSender) write(events []watch.Event, continued bool) error {
	defer w.clearPieces()
	w.encodeHead()
	size := len(w.encoded)
	if continued {
		w.pieces, size = append(w.pieces, extension.Continued), size+len(extension.Continued)
	}
	for _, event := range events {
		size += event.Len()
	}
	for {
		var err error
		if w.pieces, events, err = w.stream.AppendEvents(w.ctx, w.pieces, events); err != nil {
			w.Abort() // the client has part of a revision, and will ask for it again
			return err
		}
		if err := w.WritePart(size, w.pieces...); err != nil || len(events) == 0 {
			return err
		}
		w.clearPieces()
	}
}

// fillHead fills in the head, or returns the error that ends the stream.
func (w *watchSender) fillHead(r *watch.Response) error {
	if r.Damage != nil {
		r.Reason = watch.DamageReason(r.Damage)
		// etcd's Go client hides why a single watch was canceled, but tells why a stream ended.
		// A proxy's caller may be one that would hide that.
		if !w.workarounds.ResumesAfterAnyError() && (!w.stream.Resumable || w.stream.GoClient) && w.staysEmpty() {
			return status.Error(codes.DataLoss, r.Reason)
		}
	}
	if r.Range != nil {
		if err := w.guard.check(*r.Range); err != nil {
			return err
		}
	}
	if r.Created {
		w.createdAt = time.Now()
	}
	h := &w.head
	h.Header, h.WatchId, h.Fragment = w.fillHeader(&w.header, r.Revision), r.ID, false
	if r.Start > 0 && !w.stream.Resumable {
		h.Header.Revision = extension.CreatedAt(r.Start)
	}
	if r.Checkpoint {
		h.WatchId = extension.CheckpointID
	}
	h.Created, h.Canceled, h.CompactRevision, h.CancelReason = r.Created, r.Canceled, r.CompactRevision, r.Reason
	return nil
}

// nextWatchWait is how long etcd's Go client may take to ask for a watch, once the last has been answered.
const nextWatchWait = 3 * time.Second

// staysEmpty reports whether the stream has no watch, and its client none to ask for. etcd's Go client asks
// for one at a time, also when it resumes them, and would give the stream's error to all that wait their turn.
func (w *watchSender) staysEmpty() bool {
	for w.stream.IsEmpty() {
		if w.Flush(); !w.stream.GoClient || time.Since(w.createdAt) > nextWatchWait || wait.Sleep(w.ctx, patrolInterval) != nil {
			return true
		}
	}
	return false
}

// encodeHead makes the head the first piece of a message.
func (w *watchSender) encodeHead() {
	w.encoded = appendWatchHead(w.encoded[:0], &w.head)
	w.pieces = append(w.pieces, w.encoded)
}

func (w *watchSender) clearPieces() {
	clear(w.pieces)
	if w.pieces = w.pieces[:0]; cap(w.pieces) > piecesKeptMax {
		w.pieces = nil
	}
}

// eventsThatFit returns how many of r's remaining events go in its next message.
func (w *watchSender) eventsThatFit(r *watch.Response, events []watch.Event) int {
	if !r.MayFragment || len(events) < 2 {
		return len(events)
	}
	const fragmentFlagBytes = 2
	w.head.Fragment = false
	return eventsWithin(events, w.options.MaxRequestBytes+frontend.MessageOverheadBytes-proto.Size(&w.head)-fragmentFlagBytes)
}

// eventsWithin returns how many events fit in room, or 1 if not even the first does.
func eventsWithin(events []watch.Event, room int) int {
	for i, event := range events {
		if room -= event.Len(); room <= 0 {
			return max(1, i)
		}
	}
	return len(events)
}
