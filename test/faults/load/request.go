package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// A request is an operation yet to be sent, with the values that it puts or compares.
type request struct {
	record.Op
	values map[record.Digest]string
	found  []byte // the first value that a Get returned
}

// send performs and records a request.
func (l *Load) send(e *endpoint, r *request) *record.Op { return l.sendWithin(l.ctx, e, r) }

func (l *Load) sendWithin(ctx context.Context, e *endpoint, r *request) *record.Op {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r.Endpoint, r.Call = e.address, l.Now()
	err := r.perform(ctx, e.client)
	r.conclude(l.Now(), err)
	if r.Wrote() {
		raise(&e.lastWrite, int64(r.Call))
	}
	return l.keep(r.Op)
}

func (r *request) conclude(now record.Time, err error) {
	r.Return, r.Outcome = now, outcomeOf(err)
	if err != nil {
		r.Error, r.NoSpace = err.Error(), errors.Is(err, rpctypes.ErrNoSpace)
	}
}

// keep records an operation, and learns from it what later ones will compare.
func (l *Load) keep(op record.Op) *record.Op {
	for i, result := range op.Results {
		switch step := op.Steps()[i]; {
		case step.Kind == record.Put:
			l.lastMods.Store(step.Key, op.Revision)
		case op.Stale || op.At != 0 || step.End != "":
		case step.Kind == record.Get && len(result.KVs) > 0:
			l.lastMods.Store(step.Key, result.KVs[0].Mod)
		default:
			l.lastMods.Delete(step.Key)
		}
	}
	raise(&l.newest, op.Revision)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record.Ops = append(l.record.Ops, &op)
	return &op
}

// outcomeOf reads an error as a careful client would: what it does not
// recognise as a refusal may have applied.
func outcomeOf(err error) record.Outcome {
	switch {
	case err == nil:
		return record.Confirmed
	case errors.Is(err, rpctypes.ErrCompacted):
		return record.Compacted
	case errors.Is(err, rpctypes.ErrFutureRev):
		return record.Future
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		return record.NoLease
	case errors.Is(err, rpctypes.ErrNoLeader), errors.Is(err, rpctypes.ErrTooManyRequests), errors.Is(err, rpctypes.ErrNoSpace), requestid.IsRefused(err):
		return record.Refused
	}
	return record.Unknown
}

// perform makes the RPC, and fills in the answer.
func (r *request) perform(ctx context.Context, client *clientv3.Client) error {
	switch r.Kind {
	case record.Txn:
		response, err := client.Txn(ctx).If(r.compares()...).Then(r.ops(r.Then)...).Else(r.ops(r.Else)...).Commit()
		if err != nil {
			return err
		}
		r.answerTxn(response)
	case record.Get, record.Put, record.Delete:
		response, err := client.Do(ctx, r.ops(r.Then)[0])
		if err != nil {
			return err
		}
		result, header := resultOf((*pb.RangeResponse)(response.Get()), (*pb.PutResponse)(response.Put()), (*pb.DeleteRangeResponse)(response.Del()))
		r.Revision, r.Succeeded, r.Results = header.GetRevision(), true, []record.Result{result}
		if kvs := (*pb.RangeResponse)(response.Get()).GetKvs(); len(kvs) > 0 {
			r.found = kvs[0].Value
		}
	case record.Compact:
		_, err := client.Compact(ctx, r.At)
		return err
	case record.Grant:
		// The stock client cannot choose the id, without which a lost answer loses the lease.
		_, err := clientv3.RetryLeaseClient(client).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: r.Lease, TTL: int64(r.TTL / time.Second)}, waitForReady)
		return rpctypes.Error(err)
	case record.Renew:
		_, err := client.KeepAliveOnce(ctx, clientv3.LeaseID(r.Lease))
		return err
	case record.Revoke:
		// The stock client repeats a revocation unseen, and then reports the one
		// that applied as "lease not found". The bare stub sends it once.
		response, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: r.Lease}, waitForReady)
		if err != nil {
			return rpctypes.Error(err)
		}
		r.Revision = response.Header.Revision
	default:
		panic(fmt.Sprint("load: no way to send a ", r.Kind))
	}
	return nil
}

func (r *request) answerTxn(response *clientv3.TxnResponse) {
	r.Revision, r.Succeeded = response.Header.Revision, response.Succeeded
	if len(response.Responses) != len(r.Steps()) {
		return // an answer with no results is one that the checker rejects
	}
	for _, part := range response.Responses {
		result, _ := resultOf(part.GetResponseRange(), part.GetResponsePut(), part.GetResponseDeleteRange())
		r.Results = append(r.Results, result)
	}
}

func (r *request) compares() []clientv3.Cmp {
	var compares []clientv3.Cmp
	for _, c := range r.If {
		compare := clientv3.Compare(clientv3.ModRevision(c.Key), "=", c.Mod)
		if c.Value != 0 {
			compare = clientv3.Compare(clientv3.Value(c.Key), "=", r.values[c.Value])
		}
		compares = append(compares, compare)
	}
	return compares
}

func (r *request) ops(steps []record.Step) []clientv3.Op {
	var ops []clientv3.Op
	for _, step := range steps {
		switch step.Kind {
		case record.Get:
			options := []clientv3.OpOption{clientv3.WithRange(step.End), clientv3.WithLimit(step.Limit), clientv3.WithRev(r.At)}
			if r.Stale {
				options = append(options, clientv3.WithSerializable())
			}
			ops = append(ops, clientv3.OpGet(step.Key, options...))
		case record.Put:
			ops = append(ops, clientv3.OpPut(step.Key, r.values[step.Value], clientv3.WithPrevKV(), clientv3.WithLease(clientv3.LeaseID(step.Lease))))
		case record.Delete:
			ops = append(ops, clientv3.OpDelete(step.Key, clientv3.WithRange(step.End), clientv3.WithPrevKV()))
		}
	}
	return ops
}

// resultOf reads whichever of three responses is not nil.
func resultOf(get *pb.RangeResponse, put *pb.PutResponse, del *pb.DeleteRangeResponse) (record.Result, *pb.ResponseHeader) {
	switch {
	case get != nil:
		return record.Result{KVs: kvsOf(get.Kvs...), Count: get.Count}, get.Header
	case del != nil:
		return record.Result{KVs: kvsOf(del.PrevKvs...), Count: del.Deleted}, del.Header
	case put.GetPrevKv() != nil:
		return record.Result{KVs: kvsOf(put.PrevKv), Count: 1}, put.Header
	}
	return record.Result{}, put.GetHeader()
}

func kvsOf(kvs ...*mvccpb.KeyValue) []record.KV {
	var converted []record.KV
	for _, kv := range kvs {
		converted = append(converted, kvOf(kv))
	}
	return converted
}

func kvOf(kv *mvccpb.KeyValue) record.KV {
	if kv == nil {
		return record.KV{}
	}
	return record.KV{Key: string(kv.Key), Value: record.DigestOf(kv.Value), Create: kv.CreateRevision, Mod: kv.ModRevision, Version: kv.Version, Lease: kv.Lease}
}
