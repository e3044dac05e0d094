package failover

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The numbers of the fields that are read without decoding, from etcd's rpc.proto and kv.proto.
const (
	headerField      = 1 // of every response
	watchIDField     = 2
	fragmentField    = 7
	eventsField      = 11
	kvField          = 2 // of an event
	modRevisionField = 3 // of its key and value
)

// A Router is a stream whose Transport may pass responses to the proxy's caller without decoding them.
type Router interface {
	// Route is called by the Transport during RecvMsg, with a response that it has not decoded. forward says
	// that the response can go to the caller as it is. more says that it is a fragment, and that the rest of
	// its revision must arrive first. Once Route has returned forward without more, the stream counts the
	// revision as delivered. Routing the same response twice does no harm.
	Route(encoded []byte) (forward, more bool)
}

// Route implements Router for a watch's events. All other responses need decoding.
func (s *stream) Route(encoded []byte) (forward, more bool) {
	p, isWatch := s.position.(*watchPosition)
	id, revision, fragment := scanEvents(encoded)
	if !isWatch || revision == 0 {
		return false, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w := p.watches[id]
	if w == nil || w.ended {
		return false, false
	}
	s.current.attempt.received(false, p.waiting())
	if !fragment {
		w.advance(revision)
		s.loop.progressed()
	}
	return true, fragment
}

// scanEvents reads an encoded WatchResponse. The revision is that of its last event. It is 0 if the response
// has no events, or has any field that a plain batch of events would not have.
func scanEvents(encoded []byte) (id, revision int64, fragment bool) {
	var last []byte
	for len(encoded) > 0 {
		var f field
		f, encoded = nextField(encoded)
		switch f.number {
		case headerField:
		case watchIDField:
			id = int64(f.integer)
		case fragmentField:
			fragment = f.integer != 0
		case eventsField:
			last = f.bytes
		default:
			return 0, 0, false
		}
	}
	return id, int64(findField(findField(last, kvField).bytes, modRevisionField).integer), fragment
}

// HeaderOf returns the header of an encoded response, or nil if it is malformed. A reply type that is never
// decoded uses it to implement GetHeader, from which a Retrier takes the revisions for new request ids.
func HeaderOf(encoded []byte) *pb.ResponseHeader {
	header := new(pb.ResponseHeader)
	if proto.Unmarshal(findField(encoded, headerField).bytes, header) != nil {
		return nil
	}
	return header
}

// A field is one field of an encoded protobuf message. Its number is 0 if it is malformed or missing.
type field struct {
	number  protowire.Number
	integer uint64
	bytes   []byte
}

func findField(encoded []byte, number protowire.Number) field {
	for len(encoded) > 0 {
		var f field
		f, encoded = nextField(encoded)
		if f.number == number {
			return f
		}
	}
	return field{}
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
