package store

import (
	"bytes"
	"cmp"
	"maps"
	"reflect"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A model is the store done naively: a whole map for every revision.
type model struct {
	past      []keyMap // by revision
	compacted int64
	leases    map[int64]bool
}

type keyMap map[string]entry.KeyValue

func (m keyMap) in(key, end []byte) (kvs []*entry.KeyValue) {
	for _, name := range slices.Sorted(maps.Keys(m)) {
		if kv := m[name]; entry.RangeOf(key, end).Contains(kv.Key) {
			kvs = append(kvs, &kv)
		}
	}
	return kvs
}

func messages(kvs []*entry.KeyValue) (out []*mvccpb.KeyValue) {
	for _, kv := range kvs {
		out = append(out, Message(kv))
	}
	return out
}

func (m *model) revision() int64 { return int64(len(m.past) - 1) }

// A modelTxn is one command in progress.
type modelTxn struct {
	*model
	keys     keyMap
	revision int64
	changed  []string
	refusal  Refusal
}

func (m *model) begin() *modelTxn {
	return &modelTxn{model: m, keys: maps.Clone(m.past[m.revision()]), revision: m.revision()}
}

func (t *modelTxn) refuseIf(fault bool, refusal Refusal) {
	if fault && t.refusal == Accepted {
		t.refusal = refusal
	}
}

func (t *modelTxn) change(key []byte) {
	t.revision, t.changed = t.model.revision()+1, append(t.changed, string(key))
}

func (t *modelTxn) txn(r *pb.TxnRequest) *pb.TxnResponse {
	response := &pb.TxnResponse{Header: header(0), Succeeded: true}
	for _, c := range r.Compare {
		kvs := t.past[t.model.revision()].in(c.Key, c.RangeEnd)
		if len(kvs) == 0 {
			kvs = append(kvs, &entry.KeyValue{})
			response.Succeeded = response.Succeeded && c.Target != pb.Compare_VALUE
		}
		for _, kv := range kvs {
			order := [...]int{
				cmp.Compare(kv.Version, c.GetVersion()), cmp.Compare(kv.CreateRevision, c.GetCreateRevision()),
				cmp.Compare(kv.ModRevision, c.GetModRevision()), bytes.Compare(kv.Value.Bytes(), c.GetValue()), cmp.Compare(kv.Lease, c.GetLease()),
			}[c.Target]
			response.Succeeded = response.Succeeded && [...]bool{order == 0, order > 0, order < 0, order != 0}[c.Result]
		}
	}
	for _, op := range branch(r, response.Succeeded) {
		answer := new(pb.ResponseOp)
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			answer.Response = &pb.ResponseOp_ResponseRange{ResponseRange: t.read(op.RequestRange)}
		case *pb.RequestOp_RequestPut:
			answer.Response = &pb.ResponseOp_ResponsePut{ResponsePut: t.put(op.RequestPut)}
		case *pb.RequestOp_RequestDeleteRange:
			answer.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: t.delete(op.RequestDeleteRange)}
		case *pb.RequestOp_RequestTxn:
			answer.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: t.txn(op.RequestTxn)}
		}
		response.Responses = append(response.Responses, answer)
	}
	return response
}

func (t *modelTxn) read(r *pb.RangeRequest) *pb.RangeResponse {
	t.refuseIf(r.Revision > t.model.revision(), FutureRevision)
	t.refuseIf(r.Revision != 0 && r.Revision < t.compacted, Compacted)
	keys := t.keys
	if r.Revision > 0 && t.refusal == Accepted {
		keys = t.past[r.Revision]
	}
	kvs := messages(keys.in(r.Key, r.RangeEnd))
	response := &pb.RangeResponse{Header: header(t.revision), Count: int64(len(kvs))}
	kvs = slices.DeleteFunc(kvs, func(kv *mvccpb.KeyValue) bool {
		return r.CountOnly || kv.ModRevision < r.MinModRevision || r.MaxCreateRevision > 0 && kv.CreateRevision > r.MaxCreateRevision
	})
	switch r.SortTarget {
	case pb.RangeRequest_VERSION:
		slices.SortStableFunc(kvs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(b.Version, a.Version) })
	case pb.RangeRequest_VALUE:
		slices.SortStableFunc(kvs, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Value, b.Value) })
	}
	if response.More = r.Limit > 0 && len(kvs) > int(r.Limit); response.More {
		kvs = kvs[:r.Limit]
	}
	for _, kv := range kvs {
		if r.KeysOnly {
			kv.Value = nil
		}
	}
	response.Kvs = kvs
	return response
}

func (t *modelTxn) put(r *pb.PutRequest) *pb.PutResponse {
	kv, exists := t.keys[string(r.Key)]
	t.refuseIf(r.Lease != 0 && !t.leases[r.Lease], LeaseNotFound)
	t.refuseIf(!exists && (r.IgnoreValue || r.IgnoreLease), KeyNotFound)
	t.change(r.Key)
	response := &pb.PutResponse{Header: header(t.revision)}
	if exists && r.PrevKv {
		response.PrevKv = Message(&kv)
	}
	if !r.IgnoreValue {
		kv.Value = entry.ValueOf(r.Value)
	}
	if !r.IgnoreLease {
		kv.Lease = r.Lease
	}
	kv.Key, kv.Version, kv.ModRevision, kv.CreateRevision = r.Key, kv.Version+1, t.revision, cmp.Or(kv.CreateRevision, t.revision)
	t.keys[string(r.Key)] = kv
	return response
}

func (t *modelTxn) delete(r *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	kvs := t.keys.in(r.Key, r.RangeEnd)
	for _, kv := range kvs {
		t.change(kv.Key)
		delete(t.keys, string(kv.Key))
	}
	response := &pb.DeleteRangeResponse{Header: header(t.revision), Deleted: int64(len(kvs))}
	if r.PrevKv {
		response.PrevKvs = messages(kvs)
	}
	return response
}

// do returns what c does. The response is nil unless c is a transaction.
func (m *model) do(c Command) (t *modelTxn, response *pb.TxnResponse) {
	switch t = m.begin(); c.Kind {
	case KindTxn:
		response = t.txn(c.Transaction())
		response.Header.Revision = t.revision
	case KindCompact:
		t.refuseIf(c.Revision <= m.compacted, Compacted)
		if t.refuseIf(c.Revision > m.revision(), FutureRevision); t.refusal == Accepted {
			m.compacted = c.Revision
		}
	case KindGrant:
		t.refuseIf(m.leases[c.Lease], LeaseExists)
		m.leases[c.Lease] = true
	case KindRevoke:
		t.refuseIf(!m.leases[c.Lease], LeaseNotFound)
		delete(m.leases, c.Lease)
		for _, kv := range t.keys.in(nil, []byte{0}) {
			if kv.Lease == c.Lease {
				t.delete(&pb.DeleteRangeRequest{Key: kv.Key})
			}
		}
	}
	if t.refusal != Accepted {
		t.changed, response = nil, nil
	} else if len(t.changed) > 0 {
		m.past = append(m.past, t.keys)
	}
	return t, response
}

// dice draws the parts of a command.
type dice struct {
	*rapid.T
	revision int64
}

func (d dice) upTo(n int64) int64 { return rapid.Int64Range(0, n).Draw(d.T, "n") }
func (d dice) rarely() bool       { return d.upTo(7) == 5 }
func (d dice) word() []byte       { return []byte{byte('a' + d.upTo(7))} }

// value is often on either side of the longest small value, and then differs from others only at its end.
func (d dice) value() []byte {
	padding := [...]int{0, entry.SmallValueBytesMax - 1, entry.SmallValueBytesMax, entry.SmallValueBytesMax, entry.SmallValueBytesMax, 300}[d.upTo(5)]
	if padding == 0 {
		return d.word()
	}
	return append(bytes.Repeat([]byte{'d'}, padding), byte('a'+d.upTo(1)))
}

func (d dice) end() []byte { return [...][]byte{nil, nil, {0}, d.word()}[d.upTo(3)] }

func (d dice) rarelyUpTo(n int64) int64 {
	if d.rarely() {
		return d.upTo(n)
	}
	return 0
}

func (d dice) command() Command {
	switch d.upTo(11) {
	case 8:
		return Command{Kind: KindCompact, Revision: d.upTo(d.revision + 1)}
	case 9, 10:
		return grant(1+d.upTo(1), 60)
	case 11:
		return Command{Kind: KindRevoke, Lease: 1 + d.upTo(1)}
	}
	return Command{Kind: KindTxn, Txn: d.txn(2)}
}

func (d dice) txn(depth int) *pb.TxnRequest {
	r := new(pb.TxnRequest)
	for range d.upTo(2) {
		c := &pb.Compare{Key: d.word(), RangeEnd: d.end(), Target: pb.Compare_CompareTarget(d.upTo(4)), Result: pb.Compare_CompareResult(d.upTo(3))}
		if d.upTo(2) == 1 {
			c.Target = pb.Compare_VALUE
		}
		c.TargetUnion = [...]*pb.Compare{
			{TargetUnion: &pb.Compare_Version{Version: d.upTo(2)}},
			{TargetUnion: &pb.Compare_CreateRevision{CreateRevision: d.upTo(d.revision)}},
			{TargetUnion: &pb.Compare_ModRevision{ModRevision: d.upTo(d.revision)}},
			{TargetUnion: &pb.Compare_Value{Value: d.value()}},
			{TargetUnion: &pb.Compare_Lease{Lease: d.upTo(2)}},
		}[c.Target].TargetUnion
		r.Compare = append(r.Compare, c)
	}
	for range d.upTo(4) {
		r.Success, r.Failure = append(r.Success, d.op(depth)), append(r.Failure, d.op(depth))
	}
	return r
}

func (d dice) op(depth int) *pb.RequestOp {
	switch kind := d.upTo(6); {
	case kind == 6 && depth > 0:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: d.txn(depth - 1)}}
	case kind == 5:
		return DeleteRange(&pb.DeleteRangeRequest{Key: d.word(), RangeEnd: d.end(), PrevKv: d.upTo(1) == 1}).Txn.Success[0]
	case kind >= 3:
		r := &pb.RangeRequest{
			Key: d.word(), RangeEnd: d.end(), Limit: d.upTo(3), KeysOnly: d.rarely(), CountOnly: d.rarely(),
			Revision: d.rarelyUpTo(d.revision + 1), MinModRevision: d.rarelyUpTo(d.revision), MaxCreateRevision: d.rarelyUpTo(d.revision),
		}
		if d.rarely() {
			r.SortTarget, r.SortOrder = pb.RangeRequest_VERSION, pb.RangeRequest_DESCEND
		} else if d.rarely() {
			r.SortTarget, r.SortOrder = pb.RangeRequest_VALUE, pb.RangeRequest_ASCEND
		}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
	}
	return Put(&pb.PutRequest{
		Key: d.word(), Value: d.value(), Lease: d.rarelyUpTo(2), PrevKv: d.upTo(1) == 1, IgnoreValue: d.rarely(), IgnoreLease: d.rarely(),
	}).Txn.Success[0]
}

func TestStoreAgreesWithANaiveModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, m := newLeader(), &model{past: []keyMap{nil, {}}, compacted: neverCompacted, leases: map[int64]bool{}}
		for i := range 60 {
			d := dice{t, l.Revision()}
			p, err := DecodeProposal(Proposal{Command: d.command(), ID: l.newID(i), Repeat: d.rarely()}.Append(nil))
			if err != nil {
				t.Fatal(err)
			}
			want, wantResponse := m.do(p.Command)
			checkDecidesAlikeWithFewValues(d, l, p)
			v := l.propose(p)
			if v.Refusal != want.refusal || v.RevisionAfter() != m.revision() || l.Revision() != m.revision() {
				t.Fatalf("%v: verdict %+v, want %v at %d", p, v, want.refusal, m.revision())
			}
			if wantResponse != nil {
				if response, err := Answer(p.Command.Transaction(), v, l.at, l.loadValues, weightless{}); err != nil || !proto.Equal(response, wantResponse) {
					t.Fatalf("%v:\n got %v, %v\nwant %v", p.Command.Transaction(), response, err, wantResponse)
				}
			}
			if v.Wrote && !slices.EqualFunc(l.records[len(l.records)-1].Changes, want.changed,
				func(kv entry.KeyValue, key string) bool { return string(kv.Key) == key }) {
				t.Fatalf("%v: the changes are not to %q, in that order", p, want.changed)
			}
			if d.rarely() {
				l.load(allKeys(l))
			}
		}
		checkHistory(t, l, m)
	})
}

// checkDecidesAlikeWithFewValues decides p as a leader does that has only some values in
// memory, and other ones at each attempt. It must end as one does that has them all.
func checkDecidesAlikeWithFewValues(d dice, l *leader, p Proposal) {
	want, wantBody := l.DecideWithin(Quota{}, &Operands{Find: l.find}, p, l.now)
	operands := Operands{Find: func(id entry.ValueID) ([]byte, bool) {
		if d.rarely() {
			return l.find(id)
		}
		return nil, false
	}}
	for range 100 {
		v, body := l.DecideWithin(Quota{}, &operands, p, l.now)
		if v.Refusal != ValuesMissing {
			if !reflect.DeepEqual(v, want) || !bytes.Equal(l.encode(body), l.encode(wantBody)) {
				d.Fatalf("%v: %+v and %+v, but with all values %+v and %+v", p, v, body, want, wantBody)
			}
			return
		}
		if body != nil || v.Wrote || len(operands.Needed) == 0 {
			d.Fatalf("%v lacks %d values, and gives %+v and %+v", p, len(operands.Needed), v, body)
		}
		if operands.Loaded = operands.Needed; l.loadValues(operands.Loaded) != nil {
			d.Fatalf("%v needs a value that was never written", p)
		}
	}
	d.Fatalf("%v is never decided", p)
}

func (l *leader) encode(body *entry.Body) []byte {
	if body == nil {
		return nil
	}
	return entry.Next(l.Position(), l.epoch, l.now, *body).Bytes()
}

func checkHistory(t *rapid.T, l *leader, m *model) {
	for revision := int64(1); revision <= m.revision(); revision++ {
		view, _ := l.at(revision)
		got, err := Messages(allKeys(view), false, l.loadValues)
		if err != nil {
			t.Fatal(err)
		}
		want := messages(m.past[revision].in(nil, []byte{0}))
		if view.Revision() != revision || !proto.Equal(&pb.RangeResponse{Kvs: got}, &pb.RangeResponse{Kvs: want}) {
			t.Fatalf("at %d: revision %d has %v, want %v", revision, view.Revision(), got, want)
		}
	}
	live := m.past[m.revision()]
	var all, resident int64
	for key, kv := range live {
		all, resident = all+int64(len(key)+kv.Value.Len()), resident+int64(len(key))
		if kv.Value.Len() <= entry.SmallValueBytesMax {
			resident += int64(kv.Value.Len())
		} else if !l.Get(kv.Key).NeedsLoading() {
			t.Fatalf("the state holds the large value of %s", key)
		}
	}
	if l.Keys() != len(live) || l.Bytes() != all || l.resident != resident {
		t.Fatalf("%d keys weigh %d bytes, %d of them in memory; want %d, %d and %d", l.Keys(), l.Bytes(), l.resident, len(live), all, resident)
	}
}
