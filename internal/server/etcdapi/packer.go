package etcdapi

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/format/squeeze"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// A packer packs the large values of this node's clients, once for the whole cluster.
// See journal/1000-a-value-is-packed-once.md.
type packer struct {
	gauge squeeze.Gauge
	// busy counts the prompt writes that are being packed on goroutines of their own.
	busy atomic.Int64
}

// packScratchBytesMax is the largest buffer that is kept for the next write.
const packScratchBytesMax = 4 << 20

var packScratches = sync.Pool{New: func() any { return new([]byte) }}

// wants reports whether c is worth a call of pack. It is quick.
func (p *packer) wants(c *store.Command) (wanted bool) {
	for value := range c.PackableValues() {
		wanted = p.gauge.Count(value) || wanted
	}
	return wanted
}

// pack packs c's values, unless the samples have shown that they shrink better beside each other.
func (p *packer) pack(c *store.Command) {
	worthIt := false
	for value := range c.PackableValues() {
		worthIt = p.gauge.PacksWellAlone(value) || worthIt
	}
	if worthIt {
		scratch := packScratches.Get().(*[]byte)
		if *c = c.Packed(scratch); cap(*scratch) <= packScratchBytesMax {
			packScratches.Put(scratch)
		}
	}
}

// packIfWanted is for a write that has a goroutine.
func (p *packer) packIfWanted(c *store.Command) {
	if p.wants(c) {
		p.pack(c)
	}
}

// packAndStart takes over a prompt write's trip, if its values are to be packed first. That happens beside the connection's
// other calls. But if every processor has several to pack already, it happens here, and so slows the client down.
func (s *Server) packAndStart(t *trip) (taken bool) {
	p := &s.packer
	if !p.wants(&t.proposal.Command) {
		return false
	}
	const waitingPerProcessor = 16
	if p.busy.Load() >= waitingPerProcessor*processors() {
		p.pack(&t.proposal.Command)
		return false
	}
	p.busy.Add(1)
	t.starting.Add(1)
	go func() {
		defer t.starting.Done()
		p.pack(&t.proposal.Command)
		p.busy.Add(-1)
		s.startTrips([]*replica.Call{&t.call})
	}()
	return true
}

var processors = sync.OnceValue(func() int64 { return int64(runtime.GOMAXPROCS(0)) })
