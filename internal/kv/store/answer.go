package store

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Answer builds the response to a transaction that was accepted with verdict v.
// It asks at for the keys that the transaction saw, unless it needs none, and
// for any older revision that it reads. Headers carry only revisions.
func Answer(txn *pb.TxnRequest, v Result, at func(revision int64) (View, error), load Loader, scale ResponseBudget) (*pb.TxnResponse, error) {
	if response := AnswerUnseen(txn, v); response != nil {
		return response, nil
	}
	ops := branch(txn, v.Succeeded)
	response := &pb.TxnResponse{Header: header(v.RevisionAfter()), Succeeded: v.Succeeded}
	base, err := at(v.Revision)
	if err != nil {
		return nil, err
	}
	a := answerer{pendingTxn: pendingTxn{base: base, operands: load}, at: at, load: load, scale: scale}
	if response.Responses, err = a.answerAll(ops); err != nil {
		return nil, err
	}
	return response, nil
}

// AnswerUnseen is Answer if that needs no keys, and otherwise returns nil.
func AnswerUnseen(txn *pb.TxnRequest, v Result) *pb.TxnResponse {
	ops := branch(txn, v.Succeeded)
	if slices.ContainsFunc(ops, readsKeys) {
		return nil
	}
	x := new(struct {
		pb.TxnResponse
		header pb.ResponseHeader
		first  [1]*pb.ResponseOp
	})
	x.header.Revision, x.Header, x.Succeeded, x.Responses = v.RevisionAfter(), &x.header, v.Succeeded, x.first[:0]
	for range ops {
		x.Responses = append(x.Responses, putResponse(v.RevisionAfter(), nil))
	}
	return &x.TxnResponse
}

// AnswerDeletion is Answer if all that ran was the deletion of a range, of which the caller wants only the count, and
// recent still has its record. Otherwise it returns nil. Putting back the keys that a huge deletion saw would take seconds.
func AnswerDeletion(txn *pb.TxnRequest, v Result, recent func(from int64) ([]entry.Record, bool)) *pb.TxnResponse {
	ops := branch(txn, v.Succeeded)
	if !v.Wrote || len(ops) != 1 {
		return nil
	}
	r := ops[0].GetRequestDeleteRange()
	if len(r.GetRangeEnd()) == 0 || r.PrevKv {
		return nil
	}
	records, _ := recent(v.RevisionAfter())
	if len(records) == 0 {
		return nil
	}
	keys, changes := entry.RangeOf(r.Key, r.RangeEnd), records[0].Changes
	for i := range changes {
		if kv := &changes[i]; !kv.Deleted() || !keys.Contains(kv.Key) { // the request has borrowed another's id
			return nil
		}
	}
	deleted := &pb.DeleteRangeResponse{Header: header(v.RevisionAfter()), Deleted: int64(len(changes))}
	op := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleted}}
	return &pb.TxnResponse{Header: header(v.RevisionAfter()), Succeeded: v.Succeeded, Responses: []*pb.ResponseOp{op}}
}

// OnlyWrites reports whether the branch of txn that ran has nothing but puts and
// deletions. Its response then depends only on the keys that it replaced.
func OnlyWrites(txn *pb.TxnRequest, v Result) bool {
	return !slices.ContainsFunc(branch(txn, v.Succeeded), func(op *pb.RequestOp) bool {
		return op.GetRequestPut() == nil && op.GetRequestDeleteRange() == nil
	})
}

// ShowsNoValues reports whether OnlyWrites, and none of those asks for what it replaced.
func ShowsNoValues(txn *pb.TxnRequest, v Result) bool {
	return OnlyWrites(txn, v) && !slices.ContainsFunc(branch(txn, v.Succeeded), func(op *pb.RequestOp) bool {
		return op.GetRequestPut().GetPrevKv() || op.GetRequestDeleteRange().GetPrevKv()
	})
}

// Replaced returns the keys that a transaction saw, as far as it replaced them, given
// its record's Previous, which it copies. The result is good only as a View.
func Replaced(v Result, previous []*entry.KeyValue) *State {
	var edits []keyEdit
	for _, kv := range previous {
		if kv != nil {
			edits = append(edits, keyEdit{item: kv.Clone()})
		}
	}
	s := &State{position: entry.Position{Revision: v.Revision}}
	s.keys = s.keys.viewWith(edits)
	return s
}

func readsKeys(op *pb.RequestOp) bool {
	put := op.GetRequestPut()
	return put == nil || put.PrevKv
}

func header(revision int64) *pb.ResponseHeader { return &pb.ResponseHeader{Revision: revision} }

func putResponse(revision int64, previous *mvccpb.KeyValue) *pb.ResponseOp {
	x := new(struct {
		op     pb.ResponseOp
		choice pb.ResponseOp_ResponsePut
		put    pb.PutResponse
		header pb.ResponseHeader
	})
	x.op.Response, x.choice.ResponsePut, x.put.Header, x.put.PrevKv, x.header.Revision = &x.choice, &x.put, &x.header, previous, revision
	return &x.op
}

// An answerer runs a transaction again, this time for its responses.
type answerer struct {
	pendingTxn
	at    func(revision int64) (View, error)
	load  Loader
	scale ResponseBudget
}

func (a *answerer) answerAll(ops []*pb.RequestOp) (responses []*pb.ResponseOp, err error) {
	responses = make([]*pb.ResponseOp, len(ops))
	for i, op := range ops {
		switch op := op.GetRequest().(type) {
		case *pb.RequestOp_RequestRange:
			responses[i], err = a.answerRange(op.RequestRange)
		case *pb.RequestOp_RequestPut:
			responses[i], err = a.answerPut(op.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			responses[i], err = a.answerDeleteRange(op.RequestDeleteRange)
		case *pb.RequestOp_RequestTxn:
			responses[i], err = a.answerTxn(op.RequestTxn)
		}
		if err != nil {
			return nil, err
		}
	}
	return responses, nil
}

func (a *answerer) answerRange(r *pb.RangeRequest) (_ *pb.ResponseOp, err error) {
	view := a.base
	switch {
	case r.Revision > view.Revision(): // only in a request that has borrowed another's id
		return nil, FutureRevision
	case r.Revision > 0 && r.Revision != view.Revision():
		if view, err = a.at(r.Revision); err != nil {
			return nil, err
		}
	case r.Revision <= 0 && len(a.changes) > 0:
		view = &a.pendingTxn
	}
	response, err := Range(view, r, a.load, a.scale)
	if err != nil {
		return nil, err
	}
	response.Header = header(a.Revision())
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}, nil
}

func (a *answerer) answerPut(r *pb.PutRequest) (*pb.ResponseOp, error) {
	previous, err := a.put(r)
	if err != nil || previous == nil || !r.PrevKv {
		return putResponse(a.Revision(), nil), err
	}
	replaced, err := weighedMessages([]*entry.KeyValue{previous}, false, a.load, a.scale)
	if err != nil {
		return nil, err
	}
	return putResponse(a.Revision(), replaced[0]), nil
}

func (a *answerer) answerDeleteRange(r *pb.DeleteRangeRequest) (*pb.ResponseOp, error) {
	deleted, err := a.deleteRange(r)
	response := &pb.DeleteRangeResponse{Header: header(a.Revision()), Deleted: int64(len(deleted))}
	if err == nil && r.PrevKv {
		response.PrevKvs, err = weighedMessages(deleted, false, a.load, a.scale)
	}
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}}, err
}

func (a *answerer) answerTxn(txn *pb.TxnRequest) (*pb.ResponseOp, error) {
	succeeded, err := a.allHold(txn.GetCompare(), false)
	if err != nil {
		return nil, err
	}
	// etcd leaves a nested transaction's header empty.
	response := &pb.TxnResponse{Header: header(0), Succeeded: succeeded}
	response.Responses, err = a.answerAll(branch(txn, succeeded))
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: response}}, err
}
