package etcdapi

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/workarounds"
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

// screen refuses a put that takeCheapWrite or submitInTurn would, from its first bytes.
func (s *Server) screen(rpc *grpcserver.Call, head []byte, size int) error {
	rpc.IsWrite = IsPut(rpc, head)
	a := rpc.Account()
	if room := -a.UnsentWrites(); !rpc.IsWrite || !s.door.IsFull(a, room) || isModest(a, 1, size/bytesPerUnit > cheapMax) || !IsNew(rpc) || !s.door.Refuses(a, room) {
		return nil
	}
	return workarounds.ForWholeCall(rpc.Hurried(), nil, refusalErrors[store.Overloaded])
}

// IsPut reports whether a request that begins with head is a put, or a transaction that starts with one.
func IsPut(rpc *grpcserver.Call, head []byte) bool {
	const successField, putField = 2, 2 // of a TxnRequest, and of a RequestOp
	return rpc.Method() == pb.KV_Put_FullMethodName ||
		rpc.Method() == pb.KV_Txn_FullMethodName && firstField(firstField(head, successField), putField) != nil
}

// IsNew reports whether a call is no repeat under an id, which only the leader can refuse.
func IsNew(rpc *grpcserver.Call) bool {
	_, repeat, err := requestid.Attached(rpc.Hurried())
	return !repeat && err == nil
}

// firstField returns what has come of a message's first field of that number, or nil unless it and all before it are messages.
func firstField(head []byte, wanted protowire.Number) []byte {
	for {
		number, kind, tagBytes := protowire.ConsumeTag(head)
		if tagBytes < 0 || kind != protowire.BytesType {
			return nil
		}
		size, sizeBytes := protowire.ConsumeVarint(head[tagBytes:])
		if sizeBytes < 0 {
			return nil
		}
		head = head[tagBytes+sizeBytes:]
		field := head[:min(size, uint64(len(head)))]
		if number == wanted {
			return field
		}
		head = head[len(field):]
	}
}
