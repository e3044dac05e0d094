package sim

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// clients make requests at any node, paused ones too, and check every answer.
type clients struct {
	arrivals  dice
	idle      bool
	writes    []*write // by number
	keyLeases []*keyLease

	confirmedAt time.Duration
	longestGap  time.Duration // between two confirmed writes
}

// A call is a request that one process is working on.
type call struct {
	*replica.Call
	end func(store.Result, error)
}

func (p *process) submit(request *replica.Call, timeout time.Duration, end func(store.Result, error)) {
	c := &call{request, end}
	p.calls = append(p.calls, c)
	p.do(fromClient, func() { p.replica.Submit(request) })
	p.w.after(timeout, func() {
		if p.dead || !slices.Contains(p.calls, c) {
			return
		}
		p.do(fromClient, func() {
			if err := p.replica.Cancel(request); err != nil {
				p.calls = slices.DeleteFunc(p.calls, func(other *call) bool { return other == c })
				p.w.after(0, func() { end(store.Result{}, err) })
			}
		})
	})
}

func (p *process) collectCalls() {
	var done []*call
	p.calls = slices.DeleteFunc(p.calls, func(c *call) bool {
		select {
		case <-c.Done:
			done = append(done, c)
			return true
		default:
			return false
		}
	})
	for _, c := range done {
		c.end(c.Verdict, nil)
	}
}

// burstRequests is how many requests now and then come at once.
const burstRequests = 20

func (w *world) startClients() {
	w.after(w.arrivals.about(w.requestGap), w.startClients)
	burst := 1
	if w.arrivals.chance(0.02) {
		burst = burstRequests
	}
	for range burst {
		w.using(w.arrivals.next(), w.makeRequest)
	}
}

func (w *world) makeRequest() {
	p := pick(w.dice, w.nodes...).process
	if w.idle || p == nil || p.replica == nil {
		return
	}
	switch roll := w.IntN(100); {
	case roll < 40:
		p.read(w.patience(), func() {})
	case roll < 55 && w.grantsLeases:
		p.tendKeyLease()
	default:
		p.write(w.newWrite(p), w.patience())
	}
}

func (w *world) patience() time.Duration { return w.between(50*ms, 8*second) }

// read checks that what the process then shows is no older than anything that
// was shown before. With one history, that makes every read linearizable.
func (p *process) read(timeout time.Duration, then func()) {
	w, seen, mirrored := p.w, p.w.shown, p.w.mirrored
	p.submit(replica.NewRead(), timeout, func(_ store.Result, err error) {
		if err != nil {
			return
		}
		if !w.headLost { // which takes with it what only a read-only node has shown, also while the read waits
			seen = max(seen, mirrored)
		}
		if p.shown == nil || p.shown.Position().Index < seen {
			w.fail("stale read: %v answers from before entry %d, which was shown before the read began", p.self, seen)
		}
		then()
	})
}
