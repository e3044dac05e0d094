package quota

import (
	"container/list"
	"io"
	"sync"
)

// sampleMax is how many addresses Evict compares, which bounds its cost.
const sampleMax = 256

// Pending is the connections that have yet to show that they belong. A port that is
// full closes one of them to make room. If it refused the newcomer instead, sockets
// that say nothing could keep everyone out. The zero Pending is empty, and it is safe
// for concurrent use.
type Pending struct {
	mu        sync.Mutex            // guards all
	byAddress map[string]*list.List // of io.Closer, oldest first; none is empty
	count     int
}

// Add adds a connection. Call remove once it belongs or is closed; a second call does nothing.
func (p *Pending) Add(address string, conn io.Closer) (remove func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byAddress == nil {
		p.byAddress = map[string]*list.List{}
	}
	if p.byAddress[address] == nil {
		p.byAddress[address] = list.New()
	}
	element := p.byAddress[address].PushBack(conn)
	p.count++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.remove(address, element)
	}
}

func (p *Pending) remove(address string, element *list.Element) {
	if element.Value == nil {
		return
	}
	conns := p.byAddress[address]
	conns.Remove(element)
	element.Value = nil
	p.count--
	if conns.Len() == 0 {
		delete(p.byAddress, address)
	}
}

// Len returns how many connections there are.
func (p *Pending) Len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.count
}

// Evict makes room for a connection from newcomer, by closing the oldest from the
// address that has most. It reports whether there was one.
func (p *Pending) Evict(newcomer string) bool { return p.EvictFrom(p.busiest(newcomer)) }

func (p *Pending) busiest(address string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	sampled := 0
	for other, conns := range p.byAddress {
		if best := p.byAddress[address]; best == nil || conns.Len() > best.Len() {
			address = other
		}
		if sampled++; sampled == sampleMax {
			break
		}
	}
	return address
}

// EvictFrom closes the oldest connection from address, and reports whether there was one.
func (p *Pending) EvictFrom(address string) bool {
	p.mu.Lock()
	conns := p.byAddress[address]
	if conns == nil {
		p.mu.Unlock()
		return false
	}
	oldest := conns.Front().Value.(io.Closer)
	p.remove(address, conns.Front())
	p.mu.Unlock()
	oldest.Close()
	return true
}
