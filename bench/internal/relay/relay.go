// Package relay is the benchmark's floor: a server that compares, sets and tells
// the watchers, with no log, no replicas and no history. What the generator
// measures against it is the cost of gRPC, the kernel and the generator itself.
//
// It speaks only as much of etcd's API as the generator does.
package relay

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/tidwall/btree"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/bench/internal/wire"
)

// streamWorkers spare most requests a new goroutine.
const streamWorkers = 64

type relay struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer

	mu       sync.Mutex // guards the rest, and so orders each stream's events
	revision int64
	keys     btree.Map[string, *mvccpb.KeyValue]
	watchers map[string][]watcher // by prefix, which is a whole key or ends in a slash
}

type watcher struct {
	stream *stream
	id     []byte // encoded
	prevKV bool
}

// NewServer returns a gRPC server with an empty relay on it.
func NewServer(options ...grpc.ServerOption) *grpc.Server {
	s := grpc.NewServer(append(options,
		grpc.ForceServerCodecV2(wire.Codec), grpc.NumStreamWorkers(streamWorkers),
		grpc.StaticStreamWindowSize(wire.WindowBytes), grpc.StaticConnWindowSize(wire.WindowBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 1}))...)
	r := &relay{revision: 1, watchers: map[string][]watcher{}}
	pb.RegisterKVServer(s, r)
	pb.RegisterWatchServer(s, r)
	return s
}

func (r *relay) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.read(request), nil
}

func (r *relay) read(request *pb.RangeRequest) *pb.RangeResponse {
	response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: r.revision}}
	r.keys.Ascend(string(request.Key), func(_ string, kv *mvccpb.KeyValue) bool {
		if !bytes.Equal(kv.Key, request.Key) && bytes.Compare(kv.Key, request.RangeEnd) >= 0 {
			return false
		}
		if request.KeysOnly {
			kv = &mvccpb.KeyValue{Key: kv.Key, ModRevision: kv.ModRevision}
		}
		response.Kvs = append(response.Kvs, kv)
		response.Count++
		return true
	})
	return response
}

func (r *relay) Txn(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	// Waking a goroutine can take a system call, which is too slow for under the lock.
	var told []*stream
	defer func() {
		for _, s := range told {
			s.wake()
		}
	}()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, compare := range request.Compare {
		if kv, _ := r.keys.Get(string(compare.Key)); kv.GetModRevision() != compare.GetModRevision() {
			found := r.read(request.Failure[0].GetRequestRange())
			op := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}}
			return &pb.TxnResponse{Header: found.Header, Responses: []*pb.ResponseOp{op}}, nil
		}
	}
	r.revision++
	for _, op := range request.Success {
		if deletion := op.GetRequestDeleteRange(); deletion != nil {
			previous, _ := r.keys.Delete(string(deletion.Key))
			told = r.announce(mvccpb.DELETE, &mvccpb.KeyValue{Key: deletion.Key, ModRevision: r.revision}, previous, told)
			continue
		}
		kv := &mvccpb.KeyValue{Key: op.GetRequestPut().GetKey(), Value: op.GetRequestPut().GetValue(), ModRevision: r.revision}
		previous, _ := r.keys.Set(string(kv.Key), kv)
		told = r.announce(mvccpb.PUT, kv, previous, told)
	}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: r.revision}, Succeeded: true}, nil
}

// announce queues a change for its watchers, and appends their streams to told.
func (r *relay) announce(kind mvccpb.Event_EventType, kv, previous *mvccpb.KeyValue, told []*stream) []*stream {
	plain, withPrevious := &change{kind: kind, kv: kv}, &change{kind: kind, kv: kv, previous: previous}
	for i, c := range kv.Key {
		if c != '/' && i < len(kv.Key)-1 {
			continue
		}
		for _, w := range r.watchers[string(kv.Key[:i+1])] {
			if w.prevKV {
				w.stream.enqueue(delivery{w.id, withPrevious})
			} else {
				w.stream.enqueue(delivery{w.id, plain})
			}
			told = append(told, w.stream)
		}
	}
	return told
}

// A change is encoded once, by the first stream to send it.
type change struct {
	kind         mvccpb.Event_EventType
	kv, previous *mvccpb.KeyValue
	once         sync.Once
	encoded      []byte
}

// A delivery is the start of a response, and the change that follows it, if any.
type delivery struct {
	start  []byte
	change *change
}

func (d delivery) encoded() wire.Encoded {
	c := d.change
	if c == nil {
		return wire.Encoded{d.start}
	}
	c.once.Do(func() {
		c.encoded = encode(&pb.WatchResponse{Events: []*mvccpb.Event{{Type: c.kind, Kv: c.kv, PrevKv: c.previous}}})
	})
	return wire.Encoded{d.start, c.encoded}
}

func encode(response *pb.WatchResponse) []byte {
	b, err := proto.Marshal(response)
	if err != nil {
		panic(err)
	}
	return b
}

// queueMax bounds a stream's unsent responses. One that reaches it is ended.
const queueMax = 1 << 20

type stream struct {
	ready    chan struct{}
	prefixes []string // guarded by the relay's lock

	mu    sync.Mutex // guards queue
	queue []delivery
}

func (s *stream) enqueue(d delivery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) < queueMax {
		s.queue = append(s.queue, d)
	}
}

func (s *stream) wake() {
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

func (r *relay) Watch(server pb.Watch_WatchServer) error {
	s := &stream{ready: make(chan struct{}, 1)}
	defer r.forget(s)
	go func() {
		for request, err := server.Recv(); err == nil; request, err = server.Recv() {
			r.create(s, request.GetCreateRequest())
			s.wake()
		}
	}()
	for batch := []delivery(nil); len(batch) < queueMax; {
		for _, d := range batch {
			if err := server.SendMsg(d.encoded()); err != nil {
				return err
			}
		}
		clear(batch)
		select {
		case <-s.ready:
		case <-server.Context().Done():
			return nil
		}
		s.mu.Lock()
		batch, s.queue = s.queue, batch[:0]
		s.mu.Unlock()
	}
	return status.Error(codes.ResourceExhausted, "the client reads too slowly")
}

func (r *relay) forget(s *stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, prefix := range s.prefixes {
		r.watchers[prefix] = slices.DeleteFunc(r.watchers[prefix], func(w watcher) bool { return w.stream == s })
	}
}

func (r *relay) create(s *stream, request *pb.WatchCreateRequest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	response := &pb.WatchResponse{WatchId: request.GetWatchId(), Created: true}
	if request.GetStartRevision() != r.revision+1 {
		response.Canceled, response.CancelReason = true, "the relay keeps no history"
	} else {
		w := watcher{s, wire.AppendWatchID(nil, request.WatchId), request.PrevKv}
		r.watchers[string(request.Key)] = append(r.watchers[string(request.Key)], w)
		s.prefixes = append(s.prefixes, string(request.Key))
	}
	s.enqueue(delivery{start: encode(response)})
}
