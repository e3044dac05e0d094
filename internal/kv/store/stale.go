package store

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A key never gets back a revision that it has lost. So a node can often tell that a compare-and-set will fail, and
// need neither pack nor send its value. That keeps the losers of a busy key from slowing everyone, and so losing again.

// WithoutStaleValues returns a command that decides as c does, without the values of its success branch, if a
// committed state shows that its compares can never hold. The leader then takes that for granted.
func (c Command) WithoutStaleValues(committed *State) Command {
	if c.Kind != KindTxn || c.isPacked() || !slices.ContainsFunc(c.Txn.GetCompare(), committed.rulesOut) {
		return c
	}
	// The puts stay, since the leader checks the caller's right to make them.
	drop, keep := func(b, _ []byte) []byte { return b }, func(b, value []byte) []byte { return append(b, value...) }
	if bare, ok := decodeAnyTxn(txnRewriter{drop, keep}.appendTxn(nil, c.txnEncoding())); ok {
		c.Txn, c.encoded, c.stale, c.fold = bare.Txn, bare.encoded, true, fold{}
	}
	return c
}

// rulesOut reports whether c asks for a revision that its key has had, if ever, before s.
func (s *State) rulesOut(c *pb.Compare) bool {
	revision := c.GetModRevision()
	if c.Target != pb.Compare_MOD || c.Result != pb.Compare_EQUAL || len(c.RangeEnd) > 0 || revision <= 0 || revision > s.Revision() {
		return false
	}
	kv := s.Get(c.Key)
	return kv == nil || kv.ModRevision != revision
}
