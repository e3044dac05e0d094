package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A state is the keys at one revision.
type state map[string]*mvccpb.KeyValue

// A model is the history that one watcher of all keys was given.
type model struct {
	versions map[string][]*mvccpb.KeyValue // a deletion has version 0
	events   map[int64][]*mvccpb.Event
	last     int64
}

func (m *model) add(e *mvccpb.Event) {
	m.versions[string(e.Kv.Key)] = append(m.versions[string(e.Kv.Key)], e.Kv)
	m.events[e.Kv.ModRevision] = append(m.events[e.Kv.ModRevision], e)
	m.last = e.Kv.ModRevision
}

func (m *model) at(revision int64) state {
	s := state{}
	for key, versions := range m.versions {
		n, _ := slices.BinarySearchFunc(versions, revision+1, func(kv *mvccpb.KeyValue, r int64) int { return cmp.Compare(kv.ModRevision, r) })
		if n > 0 && versions[n-1].Version > 0 {
			s[key] = versions[n-1]
		}
	}
	return s
}

func (s state) span(key, end []byte) (kvs []*mvccpb.KeyValue) {
	for k, kv := range s {
		if k == string(key) && len(end) == 0 || k >= string(key) && (k < string(end) || string(end) == "\x00") {
			kvs = append(kvs, kv)
		}
	}
	slices.SortFunc(kvs, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return kvs
}

func same(a, b *mvccpb.KeyValue) bool {
	if a == nil || b == nil {
		return a == b
	}
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Lease == b.Lease &&
		a.Version == b.Version && a.CreateRevision == b.CreateRevision && a.ModRevision == b.ModRevision
}

func (s state) holds(c *pb.Compare) bool {
	kvs := s.span(c.Key, c.RangeEnd)
	if len(kvs) == 0 {
		if c.Target == pb.Compare_VALUE {
			return false
		}
		kvs = []*mvccpb.KeyValue{{}}
	}
	return !slices.ContainsFunc(kvs, func(kv *mvccpb.KeyValue) bool {
		order := []int{cmp.Compare(kv.Version, c.GetVersion()), cmp.Compare(kv.CreateRevision, c.GetCreateRevision()),
			cmp.Compare(kv.ModRevision, c.GetModRevision()), bytes.Compare(kv.Value, c.GetValue()), cmp.Compare(kv.Lease, c.GetLease())}[c.Target]
		return ![]bool{order == 0, order > 0, order < 0, order != 0}[c.Result]
	})
}

// checkRange allows any order among keys that the sort finds equal.
func (s state) checkRange(q *pb.RangeRequest, got *pb.RangeResponse) error {
	want := s.span(q.Key, q.RangeEnd)
	count := int64(len(want))
	want = slices.DeleteFunc(want, func(kv *mvccpb.KeyValue) bool {
		return q.CountOnly || kv.ModRevision < q.MinModRevision || q.MaxCreateRevision > 0 && kv.CreateRevision > q.MaxCreateRevision
	})
	order := func(a, b *mvccpb.KeyValue) int {
		if q.SortOrder == pb.RangeRequest_DESCEND {
			a, b = b, a
		}
		return []int{bytes.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version), cmp.Compare(a.CreateRevision, b.CreateRevision),
			cmp.Compare(a.ModRevision, b.ModRevision), bytes.Compare(a.Value, b.Value)}[q.SortTarget]
	}
	slices.SortStableFunc(want, order)
	more := q.Limit > 0 && int64(len(want)) > q.Limit
	if more {
		want = want[:q.Limit]
	}
	if got.Count != count || got.More != more || len(got.Kvs) != len(want) {
		return fmt.Errorf("%v: count %d, more %v and %d keys; want %d, %v and %d", q, got.Count, got.More, len(got.Kvs), count, more, len(want))
	}
	for i, kv := range got.Kvs {
		if !same(kv, s[string(kv.Key)]) || order(kv, want[i]) != 0 {
			return fmt.Errorf("%v: key %d is %s of revision %d, want %s of %d", q, i, kv.Key, kv.ModRevision, want[i].Key, want[i].ModRevision)
		}
	}
	return nil
}

// apply runs a transaction on s, and checks its response if there is one. All compares see the state before.
func (s state) apply(before state, q *pb.TxnRequest, got *pb.TxnResponse, revision int64) error {
	ops, succeeded := q.Failure, !slices.ContainsFunc(q.Compare, func(c *pb.Compare) bool { return !before.holds(c) })
	if succeeded {
		ops = q.Success
	}
	if got != nil && (got.Succeeded != succeeded || len(got.Responses) != len(ops)) {
		return fmt.Errorf("the wrong branch for %.300v", fmt.Sprint(q.Compare))
	}
	for i, op := range ops {
		var answer *pb.ResponseOp
		if got != nil {
			answer = got.Responses[i]
		}
		var err error
		if put := op.GetRequestPut(); put != nil {
			kv, old := &mvccpb.KeyValue{Key: put.Key, Value: put.Value, Lease: put.Lease, Version: 1, CreateRevision: revision, ModRevision: revision}, s[string(put.Key)]
			if old != nil {
				kv.Version, kv.CreateRevision = old.Version+1, old.CreateRevision
			}
			if put.IgnoreLease {
				kv.Lease = old.GetLease()
			}
			if put.IgnoreValue {
				kv.Value = old.GetValue()
			}
			if s[string(put.Key)] = kv; got != nil && put.PrevKv && !same(answer.GetResponsePut().PrevKv, old) {
				err = fmt.Errorf("the wrong previous version of %s", put.Key)
			}
		} else if del := op.GetRequestDeleteRange(); del != nil {
			old := s.span(del.Key, del.RangeEnd)
			for _, kv := range old {
				delete(s, string(kv.Key))
			}
			if r := answer.GetResponseDeleteRange(); got != nil && (r.Deleted != int64(len(old)) || !slices.EqualFunc(r.PrevKvs, old, same)) {
				err = fmt.Errorf("the wrong answer to %v", del)
			}
		} else if inner := op.GetRequestTxn(); inner != nil {
			err = s.apply(before, inner, answer.GetResponseTxn(), revision)
		} else if got != nil {
			err = s.checkRange(op.GetRequestRange(), answer.GetResponseRange())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkWrite demands that a revision is exactly what the transaction makes of the one before.
func (m *model) checkWrite(q *pb.TxnRequest, got *pb.TxnResponse, revision int64) error {
	before := m.at(revision - 1)
	after := maps.Clone(before)
	if err := after.apply(before, q, got, revision); err != nil {
		return fmt.Errorf("revision %d: %w", revision, err)
	}
	if !maps.EqualFunc(after, m.at(revision), same) {
		return fmt.Errorf("revision %d is not what its transaction makes", revision)
	}
	return nil
}
