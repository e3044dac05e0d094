package etcdapi

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/rivals"
	"github.com/cairn-kv/cairn/internal/server/workarounds"
)

// Every write of a client waits its turn at this node's quota.Gate, and then takes its claim to the leader.

// gateSlack is what others' writes may add to a modest one's time.
const gateSlack = 10 * time.Millisecond

func (s *Server) newGate() *quota.Gate {
	return quota.NewGate(quota.GateOptions{Slack: gateSlack, Settled: s.turnsSettled, State: func() quota.GateState {
		sharer, tells := s.backend.(Sharer)
		return quota.GateState{Stopped: s.writesHaveStopped(), Voterless: s.backend.Cluster().Voterless, Mixed: tells && sharer.CallersAreMixed()}
	}})
}

// QueueStats returns the state of the queue in which writes wait their turn.
func (s *Server) QueueStats() quota.GateStats {
	stats := s.gate.Stats()
	stats.TurnedAway = s.turnedAwayLater.Load()
	return stats
}

func (s *Server) writesHaveStopped() bool {
	_, stopped := s.options.Trouble()
	return stopped || s.backend.Cluster().Leader == 0
}

// lineOf returns the line of a call's write. A user's share is divided among its machines, and a proxy's among its clients.
func (s *Server) lineOf(ctx context.Context, cost int64) fair.Caller {
	switch c := s.CallerOf(ctx); {
	case c.User != "":
		return quota.CallerFor(c.User, c.Address, cost)
	case c.Via != "":
		return quota.CallerFor(c.Via, c.Address, cost)
	default:
		return quota.CallerFor(c.Address, c.Address, cost)
	}
}

// claim fills in w's ticket, and reports false if it is refused one. It may wait until its call's deadline, or until.
func (s *Server) claim(ctx context.Context, w *write, cost int64, now, until time.Time) bool {
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(until) {
		until = deadline
	}
	w.Claim = fair.Claim{Caller: s.lineOf(ctx, cost), Cost: cost, Left: quota.Useful(until.Sub(now))}
	if w.rivalry.place == rivals.Ahead {
		w.Claim.Caller = quota.Express(w.Claim.Caller)
	}
	w.ticket.Claim = w.Claim
	w.ticket.Insists = w.Repeat || w.ID.IsZero() && (w.Command.Kind == store.KindGrant || w.Command.Kind == store.KindRevoke)
	return !s.gate.Refuses(w.Claim.Caller, w.ticket.Insists)
}

// submitInTurn is the Backend's Submit, once it is w's turn. ctx has a deadline.
func (s *Server) submitInTurn(ctx context.Context, w *write) (store.Result, error) {
	cost, _ := s.costOfWrite(&w.Command)
	if cost == 0 {
		defer grpcserver.CountSince(ctx, grpcserver.Quorum, time.Now())
		v, err := s.backend.Submit(ctx, w.Proposal)
		if v.Refusal == store.Overloaded && s.backend.Cluster().LeftBehind {
			return store.Result{}, errWriteElsewhere
		}
		return v, err
	}
	now := time.Now()
	if !s.claim(ctx, w, cost, now, now.Add(s.options.WriteTimeout)) {
		return store.Result{Refusal: store.Overloaded}, nil
	}
	passes := s.gate.Await(ctx, &w.ticket)
	if grpcserver.CountSince(ctx, grpcserver.Queue, now); !passes {
		return s.turnedAway(&w.ticket)
	}
	defer grpcserver.CountSince(ctx, grpcserver.Quorum, time.Now())
	p := w.Proposal
	p.Claim.Left = max(p.Claim.Left-w.ticket.Waited(), 1)
	s.packer.prepare(&p.Command)
	v, err := s.backend.Submit(ctx, p)
	s.gate.Leave(err == nil && v.Refusal != store.Overloaded, &w.ticket)
	if v.Refusal == store.Overloaded {
		return s.turnedAway(&w.ticket)
	}
	return v, err
}

var errWriteElsewhere = fmt.Errorf("%w: the cluster is going on without this node: write to another", store.ErrRefused)

// turnedAway returns the outcome of a write that has never had its turn, here or at the leader.
func (s *Server) turnedAway(t *quota.Ticket) (store.Result, error) {
	if s.backend.Cluster().LeftBehind {
		return store.Result{}, errWriteElsewhere
	}
	if !t.Dropped() {
		s.turnedAwayLater.Add(1)
	}
	if s.isNoOverload(t) {
		return store.Result{}, fmt.Errorf("%w: %w", store.ErrRefused, context.DeadlineExceeded)
	}
	return store.Result{Refusal: store.Overloaded}, nil
}

func (s *Server) isNoOverload(t *quota.Ticket) bool {
	return t.Dropped() && s.writesHaveStopped() || s.gate.WasHeldUp(t)
}

// turnsSettled goes on with suspended writes that have waited at the gate.
func (s *Server) turnsSettled(tickets []*quota.Ticket) {
	trips := make([]*replica.Call, 0, len(tickets))
	var refused []*grpcserver.Call
	for _, t := range tickets {
		if w := t.Owner.(*promptWrite); t.Dropped() {
			refused = append(refused, w.rpc)
		} else {
			if w.sent.Claim.Left = max(t.Left-t.Waited(), 1); !s.packAndStart(&w.trip) {
				trips = append(trips, &w.call)
			}
		}
	}
	if len(trips) > 0 {
		s.startTrips(trips)
	}
	grpcserver.Resume(refused)
}

// screen refuses a put that claim would, from its first bytes.
func (s *Server) screen(rpc *grpcserver.Call, head []byte, size int) error {
	return Screen(s.gate, rpc, head, func() fair.Caller { return s.lineOf(rpc.Hurried(), CostOfPut(size)) })
}

// Screen is the body of a grpcserver.Screen, for a node or a proxy. It refuses a new put whose line is full. Its connection can have queues
// too, which no gate sees: as many responses to writes that the client does not take, or requests that spend their time in arriving.
func Screen(gate *quota.Gate, rpc *grpcserver.Call, head []byte, line func() fair.Caller) error {
	if rpc.IsWrite = isPut(rpc, head); !rpc.IsWrite {
		return nil
	}
	jammed := rpc.UnsentWrites() >= quota.PatientWritesMax || rpc.CameLate()
	if (jammed || gate.IsFull()) && IsNew(rpc) && (jammed || gate.Refuses(line(), false)) {
		return overloaded(rpc.Hurried())
	}
	return nil
}

func overloaded(ctx context.Context) error {
	return workarounds.ForWholeCall(ctx, nil, refusalErrors[store.Overloaded])
}

// isPut reports whether a request that begins with head is a put, or a transaction that starts with one.
func isPut(rpc *grpcserver.Call, head []byte) bool {
	const successField, putField = 2, 2 // of a TxnRequest, and of a RequestOp
	return rpc.Method() == pb.KV_Put_FullMethodName ||
		rpc.Method() == pb.KV_Txn_FullMethodName && firstField(firstField(head, successField), putField) != nil
}

// IsNew reports whether a call is no repeat under an id, which only the leader can refuse.
func IsNew(rpc *grpcserver.Call) bool {
	_, repeat, err := requestid.Attached(rpc.Hurried())
	return !repeat && err == nil
}

// firstField returns what has come of a message's first field of that number, or nil unless it and all before it are messages.
func firstField(head []byte, wanted protowire.Number) []byte {
	for {
		number, kind, tagBytes := protowire.ConsumeTag(head)
		if tagBytes < 0 || kind != protowire.BytesType {
			return nil
		}
		size, sizeBytes := protowire.ConsumeVarint(head[tagBytes:])
		if sizeBytes < 0 {
			return nil
		}
		head = head[tagBytes+sizeBytes:]
		field := head[:min(size, uint64(len(head)))]
		if number == wanted {
			return field
		}
		head = head[len(field):]
	}
}
