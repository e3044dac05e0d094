package protocol

import (
	"errors"
	"time"

	"github.com/cairn-kv/cairn/internal/bucket"
	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
)

// A Permit says until when this process may change the bucket. The driver takes
// a new one after each step and checks it below its retries. It never reaches
// further ahead than Config.Silence, so it has run out by the time a paused
// process wakes, whichever of its goroutines wakes first.
type Permit struct {
	Head  Instant     // for puts of the head
	Data  Instant     // for all other puts and deletes as the holder
	Epoch entry.Epoch // that Data is for
}

// Permit returns what this process may now do to the bucket.
func (m *Machine) Permit() Permit {
	var p Permit
	if m.mayPutHead() {
		p.Head = m.now + m.Silence
	}
	if l := m.leader; l != nil && l.mayUpload() {
		p.Data, p.Epoch = min(m.now+m.Silence, l.leaseEnd), m.epoch
	}
	return p
}

// mayPutHead is false from a stall or a lapse of the lease until a later read
// has shown what became of the head.
func (m *Machine) mayPutHead() bool {
	doubted := m.stalled
	if l := m.leader; l != nil && !l.leased() {
		doubted = max(doubted, l.leaseEnd)
	}
	return m.headReads.answered >= doubted
}

// A headPut is a put of the head whose outcome is not known yet. No error
// settles it, since the put may land long after: only seeing a later head does.
// Until then the same bytes are sent again, and the head is read.
type headPut struct {
	head      head.Head
	over      string
	copies    int
	firstSent Instant // the lease runs from here, not from a retry
	sendAt    Instant
	inFlight  int
	failures  int
	resolve   func(p *headPut, landed bool)
}

// putHead sets out to replace the newest head with next.
func (m *Machine) putHead(next head.Head, copies int, resolve func(p *headPut, landed bool)) {
	if m.put != nil {
		panic("protocol: a second put of the head while one is in doubt")
	}
	next.Counter, next.Written = m.head.Counter+1, m.wall
	m.put = &headPut{head: next, over: m.head.ETag, copies: copies, firstSent: m.now, resolve: resolve}
}

func (m *Machine) drivePut() {
	p := m.put
	if p == nil {
		return
	}
	may := m.mayPutHead()
	if !may || p.failures > 0 || m.now >= p.firstSent+m.Patience {
		m.readHead(m.backoff(p.failures))
	}
	if !may || m.now < p.sendAt {
		return
	}
	p.sendAt = m.now + m.Patience
	for range p.copies {
		p.inFlight++
		m.env.PutHead(p.head, p.over, func(etag string, err error) { m.putAnswered(p, etag, err) })
	}
	p.copies = 1
}

func (m *Machine) putAnswered(p *headPut, etag string, err error) {
	p.inFlight--
	if err == nil {
		m.learnHead(head.Version{Head: p.head, ETag: etag})
		return
	}
	p.failures++
	// After a failed condition a repeat would fail too: the read will tell why.
	if p.inFlight == 0 && !errors.Is(err, bucket.ErrConditionFailed) {
		p.sendAt = m.now + m.backoff(p.failures)
		m.logger.Debug("a put of the head failed", "error", err)
	}
}

// headReads keeps to one read at a time, or Config.Hedge while there is no leader,
// unless they seem to hang.
type headReads struct {
	inFlight int
	sent     Instant
	answered Instant // when the latest read that succeeded was sent
}

// readHead reads the head, unless a read was sent within spacing.
func (m *Machine) readHead(spacing time.Duration) {
	r := &m.headReads
	if r.inFlight >= m.Hedge || r.inFlight > 0 && m.vacancy == nil {
		spacing = max(spacing, m.Patience)
	}
	if m.now < r.sent+spacing {
		return
	}
	r.inFlight++
	r.sent = m.now
	sent, l, probe := m.now, m.leader, uint64(0)
	if l != nil {
		probe = l.newProbe()
	}
	m.env.ReadHead(func(v head.Version, err error) {
		r.inFlight--
		if err != nil || v.Cluster != m.head.Cluster {
			return
		}
		r.answered = max(r.answered, sent)
		m.learnHead(v)
		if l != nil && l == m.leader && v.Epoch == m.epoch {
			l.headVouches(probe)
		}
	})
}

// learnHead takes in a head from any source. Heads that are not newer than the
// one known, such as slow answers bring, change nothing.
func (m *Machine) learnHead(v head.Version) {
	if v.Counter <= m.head.Counter {
		return
	}
	if m.head.Counter != 0 && v.Recovered != m.head.Recovered {
		m.superseded = true
		m.see(v.Epoch)
		return
	}
	p := m.put
	landed := p != nil && v.Counter == p.head.Counter && v.Epoch == p.head.Epoch && v.Holder == m.Self
	m.put = nil
	if m.leader != nil && !landed {
		m.leader.stepDown("another node has written the head")
	}
	m.head, m.headSince = v, m.now
	m.see(v.Epoch)
	m.env.HeadChanged(v.Head)
	if p != nil {
		p.resolve(p, landed)
	}
}
