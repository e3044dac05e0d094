package node

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/storage/checkpoint"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A light process may start on the disk of a full one, whose checkpoint and values may be the last copies. It has then
// *inherited* them: it keeps them, and stops as carefully as a full node, until it has read the whole state from the bucket.

const (
	// inheritedLeases is how long it keeps them in any case. It may be a voter that has crashed, and be needed again.
	inheritedLeases = 4
	// proofInterval is the pause after the bucket has failed that reading.
	proofInterval = 10 * time.Second
)

// diskWasFull also goes by a whole base, or a cache of over lightBytes, since earlier releases left no mark.
// Their light nodes could leave a piece of a base.
func (p *deps) diskWasFull(lightBytes int64) bool {
	var marked bool
	var bytes int64
	disk := wait.Disk{Timeout: cacheTimeout}
	return !disk.Try(func() {
		marked = checkpoint.WasKept(wal.OS, p.DataDir)
		files, _ := os.ReadDir(filepath.Join(p.DataDir, "values"))
		for _, f := range files {
			if info, err := f.Info(); err == nil {
				bytes += info.Size()
			}
		}
	}) || marked || bytes > lightBytes
}

// awaitTurningFull reports whether this node is a full one before ctx ends. Meanwhile it gives up what it has inherited.
func (m *member) awaitTurningFull(ctx context.Context) bool {
	light, turned := context.WithCancel(ctx)
	released := make(chan struct{})
	go func() {
		defer close(released)
		m.releaseInherited(light)
	}()
	for m.Status().Light && wait.Sleep(ctx, viewInterval) == nil {
	}
	turned()
	<-released
	return !m.Status().Light
}

// releaseInherited lets the checkpoint and the values go once the bucket is shown to have all that they hold.
func (m *member) releaseInherited(ctx context.Context) {
	for !m.Status().Ready {
		if wait.Sleep(ctx, viewInterval) != nil {
			return
		}
	}
	if !m.inherited.Load() {
		if m.Status().Light {
			m.checkpoint.Delete(checkpointed{m}) // any piece of a base
		}
		return
	}
	if wait.Sleep(ctx, inheritedLeases*m.Protocol.Lease) != nil {
		return
	}
	for reached := m.history.Current().Position(); m.head.Load().Tip.Index < reached.Index || !m.bucketStandsAlone(ctx); {
		if wait.Sleep(ctx, min(proofInterval, m.Protocol.Lease)) != nil {
			return
		}
	}
	if m.Status().Light {
		m.checkpoint.Delete(checkpointed{m})
		m.inherited.Store(false)
		m.logger.Info("the bucket is sound, so this light node has given up the checkpoint and the values that a full one left on its disk")
	}
}

func (m *member) bucketStandsAlone(ctx context.Context) bool {
	err := m.checkWholeBucket(ctx)
	if err != nil && ctx.Err() == nil {
		m.logger.Warn("this light node keeps what a full one left on its disk, since that may be the last copy", "error", err)
	}
	return err == nil
}
