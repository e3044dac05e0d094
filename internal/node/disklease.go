package node

import (
	"context"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// keepDiskLease touches the disk. Once no earlier process can have a lease on it, the stamp names this one's
// lock. A successor that gets the very same lock then knows that all are gone, and need not wait.
func (m *member) keepDiskLease(ctx context.Context) {
	held, aloneAt := m.Protocol.Lock.Held, monotonic()+protocol.DiskWait
	if held != 0 && m.log.Stamp() == held {
		aloneAt = 0
		m.do(m.replica.PredecessorsGone)
	}
	for {
		began, stamp := monotonic(), uint64(0)
		if began >= aloneAt {
			stamp = held
		}
		if err := m.log.Touch(stamp); err != nil {
			m.logger.Debug("cannot renew the disk lease", "error", err)
		} else {
			m.do(func() { m.replica.DiskTouched(began) })
		}
		if wait.Sleep(ctx, began+protocol.TouchInterval-monotonic()) != nil {
			return
		}
	}
}
