package node

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

var errFenced = errors.New("this node cannot be sure that it holds the leader lease")

// A writeFence is a copy of the replica's protocol.WriteFence that goroutines can read outside a step.
// Each step updates it. It keeps a deposed leader from writing to the bucket.
type writeFence struct{ head, data grant }

// A grant is a protocol.Grant: permission to write in one epoch, until a monotonic time.
type grant struct {
	epoch atomic.Uint64
	until atomic.Int64
}

func (f *writeFence) set(next protocol.WriteFence) {
	f.head.set(next.Head)
	f.data.set(next.Data)
}

// set stores the epoch before the deadline, and guard loads the epoch after the deadline. So no request
// can see a new epoch's deadline together with its own, ended epoch.
func (g *grant) set(next protocol.Grant) {
	g.epoch.Store(uint64(next.Epoch))
	g.until.Store(int64(next.Until))
}

// guard returns a context under which a put or delete is sent only while g is for epoch and its deadline
// has not passed. If the epoch has ended, the request fails. If only the deadline has passed, as after a
// stall of the process, the request waits for a step to renew it. Failing instead could keep a long upload
// from ever finishing on a node that stalls often.
func (g *grant) guard(ctx context.Context, epoch entry.Epoch) context.Context {
	return bucket.WithGuard(ctx, func() error {
		for {
			valid := int64(monotonic()) < g.until.Load()
			if g.epoch.Load() != uint64(epoch) {
				return errFenced
			}
			if valid {
				return nil
			}
			if wait.Sleep(ctx, tickInterval) != nil {
				return errFenced
			}
		}
	})
}
