package differential

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// The servers' limits: etcd's default size, and few enough operations that
	// nested transactions run into it.
	requestBytesMax = 3 << 19
	txnOpsMax       = 12

	leaseIDs = 8
	// leaseTTLMin outlasts any run: expiry depends on timing, and is tested elsewhere.
	leaseTTLMin = 100_000
)

// A generator draws requests, valid and invalid, over so few keys and leases
// that they keep meeting. It aims revisions at the edges of etcd's history.
type generator struct {
	*rand.Rand
	revision, compacted int64
	deleting            bool // the transaction being drawn has a delete so far
	upright             bool // draw no range that ends before it starts
}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

// rarely returns v one time in n, and otherwise the zero value.
func rarely[T any](g *generator, n int, v T) (zero T) {
	if g.oneIn(n) {
		return v
	}
	return zero
}

func (g *generator) key() []byte {
	if g.oneIn(25) {
		return []byte(pick(g, "", "\x00", "\x00\x00", "\xff", "\xff\xff", "a", "a/", "a/1\x00", "b0", "é"))
	}
	return fmt.Appendf(nil, "%c/%d", 'a'+g.IntN(4), g.IntN(12))
}

// span returns one key, or one time in wide a range, which may be empty or inverted.
func (g *generator) span(wide int) (key, end []byte) {
	key = g.key()
	if !g.oneIn(wide) {
		return key, nil
	}
	switch prefix := byte('a' + g.IntN(4)); g.IntN(6) {
	case 0:
		return key, []byte{0} // from the key on
	case 1:
		return []byte{0}, []byte{0}
	case 2, 3:
		return []byte{prefix, '/'}, []byte{prefix, '/' + 1}
	}
	if end = g.key(); g.upright && len(end) > 0 && bytes.Compare(key, end) > 0 {
		return end, key
	}
	return key, end
}

func (g *generator) value() []byte {
	switch {
	case g.oneIn(1500):
		// Either side of the limit, and beyond what gRPC itself accepts.
		return bytes.Repeat([]byte{'L'}, pick(g, requestBytesMax/2, requestBytesMax/2, requestBytesMax+1, 2*requestBytesMax))
	case g.oneIn(10):
		noise := make([]byte, g.IntN(3000))
		for i := range noise {
			noise[i] = byte(g.Uint32())
		}
		return noise
	}
	return []byte(pick(g, "", "w", "x", "xx", "y", "z"))
}

// someRevision returns a revision that is retained, at an edge, or impossible.
func (g *generator) someRevision() int64 {
	switch g.IntN(10) {
	case 0:
		return pick[int64](g, -1, -2, 1, 2, math.MaxInt64)
	case 1:
		return g.compacted + g.Int64N(3) - 1
	case 2, 3:
		return g.revision + 1 - g.Int64N(5)
	}
	return g.compacted + g.Int64N(g.revision-g.compacted+1)
}

func (g *generator) leaseID() int64 {
	if g.oneIn(20) {
		return pick[int64](g, -1, math.MaxInt64)
	}
	return 1 + g.Int64N(leaseIDs)
}

func (g *generator) rangeRequest() *pb.RangeRequest {
	r := &pb.RangeRequest{
		Limit:        rarely(g, 3, pick[int64](g, -1, 1, 2, 3, 10, 11, 25, math.MaxInt64)),
		Revision:     rarely(g, 3, g.someRevision()),
		Serializable: g.oneIn(5),
		KeysOnly:     g.oneIn(5),
		CountOnly:    g.oneIn(10),
	}
	r.Key, r.RangeEnd = g.span(pick(g, 1, 2))
	if g.oneIn(3) {
		r.SortOrder = pb.RangeRequest_SortOrder(g.IntN(3) + rarely(g, 30, 3))
		r.SortTarget = pb.RangeRequest_SortTarget(g.IntN(5) + rarely(g, 30, 5))
	}
	if g.oneIn(5) {
		for _, bound := range []*int64{&r.MinModRevision, &r.MaxModRevision, &r.MinCreateRevision, &r.MaxCreateRevision} {
			*bound = rarely(g, 3, pick(g, g.someRevision(), g.revision-g.Int64N(60)))
		}
	}
	return r
}

func (g *generator) putRequest() *pb.PutRequest {
	r := &pb.PutRequest{Key: g.key(), PrevKv: g.oneIn(3), IgnoreValue: g.oneIn(15), IgnoreLease: g.oneIn(15)}
	if !r.IgnoreValue || g.oneIn(8) {
		r.Value = g.value()
	}
	r.Lease = rarely(g, 5, g.leaseID())
	return r
}

func (g *generator) deleteRequest() *pb.DeleteRangeRequest {
	r := &pb.DeleteRangeRequest{PrevKv: g.oneIn(2)}
	r.Key, r.RangeEnd = g.span(12)
	return r
}

func (g *generator) compare() *pb.Compare {
	c := &pb.Compare{
		Result: pb.Compare_CompareResult(g.IntN(4) + rarely(g, 50, 4)),
		Target: pb.Compare_CompareTarget(g.IntN(5) + rarely(g, 50, 5)),
	}
	c.Key, c.RangeEnd = g.span(5)
	revision := pick(g, 0, g.revision-g.Int64N(40))
	operand := c.Target
	if g.oneIn(20) {
		operand = pb.Compare_CompareTarget(g.IntN(6)) // of the wrong kind, or missing
	}
	switch operand {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: revision}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: revision}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: rarely(g, 2, g.leaseID())}
	}
	return c
}

func (g *generator) txnRequest(depth int) *pb.TxnRequest {
	g.deleting = g.deleting && depth > 0
	r := &pb.TxnRequest{Success: g.operations(depth), Failure: g.operations(depth)}
	for range g.count(3) {
		r.Compare = append(r.Compare, g.compare())
	}
	return r
}

// count returns a number below usual, or now and then one around the limit.
func (g *generator) count(usual int) int {
	if g.oneIn(50) {
		return txnOpsMax + 1 - g.IntN(5)
	}
	return g.IntN(usual)
}

func (g *generator) operations(depth int) (ops []*pb.RequestOp) {
	for range g.count(4) {
		op := &pb.RequestOp{}
		switch n := g.IntN(200); {
		case n < 90:
			put := g.putRequest()
			if g.deleting {
				// etcd 3.7.4 crashes if what is to be kept has just been deleted.
				put.IgnoreValue, put.IgnoreLease = false, false
			}
			op.Request = &pb.RequestOp_RequestPut{RequestPut: put}
		case n < 120:
			g.deleting = true
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.deleteRequest()}
		case n < 145 && depth < 2:
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.txnRequest(depth + 1)}
		case n < 199:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: g.rangeRequest()}
		}
		ops = append(ops, op)
	}
	return ops
}

// compactRequest mostly keeps a long history, so that reads go far back.
func (g *generator) compactRequest() *pb.CompactionRequest {
	revision := g.compacted + g.Int64N((g.revision-g.compacted)/4+1)
	if g.oneIn(4) {
		revision = pick(g, -1, 0, g.compacted-1, g.compacted, g.revision+1, g.someRevision())
	}
	// etcd's reads at the edge depend on how far its background work has come,
	// unless it is waited for.
	return &pb.CompactionRequest{Revision: revision, Physical: true}
}

const etcdTTLMax = 9_000_000_000

func (g *generator) grantRequest() *pb.LeaseGrantRequest {
	r := &pb.LeaseGrantRequest{ID: g.leaseID(), TTL: leaseTTLMin + g.Int64N(1000)}
	if g.oneIn(10) {
		r.TTL = pick[int64](g, etcdTTLMax, etcdTTLMax+1, math.MaxInt64)
	}
	return r
}

func (g *generator) watchRequest() *pb.WatchCreateRequest {
	r := &pb.WatchCreateRequest{PrevKv: g.oneIn(2), Fragment: g.oneIn(3), WatchId: rarely(g, 3, g.Int64N(12))}
	r.Key, r.RangeEnd = g.span(pick(g, 1, 2))
	if g.oneIn(2) {
		r.StartRevision = min(g.someRevision(), g.revision) + rarely(g, 5, g.Int64N(20))
	}
	for g.oneIn(4) {
		r.Filters = append(r.Filters, pb.WatchCreateRequest_FilterType(g.IntN(3)))
	}
	return r
}
