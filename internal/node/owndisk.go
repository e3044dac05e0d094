package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A node that has its bucket on its own disk keeps hours of history there, which the quota does not count. On a full
// disk it could put no head, and so could neither start nor let any history go. So it stops taking values in time.

// ownDiskReserveBytes is kept for the heads, the local log, and what is written between two looks at the disk.
const ownDiskReserveBytes = 128 * mib

// watchOwnDisk keeps ownDiskFull up to date, until ctx ends.
func (m *member) watchOwnDisk(ctx context.Context) {
	if !m.Protocol.Lock.HasBucket {
		return
	}
	alarm := rate.Sometimes{Interval: time.Minute}
	every(ctx, tickInterval, func() {
		free, err := wal.OS.FreeBytes(m.DataDir)
		state := m.history.Current()
		if err != nil || state == nil {
			return // a disk that is really failing is reported by the log's writes
		}
		// The cached values give way by themselves. A snapshot takes the live data once, and so does the chunk that deletes it all.
		free += m.history.ValueStats().DiskBytes
		needed := ownDiskReserveBytes + 2*state.Bytes() + m.Status().BacklogBytes
		if m.ownDiskFull.Store(free < needed); free < needed {
			alarm.Do(func() {
				m.logger.Error("the disk is nearly full, so puts are refused with NOSPACE; make room, delete keys, or keep less history with --retention and --restore-period",
					"free_bytes", free, "needed_bytes", needed)
			})
		}
	})
}
