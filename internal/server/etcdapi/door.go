package etcdapi

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// A door keeps a node from taking in more writes than its cluster can decide. A write that is refused
// there costs a few microseconds. One that is let in costs more if its caller gives up than if it is served.
//
// It counts writes from when the node takes them until they are answered, so it does not matter whether they wait for the leader,
// a link, a disk or this node. It narrows when the leader turns writes away, or when a queue that is long and slow goes on
// growing. So a burst waits its turn, as does what has piled up in a failover. See journal/670-a-door-for-overload.md.
type door struct {
	underWay                     atomic.Int64
	decided, turnedAway, refused atomic.Int64 // since the last look
	limit                        atomic.Int64 // on underWay, or 0 while the door is wide open

	// Only look touches these.
	looks    int
	recent   [queueLooks]int64 // decided, at the last looks
	shortest int64             // that the queue has been since it became too long, or 0
	judgeAt  int               // the first look at which it may be found to grow
	opensAt  int               // the look, unless more are refused
	trialAt  int               // the look from which a narrow door lets replica.PatientWritesMax in
}

const (
	lookInterval = 100 * time.Millisecond
	// A queue is too long with more than was decided in queueLooks, and more than replica.PatientWritesMax.
	queueLooks = 4
	// It may grow for hiccupLooks, and for restartLooks after writes have stopped.
	hiccupLooks  = 4
	restartLooks = 15
	// calmLooks without a refusal open the door again.
	calmLooks = 10
	// A narrow door lets in what is decided in queueTime, and in the time of a commit up to commitTimeMax. That is at least limitMin.
	queueTime     = 100 * time.Millisecond
	commitTimeMax = time.Second
	limitMin      = 500
	// A heavy client that repeats what is refused would keep the door narrow for ever, though it would only
	// wait its turn if that were open. So after trialLooks the door takes as many as etcd would, until that proves too many.
	// It waits up to as long again, so that the nodes do not all try at once.
	trialLooks = 40
)

// isFull reports whether the door is narrow, and the node has room more writes than its limit.
func (d *door) isFull(room int64) bool {
	limit := d.limit.Load()
	return limit > 0 && d.underWay.Load()-limit >= room
}

// enter counts a write as under way, unless the door is full.
func (d *door) enter(room int64) (entered bool) {
	if d.isFull(room) {
		d.refused.Add(1)
		return false
	}
	d.underWay.Add(1)
	return true
}

// leave undoes enter for a write that has that outcome.
func (d *door) leave(v store.Result, err error) {
	d.underWay.Add(-1)
	if turnedAway(v, err) {
		d.turnedAway.Add(1)
	} else if err == nil {
		d.decided.Add(1)
	}
}

// look is called every lookInterval. While writes have stopped, as for want of a leader, a queue says nothing of the load.
func (d *door) look(stopped bool, commitTook time.Duration) {
	d.looks++
	decided := d.decided.Swap(0)
	d.recent[d.looks%queueLooks] = decided
	var lately int64
	for _, n := range d.recent {
		lately += n
	}
	if grows := d.queueGrows(stopped, decided > 0, lately); d.refused.Swap(0)+d.turnedAway.Swap(0) > 0 || grows {
		if d.looks > min(d.trialAt, d.opensAt) {
			d.trialAt = d.looks + trialLooks + rand.N(trialLooks)
		}
		d.opensAt = d.looks + calmLooks
	}
	least := int64(limitMin)
	if d.looks >= d.trialAt {
		least = replica.PatientWritesMax
	}
	var limit int64
	if d.looks < d.opensAt {
		limit = max(least, lately*int64(queueTime+min(commitTook, commitTimeMax))/int64(queueLooks*lookInterval))
	}
	d.limit.Store(limit)
}

// queueGrows reports whether the queue is too long, and has grown by an eighth since. It
// is measured only when it has just moved, since commits through the bucket come in lumps.
func (d *door) queueGrows(stopped, moved bool, lately int64) bool {
	switch underWay := d.underWay.Load(); {
	case stopped:
		d.shortest, d.judgeAt = 0, d.looks+restartLooks
	case underWay <= max(lately, replica.PatientWritesMax):
		d.shortest, d.judgeAt = 0, max(d.judgeAt, d.looks+hiccupLooks)
	case !moved:
	case d.shortest == 0 || underWay < d.shortest || d.looks+hiccupLooks < d.judgeAt:
		d.shortest = underWay
	default:
		return d.looks > d.judgeAt && underWay > d.shortest+d.shortest/8
	}
	return false
}

// refuseUnread refuses a call that takeCheapWrite would, if that shows without decoding it. It reports whether it has.
func (s *Server) refuseUnread(ctx context.Context, rpc *grpcserver.Call) bool {
	if !s.door.isFull(0) || rpc.Account().AddWrites(0) < modestWritesMax {
		return false
	}
	const successField, putField = 2, 2 // of a TxnRequest, and of a RequestOp
	puts := rpc.Method() == pb.KV_Put_FullMethodName ||
		rpc.Method() == pb.KV_Txn_FullMethodName && firstField(firstField(rpc.Request(), successField), putField) != nil
	if _, repeat, err := requestid.Attached(ctx); !puts || repeat || err != nil {
		return false
	}
	s.door.refused.Add(1)
	rpc.Refuse(refusalErrors[store.Overloaded])
	return true
}

// firstField returns a message's first field of that number, or nil unless it and all before it are messages.
func firstField(encoded []byte, wanted protowire.Number) []byte {
	for {
		number, kind, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 || kind != protowire.BytesType {
			return nil
		}
		field, fieldBytes := protowire.ConsumeBytes(encoded[tagBytes:])
		if fieldBytes < 0 || number == wanted {
			return field
		}
		encoded = encoded[tagBytes+fieldBytes:]
	}
}

func (s *Server) tendDoor() {
	for wait.Sleep(s.running, lookInterval) == nil {
		_, stopped := s.options.Trouble()
		c, was := s.backend.Cluster(), s.door.limit.Load()
		s.door.look(stopped || c.Leader == 0, c.CommitTook)
		switch limit := s.door.limit.Load(); {
		case was == 0 && limit > 0:
			s.options.Logger.Warn("writes come faster than they are decided, so some are refused", "under_way", s.door.underWay.Load())
		case was > 0 && limit == 0:
			s.options.Logger.Info("no more writes are refused for overload")
		}
	}
}
