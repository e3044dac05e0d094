package etcdapi

import (
	"context"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/watch"
)

// This file tells the meter and the log of slow calls what clients do.

// isObserved reports whether a request is about keys or leases. A call such as Lock is meant to take long.
func isObserved(request any) bool {
	switch request.(type) {
	case *pb.RangeRequest, *pb.PutRequest, *pb.DeleteRangeRequest, *pb.TxnRequest, *pb.CompactionRequest, *pb.LeaseGrantRequest, *pb.LeaseRevokeRequest:
		return true
	}
	return false
}

// An operation is one part of a request. One that is about no key has a zero range.
type operation struct {
	keys   entry.KeyRange
	writes bool
	bytes  int
}

// appendOperations appends at least one. Of a transaction it takes the branch that its caller hopes for.
func appendOperations(ops []operation, request any) []operation {
	switch r := request.(type) {
	case *pb.RangeRequest:
		return append(ops, operation{keys: entry.RangeOf(r.Key, r.RangeEnd)})
	case *pb.PutRequest:
		return append(ops, operation{entry.RangeOf(r.Key, nil), true, len(r.Key) + len(r.Value)})
	case *pb.DeleteRangeRequest:
		return append(ops, operation{entry.RangeOf(r.Key, r.RangeEnd), true, len(r.Key)})
	case *pb.RequestOp_RequestRange:
		return appendOperations(ops, r.RequestRange)
	case *pb.RequestOp_RequestPut:
		return appendOperations(ops, r.RequestPut)
	case *pb.RequestOp_RequestDeleteRange:
		return appendOperations(ops, r.RequestDeleteRange)
	case *pb.RequestOp_RequestTxn:
		return appendOperations(ops, r.RequestTxn)
	case *pb.TxnRequest:
		return appendTxn(ops, r)
	}
	return append(ops, operation{writes: true})
}

func appendTxn(ops []operation, r *pb.TxnRequest) []operation {
	branch := r.GetSuccess()
	if len(branch) == 0 {
		branch = r.GetFailure()
	}
	for _, op := range branch {
		ops = appendOperations(ops, op.GetRequest())
	}
	switch compares := r.GetCompare(); {
	case len(branch) > 0:
		return ops
	case len(compares) > 0:
		return append(ops, operation{keys: entry.RangeOf(compares[0].GetKey(), compares[0].GetRangeEnd())})
	}
	return append(ops, operation{})
}

// mainOperation returns the index of the one that the response is put down to: the first read, if there is one.
func mainOperation(ops []operation) int {
	for i, op := range ops {
		if !op.writes {
			return i
		}
	}
	return 0
}

func (s *Server) callerOf(ctx context.Context) activity.Caller {
	c := s.CallerOf(ctx)
	c.User = ""
	return activity.Caller{User: s.userOf(ctx), Address: c.String()} // anyone may claim to be a proxy, so its own address shows too
}

// callEnded is grpcserver.Options.Ended.
func (s *Server) callEnded(call *grpcserver.Call, took time.Duration, err error) {
	if s.meter.On() {
		s.meterCall(call)
	}
	if limit := s.options.SlowCall; limit > 0 && took >= limit && took-s.usualWait(call) >= limit {
		s.slowLog.Note(took, call.ReceivedBytes+call.SentBytes, func() activity.SlowCall { return s.describe(call, took, err) })
	}
}

// usualWait returns the time in which the bucket has confirmed a call, if that is how this cluster works.
func (s *Server) usualWait(call *grpcserver.Call) time.Duration {
	if c := s.backend.Cluster(); c.Voterless {
		return min(call.Waited(grpcserver.Quorum), bucketCommitUsual)
	}
	return 0
}

// bucketCommitUsual covers the put that is under way as a write arrives, and its own chunk and head.
const bucketCommitUsual = time.Second

func (s *Server) meterCall(call *grpcserver.Call) {
	ops := appendOperations(make([]operation, 0, 4), unfolded(call.Subject))
	caller, main := s.callerOf(call.Hurried()), mainOperation(ops)
	for i, op := range ops {
		load := activity.Load{activity.Reads: 1}
		if op.writes {
			load = activity.Load{activity.Writes: 1, activity.BytesWritten: float64(op.bytes)}
		}
		if i == main {
			load[activity.BytesRead] = float64(call.SentBytes)
		}
		s.meter.Add(caller, op.keys, load)
	}
}

func (s *Server) describe(call *grpcserver.Call, took time.Duration, err error) activity.SlowCall {
	caller := s.CallerOf(call.Hurried())
	if s.options.LogsNoNames {
		caller.User = ""
	}
	c := activity.SlowCall{
		Method: call.Method()[strings.LastIndexByte(call.Method(), '/')+1:], Caller: caller.String(), Outcome: status.Code(err).String(),
		RequestBytes: call.ReceivedBytes, ResponseBytes: call.SentBytes, Took: took,
		Queue: call.Waited(grpcserver.Queue), Quorum: call.Waited(grpcserver.Quorum), Bucket: call.Waited(grpcserver.Bucket), Sending: call.Waited(grpcserver.Sending),
	}
	ops := appendOperations(nil, unfolded(call.Subject))
	if keys := ops[mainOperation(ops)].keys; keys.Start != nil && !s.options.LogsNoNames {
		c.Keys = activity.RangeText(keys)
	}
	if s.backend.Cluster().Voterless {
		c.Quorum, c.Bucket = 0, c.Bucket+c.Quorum
	}
	return c
}

// meterEvents counts a response of a watch that has been sent.
func (w *watchSender) meterEvents(r *watch.Response) {
	if len(r.Events) == 0 || !w.meter.On() {
		return
	}
	load := activity.Load{activity.Events: float64(len(r.Events))}
	for _, event := range r.Events {
		load[activity.BytesRead] += float64(event.Len())
	}
	w.meter.Add(w.callerOf(w.ctx), *r.Range, load)
}

// meterLags counts the watch of each stream that is furthest behind.
func (s *Server) meterLags() {
	for g := range s.guards.Range {
		g := g.(*watchGuard)
		if lag := g.stream.WorstLag(); lag.Revisions > 0 {
			s.meter.Add(s.callerOf(g.ctx), lag.Range, activity.Load{activity.Lag: float64(lag.Revisions)})
		}
	}
}
