package etcdapi

import (
	"context"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// Costly requests wait in their client's queue (see quota.Work), so that a flood of them
// delays mostly itself. The unit of cost is one small put, or about 3 µs of a core.
const (
	// A put costs one more for each bytesPerUnit, and a range one for each keysPerUnit that it passes over.
	bytesPerUnit = 1 << 10
	keysPerUnit  = 128
	// Looking a key up costs far less than writing it.
	readsPerUnit = 8
	// Up to cheapMax, a request passes no queue. A compare-and-set of 28 KB is cheap.
	cheapMax = 32
	// A cheap write also has at most cheapOpsMax operations, since those take the leader's one step.
	cheapOpsMax = 8

	// Cheap writes wait in the replica's own line, which deals better with overload than a
	// queue can. One client may have this much of them under way, counting writeUnits more
	// for each: 85,000 puts, which is two thirds of that line and almost half a second of the leader.
	cheapWritesMax = 255_000
	writeUnits     = 2
	// A user with up to this much of them under way, which is 1,000 puts, is not the cause of an overload.
	modestWritesMax = 1000 * (writeUnits + 1)
	// modestCostlyMax is the same for the writes that queue.
	modestCostlyMax = 9000
	// resubmitPause is the least time between two submissions of such a user's write.
	resubmitPause = 50 * time.Millisecond
	// Without users each machine of a fleet is modest, however they overload the leader together. So a node
	// submits only unnamedResubmitsMax of their writes again at a time, and only with resubmitMargin left to be refused in.
	unnamedResubmitsMax = 4096
	resubmitMargin      = 2 * time.Second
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

// unitsOf returns what a command costs its client, or 0 if it does not count.
func (s *Server) unitsOf(command *store.Command) (units int64, cheap bool) {
	switch command.Kind {
	case store.KindTxn:
	case store.KindGrant, store.KindRevoke, store.KindFence:
		return writeUnits + 1, true
	default: // renewals have had their turn, and only root or the node itself asks for the rest
		return 0, false
	}
	c := s.costOf(s.history.Current(), command.Txn)
	units = int64(c.ops + (c.bytes+min(c.kept, store.KeptBytesMax))/bytesPerUnit + c.compared/keysPerUnit)
	if units <= cheapMax && c.ops <= cheapOpsMax {
		return int64(writeUnits + c.ops), true
	}
	return units, false
}

// takeCheapWrite counts a cheap write as under way, unless its client or the node has too many.
func (s *Server) takeCheapWrite(account *quota.Account, p *store.Proposal, units int64) (taken bool) {
	own := account.AddWrites(units)
	if taken = own <= cheapWritesMax && s.door.Enter(account, roomFor(account, p, isModest(account, 0, false))); !taken {
		account.AddWrites(-units)
	}
	return taken
}

// isModest reports whether a client is not the cause of an overload, even with so many more units of cheap writes. Its costly writes count only against another such.
func isModest(a *quota.Account, more int64, costly bool) bool {
	return a.AddWrites(0)+a.UnsentWrites()*(writeUnits+1)+more <= modestWritesMax && (!costly || a.AddCostlyWrites(0) < modestCostlyMax)
}

// roomFor returns how far beyond the door's limit a write is let in.
func roomFor(a *quota.Account, p *store.Proposal, modest bool) int64 {
	switch {
	case modest && p.Caller.Name != "":
		return math.MaxInt64
	case p.Repeat || p.ID.IsZero() && (p.Command.Kind == store.KindGrant || p.Command.Kind == store.KindRevoke): // to refuse that tells its client nothing
		return 2 * quota.PatientWritesMax
	case modest:
		return unnamedResubmitsMax
	}
	return -a.UnsentWrites()
}

// endCheapWrite undoes takeCheapWrite for a write that has that outcome.
func (s *Server) endCheapWrite(account *quota.Account, units int64, v store.Result, err error) {
	account.AddWrites(-units)
	s.leaveDoor(v, err)
}

// submitInTurn is the Backend's Submit, after any wait that p's cost calls for.
func (s *Server) submitInTurn(ctx context.Context, p store.Proposal) (v store.Result, err error) {
	units, cheap := s.unitsOf(&p.Command)
	if units == 0 {
		return s.backend.Submit(ctx, p)
	}
	account := frontend.AccountOf(ctx)
	switch {
	case cheap && !s.takeCheapWrite(account, &p, units):
		return store.Result{Refusal: store.Overloaded}, nil
	case cheap:
		defer func() { s.endCheapWrite(account, units, v, err) }()
		return s.submitThroughFlood(ctx, p)
	}
	modest := isModest(account, 1, true)
	account.AddCostlyWrites(units)
	defer account.AddCostlyWrites(-units)
	if !s.door.Enter(account, roomFor(account, &p, modest)) {
		return store.Result{Refusal: store.Overloaded}, nil
	}
	defer func() { s.leaveDoor(v, err) }()
	late := account.Do(ctx, quota.Writing, units, func() error {
		v, err = s.submitThroughFlood(ctx, p)
		return nil
	})
	if late != nil {
		return v, fmt.Errorf("%w: it was still waiting behind other large writes: %w", store.ErrRefused, late)
	}
	return v, err
}

// submitThroughFlood is the Backend's Submit, and then resubmit if that is called for.
func (s *Server) submitThroughFlood(ctx context.Context, p store.Proposal) (store.Result, error) {
	began := time.Now()
	s.packer.prepare(&p.Command)
	v, err := s.backend.Submit(ctx, p)
	if turnedAway(v, err) {
		return s.resubmit(ctx, p, began, v)
	}
	return v, err
}

// turnedAway reports whether the line has refused a write, of which no copy was decided.
func turnedAway(v store.Result, err error) bool {
	return err == nil && v.Refusal == store.Overloaded && v.Revision == 0
}

// resubmit submits a modest client's write again, which the line has turned away with v, as it
// does whoever has waited long. It stops in time for the last copy to be answered.
func (s *Server) resubmit(ctx context.Context, p store.Proposal, began time.Time, v store.Result) (_ store.Result, err error) {
	account, counted := frontend.AccountOf(ctx), false
	for ; ; v, err = s.backend.Submit(ctx, p) {
		if !turnedAway(v, err) || account.AddWrites(0) > modestWritesMax || time.Since(began) > s.options.WriteTimeout/4*3 {
			return v, err
		}
		if p.Caller.Name == "" {
			deadline, _ := ctx.Deadline() // there always is one
			if account.AddCostlyWrites(0) > modestCostlyMax || time.Until(deadline) < resubmitMargin {
				return v, nil
			}
			if !counted {
				defer s.resubmitting.Add(-1)
				if counted = true; s.resubmitting.Add(1) > unnamedResubmitsMax {
					return v, nil
				}
			}
		}
		if wait.Sleep(ctx, resubmitPause) != nil {
			return v, nil
		}
	}
}

// inMemory reports whether a view can be read without working out the past.
func inMemory(view store.View) bool {
	_, is := view.(*store.State)
	return is
}

// readInTurn runs read, after any wait that c calls for.
func (s *Server) readInTurn(ctx context.Context, c cost, read func() error) error {
	switch {
	case c.ops/readsPerUnit+(c.compared+c.read)/keysPerUnit <= cheapMax && !c.rangesPast:
		return read()
	case c.oldest > 0 && s.history.IsLocal(c.oldest):
		return frontend.AccountOf(ctx).Do(ctx, quota.ReadingRecent, 1, read)
	case c.oldest > 0:
		return frontend.AccountOf(ctx).Do(ctx, quota.ReadingPast, 1, read)
	}
	return frontend.AccountOf(ctx).Do(ctx, quota.Reading, 1, read)
}
