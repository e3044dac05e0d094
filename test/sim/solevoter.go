package sim

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

// The only voter of a cluster may come back on a disk that lacks confirmed writes. The cluster must
// then wait. Once the faults have ended, an operator puts the right disk back, and nothing may be missing.

// soleVoter is what the operator knows of the last process that the head named as the only voter.
type soleVoter struct {
	node     *node
	disk     *memfs.FS
	lockFile uint64
}

// swapDisk gives a node a disk that lacks entries, in one of the ways that an only voter must notice.
// It leaves the original as it is.
func (n *node) swapDisk() {
	w := n.w
	switch {
	case n.backup == nil || w.chance(0.3):
		n.wipeDisk()
	case len(w.head.Voters) == 1 && w.head.Voters.Names(n.name) && n.backupEnd() < w.head.SoleVoter.Synced:
		n.rollBackDisk()
		n.lock.File = pick(w.dice, n.lock.File, w.head.SoleVoter.File)
	case w.disksTrusted:
		n.wipeDisk()
	default:
		n.rollBackDisk()
		n.lock.File = w.newID()
		n.say("DISK is a copy, made file by file")
	}
}

// backupEnd returns where the log in the node's backup ends.
func (n *node) backupEnd() entry.Index {
	end, _ := n.logEnd(n.backup)
	return end.Index
}

// returnSoleVotersDisk restarts the only voter on its own disk, if it is waiting on another.
func (w *world) returnSoleVotersDisk() {
	v := w.soleVoter
	if len(w.head.Voters) != 1 || v.node.disk == v.disk {
		return
	}
	n := v.node
	n.kill()
	n.say("DISK PUT BACK")
	n.disk, n.lock.File = v.disk, v.lockFile
	n.start()
}

// newID returns an id for a lock, which is never 0.
func (w *world) newID() uint64 {
	w.lastID++
	return w.lastID
}
