package sim

import (
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

// dirLock is what a node's kernel knows of the lock on its data directory.
type dirLock struct {
	file  uint64 // changes when the disk's files are replaced
	boots uint64
	stamp uint64
	// touchTakes is how long after a touch has reached the disk the process hears so.
	touchTakes time.Duration
	// original is the disk that was put aside, and its file, while the node runs on a wrong one.
	original     *memfs.FS
	originalFile uint64
}

// lock returns the Config.Lock of n's next process.
func (n *node) lock() protocol.DirLock {
	l := n.dirLock
	return protocol.DirLock{File: l.file + 1, Held: 1 + l.file + l.boots<<32, HasBucket: n.w.config.Lock.HasBucket}
}

// readStamp and touchDisk keep the disk lease, as package node does.
func (p *process) readStamp() {
	if !p.replica.NoteStamp(p.node.dirLock.stamp) {
		p.aloneAt = p.now().Instant + protocol.DiskWait
	}
}

func (p *process) touchDisk() {
	n, now := p.node, p.now().Instant
	if now < p.touchAt || n.diskFails || p.w.now < n.diskHangs {
		return
	}
	if n.dirLock.stamp = 0; now >= p.aloneAt {
		n.dirLock.stamp = n.lock().StampOf(p.self.Incarnation)
	}
	p.touchAt = now + max(protocol.TouchInterval, n.dirLock.touchTakes)
	if n.dirLock.touchTakes == 0 {
		p.replica.DiskTouched(now)
		return
	}
	p.after(n.dirLock.touchTakes, func() { p.do(fromDisk, func() { p.replica.DiskTouched(now) }) })
}

// drawAlone makes the plan one of a node that confirms from its disk, beside which a second may come and go.
func (p *plan) drawAlone(d dice) {
	p.nodeCount, p.config.Replicas, p.config.ConfirmFromDisk = pick(d, 1, 1, 2), 1, true
	p.config.Lock.HasBucket = p.nodeCount == 1 && d.chance(0.3)
}

// tryWrongDisk has the only voter start on an empty disk or an old copy. Its own comes back once it has asked for it.
func (n *node) tryWrongDisk() {
	w, l, epoch := n.w, &n.dirLock, n.w.head.Epoch
	if l.original != nil || len(w.head.Voters) != 1 || !w.head.Voters.Names(n.name) {
		return
	}
	n.say("ON A WRONG DISK")
	l.original, l.originalFile = n.disk, l.file
	if n.disk, l.file = memfs.New(), w.Uint64()>>33; n.backup != nil && !w.config.Lock.HasBucket && w.chance(0.7) {
		n.disk, n.damaged = n.backup.Clone(), true
	}
	var look func()
	look = func() {
		switch p := n.process; {
		case w.head.Epoch != epoch && len(w.head.Voters) == 0: // a late put had emptied the voters, so any disk would do
			l.original = nil
		case p != nil && p.replica != nil && strings.Contains(p.replica.Status().WaitingFor, "--data-dir"):
			n.kill()
			n.say("HAS ITS OWN DISK BACK")
			n.disk, l.file, l.original = l.original, l.originalFile, nil
			n.start()
		default:
			w.after(w.tick, look)
		}
	}
	w.after(w.between(second, 5*second), look)
}
