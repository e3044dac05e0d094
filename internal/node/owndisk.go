package node

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A node that has its bucket on its own disk keeps hours of history there, which the quota does not count. On a full
// disk it could put no head, and so could neither start nor let any history go. So it stops taking values in time.
// In case something else fills the disk, it also keeps a file that it can cut short as it starts.

const (
	// ownDiskReserveBytes is kept for the heads, the local log, and what is written between two looks at the disk.
	ownDiskReserveBytes = 128 * mib

	headroomFile  = "headroom"
	headroomBytes = 16 * mib
)

// roomIn divides the free bytes. History goes only once two more snapshots follow it. Each takes the live data once,
// and so do the chunks that delete it all.
func roomIn(free int64, state *store.State) archive.Room {
	live := state.Bytes()
	forSnapshot, forPuts := ownDiskReserveBytes/2+2*live, ownDiskReserveBytes+3*live
	// What led up to the last revision is kept until there is another, so to wait any longer would free nothing.
	if state.Compacted() >= state.Revision() {
		forPuts = forSnapshot + ownDiskReserveBytes/4
	}
	return archive.Room{PutBytes: free - forPuts, FitsSnapshot: free >= forSnapshot}
}

// ownRoom returns what watchOwnDisk last measured. Until then puts are taken, and no snapshot.
func (m *member) ownRoom() archive.Room {
	if room := m.ownDisk.Load(); room != nil {
		return *room
	}
	return archive.Room{}
}

// watchOwnDisk keeps ownRoom up to date, until ctx ends.
func (m *member) watchOwnDisk(ctx context.Context) {
	if !m.Protocol.Lock.HasBucket {
		return
	}
	alarm, refill := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Minute}
	every(ctx, tickInterval, func() {
		free, err := wal.OS.FreeBytes(m.DataDir)
		state := m.history.Current()
		if err != nil || state == nil {
			return // a disk that is really failing is reported by the log's writes
		}
		// The cached values and the checkpoint give way by themselves.
		free += m.history.ValueStats().DiskBytes + m.checkpoint.DiskBytes() - m.Status().BacklogBytes
		room := roomIn(free, state)
		if m.ownDisk.Store(&room); room.PutBytes < 0 {
			alarm.Do(func() {
				m.logger.Error("the disk is nearly full, so puts are refused with NOSPACE until history has aged out; make room, delete keys, or keep less history with --retention and --restore-period",
					"free_bytes", free, "needed_bytes", free-room.PutBytes)
			})
		} else if room.PutBytes > headroomBytes {
			refill.Do(func() { m.tasks.Go(func() { fillHeadroom(m.DataDir) }) })
		}
	})
}

// fillHeadroom makes the file whole, if the disk can spare that. The node works without it.
func fillHeadroom(dir string) {
	path := filepath.Join(dir, headroomFile)
	if file, err := os.Stat(path); err == nil && file.Size() >= headroomBytes {
		return
	}
	if free, err := wal.OS.FreeBytes(dir); err == nil && free > ownDiskReserveBytes/2 {
		noise := make([]byte, headroomBytes) // which no file system can compress
		rand.Read(noise)
		_ = os.WriteFile(path, noise, 0o600)
	}
}

// useHeadroom gives up half of the file if the disk is full. The rest is for later starts, since what filled the disk may go on.
func useHeadroom(dir string) {
	path := filepath.Join(dir, headroomFile)
	if free, err := wal.OS.FreeBytes(dir); err != nil || free >= headroomBytes/4 {
		return
	}
	if file, err := os.Stat(path); err == nil {
		_ = os.Truncate(path, file.Size()/2) // if that fails, the writes say that the disk is full
	}
}

// freeBytesFor returns the room for a folder of dataDir. That may not exist yet, or may be a mount or a link that leads to another disk.
func freeBytesFor(dataDir, folder string) (int64, error) {
	if free, err := wal.OS.FreeBytes(folder); err == nil {
		return free, nil
	}
	return wal.OS.FreeBytes(dataDir)
}
