package load

import (
	"encoding/binary"
	"log"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// signsOfLife is how often a member writes its key in the time after which it counts as gone.
const signsOfLife = 10

// A Party is generators that move in step, each with a fleet of its own. They meet in the store, where
// each keeps rewriting a key with the number of meetings that it has come to.
type Party struct {
	Name string // which no earlier party has had
	Size int
	// Silence is how long a member may write nothing before the others go on without it.
	Silence time.Duration
}

// A membership is one generator's part in its party.
type membership struct {
	meetings atomic.Uint32
	news     chan struct{}
	// The rest is Meet's.
	heard map[string]signOfLife // by key
}

type signOfLife struct {
	revision int64
	at       time.Duration
}

func (p Party) place() workload.Span {
	return workload.Span{Prefix: []byte("/bench-meetings/" + p.Name + "/")}
}

func (g *Generator) showLife() {
	key := slices.Concat(g.Party.place().Prefix, g.Fleet.All().Prefix)
	for g.err() == nil {
		put := &pb.TxnRequest{Success: []*pb.RequestOp{wire.Put(key, binary.BigEndian.AppendUint32(nil, g.member.meetings.Load()))}}
		g.check(g.call(pb.KV_Txn_FullMethodName, put, new(pb.TxnResponse), g.AttemptTimeout))
		select {
		case <-g.member.news:
		case <-time.After(g.Party.Silence / signsOfLife):
		case <-g.ctx.Done():
		}
	}
}

// Meet waits, however long it takes, until every member of the party that is alive has called it as often.
func (g *Generator) Meet() error {
	if g.Party.Size <= 1 {
		return nil
	}
	meeting, place := g.member.meetings.Add(1), g.Party.place()
	wait.Wake(g.member.news)
	for ; ; _ = wait.Sleep(g.ctx, pollInterval) {
		asked := g.Now()
		members, err := g.list(&pb.RangeRequest{Key: place.Prefix, RangeEnd: place.RangeEnd()})
		if err != nil {
			return err
		}
		raise(&g.revision, members.Header.GetRevision()) // or watchers that it attaches next would replay the others' writes
		present, awaited := 0, len(members.Kvs) < g.Party.Size && asked < g.Party.Silence
		for _, m := range members.Kvs {
			if g.member.heard[string(m.Key)].revision != m.ModRevision {
				g.member.heard[string(m.Key)] = signOfLife{m.ModRevision, g.Now()}
			}
			if len(m.Value) == 4 && binary.BigEndian.Uint32(m.Value) >= meeting {
				present++
			} else if asked-g.member.heard[string(m.Key)].at < g.Party.Silence {
				awaited = true
			}
		}
		if !awaited {
			if present < g.Party.Size {
				log.Printf("  going on without %d of the %d generators", g.Party.Size-present, g.Party.Size)
			}
			return nil
		}
	}
}
