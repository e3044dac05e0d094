package proxy

import (
	"hash/maphash"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/workarounds"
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
	// readers stands for all callers that take their responses.
	readers quota.Account
}

// accountOf returns the account by whose unsent writes a put is judged. Those of its address count only if its own connection has some.
func (d *door) accountOf(call *grpcserver.Call) *quota.Account {
	if call.FollowsUnsentWrites() {
		return call.Account()
	}
	return &d.readers
}

var callerSeed = maphash.MakeSeed()

// placeOf returns the count of the caller of a put, and how far beyond the limit that is let in.
func (p *Proxy) placeOf(call *grpcserver.Call) (own *atomic.Int32, room int64) {
	caller, room, unsent := maphash.Comparable(callerSeed, call.Account()), int64(quota.PatientWritesMax), p.door.accountOf(call).UnsentWrites()
	ctx, _ := p.outgoing(call.Hurried())             // its handler reports the error
	if token := failover.TokenOf(ctx); token != "" { // the address's unsent writes may be others'
		caller, room, unsent = maphash.String(callerSeed, token), math.MaxInt64, 0
	}
	own = &p.door.byCaller[caller%uint64(len(p.door.byCaller))]
	if int64(own.Load())+unsent > modestWrites {
		room = -unsent
	}
	return own, room
}

// screen is a grpcserver.Screen.
func (p *Proxy) screen(call *grpcserver.Call, head []byte, _ int) error {
	call.IsWrite = etcdapi.IsPut(call, head)
	a := p.door.accountOf(call)
	if !call.IsWrite || !p.door.IsFull(a, -a.UnsentWrites()) {
		return nil
	}
	if _, room := p.placeOf(call); !etcdapi.IsNew(call) || !p.door.Refuses(a, room) {
		return nil
	}
	return workarounds.ForWholeCall(call.Hurried(), nil, rpctypes.ErrGRPCRequestTooManyRequests)
}

// enter counts a call that has passed the screen, if it is a put, and returns what to give to leave.
func (p *Proxy) enter(call *grpcserver.Call) *atomic.Int32 {
	if !call.IsWrite {
		return nil
	}
	own, _ := p.placeOf(call)
	own.Add(1)
	p.door.Enter(call.Account(), math.MaxInt64)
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
