package extension

import (
	"bytes"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// LoserWaitMax is how long a node may put off its answer to a plain compare-and-set that has lost, or half of the call's time if that is less.
const LoserWaitMax = 3 * time.Second

// SwapOf returns r's compare if it is a plain compare-and-set: it changes one key that is at one revision, and otherwise at most reads that key.
func SwapOf(r *pb.TxnRequest) *pb.Compare {
	if len(r.GetCompare()) != 1 || len(r.Failure) > 1 {
		return nil
	}
	c := r.Compare[0]
	if c.Result != pb.Compare_EQUAL || c.Target != pb.Compare_MOD || c.GetModRevision() <= 0 || len(c.RangeEnd) > 0 {
		return nil
	}
	changesIt := func(op *pb.RequestOp) bool {
		deletion := op.GetRequestDeleteRange()
		return bytes.Equal(op.GetRequestPut().GetKey(), c.Key) || deletion != nil && entry.RangeOf(deletion.Key, deletion.RangeEnd).Contains(c.Key)
	}
	if !slices.ContainsFunc(r.Success, changesIt) { // any number can win under a key that only guards them
		return nil
	}
	for _, op := range r.Failure {
		if read := op.GetRequestRange(); read == nil || !bytes.Equal(read.Key, c.Key) || len(read.RangeEnd) > 0 || read.Revision > 0 {
			return nil
		}
	}
	return c
}
