package proxy

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/failover"
)

// This file is a trial of merging equal watches, built only far enough to be
// measured. It serves watches that name their id and their start. It has no
// tokens, progress requests, cancellation or fragments.

const (
	// mergeStreams is how many streams to the cluster carry all watches.
	mergeStreams = 12
	// subscriberQueueMax is how many responses may wait for a caller before its stream is ended.
	subscriberQueueMax = 1024
)

var errNotMerged = status.Error(codes.Unimplemented, "cairn: --merge-watches is a trial, and does not serve this request")

// A merger is one stream to the cluster, and the watches that share it.
type merger struct {
	open   sync.Once
	stream pb.Watch_WatchClient
	err    error

	sending sync.Mutex // orders requests
	mu      sync.Mutex // guards what follows
	groups  []*group   // by id, less one
	newest  map[string]*group
}

// A group is one watch on the cluster.
type group struct {
	next    int64 // a watch that starts before this cannot join
	created *pb.ResponseHeader
	members []member
}

type member struct {
	*subscriber
	id, start int64
}

// A subscriber is a caller's stream.
type subscriber struct {
	queue chan *pb.WatchResponse
	end   context.CancelCauseFunc
}

func (s *subscriber) push(r *pb.WatchResponse) {
	select {
	case s.queue <- r:
	default:
		s.end(status.Error(codes.Unavailable, "cairn: this stream is too far behind"))
	}
}

func (p *Proxy) mergeWatches(caller grpc.ServerStream) error {
	ctx, end := context.WithCancelCause(caller.Context())
	defer end(nil)
	s := &subscriber{make(chan *pb.WatchResponse, subscriberQueueMax), end}
	go func() {
		for {
			request := new(pb.WatchRequest)
			err := caller.RecvMsg(request)
			if err == nil {
				err = p.subscribe(s, request.GetCreateRequest())
			}
			if err != nil {
				if !errors.Is(err, io.EOF) {
					end(err)
				}
				return
			}
		}
	}()
	for {
		select {
		case r := <-s.queue:
			if err := caller.SendMsg(r); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (p *Proxy) subscribe(s *subscriber, r *pb.WatchCreateRequest) error {
	if r.GetWatchId() == 0 || r.StartRevision <= 0 || r.Fragment {
		return errNotMerged
	}
	joining := member{s, r.WatchId, r.StartRevision}
	r.WatchId, r.StartRevision = 0, 0
	key, _ := proto.Marshal(r)
	m := &p.mergers[xxhash.Sum64(key)%mergeStreams]
	m.open.Do(func() {
		if m.stream, m.err = pb.NewWatchClient(p.cluster).Watch(failover.WithAffinity(p.running, new(failover.Affinity))); m.err == nil {
			m.newest = map[string]*group{}
			go m.deliver()
		}
	})
	if m.err != nil {
		return m.err
	}

	m.sending.Lock()
	defer m.sending.Unlock()
	m.mu.Lock()
	g := m.newest[string(key)]
	isNew := g == nil || joining.start < g.next
	if isNew {
		g = &group{next: joining.start}
		m.groups, m.newest[string(key)] = append(m.groups, g), g
		r.WatchId, r.StartRevision = int64(len(m.groups)), joining.start
	} else if g.created != nil {
		s.push(&pb.WatchResponse{Header: g.created, WatchId: joining.id, Created: true})
	}
	g.members = append(g.members, joining)
	m.mu.Unlock()
	if !isNew {
		return nil
	}
	return m.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}})
}

func (m *merger) deliver() {
	for r, err := m.stream.Recv(); err == nil && r.WatchId > 0; r, err = m.stream.Recv() {
		m.mu.Lock()
		g := m.groups[r.WatchId-1]
		if r.Created {
			g.created = r.Header
		} else if len(r.Events) > 0 {
			g.next = r.Events[len(r.Events)-1].Kv.ModRevision + 1
		}
		for _, to := range g.members {
			own := &pb.WatchResponse{Header: r.Header, WatchId: to.id, Created: r.Created, Canceled: r.Canceled, CompactRevision: r.CompactRevision}
			if first := slices.IndexFunc(r.Events, func(e *mvccpb.Event) bool { return e.Kv.ModRevision >= to.start }); first >= 0 {
				own.Events = r.Events[first:]
			} else if len(r.Events) > 0 {
				continue
			}
			to.push(own)
		}
		m.mu.Unlock()
	}
}
