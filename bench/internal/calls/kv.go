package calls

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// holds reports whether kvs are the set's keys from first on, and n of them.
func (s set) holds(kvs []*mvccpb.KeyValue, first, n int) bool {
	for i, kv := range kvs {
		if !bytes.Equal(kv.Key, s.key(first+i)) || !bytes.Equal(kv.Value, value(first+i, s.size)) {
			return false
		}
	}
	return len(kvs) == n
}

// simply makes a begin of a call that needs no preparation.
func simply(call func(c *caller) error) func(*caller) (func() error, error) {
	return func(c *caller) (func() error, error) { return func() error { return call(c) }, nil }
}

func get(s set, serializable bool) func(*caller) (func() error, error) {
	return simply(func(c *caller) error {
		n := rand.IntN(s.keys)
		r, err := c.Range(c.ctx, &pb.RangeRequest{Key: s.key(n), Serializable: serializable})
		return expect(r, err, s.holds(r.GetKvs(), n, 1))
	})
}

var getSeveral = simply(func(c *caller) error {
	const keys = 8
	first, txn := rand.IntN(small.keys-keys), new(pb.TxnRequest)
	for n := range keys {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: small.key(first + n)}}})
	}
	r, err := c.Txn(c.ctx, txn)
	var kvs []*mvccpb.KeyValue
	for _, op := range r.GetResponses() {
		kvs = append(kvs, op.GetResponseRange().GetKvs()...)
	}
	return expect(r, err, small.holds(kvs, first, keys))
})

// list reads so many keys at one revision, a page at a time.
func list(s set, keys, page int) func(*caller) (func() error, error) {
	return simply(func(c *caller) error {
		first, revision := rand.IntN(s.keys-keys+1), int64(0)
		for n := first; n < first+keys; n += page {
			r, err := c.Range(c.ctx, &pb.RangeRequest{Key: s.key(n), RangeEnd: s.key(first + keys), Limit: int64(page), Revision: revision})
			if err := expect(r, err, s.holds(r.GetKvs(), n, page) && r.Count == int64(first+keys-n)); err != nil {
				return err
			}
			if revision == 0 {
				revision = r.Header.Revision
			}
		}
		return nil
	})
}

func rangeStream(s set) func(*caller) (func() error, error) {
	return simply(func(c *caller) error {
		stream, err := c.RangeStream(c.ctx, &pb.RangeRequest{Key: s.prefix(), RangeEnd: end(s.prefix())})
		for n := 0; err == nil; {
			var r *pb.RangeStreamResponse
			if r, err = stream.Recv(); errors.Is(err, io.EOF) {
				return expect(n, nil, n == s.keys)
			}
			kvs := r.GetRangeResponse().GetKvs()
			err, n = expect(r, err, s.holds(kvs, n, len(kvs))), n+len(kvs)
		}
		return err
	})
}

func count(s set) func(*caller) (func() error, error) {
	return simply(func(c *caller) error {
		r, err := c.Range(c.ctx, &pb.RangeRequest{Key: s.prefix(), RangeEnd: end(s.prefix()), CountOnly: true})
		return expect(r, err, r.GetCount() == int64(s.keys))
	})
}

// put writes the caller's own key, and returns the revision.
func (c *caller) put(value []byte) (int64, error) {
	r, err := c.Put(c.ctx, &pb.PutRequest{Key: []byte(c.own), Value: value})
	return r.GetHeader().GetRevision(), err
}

func fresh(size int) []byte { return value(rand.IntN(len(noise)), size) }

func getOld(c *caller) (func() error, error) {
	old := fresh(small.size)
	revision, err := c.put(old)
	if err == nil {
		_, err = c.put(fresh(small.size))
	}
	return func() error {
		r, err := c.Range(c.ctx, &pb.RangeRequest{Key: []byte(c.own), Revision: revision})
		return expect(r, err, len(r.GetKvs()) == 1 && bytes.Equal(r.Kvs[0].Value, old))
	}, err
}

func putOf(size int) func(*caller) (func() error, error) {
	return func(c *caller) (func() error, error) {
		var last int64
		return func() error {
			revision, err := c.put(fresh(size))
			err, last = expect(revision, err, revision > last), revision
			return err
		}, nil
	}
}

// swap is Kubernetes' update: it puts the caller's key if that is at a revision, and otherwise reads it.
func (c *caller) swap(revision int64) (*pb.TxnResponse, error) {
	key := []byte(c.own)
	return c.Txn(c.ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}},
		Success: []*pb.RequestOp{put(key, fresh(small.size))},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	})
}

func compareAndSet(c *caller) (func() error, error) {
	var revision int64
	return func() error {
		r, err := c.swap(revision)
		revision = r.GetHeader().GetRevision()
		return expect(r, err, r.GetSucceeded())
	}, nil
}

func compareFails(c *caller) (func() error, error) {
	revision, err := c.put(fresh(small.size))
	return func() error {
		r, err := c.swap(revision - 1)
		if err := expect(r, err, !r.GetSucceeded() && len(r.GetResponses()) == 1); err != nil {
			return err
		}
		kvs := r.Responses[0].GetResponseRange().GetKvs()
		return expect(r, nil, len(kvs) == 1 && kvs[0].ModRevision == revision)
	}, err
}

// ownSet returns keys that only this caller uses.
func (c *caller) ownSet(keys int) set { return set{c.own[len(Prefix):] + "set", keys, small.size} }

var putMany = simply(func(c *caller) error {
	txn, s := new(pb.TxnRequest), c.ownSet(txnOpsMax)
	for n := range s.keys {
		txn.Success = append(txn.Success, put(s.key(n), fresh(s.size)))
	}
	r, err := c.Txn(c.ctx, txn)
	return expect(r, err, len(r.GetResponses()) == s.keys)
})

var createAndDelete = simply(func(c *caller) error {
	if _, err := c.put(fresh(small.size)); err != nil {
		return err
	}
	r, err := c.DeleteRange(c.ctx, &pb.DeleteRangeRequest{Key: []byte(c.own)})
	return expect(r, err, r.GetDeleted() == 1)
})

var deleteMany = simply(func(c *caller) error {
	s := c.ownSet(1000)
	if err := c.aside(func() error { return c.load(s) }); err != nil {
		return err
	}
	r, err := c.DeleteRange(c.ctx, &pb.DeleteRangeRequest{Key: s.prefix(), RangeEnd: end(s.prefix())})
	return expect(r, err, r.GetDeleted() == int64(s.keys))
})

var compact = simply(func(c *caller) error {
	var revision int64
	if err := c.aside(func() (err error) { revision, err = c.put(nil); return err }); err != nil {
		return err
	}
	r, err := c.Compact(c.ctx, &pb.CompactionRequest{Revision: revision})
	return expect(r, err, r.GetHeader().GetRevision() >= revision)
})
