package node

import (
	"context"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// keepDiskLease touches the disk. Once no earlier process can have a lease on it, the stamp names this one and its
// lock. A successor that gets the very same lock then knows that all are gone, and need not wait.
func (m *member) keepDiskLease(ctx context.Context) {
	found, aloneAt := m.log.Stamp(), monotonic()+protocol.DiskWait
	if m.doAndWait(func() error {
		if m.replica.NoteStamp(found) {
			aloneAt = 0
		}
		return nil
	}) != nil {
		return
	}
	for failing := false; ctx.Err() == nil; {
		began, stamp := monotonic(), uint64(0)
		if began >= aloneAt {
			stamp = m.Protocol.Lock.StampOf(m.Protocol.Self.Incarnation)
		}
		err := m.log.Touch(stamp)
		if err == nil {
			m.do(func() { m.replica.DiskTouched(began) })
		} else if !failing {
			m.logger.Warn("cannot write to the data directory; this node vouches for no read until it can", "error", err)
		}
		failing = err != nil
		_ = wait.Doze(ctx, began+protocol.TouchInterval-monotonic())
	}
}
