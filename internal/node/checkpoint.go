package node

import (
	"context"
	"runtime"
	"time"

	"github.com/cairn-kv/cairn/internal/base/writeback"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/checkpoint"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

const (
	// checkpointFileBytes is about the memory that one file of the checkpoint takes while it is read.
	checkpointFileBytes = 8 * mib
	// checkpointReserveBytes is what the checkpoint leaves free. That is a little more than the log's headroom, for which the value cache
	// drops files, and less than that cache leaves as it grows. So values that fill the disk do not push out the keys, without which they are of no use.
	checkpointReserveBytes = 144 * mib
)

func (p *deps) checkpointOptions(key *crypt.Key) checkpoint.Options {
	return checkpoint.Options{
		FS: wal.OS, DataDir: p.DataDir, Key: key, Seed: uint64(p.Protocol.Self.Incarnation),
		BatchBytes: p.budget.trailBytes, HoldBytes: p.budget.heldBytes, YoungAge: 10 * time.Second,
		Parallelism: min(4*runtime.GOMAXPROCS(0), int(p.budget.transferBytes/checkpointFileBytes)),
		DiskTimeout: cacheTimeout, ReadBack: writeback.Uncache, Logger: p.logger,
	}
}

// preloadCheckpoint begins to load the state that an earlier process left.
func (p *deps) preloadCheckpoint() *checkpoint.Preload {
	key, _ := wal.KeyOf(wal.OS, p.DataDir, p.keys) // opening the log meets any error again
	return checkpoint.StartPreload(p.checkpointOptions(key), readMark(p.DataDir).Tip.Index)
}

// keepCheckpoint writes the checkpoint until ctx ends. A disk that hangs does not keep the node from stopping.
func (m *member) keepCheckpoint(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if m.awaitTurningFull(ctx) {
			m.checkpoint.Run(ctx, checkpointed{m})
		}
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(cacheTimeout):
	}
}

// checkpointLack says why a restart of this node would need the bucket for its keys, or is nil. A light node always does.
func (m *member) checkpointLack() error {
	if m.Status().Light {
		return nil
	}
	return m.checkpoint.Lack(time.Now())
}

// checkpointed implements checkpoint.Node.
type checkpointed struct{ *member }

func (m checkpointed) State() *store.State { return m.history.Current() }

func (m checkpointed) Flushed() entry.Index { return m.head.Load().Tip.Index }

// SpareBytes puts the checkpoint after the log, the backlog, and a bucket that is on the same disk.
func (m checkpointed) SpareBytes() int64 {
	spare, err := wal.OS.FreeBytes(m.DataDir)
	if spare -= checkpointReserveBytes; len(m.spill.Chunks()) > 0 {
		spare, err = m.diskSpareBytes()
		spare -= m.logReserveBytes() + diskReserveBytes
	}
	if err != nil {
		return 0
	}
	if room := m.ownDisk.Load(); room != nil {
		spare = min(spare, room.PutBytes-m.checkpoint.DiskBytes())
	}
	return spare
}

// KeepValues finds nearly all of them in the cache already, unless the last process was killed or this one is restoring.
func (m checkpointed) KeepValues(entries []*entry.Entry) {
	<-m.values.Opened()
	first, last := m.history.Copied()
	for _, e := range entries {
		if first <= e.Revision && e.Revision <= last {
			continue
		}
		for i := range e.Changes {
			if kv := &e.Changes[i]; kv.Value.Large() {
				m.values.Fill(kv.ValueID(), kv.Value.Stored())
			}
		}
	}
	m.values.Sync()
}
