package proxy

import (
	"context"
	"hash/maphash"
	"math"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/failover"
)

// nodeTime is what a write may take at an overloaded node. The proxy's door is for its own
// want of processors, and allows for this so as to leave the cluster's limit to the nodes.
const nodeTime = 200 * time.Millisecond

// A door is the proxy's quota.Door for puts, and knows who is modest.
type door struct {
	quota.Door
	// byCaller counts the puts under way by a hash of their token, or else of their address. A modest caller
	// is taken for a flooding one only if they collide.
	byCaller [1 << 14]atomic.Int32
}

var callerSeed = maphash.MakeSeed()

// enter returns the count to give to leave, or nil if a put with that outgoing context is refused.
func (d *door) enter(ctx context.Context, address *quota.Account) *atomic.Int32 {
	caller, room := maphash.Comparable(callerSeed, address), int64(quota.PatientWritesMax)
	if token := failover.TokenOf(ctx); token != "" {
		caller, room = maphash.String(callerSeed, token), math.MaxInt64
	}
	own := &d.byCaller[caller%uint64(len(d.byCaller))]
	if own.Load() > modestWrites {
		room = 0
	}
	if !d.Enter(room) {
		return nil
	}
	own.Add(1)
	return own
}

// leave undoes enter, unless own is nil.
func (d *door) leave(own *atomic.Int32, answered bool) {
	if own != nil {
		own.Add(-1)
		d.Leave(answered)
	}
}

func (p *Proxy) tendDoor() {
	p.door.Voterless = p.cluster.Voterless
	p.door.Tend(p.running, p.monitor.logger, func() (bool, time.Duration) { return p.cluster.Waits(), nodeTime })
}
