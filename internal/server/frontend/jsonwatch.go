package frontend

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/extension"
)

const (
	// JSONPieceBytes of events are sent to the gateway at a time, if a response is too large for it to hold.
	JSONPieceBytes = 1 << 20
	// With its garbage, a response that the gateway holds whole takes about wholeFactor times its size.
	wholeFactor = 8
)

// JSONWholeMax returns the size of the largest response of a watch that the gateway is sent whole. Those that fit are,
// since some clients take each chunk of HTTP for a message.
func (s *Frontend) JSONWholeMax() int {
	return max(int(cmp.Or(s.options.Limits[quota.Bytes], quota.Defaults[quota.Bytes])/wholeFactor), 4*JSONPieceBytes)
}

// A payingWatch waits for room before it takes in a large response, and keeps that until the JSON
// has been written. Events cannot be dropped once they are at hand, as other responses can.
type payingWatch struct {
	grpc.ClientStream
	frontend *Frontend
	ctx      context.Context
	name     string
}

// watchKey is the metadata that names a payingWatch, in Frontend.heldBack. All values but the last are its client's.
const watchKey = "cairn-gateway-watch"

// HoldsBack reports whether a call is a watch that the gateway is not reading for lack of room. Its client is not to blame for that.
func (s *Frontend) HoldsBack(ctx context.Context) (held bool) {
	if names := metadata.ValueFromIncomingContext(ctx, watchKey); len(names) > 0 {
		_, held = s.heldBack.Load(names[len(names)-1])
	}
	return held
}

func (w payingWatch) await(room *quota.Room, bytes int64) error {
	w.frontend.heldBack.Store(w.name, nil)
	defer w.frontend.heldBack.Delete(w.name)
	return w.frontend.Await(w.ctx, room, bytes)
}

// RecvMsg returns the next response that comes whole, and itself writes those that come in pieces.
func (w payingWatch) RecvMsg(response any) error {
	for r := response.(*pb.WatchResponse); ; r.Reset() {
		if err := w.receive(r); err != nil || !extension.IsContinued(r) {
			return err
		}
		if err := w.writePieces(r); err != nil {
			return err
		}
	}
}

// writePieces writes r, and the pieces that follow it, as one message. If it fails, the client has no valid JSON of any.
func (w payingWatch) writePieces(r *pb.WatchResponse) error {
	a, asJSON := &w.ctx.Value(bodyKey{}).(*gatewayBody).answer, protojson.MarshalOptions{UseProtoNames: true}
	out, err := asJSON.MarshalAppend([]byte(`{"result":`), &pb.WatchResponse{Header: r.Header, WatchId: r.WatchId})
	out = append(bytes.TrimSuffix(out, []byte("}")), `,"events":[`...)
	for err == nil {
		for _, event := range r.Events {
			if out, err = asJSON.MarshalAppend(out, event); err != nil {
				return err
			}
			out = append(out, ',')
		}
		if !extension.IsContinued(r) {
			_, err = a.Write(append(out[:len(out)-1], "]}}\n"...))
			return cmp.Or(err, a.FlushError())
		}
		if _, err = a.Write(out); err == nil {
			out, err = out[:0], w.receive(r)
		}
	}
	return err
}

func (w payingWatch) receive(response *pb.WatchResponse) error {
	if err := w.ClientStream.RecvMsg(response); err != nil {
		return err
	}
	size, announced := extension.Announced(response)
	if !announced {
		return nil
	}
	a := &w.ctx.Value(bodyKey{}).(*gatewayBody).answer
	a.release()
	room := a.account.Room()
	if cost := jsonFactor * size; !room.TryGrow(cost) && w.await(&room, cost) != nil {
		return LimitError(errors.New("too many bytes in flight to send these events as JSON (--max-inflight-bytes)"))
	}
	a.giveBack = room.Release
	return w.ClientStream.RecvMsg(response)
}
