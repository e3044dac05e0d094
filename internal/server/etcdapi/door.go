package etcdapi

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

func (s *Server) tendDoor() {
	s.door.Voterless = func() bool { return s.backend.Cluster().Voterless }
	s.door.Tend(s.running, s.options.Logger, func() (bool, time.Duration) {
		_, stopped := s.options.Trouble()
		c := s.backend.Cluster()
		return stopped || c.Leader == 0, c.CommitTook
	})
}

// leaveDoor is called for each write that has entered, with its outcome.
func (s *Server) leaveDoor(v store.Result, err error) {
	if turnedAway(v, err) {
		s.door.NoteRefusal()
	}
	s.door.Leave(err == nil && !turnedAway(v, err))
}

// refuseUnread refuses a call that takeCheapWrite would, if that shows without decoding it. It reports whether it has.
func (s *Server) refuseUnread(ctx context.Context, rpc *grpcserver.Call) bool {
	if !s.door.IsFull(0) || rpc.Account().AddWrites(0) < modestWritesMax || !IsNewPut(ctx, rpc) {
		return false
	}
	s.door.NoteRefusal()
	rpc.Refuse(refusalErrors[store.Overloaded])
	return true
}

// IsNewPut reports whether a call that is being begun is a put, or a transaction that starts with one, and is no repeat.
func IsNewPut(ctx context.Context, rpc *grpcserver.Call) bool {
	const successField, putField = 2, 2 // of a TxnRequest, and of a RequestOp
	puts := rpc.Method() == pb.KV_Put_FullMethodName ||
		rpc.Method() == pb.KV_Txn_FullMethodName && firstField(firstField(rpc.Request(), successField), putField) != nil
	_, repeat, err := requestid.Attached(ctx)
	return puts && !repeat && err == nil
}

// firstField returns a message's first field of that number, or nil unless it and all before it are messages.
func firstField(encoded []byte, wanted protowire.Number) []byte {
	for {
		number, kind, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 || kind != protowire.BytesType {
			return nil
		}
		field, fieldBytes := protowire.ConsumeBytes(encoded[tagBytes:])
		if fieldBytes < 0 || number == wanted {
			return field
		}
		encoded = encoded[tagBytes+fieldBytes:]
	}
}
