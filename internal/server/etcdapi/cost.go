package etcdapi

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// The unit of cost is one small put, or about 3 µs of a core. Writes wait their turn by it (see turn.go), and so do costly reads (see quota.Work).
const (
	// A put costs one more for each fair.BytesPerCost, and a range one for each keysPerUnit that it passes over.
	keysPerUnit = 128
	// Looking a key up costs far less than writing it.
	readsPerUnit = 8
	// Up to cheapMax, a request needs no goroutine. A compare-and-set of 28 KB is cheap.
	cheapMax = 32
	// A cheap write also has at most cheapOpsMax operations.
	cheapOpsMax = 8
)

// A cost estimates a transaction's work, as if all its branches ran.
type cost struct {
	state    *store.State
	valueMax int // the largest value that a client can put

	ops, bytes int   // that the leader handles
	kept       int   // bytes that it may have to copy for ignore_value
	compared   int   // keys that compares pass over
	read       int   // keys that reads do
	oldest     int64 // that a read names as its revision, or 0
	// rangesPast says that such a read has a range. All that has changed in that since is
	// worked out, however few keys it asks for, or has now.
	rangesPast bool
	// isResponse says that nothing is left to do after the work but to send its result.
	isResponse bool
}

func (s *Server) costOf(state *store.State, r *pb.TxnRequest) cost {
	c := cost{state: state, valueMax: s.options.MaxRequestBytes}
	c.addTxn(r)
	return c
}

func (c *cost) addTxn(r *pb.TxnRequest) {
	for _, compare := range r.Compare {
		c.ops++
		c.compared += c.keysIn(compare.Key, compare.RangeEnd) * store.CompareWeight(compare)
	}
	for _, ops := range branches(r) {
		for _, op := range ops {
			c.ops++
			switch op := op.Request.(type) {
			case *pb.RequestOp_RequestRange:
				c.addRange(op.RequestRange)
			case *pb.RequestOp_RequestPut:
				c.bytes += len(op.RequestPut.Key) + len(op.RequestPut.Value)
				if op.RequestPut.IgnoreValue { // the value may have grown by the time that the leader looks
					c.kept += c.valueMax
				}
			case *pb.RequestOp_RequestDeleteRange:
				c.ops += c.keysIn(op.RequestDeleteRange.Key, op.RequestDeleteRange.RangeEnd)
			case *pb.RequestOp_RequestTxn:
				c.addTxn(op.RequestTxn)
			}
		}
	}
}

func (c *cost) addRange(r *pb.RangeRequest) {
	if r.Revision > 0 && (c.oldest == 0 || r.Revision < c.oldest) {
		c.oldest = r.Revision
	}
	c.rangesPast = c.rangesPast || r.Revision > 0 && len(r.RangeEnd) > 0
	switch {
	case r.CountOnly:
	case store.StopsAtLimit(r) && !store.Filtered(r):
		c.read += int(min(r.Limit, int64(c.keysIn(r.Key, r.RangeEnd))))
	default:
		c.read += c.keysIn(r.Key, r.RangeEnd)
	}
}

// keysIn counts a range's keys. A single key counts as none, since its operation covers that.
func (c *cost) keysIn(key, rangeEnd []byte) int {
	if len(rangeEnd) == 0 {
		return 0
	}
	keys, _ := c.state.Count(entry.RangeOf(key, rangeEnd)) // a State never fails
	return keys
}

// costOfWrite returns what a command costs its client, or 0 if it does not count.
func (s *Server) costOfWrite(command *store.Command) (units int64, cheap bool) {
	switch command.Kind {
	case store.KindTxn:
	case store.KindRevoke:
		return 1 + int64(s.history.Current().LeaseKeyCount(command.Lease)), true
	case store.KindGrant, store.KindFence:
		return 1, true
	default: // renewals have had their turn, and only root or the node itself asks for the rest
		return 0, false
	}
	c := s.costOf(s.history.Current(), command.Transaction())
	units = int64(max(c.ops, 1) + (c.bytes+min(c.kept, store.KeptBytesMax))/fair.BytesPerCost + c.compared/keysPerUnit)
	return units, units <= cheapMax && c.ops <= cheapOpsMax
}

// CostOfPut returns about what a put of that size costs.
func CostOfPut(size int) int64 { return 1 + int64(size/fair.BytesPerCost) }

// inMemory reports whether a view can be read without working out the past.
func inMemory(view store.View) bool {
	_, is := view.(*store.State)
	return is
}

// listInTurn is readInTurn, but a list that is too short for that takes a turn as well. Most of its
// work is encoding, so the call keeps the turn. A thousand such lists at once would leave no processor to anyone else.
func (s *Server) listInTurn(ctx context.Context, c cost, read func() error) error {
	if !c.isResponse || c.read < keysPerUnit || c.isCostly() {
		return s.readInTurn(ctx, c, read)
	}
	if grpcserver.InHurry(ctx) { // its response would be too large for that anyway
		return grpcserver.ErrWouldWait
	}
	call, began := grpcserver.CallOf(ctx), time.Now()
	end, err := call.Account().Begin(ctx, quota.Listing, 1)
	if call.Count(grpcserver.Queue, time.Since(began)); err != nil {
		return err
	}
	call.KeepTurn(&end)
	if err = read(); err != nil {
		call.KeepTurn(nil)
	}
	return err
}

func (c *cost) isCostly() bool {
	return c.ops/readsPerUnit+(c.compared+c.read)/keysPerUnit > cheapMax || c.rangesPast
}

// readInTurn runs read, after any wait that c calls for.
func (s *Server) readInTurn(ctx context.Context, c cost, read func() error) error {
	work := quota.Reading
	switch {
	case !c.isCostly():
		return read()
	case c.oldest > 0 && s.history.IsLocal(c.oldest):
		work = quota.ReadingRecent
	case c.oldest > 0:
		work = quota.ReadingPast
	}
	began := time.Now()
	done, err := frontend.AccountOf(ctx).Begin(ctx, work, 1)
	if grpcserver.CountSince(ctx, grpcserver.Queue, began); err != nil {
		return err
	}
	defer done()
	return read()
}
