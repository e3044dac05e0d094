package failover

import (
	"bytes"
	"errors"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A startPosition is for a stream with one request, which can only start over, and
// so only until the caller has had a response.
type startPosition struct {
	request proto.Message
	begun   bool
}

func (p *startPosition) send(request proto.Message) { p.request = request }

func (p *startPosition) receive(any) (bool, error) {
	p.begun = true
	return true, nil
}

func (p *startPosition) interrupt(cause error) error {
	if p.begun {
		return cause
	}
	return nil
}

func (p *startPosition) resume() []proto.Message {
	if p.request == nil {
		return nil
	}
	return []proto.Message{p.request}
}

func (p *startPosition) unansweredBytes() int { return 0 }

func (p *startPosition) waiting() bool { return false }

// An observePosition is for an election's observer. Each leg starts with the winner
// as of the last response, whom the caller has usually been told of already.
type observePosition struct {
	startPosition
	callerResumes bool

	key      []byte
	revision int64
	observed int64 // the last header's revision; belongs to the receiver
}

func (p *observePosition) receive(m any) (bool, error) {
	response, ok := m.(interface {
		GetKv() *mvccpb.KeyValue
		GetHeader() *pb.ResponseHeader
	})
	if !ok {
		return false, errMessageType
	}
	kv := response.GetKv()
	if p.observed = response.GetHeader().GetRevision(); kv == nil {
		return p.callerResumes, nil
	}
	known := kv.GetModRevision() == p.revision && bytes.Equal(kv.GetKey(), p.key)
	p.key, p.revision = slices.Clone(kv.GetKey()), kv.GetModRevision()
	return !known, nil
}

// A keepAlivePosition is the renewals that have not been answered. A node answers
// each, in order, and renewing twice does no harm.
type keepAlivePosition struct {
	unanswered []proto.Message
	bytes      int
}

func (p *keepAlivePosition) send(request proto.Message) {
	p.unanswered, p.bytes = append(p.unanswered, request), p.bytes+retainedBytes(request)
}

func (p *keepAlivePosition) unansweredBytes() int { return p.bytes }

func (p *keepAlivePosition) waiting() bool { return len(p.unanswered) > 0 }

func (p *keepAlivePosition) receive(any) (bool, error) {
	p.answered()
	return true, nil
}

func (p *keepAlivePosition) answered() {
	if len(p.unanswered) > 0 {
		p.bytes -= retainedBytes(p.unanswered[0])
		p.unanswered[0], p.unanswered = nil, p.unanswered[1:]
	}
}

func (p *keepAlivePosition) interrupt(error) error { return nil }

func (p *keepAlivePosition) resume() []proto.Message { return slices.Clone(p.unanswered) }

// A rangePosition is for a RangeStream, which goes on after the last key that the
// caller has had, at the revision that it began at.
type rangePosition struct {
	startPosition
	callerResumes bool

	revision int64 // in the first header; a server that is not Cairn sends none
	lastKey  []byte
	keys     int64 // that the caller has had
	skipped  int64 // those of them that came before the present leg
	complete bool
}

func (p *rangePosition) receive(m any) (bool, error) {
	response, ok := m.(*pb.RangeStreamResponse)
	if !ok || response.RangeResponse == nil {
		return false, errMessageType
	}
	part := response.RangeResponse
	if !p.begun {
		p.begun, p.revision = true, part.GetHeader().GetRevision()
	} else if p.revision != 0 && part.Header != nil {
		part.Header.Revision = p.revision
	}
	// Only the last part has a count, and only that can be without keys.
	if part.Count > 0 || len(part.Kvs) == 0 {
		p.complete = true
		part.Count += p.skipped
		return true, nil
	}
	p.keys, p.lastKey = p.keys+int64(len(part.Kvs)), slices.Clone(part.Kvs[len(part.Kvs)-1].Key)
	if !p.callerResumes {
		part.Header = nil
	}
	return true, nil
}

// errListInterrupted is for a caller that named no revision, and so expects no word of a compaction.
// The node that it began on would have finished. Its code is that of a broken connection.
var errListInterrupted = status.Error(codes.Unavailable, "cairn: the list was interrupted, and its revision has since been compacted: list again")

func (p *rangePosition) interrupt(cause error) error {
	switch {
	case p.complete:
		return io.EOF
	case p.begun && p.revision == 0:
		return cause
	case p.begun && errors.Is(cause, rpctypes.ErrGRPCCompacted):
		if first, _ := p.request.(*pb.RangeRequest); first.GetRevision() <= 0 {
			return errListInterrupted
		}
	}
	return nil
}

func (p *rangePosition) resume() []proto.Message {
	first, ok := p.request.(*pb.RangeRequest)
	if !ok || !p.begun {
		return p.startPosition.resume()
	}
	rest := proto.CloneOf(first)
	rest.Key, p.skipped = append(slices.Clone(p.lastKey), 0), p.keys
	if rest.Revision <= 0 {
		rest.Revision = p.revision
	}
	if rest.Limit > 0 {
		rest.Limit -= p.keys
	}
	return []proto.Message{rest}
}
