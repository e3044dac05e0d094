package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/replica"
	"github.com/cairn-kv/cairn/internal/store"
)

// clients make requests at any node, paused ones too, and check every answer.
type clients struct {
	idle      bool
	writes    []*write // by the number that starts the value
	keyLeases []*keyLease

	confirmedAt time.Duration
	longestGap  time.Duration // between two confirmed writes
}

// A call is a request that one process is working on.
type call struct {
	*replica.Call
	end func(store.Verdict, error)
}

func (p *process) submit(request *replica.Call, timeout time.Duration, end func(store.Verdict, error)) {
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
				p.w.after(0, func() { end(store.Verdict{}, err) })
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

func (w *world) startClients() {
	w.after(w.about(w.requestGap), w.startClients)
	burst := 1
	if w.chance(0.02) {
		burst = 20
	}
	for range burst {
		w.makeRequest()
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
	w, seen := p.w, p.w.shown
	p.submit(replica.NewRead(), timeout, func(_ store.Verdict, err error) {
		if err != nil {
			return
		}
		if p.shown == nil || p.shown.Position().Index < seen {
			w.fail("stale read: %v answers from before %v, which was shown before the read began", p.self, w.states[seen].Position())
		}
		then()
	})
}

// A write puts a value that no other does, perhaps only if a compare holds.
type write struct {
	number   int
	proposal store.Proposal
	key      []byte
	expects  int64 // the key's mod revision, or -1

	began time.Duration
	seen  int64 // the highest revision shown by then

	revision int64  // at which it is in the history, or 0
	denied   string // how its client was told that it never will be
	inDoubt  bool   // an attempt ended with no answer
	answered bool
}

func (w *world) newWrite(p *process) *write {
	x := &write{number: len(w.writes), key: []byte{'k', '0' + byte(w.IntN(6))}, expects: -1, began: w.now, seen: w.states[w.shown].Revision()}
	w.writes = append(w.writes, x)
	value := make([]byte, max(8, w.valueBytes))
	binary.LittleEndian.PutUint64(value, uint64(x.number))
	x.proposal.Command = store.Put(&pb.PutRequest{Key: x.key, Value: value})
	if p.shown != nil && w.chance(0.5) {
		x.expects = modRevision(pick(w.dice, p.shown, w.states[w.shown]), x.key)
		x.proposal.Command.Txn.Compare = []*pb.Compare{{
			Key: x.key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: x.expects},
		}}
	}
	if w.chance(0.3) {
		x.proposal.ID.Since = x.seen
		binary.LittleEndian.PutUint64(x.proposal.ID.Nonce[8:], uint64(x.number)+1)
	}
	return x
}

func (w *world) writeOf(kv *entry.KeyValue) *write {
	return w.writes[binary.LittleEndian.Uint64(kv.Value)]
}

func modRevision(s *store.State, key []byte) int64 {
	if kv := s.Get(key); kv != nil {
		return kv.ModRevision
	}
	return 0
}

// write makes one attempt. A client with an id of its own follows up an unknown
// outcome at any node, by repeating the request or by resolving it.
func (p *process) write(x *write, timeout time.Duration) {
	w, proposal := p.w, x.proposal
	if proposal.Repeat = x.inDoubt; x.inDoubt && w.chance(0.5) {
		proposal.Command = store.Command{Kind: store.KindFence}
	}
	p.submit(replica.NewWrite(proposal), timeout, func(v store.Verdict, err error) {
		switch {
		case err == nil:
			x.answered = true
			p.checkVerdict(x, v)
		case errors.Is(err, store.ErrRefused) && !x.inDoubt:
			w.deny(x, "refused")
		case !proposal.ID.IsZero() && w.chance(0.8):
			x.inDoubt = true
			if q := pick(w.dice, w.nodes...).process; q != nil && q.replica != nil {
				q.write(x, w.patience())
			}
		}
	})
}

func (p *process) checkVerdict(x *write, v store.Verdict) {
	w := p.w
	switch {
	case p.shown == nil || p.shown.Revision() < v.Result():
		w.fail("%v answers write %d with %+v before it shows that revision", p.self, x.number, v)
	case v.Refusal == store.Fenced:
		w.deny(x, "resolved as never applied")
	case v.Refusal == store.Overloaded:
		if !x.inDoubt {
			w.deny(x, "turned away")
		}
	case v.Revision < x.seen:
		w.fail("stale read: %v answers write %d with %+v, but revision %d was shown before it began", p.self, x.number, v, x.seen)
	case v.Refusal != store.Accepted:
		w.fail("%v refuses write %d: %v", p.self, x.number, v.Refusal)
	case !v.Wrote:
		if x.expects < 0 || x.expects == modRevision(w.atRevision(v.Revision), x.key) {
			w.fail("write %d failed a compare that held at revision %d", x.number, v.Revision)
		}
		w.deny(x, "told that its compare failed")
	case x.revision != v.Result():
		w.fail("lost write: %d was confirmed at revision %d, and the history has it at %d", x.number, v.Result(), x.revision)
	default:
		w.confirmedAt, w.longestGap = w.now, max(w.longestGap, w.now-w.confirmedAt)
	}
}

func (w *world) deny(x *write, how string) {
	if x.denied = how; x.revision != 0 {
		w.fail("write %d was %s, yet it took revision %d", x.number, how, x.revision)
	}
}

// checkEntry checks an entry that has just joined the history.
func (w *world) checkEntry(before *store.State, e *entry.Entry) {
	for _, kv := range e.Changes {
		x := w.writeOf(&kv)
		switch {
		case x.revision != 0:
			w.fail("write %d was applied twice, at revisions %d and %d", x.number, x.revision, e.Revision)
		case x.expects >= 0 && x.expects != modRevision(before, x.key):
			w.fail("write %d took revision %d although its compare failed", x.number, e.Revision)
		}
		if x.revision = e.Revision; x.denied != "" {
			w.deny(x, x.denied)
		}
	}
}

// A keyLease must last for its time to live from when its last renewal was sent.
type keyLease struct {
	id       int64
	granted  bool
	promised time.Duration
	ended    time.Duration
}

// tendKeyLease renews the newest key lease, or now and then leaves it for another.
func (p *process) tendKeyLease() {
	w, leases, began := p.w, &p.w.keyLeases, p.w.now
	command := store.Command{Kind: store.KindRenew, Leases: []int64{int64(len(*leases))}}
	if len(*leases) == 0 || w.chance(0.2) {
		*leases = append(*leases, &keyLease{id: int64(len(*leases) + 1)})
		command = store.Command{Kind: store.KindGrant, Lease: int64(len(*leases)), TTL: store.LeaseTTLMin}
	}
	l := (*leases)[len(*leases)-1]
	grantedBefore := l.granted || command.Kind == store.KindGrant
	p.submit(replica.NewWrite(store.Proposal{Command: command}), w.patience(), func(_ store.Verdict, err error) {
		if err != nil || !grantedBefore {
			return
		}
		if _, alive := p.shown.Lease(l.id); alive || command.Kind == store.KindGrant {
			l.promised = max(l.promised, began+w.shortest(store.LeaseTTLMin*second))
			w.checkKeyLease(l)
		}
	})
}

func (w *world) checkKeyLeases() {
	for _, l := range w.keyLeases {
		if l.ended != 0 {
			continue
		}
		_, alive := w.newest().Lease(l.id)
		if l.granted && !alive {
			l.ended = w.now
			w.checkKeyLease(l)
		}
		l.granted = l.granted || alive
	}
}

func (w *world) checkKeyLease(l *keyLease) {
	if l.ended != 0 && l.ended < l.promised {
		w.fail("key lease %d expired %v early", l.id, l.promised-l.ended)
	}
}
