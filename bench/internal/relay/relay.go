// Package relay is the benchmark's floor: a server that compares, sets and tells
// the watchers, with no log, no replicas and no history. What the generator
// measures against it is the cost of gRPC, the kernel and the generator itself.
//
// It speaks only as much of etcd's API as the generator does.
package relay

import (
	"bytes"
	"context"
	"sync"

	"github.com/tidwall/btree"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/bench/internal/wire"
)

const (
	windowBytes   = 4 << 20
	streamWorkers = 64
)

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
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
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
		kv := &mvccpb.KeyValue{Key: op.GetRequestPut().GetKey(), Value: op.GetRequestPut().GetValue(), ModRevision: r.revision}
		previous, _ := r.keys.Set(string(kv.Key), kv)
		r.announce(kv, previous)
	}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: r.revision}, Succeeded: true}, nil
}

// announce encodes a change at most twice, however many watch it.
func (r *relay) announce(kv, previous *mvccpb.KeyValue) {
	var plain, withPrevious []byte
	for i, c := range kv.Key {
		if c != '/' && i < len(kv.Key)-1 {
			continue
		}
		for _, w := range r.watchers[string(kv.Key[:i+1])] {
			encoded, event := &plain, mvccpb.Event{Kv: kv}
			if w.prevKV {
				encoded, event.PrevKv = &withPrevious, previous
			}
			if *encoded == nil {
				*encoded = encode(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: event.Kv, PrevKv: event.PrevKv}}})
			}
			w.stream.enqueue(wire.Encoded{w.id, *encoded})
		}
	}
}

func encode(response *pb.WatchResponse) []byte {
	b, err := proto.Marshal(response)
	if err != nil {
		panic(err)
	}
	return b
}

// queueMax bounds a stream's unsent responses. At the bound every write waits.
const queueMax = 4096

type stream struct {
	queue chan wire.Encoded
	done  <-chan struct{}
}

func (s *stream) enqueue(response wire.Encoded) {
	select {
	case s.queue <- response:
	case <-s.done:
	}
}

func (r *relay) Watch(server pb.Watch_WatchServer) error {
	s := &stream{make(chan wire.Encoded, queueMax), server.Context().Done()}
	go func() {
		for request, err := server.Recv(); err == nil; request, err = server.Recv() {
			r.create(s, request.GetCreateRequest())
		}
	}()
	for {
		select {
		case response := <-s.queue:
			if err := server.SendMsg(response); err != nil {
				return err
			}
		case <-s.done:
			return nil
		}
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
	}
	s.enqueue(wire.Encoded{encode(response)})
}
