package sim

import (
	"errors"
	"fmt"
	"path"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

const (
	dataDir      = "data"
	segmentBytes = 32 << 10
	// leaveTimeout is how long a stopping process tries to leave, as in package node.
	leaveTimeout = 20 * second
)

// A node is a machine: what outlives a process.
type node struct {
	w       *world
	index   int
	name    string
	luck    luck
	process *process // or nil
	dark    bool     // it has no power, so it does not even refuse connections

	clockRate int64 // in thousandths
	wallSkew  time.Duration
	wallDoubt time.Duration // as in protocol.Now

	leaderTimeout time.Duration
	flags         *head.Settings // or nil for the plan's

	disk         *memfs.FS
	backup       *memfs.FS
	dirLock      dirLock
	diskCapacity int64 // 0 means no limit
	diskResized  bool  // so its log may refuse a write for want of space, even once there is room
	diskFails    bool
	diskHangs    time.Duration // until then
	damaged      bool
	// forgetful says that the disk lost entries which a takeover may yet ask for.
	forgetful bool
	pass      pass

	uplink, downlink bandwidth // to and from the bucket

	weather weather // between it and the bucket
	delayed delayedPut
	record  head.Member // that the bucket has for it
	// delayedBlindly has the delayed put land whatever its condition, as another process's of the same name would.
	delayedBlindly bool
}

func newNode(w *world, index int, d dice) *node {
	n := &node{
		w: w, index: index, name: string(rune('a' + index)), disk: memfs.New(), luck: newLuck(d),
		clockRate: 1000 + pick(d, -w.drift, 0, w.drift),
	}
	n.leaderTimeout, n.diskCapacity = w.config.LeaderTimeout, w.diskBytes
	if len(w.leaderTimeouts) > 0 {
		n.leaderTimeout = pick(d, w.leaderTimeouts...)
	}
	n.limitBucketLink(w.bucketBytesPerSecond)
	return n
}

func (n *node) say(format string, args ...any) { n.w.say(n.name, format, args...) }

// trueTime returns how long the node's clock takes to count d, rounded up.
func (n *node) trueTime(d time.Duration) time.Duration { return d*1000/time.Duration(n.clockRate) + 1 }

func (n *node) wall() time.Time { return n.w.wall().Add(n.wallSkew) }

func (w *world) wall() time.Time { return time.Unix(1_800_000_000, 0).Add(w.now) }

func (w *world) node(name string) *node { return w.nodes[name[0]-'a'] }

// processes returns those that have a replica.
func (w *world) processes() (all []*process) {
	for _, n := range w.nodes {
		if n.process != nil && n.process.replica != nil {
			all = append(all, n.process)
		}
	}
	return all
}

// holder returns the node that the head names, or its heir, or any if it names none.
func (w *world) holder() *node {
	if w.turn > w.head.Epoch {
		return w.heir
	}
	if w.head.Holder.Name == "" {
		return w.nodes[int(w.now/ms)%len(w.nodes)]
	}
	return w.node(w.head.Holder.Name)
}

func (w *world) others(n *node) (others []*node) {
	for _, other := range w.nodes {
		if other != n {
			others = append(others, other)
		}
	}
	return others
}

func (n *node) start() {
	if n.process == nil {
		n.dark = false
		n.process = startProcess(n)
	}
}

// kill ends the process. What it wrote stays in the page cache, and its peers
// see their streams close.
func (n *node) kill() {
	if p := n.process; p != nil {
		n.say("KILLED")
		p.end()
		n.w.hangUp(p)
	}
}

func (n *node) losePower() {
	n.say("LOSES POWER")
	if n.process != nil {
		n.process.end()
	}
	n.dark = true
	n.dirLock.boots++
	n.disk.Crash(n.luck.disk.next().Rand)
}

// stop asks the process to leave the cluster, and calls then once it has exited.
func (n *node) stop(then func()) {
	p, deadline := n.process, n.w.now+leaveTimeout
	if p == nil || p.replica == nil {
		n.kill()
		then()
		return
	}
	n.say("ASKED TO STOP")
	p.do(fromClient, p.replica.Leave)
	var poll func()
	poll = func() {
		switch {
		case p.dead:
		case p.replica.Left() || n.w.now > deadline:
			n.say("exits; has left: %v", p.replica.Left())
			n.kill()
		default:
			n.w.after(n.w.tick, poll)
			return
		}
		then()
	}
	poll()
}

func (n *node) resizeDisk(bytes int64) {
	n.say("DISK holds %d bytes, and has %d", bytes, n.disk.UsedBytes())
	n.diskCapacity, n.diskResized = bytes, true
	n.disk.SetCapacity(bytes)
}

func (n *node) wipeDisk() {
	n.say("DISK EMPTIED")
	n.disk, n.forgetful = memfs.New(), true
}

func (n *node) rollBackDisk() {
	if n.backup != nil {
		n.say("DISK ROLLED BACK")
		n.disk, n.forgetful, n.damaged = n.backup.Clone(), true, true
	}
}

// damageDisk flips a bit.
func (n *node) damageDisk() {
	n.disk.Inject(nil)
	names, _ := n.disk.List(dataDir)
	if len(names) == 0 {
		return
	}
	name := path.Join(dataDir, pick(n.w.dice, names...))
	if data, _ := n.disk.ReadFile(name); len(data) > 0 {
		n.say("DISK DAMAGED in %s", name)
		data[(n.w.IntN(4)<<12+n.w.IntN(64))%len(data)] ^= 1
		n.disk.WriteFile(name, data)
		n.forgetful, n.damaged = true, true
	}
}

// failDiskAfter lets so many more operations on the disk succeed.
func (n *node) failDiskAfter(operations int) {
	n.disk.Inject(func(string, string) error {
		if operations--; operations < 0 {
			return syscall.ENOSPC
		}
		return nil
	})
}

// WriteLog implements protocol.Env.
func (p *process) WriteLog(write protocol.LogWrite, done func(error)) {
	w, n := p.w, p.node
	if p.writing != nil {
		w.fail("%v has two writes of its log in flight", p.self)
	}
	if p.isLight() {
		w.fail("%v is light, and writes its log", p.self)
	}
	p.checkWhole("writes", write.Entries...)
	p.writing = &write
	w.after(max(0, n.diskHangs-w.now)+n.luck.disk.about(w.diskLatency), func() {
		if p.dead {
			return
		}
		p.writing = nil
		if n.diskFails {
			n.failDiskAfter(n.luck.disk.IntN(3))
		}
		err := write.ApplyTo(p.localLog())
		if n.luck.disk.chance(0.1) {
			_ = p.log.Prepare() // a log is correct without it
		}
		n.disk.Inject(nil)
		p.unremembered = p.unremembered && err != nil
		full := (w.diskBytes > 0 || n.diskResized) && errors.Is(err, syscall.ENOSPC)
		if err != nil && !n.diskFails && !full {
			w.fail("%v made a write that a sound log refuses: %v", p.self, err)
		}
		p.do(fromDisk, func() { done(err) })
	})
}

// abandonLog leaves the disk as a process does that dies, perhaps in mid-write.
func (p *process) abandonLog() {
	if n := p.node; p.writing != nil {
		n.failDiskAfter(n.luck.disk.IntN(6))
		_ = p.writing.ApplyTo(p.localLog())
		n.disk.Inject(nil)
	}
	p.node.disk.Kill()
}

func describeHead(h *head.Version) string {
	return fmt.Sprintf("#%d epoch=%d holder=%v released=%v voters=%v tip=%v", h.Counter, h.Epoch, h.Holder, h.Released, []head.Member(h.Voters), h.Tip)
}
