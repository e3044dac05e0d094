package sim

import (
	"math"
	"path"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/checkpoint"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// withCheckpoints is the bit of a seed that gives its nodes checkpoints. Without, every
// start restores from the bucket, as it does once a checkpoint has been lost.
const withCheckpoints = 1 << 40

// openCheckpoint makes the limits small enough to be reached.
func (p *process) openCheckpoint(local wal.Contents) {
	if w := p.w; w.checkpoints {
		hold := int64(math.MaxInt64)
		if !w.steadyCheckpoints {
			hold = pick[int64](p.node.luck.checkpoints, 8<<10, 64<<10, 1<<20)
			p.node.rotCheckpoint()
		}
		p.checkpoint = checkpoint.New(checkpoint.Options{
			FS: p.node.disk, DataDir: dataDir, Logger: w.logger(p.node.name),
			BatchBytes: 4 << 10, HoldBytes: hold, FileBytes: 256, WorkMin: pick[int64](p.node.luck.checkpoints, 2_000, 20_000),
		}, local, nil)
	}
}

// rotCheckpoint now and then damages a file. Unlike damage to the log, that excuses nothing.
func (n *node) rotCheckpoint() {
	dir := path.Join(dataDir, checkpoint.Dir)
	if names, _ := n.disk.List(dir); len(names) > 0 && n.luck.checkpoints.chance(0.2) {
		name := path.Join(dir, pick(n.luck.checkpoints, names...))
		if data, _ := n.disk.ReadFile(name); len(data) > 0 {
			n.say("CHECKPOINT DAMAGED in %s", name)
			data[n.luck.checkpoints.IntN(len(data))] ^= 1
			n.disk.WriteFile(name, data)
		}
	}
}

// keepCheckpoint steps the keeper from now on.
func (p *process) keepCheckpoint() {
	if p.checkpoint == nil {
		return
	}
	if p.guest {
		p.checkpoint.Discard()
	}
	var step func()
	step = func() {
		if n := p.node; p.w.now >= n.diskHangs && !p.checkpointHangs && !p.isLight() {
			if n.diskFails {
				n.failDiskAfter(n.luck.checkpoints.IntN(6))
			}
			p.checkpoint.Step(p.steadyTime(), checkpointed{p})
			n.disk.Inject(nil)
		}
		p.after(p.node.luck.checkpoints.about(100*ms), step)
	}
	p.after(p.node.luck.checkpoints.about(100*ms), step)
}

// localLog returns what the protocol's writes are made to.
func (p *process) localLog() protocol.LocalLog {
	if p.checkpoint == nil {
		return p.log
	}
	return p.checkpoint.Hold(p.log)
}

func (p *process) restore(from *store.State) (*store.State, head.Version, error) {
	if p.checkpoint == nil {
		return p.archive.Restore(p.ctx, from)
	}
	return p.checkpoint.Restore(p.ctx, p.archive, p.head.Manifest, from)
}

// checkpointed implements checkpoint.Node.
type checkpointed struct{ *process }

func (p checkpointed) State() *store.State       { return p.shown }
func (p checkpointed) Flushed() entry.Index      { return p.head.Tip.Index }
func (p checkpointed) KeepValues([]*entry.Entry) {}

func (p checkpointed) SpareBytes() int64 {
	if n := p.node; n.diskCapacity > 0 {
		return n.diskCapacity - n.disk.UsedBytes() - 2*p.w.diskReserveBytes
	}
	return math.MaxInt64
}
