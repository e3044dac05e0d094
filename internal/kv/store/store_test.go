package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A leader runs a store as a cluster's leader does, with a clock that tests move.
type leader struct {
	*State
	epoch     entry.Epoch
	now       entry.Stamp
	records   []entry.Record
	deadlines *Deadlines
}

func newLeader() *leader { return &leader{State: Empty(), epoch: 1, deadlines: NewDeadlines(0)} }

func (l *leader) log(body *entry.Body) {
	if body != nil {
		var record entry.Record
		l.State, record = l.Apply(entry.Next(l.Position(), l.epoch, l.now, *body))
		l.records = append(l.records, record)
	}
}

func (l *leader) propose(p Proposal) Result {
	v, body := l.decide(p)
	l.log(body)
	return v
}

func (l *leader) decide(p Proposal) (Result, *entry.Body) {
	if kind := p.Command.Kind; kind == KindGrant || kind == KindRenew {
		return l.deadlines.Decide(l.State, l.State, Quota{}, new(Operands), p, l.now)
	}
	v, body, err := l.DecideLoading(p, l.now, l.loadValues)
	if err != nil {
		panic(err)
	}
	return v, body
}

// find returns any large value that l has logged.
func (l *leader) find(id entry.ValueID) ([]byte, bool) {
	for _, r := range l.records {
		if value, found := r.Value(id); found {
			return value, true
		}
	}
	return nil, false
}

// loadValues is a Loader.
func (l *leader) loadValues(kvs []*entry.KeyValue) error {
	for i, kv := range kvs {
		if !kv.NeedsLoading() {
			continue
		}
		value, found := l.find(kv.ValueID())
		if !found {
			return fmt.Errorf("no entry has %v", kv.ValueID())
		}
		kvs[i] = kv.WithValue(value)
	}
	return nil
}

func (l *leader) do(c Command) Result { return l.propose(Proposal{Command: c}) }

// pass moves the clock on, and does all that is then due.
func (l *leader) pass(millis int64) {
	l.deadlines.start(l.State, l.now)
	l.now.Clock += millis
	for body := l.deadlines.Housekeep(l.State, l.State, l.now); body != nil; body = l.deadlines.Housekeep(l.State, l.State, l.now) {
		l.log(body)
	}
	for body := l.Housekeep(l.now); body != nil; body = l.Housekeep(l.now) {
		l.log(body)
	}
}

// failOver starts an epoch, whose clock resumes from the last entry.
func (l *leader) failOver() {
	l.epoch, l.now = l.epoch+1, l.Stamp()
	l.deadlines = NewDeadlines(l.now.Clock)
	l.log(&entry.Body{})
}

func (l *leader) at(revision int64) (View, error) {
	newer := slices.IndexFunc(l.records, func(r entry.Record) bool { return r.Revision > revision })
	if newer < 0 {
		return l.State, nil
	}
	return l.Undo(l.records[newer:]), nil
}

func (l *leader) newID(n int) RequestID {
	id := RequestID{Since: l.Revision()}
	binary.BigEndian.PutUint64(id.Nonce[:], uint64(n))
	return id
}

func renew(ids ...int64) Command { return Command{Kind: KindRenew, Renewals: []Renewal{{Leases: ids}}} }

func put(key, value string) Command { return putLeased(key, value, 0) }

func putLeased(key, value string, lease int64) Command {
	return Put(&pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease})
}

func grant(id, ttl int64) Command { return Command{Kind: KindGrant, Lease: id, TTL: ttl} }

// swap puts value if the key was last changed at revision, and otherwise reads it.
func swap(key []byte, revision int64, value []byte) Command {
	c := Put(&pb.PutRequest{Key: key, Value: value})
	c.Txn.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}}
	c.Txn.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}
	return c
}

func allKeys(v View) (kvs []*entry.KeyValue) {
	_ = v.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		kvs = append(kvs, kv)
		return true
	})
	return kvs
}

// manyKeys returns keys that share one value, spread over leases 1 to leases.
func manyKeys(n int, value []byte, leases int) []*entry.KeyValue {
	kvs := make([]*entry.KeyValue, n)
	for i := range kvs {
		kvs[i] = &entry.KeyValue{Key: fmt.Appendf(nil, "/registry/tasks/%09d", i), Value: entry.ValueOf(value), CreateRevision: 1, ModRevision: 1, Version: 1}
		if leases > 0 {
			kvs[i].Lease = int64(1 + i%leases)
		}
	}
	return kvs
}

// load replaces the leader's keys.
func (l *leader) load(kvs []*entry.KeyValue) {
	s, err := Load(l.AppendMeta(nil), [][]*entry.KeyValue{kvs})
	if err != nil {
		panic(err)
	}
	l.State = s
}
