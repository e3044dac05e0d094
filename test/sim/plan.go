package sim

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

const (
	nodesMax = 7
	// driftMax is how far a clock's rate may be off, in thousandths. The protocol
	// allows two clocks to differ by a tenth.
	driftMax = 45
)

// A plan is what stays the same throughout a run.
type plan struct {
	nodeCount int
	zones     [nodesMax]string // of each node
	trusted   [nodesMax]bool   // the nodes with --trust-disks
	roles     [nodesMax]kind
	config    protocol.Config
	policy    archive.Policy

	outageLease     time.Duration
	memoryCheckGap  time.Duration // between measurements, if longer than memoryInterval
	timed           bool          // every node finds that its clock agrees with the store's, even if it is wrong
	longOutages     bool          // come on top of the other faults
	mixedSuccession bool          // processes may start with another setting than config's
	rollout         head.Settings // if not zero, the nodes are restarted with these and back

	tick          time.Duration // between steps without input
	rests         bool          // and longer, as far as the replica allows
	stepDelay     time.Duration // for which inputs pile up before a step
	decisionTime  time.Duration // that a leader takes for each write
	computeTime   time.Duration // that work on more than StepKeys keys takes, beside the steps
	linkLatency   time.Duration
	diskLatency   time.Duration
	spillTime     time.Duration // that packing and writing a few spilled chunks takes beyond that
	bucketLatency time.Duration
	drift         int64 // in thousandths
	// A restore draws how many chunks it reads side by side: as few as two, as if they were huge, unless this is more.
	restoreReadsMin int

	// What each node has room for. Zero means no limit.
	bucketBytesPerSecond int64 // each way, for all of its requests together
	diskBytes            int64
	memoryBytes          int64 // beside its live keys
	diskReserveBytes     int64 // that the backlog leaves to the log

	checkpoints       bool // each node keeps one
	steadyCheckpoints bool // and none rots or falls behind

	// With datagrams, messages overtake each other and vanish without a stream
	// breaking. Package transport never does that, but the protocol must not care.
	datagrams bool
	encoded   bool // messages go through package wire
	// With heartbeats, streams carry signs of life as package transport's do. Without,
	// only messages are such signs, which is the worst case.
	heartbeats bool
	// leaderTimeouts are those that a node may be started with, instead of config's.
	leaderTimeouts []time.Duration

	requestGap   time.Duration // between clients' requests
	keyCount     int
	hotShare     float64 // of the writes go to the first two keys, once most keys exist
	valueBytes   int
	fickle       bool    // light nodes want the values of a few keys, and keep changing their minds
	packs        bool    // half of the values shrink a little, and are mostly sent packed
	deleteShare  float64 // of the writes
	grantsLeases bool    // and attaches keys to them, and revokes some

	// operandShare of the writes compare a value, and as many put one again.
	operandShare    float64
	lostShare       float64       // the chance that a cache lacks a value when it is asked
	loadTime        time.Duration // of a write's values, before the bucket is asked for any
	failedLoadShare float64
}

// usualPlan is a cluster with the shipped settings, in one region.
func usualPlan(nodes, replicas int) plan {
	p := plan{
		nodeCount: nodes, config: protocol.DefaultConfig(),
		tick: 10 * ms, linkLatency: ms / 2, diskLatency: ms, bucketLatency: 100 * ms,
		encoded: true, requestGap: 5 * ms, keyCount: 6, valueBytes: 100,
		outageLease: protocol.DefaultOutageLease, diskReserveBytes: 2 * segmentBytes,
	}
	p.config.Replicas = replicas
	return p
}

// drawPlan varies everything, and makes limits small enough to be reached.
func drawPlan(d dice) plan {
	replicas := pick(d, 1, 2, 3, 3, 3, 3, 3, 3, 5, 5)
	p := usualPlan(max(1, replicas+pick(d, -2, -1, 0, 0, 0, 0, 0, 0, 1, 1, 2)), replicas)

	c := &p.config
	c.Lease = pick(d, 2*second, 2*second, 4*second, 15*second)
	c.BucketTimeout = pick(d, second, 3*second)
	c.Hedge = pick(d, 1, 1, 3)
	c.FlushInterval = pick(d, 200*ms, second, second, 10*second)
	c.ChunkBytes = pick(d, 4<<10, 32<<10, c.ChunkBytes)
	c.DrainBytes = 2 * c.ChunkBytes * int64(second) / int64(c.FlushInterval) // so that small backlogs are paced too
	c.BacklogBytes = pick(d, 16<<10, 128<<10, c.BacklogBytes)
	c.RecentBytes = pick(d, 1<<10, 16<<10, c.RecentBytes)
	c.WindowBytes = pick(d, 2<<10, 32<<10, c.WindowBytes)
	p.policy = archive.Policy{
		Retention:      pick(d, 0, second, 5*second),
		RestorePeriod:  pick(d, 0, 0, 3*second),
		DeleteGrace:    pick(d, 0, 0, 2*second),
		SnapshotChunks: pick(d, 2, 8, 0),
		IndexChunks:    pick(d, 2, 4, 0),
	}

	p.tick = pick(d, 30*ms, 45*ms)
	p.stepDelay = pick(d, 0, 0, ms/10, 2*ms)
	p.decisionTime = p.stepDelay
	p.linkLatency = pick(d, ms/10, ms, 10*ms)
	p.diskLatency = pick(d, ms/10, 2*ms, 30*ms)
	p.bucketLatency = pick(d, 10*ms, 50*ms, 150*ms)
	p.drift = pick[int64](d, 0, driftMax)
	p.datagrams = d.chance(0.5)
	p.encoded = d.chance(0.2)
	p.requestGap = pick(d, 25*ms, 80*ms, 250*ms)
	p.valueBytes, p.packs = pick(d, 8, 8, 300, 300, 3<<10), true
	p.keyCount = pick(d, 6, 6, 24)
	p.deleteShare = pick(d, 0, 0.1, 0.4)
	p.grantsLeases = d.chance(0.4)
	c.DirectBytes = pick(d, 0, 0, 8<<10, c.DirectBytes)
	p.heartbeats = d.chance(0.25)
	if d.chance(0.3) {
		p.leaderTimeouts = []time.Duration{c.LeaderTimeoutMin(), c.LeaderTimeout, second, 5 * second}
	}
	if c.FlushInterval <= second && d.chance(0.3) {
		p.diskBytes = p.diskNeeded()
	}
	if c.BacklogBytes+c.RecentBytes < 1<<20 {
		p.memoryBytes = p.memoryNeeded()
	}
	c.StepKeys, p.computeTime = pick(d, 1, 3, c.StepKeys), pick(d, ms, 20*ms)
	return p
}

// drawValues has dice of its own, so that a seed in which it changes nothing runs as it would without it.
func (p *plan) drawValues(d dice) {
	if d.chance(0.5) {
		p.operandShare, p.lostShare = pick(d, 0.05, 0.3), pick(d, 0.1, 0.5, 1)
		p.loadTime, p.failedLoadShare = pick(d, ms, ms, 50*ms, second), pick(d, 0, 0, 0.2)
	}
}

// memoryNeeded returns what the limits let a process hold beside its live keys. The
// backlog counts twice, as records and as the chunks made of them, and so does the
// one record by which it may overshoot, which may replace every key. A chunk that
// hangs is built a second time.
func (p *plan) memoryNeeded() int64 {
	largestRecord := int64((p.keyCount + 1) * (p.valueBytes + 64))
	backlog := p.config.BacklogBytes + largestRecord
	return p.config.RecentBytes + 2*backlog + min(backlog, 2*p.config.ChunkBytes)
}

// diskNeeded returns enough for the log while all is well, and for little more.
// Each write takes a block, and waits to be cut, uploaded and named. The log also
// has a segment to trim, two spares, and room to be replaced.
func (p *plan) diskNeeded() int64 {
	const blockBytes = 4 << 10
	unflushed := 2*p.config.FlushInterval + 4*p.bucketLatency
	return int64(unflushed/p.requestGap+burstRequests)*blockBytes + 5*segmentBytes
}

func (p *plan) quorum() int { return p.config.Replicas/2 + 1 }

// fullVoters returns how many vote when all is well.
func (p *plan) fullVoters() int {
	if n := min(p.seats(), p.config.Replicas); n >= max(p.quorum(), 2) {
		return n
	}
	if p.config.ConfirmFromDisk && p.nodeCount == 1 {
		return 1
	}
	return 0
}

// longest returns the most true time that a clock can take to count d.
func (p *plan) longest(d time.Duration) time.Duration { return d*1000/time.Duration(1000-p.drift) + 1 }

// shortest returns the least.
func (p *plan) shortest(d time.Duration) time.Duration { return d * 1000 / time.Duration(1000+p.drift) }
