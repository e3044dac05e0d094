package failover

import (
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// allWatches is the watch id of the answer to a progress request.
const allWatches = -1

// A watchPosition is the watches of one stream, and how far each has come.
//
// A node answers requests for watches in the order in which they were sent, and
// that is how an answer is matched to its request. A new leg gets a request for
// every watch that the caller still knows of, even one that has ended or is being
// canceled. So the node gives every answer that the caller is owed, and none has
// to be made up here.
type watchPosition struct {
	callerResumes bool

	watches   map[int64]*watch // that the caller has been told are created, by id
	restoring []*watch         // those that the present leg has yet to confirm, in order
	creating  []*creation      // the caller's own requests, which come after those
	bytes     int              // the weight of creating
	progress  int              // requests for a notice that may not have been answered: a node drops some, and answers several as one

	nextID int64 // from which the next leg's node is to number new watches; only the receiver changes it

	fragments []*pb.WatchResponse // of one response, which is held until it is whole
	whole     bool

	header *pb.ResponseHeader // of the last checkpoint that the caller was not shown
	untold []*watch           // that are owed a notice before the stream ends
}

type watch struct {
	request  *pb.WatchCreateRequest // with its id
	next     int64                  // the first revision that the caller is owed
	untold   bool                   // a checkpoint has moved next, and the caller may not know
	running  bool                   // its start was not compacted when it was created
	restored bool                   // the present leg has it
	ended    bool                   // the caller has been told so, but its id is still taken
	canceled bool                   // the caller has asked for that
}

type creation struct {
	request *pb.WatchCreateRequest
	cancels []int64 // that were sent after it, and may concern it
	bytes   int     // the weight of both
}

func newWatchPosition(callerResumes bool) *watchPosition {
	return &watchPosition{callerResumes: callerResumes, watches: map[int64]*watch{}}
}

func (p *watchPosition) send(m proto.Message) {
	switch request, _ := m.(*pb.WatchRequest); {
	case request.GetCreateRequest() != nil:
		request.GetCreateRequest().Filters = distinctFilters(request.GetCreateRequest())
		p.creating = append(p.creating, &creation{request: request.GetCreateRequest()})
		p.charge(request)
	case request.GetCancelRequest() != nil && len(p.creating) > 0:
		last := p.creating[len(p.creating)-1]
		last.cancels = append(last.cancels, request.GetCancelRequest().WatchId)
		p.charge(request)
	case request.GetCancelRequest() != nil:
		p.markCanceled(request.GetCancelRequest().WatchId)
	case request.GetProgressRequest() != nil:
		p.progress++
	}
}

// charge counts a request as unanswered until the newest creation is answered.
func (p *watchPosition) charge(request *pb.WatchRequest) {
	bytes := retainedBytes(request)
	p.creating[len(p.creating)-1].bytes += bytes
	p.bytes += bytes
}

func (p *watchPosition) unansweredBytes() int { return p.bytes }

func (p *watchPosition) waiting() bool { return len(p.creating)+len(p.restoring)+p.progress > 0 }

func (p *watchPosition) markCanceled(id int64) {
	if w := p.watches[id]; w != nil {
		w.canceled = true
	}
}

func (p *watchPosition) receive(m any) (bool, error) {
	r, ok := m.(*pb.WatchResponse)
	if !ok {
		return false, errMessageType
	}
	w := p.watches[r.WatchId]
	switch {
	case r.Created && len(p.restoring) > 0:
		return false, p.restored(r)
	case r.Created:
		p.created(r)
		return true, nil
	case w == nil && r.WatchId == extension.CheckpointID:
		p.checkpoint(r.Header)
		return p.callerResumes && len(p.restoring) == 0, nil
	case w == nil && r.WatchId == allWatches:
		p.progress = max(0, p.progress-1)
		return p.advanceAll(r.Header.GetRevision()) || p.callerResumes, nil
	case w == nil:
		return true, nil
	case r.Canceled && r.CompactRevision == 0 && r.CancelReason == "":
		delete(p.watches, r.WatchId)
		return true, nil
	case w.ended:
		return false, nil
	case r.Canceled:
		w.ended = true
		return true, nil
	case len(r.Events) == 0:
		return w.advance(r.Header.GetRevision()) || p.callerResumes, nil
	}
	if !r.Fragment {
		w.delivered(r.Events[len(r.Events)-1].Kv.GetModRevision())
	}
	if !r.Fragment && len(p.fragments) == 0 {
		return true, nil
	}
	p.fragments = append(p.fragments, &pb.WatchResponse{Header: r.Header, WatchId: r.WatchId, Fragment: r.Fragment, Events: r.Events})
	p.whole = !r.Fragment
	return false, nil
}

func (p *watchPosition) holds() bool { return len(p.fragments) > 0 }

func (p *watchPosition) release(m any) bool {
	if !p.whole {
		return false
	}
	held, r := p.fragments[0], m.(*pb.WatchResponse)
	p.fragments[0], p.fragments = nil, p.fragments[1:]
	p.whole = len(p.fragments) > 0
	r.Reset()
	r.Header, r.WatchId, r.Fragment, r.Events = held.Header, held.WatchId, held.Fragment, held.Events
	return true
}

// restored takes the answer to a request that resume made. If the node refuses, the
// caller's token has expired or its rights have changed. Unless the stream can sign in, ending
// it has the caller do so and resume by itself, as it would without us.
func (p *watchPosition) restored(r *pb.WatchResponse) error {
	if r.Canceled && r.CancelReason == rpctypes.ErrGRPCInvalidAuthToken.Error() {
		return errWatchLacksToken
	}
	if w := p.restoring[0]; r.Canceled && w.ended { // the node is older or has no room for it, and the caller knows of its end
		delete(p.watches, w.request.WatchId)
	} else if r.Canceled {
		return cannotGoOn(r.CancelReason)
	}
	p.restoring[0].restored = true
	p.restoring = p.restoring[1:]
	return nil
}

func cannotGoOn(reason string) error {
	return status.Error(codes.Unavailable, "cairn: a watch on this stream cannot go on at another node: "+reason)
}

var errWatchLacksToken = cannotGoOn(rpctypes.ErrGRPCInvalidAuthToken.Error())

// refusedForToken reports whether a response refuses a watch for want of a good token.
func refusedForToken(m any) bool {
	r, _ := m.(*pb.WatchResponse)
	return r.GetCreated() && r.Canceled && (r.CancelReason == rpctypes.ErrGRPCInvalidAuthToken.Error() || r.CancelReason == rpctypes.ErrGRPCUserEmpty.Error())
}

func (p *watchPosition) created(r *pb.WatchResponse) {
	if len(p.creating) == 0 {
		return
	}
	c := p.creating[0]
	p.creating[0], p.creating = nil, p.creating[1:]
	p.bytes -= c.bytes
	if !r.Canceled {
		if c.request.WatchId == 0 {
			p.nextID = max(p.nextID, r.WatchId+1)
		}
		request := trimmed(c.request) // a copy, since the sender may still be reading it
		request.WatchId = r.WatchId
		w := &watch{request: request, next: cmp.Or(request.StartRevision, r.Header.GetRevision()+1), restored: true}
		w.running = w.next >= r.Header.GetRevision() || extension.ResumptionOf(c.request) == extension.Running
		w.ended = extension.ResumptionOf(c.request) == extension.Ended
		p.watches[r.WatchId] = w
		if r.Header != nil && !p.callerResumes {
			r.Header.Revision = extension.CreatedAt(w.next)
		}
	}
	for _, id := range c.cancels {
		p.markCanceled(id)
	}
}

// trimmed copies a request without its padding. A node charges a watch for its keys
// alone, so nothing else that is kept for as long as the watch may be large.
func trimmed(r *pb.WatchCreateRequest) *pb.WatchCreateRequest {
	kept := proto.CloneOf(r)
	kept.ProtoReflect().SetUnknown(nil)
	return kept
}

// distinctFilters returns those of a request's filters that count. Each takes four times its weight.
func distinctFilters(r *pb.WatchCreateRequest) (kept []pb.WatchCreateRequest_FilterType) {
	for _, filter := range []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT, pb.WatchCreateRequest_NODELETE} {
		if slices.Contains(r.Filters, filter) {
			kept = append(kept, filter)
		}
	}
	return kept
}

// advance notes that w has had its events through a revision. It reports whether
// etcd would say so, which it does not for a watch that starts after that revision.
func (w *watch) advance(revision int64) bool {
	w.next, w.running = max(w.next, revision+1), true
	return w.request.StartRevision <= revision
}

// delivered notes that the caller gets w's events through one of that revision.
func (w *watch) delivered(revision int64) {
	w.advance(revision)
	w.untold = false // and older clients resume at a notice's own revision, so one would repeat this event
}

func (w *watch) resumption() extension.Resumption {
	switch {
	case w.ended:
		return extension.Ended
	case w.running:
		return extension.Running
	}
	return extension.Asked
}

// checkpoint is advanceAll for a notice that most callers are not shown.
func (p *watchPosition) checkpoint(header *pb.ResponseHeader) {
	if !p.callerResumes {
		p.header = proto.CloneOf(header)
		for _, w := range p.watches {
			w.untold = w.untold || w.restored && w.next <= header.GetRevision()
		}
	}
	p.advanceAll(header.GetRevision())
}

// handOver fills in the next progress notice, if any, for a caller that is about to resume the stream by itself.
// Without one it would resume a quiet watch from its last event, which may be compacted.
func (p *watchPosition) handOver(r *pb.WatchResponse) bool {
	for len(p.untold) > 0 {
		w := p.untold[0]
		if p.untold = p.untold[1:]; !w.ended && !w.canceled {
			r.Reset()
			r.Header, r.WatchId = proto.CloneOf(p.header), w.request.WatchId
			r.Header.Revision = w.next - 1
			return true
		}
	}
	return false
}

// giveUp says that the stream will end, and that its caller will resume it.
func (p *watchPosition) giveUp() {
	for _, w := range p.watches {
		if w.untold {
			p.untold = append(p.untold, w)
		}
	}
}

// advanceAll is advance for all the watches that the present leg has.
func (p *watchPosition) advanceAll(revision int64) bool {
	started := true
	for _, w := range p.watches {
		if w.restored && !w.ended && !w.advance(revision) {
			started = false
		}
	}
	return started
}

func (p *watchPosition) interrupt(error) error {
	p.fragments = nil
	return nil
}

func (p *watchPosition) resume() (requests []proto.Message) {
	p.restoring = nil
	for id, w := range p.watches {
		from := proto.CloneOf(w.request)
		w.resumption().Mark(from)
		from.StartRevision, w.restored = w.next, false
		p.restoring = append(p.restoring, w)
		requests = append(requests, createRequest(from))
		if w.canceled {
			requests = append(requests, cancelRequest(id))
		}
	}
	for _, c := range p.creating {
		c.request = proto.CloneOf(c.request) // an earlier leg's sender may still be reading it
		requests = append(requests, createRequest(c.request))
		for _, id := range c.cancels {
			requests = append(requests, cancelRequest(id))
		}
	}
	if p.progress > 0 {
		p.progress = 1
		requests = append(requests, progressRequest())
	}
	return requests
}

func createRequest(r *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}}
}

func cancelRequest(id int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}}
}

func progressRequest() *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
}
