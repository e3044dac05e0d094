package failover

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// Nearly all that a proxy passes on is watches' events and the answers to renewals. A stream need only
// look at a few of their fields, so those go to its Outlet as they came, from the goroutine that read them.

// The numbers of those fields, in etcd's rpc.proto and kv.proto.
const (
	headerField      = 1 // of every response
	revisionField    = 3 // of a header
	watchIDField     = 2
	eventsField      = 11
	kvField          = 2 // of an event
	modRevisionField = 3 // of its key and value
)

// A shortcut is the grpcclient.Shortcut of a stream that has an Outlet.
type shortcut struct{ *stream }

func (s shortcut) Flush() { s.outlet.Flush() }

// Take does what receive would, if that is only to note the response and deliver it, and the Outlet has room.
func (s shortcut) Take(encoded []byte) bool {
	if bytes, ok := extension.AnnouncedIn(encoded); ok {
		return s.outlet.TryExpect(bytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch p := s.position.(type) {
	case *watchPosition:
		id, last := scanEvents(encoded)
		w := p.watches[id]
		if last == 0 || w == nil || w.ended || p.holds() || !s.outlet.TryPass(encoded) {
			return false
		}
		w.delivered(last)
	case *keepAlivePosition:
		if s.isLeftBehind() || !s.outlet.TryPass(encoded) {
			return false
		}
		p.answered()
		s.noteShrinking()
	default:
		return false
	}
	a := s.current.attempt
	_ = a.acceptRevision(revisionOf(encoded), false) // it fails only for a read
	a.received(s.loop.method != pb.Watch_Watch_FullMethodName, s.position.waiting())
	s.loop.progressed()
	return true
}

// An Undecoded is a reply for a caller that will only send it on. It is a message that encodes as the response did.
type Undecoded struct {
	emptypb.Empty
	header pb.ResponseHeader
}

// Keep implements grpcclient.Keeper.
func (u *Undecoded) Keep(encoded []byte) {
	u.ProtoReflect().SetUnknown(encoded)
	u.header.Revision = revisionOf(encoded)
}

// Encoded returns the response.
func (u *Undecoded) Encoded() []byte { return u.ProtoReflect().GetUnknown() }

// GetHeader returns a header that has only the revision.
func (u *Undecoded) GetHeader() *pb.ResponseHeader { return &u.header }

func revisionOf(response []byte) int64 {
	return int64(findField(findField(response, headerField).bytes, revisionField).integer)
}

// scanEvents returns the watch of an encoded WatchResponse, and the revision of its last
// event. That is 0 unless the response has events, and says nothing else: it is no fragment, for one.
func scanEvents(encoded []byte) (id, last int64) {
	var event []byte
	for len(encoded) > 0 {
		var f field
		switch f, encoded = nextField(encoded); f.number {
		case headerField:
		case watchIDField:
			id = int64(f.integer)
		case eventsField:
			event = f.bytes
		default:
			return 0, 0
		}
	}
	return id, int64(findField(findField(event, kvField).bytes, modRevisionField).integer)
}

// A field is one of an encoded message. Its number is 0 if it is missing or malformed.
type field struct {
	number  protowire.Number
	integer uint64
	bytes   []byte
}

// findField returns the last field of that number, which is the one that decoding would keep.
func findField(encoded []byte, number protowire.Number) (found field) {
	for len(encoded) > 0 {
		var f field
		if f, encoded = nextField(encoded); f.number == number {
			found = f
		}
	}
	return found
}

func nextField(encoded []byte) (f field, rest []byte) {
	number, kind, tagBytes := protowire.ConsumeTag(encoded)
	valueBytes := -1
	if tagBytes > 0 && kind == protowire.VarintType {
		f.integer, valueBytes = protowire.ConsumeVarint(encoded[tagBytes:])
	} else if tagBytes > 0 && kind == protowire.BytesType {
		f.bytes, valueBytes = protowire.ConsumeBytes(encoded[tagBytes:])
	}
	if valueBytes < 0 {
		return field{}, nil
	}
	f.number = number
	return f, encoded[tagBytes+valueBytes:]
}
