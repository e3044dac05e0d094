package protocol

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// Config holds one process's limits and timing. Only Lease, ReadLeaseMin, Lock and TrustDisks bear on safety.
type Config struct {
	Self head.Member
	// Zone names the machines that may fail together with this one, or is empty. See zones.go.
	Zone string
	// Replicas and Periods are what this process asks for. Those in force are the head's: see settings.go.
	Replicas int
	Periods  head.Periods
	LeftOut  LeftOut
	// ConfirmFromDisk has this process be the only voter while it is alone, and Replicas is 1. See alone.go.
	ConfirmFromDisk bool
	Lock            DirLock
	Succession      Succession
	// TrustDisks says that this node's disk is never rolled back or copied, so that it may stand in for a voter that ran on it.
	TrustDisks bool
	// Light says that this process keeps no log. The Machine clears it if the cluster needs a voter. See light.go.
	Light bool

	// Lease is the length of the leader lease.
	Lease time.Duration
	// ReadLeaseMin is no setting, since `cairn recover` must know it. See readlease.go.
	ReadLeaseMin time.Duration
	// Heartbeat is how often a leader speaks when it has nothing to say.
	Heartbeat time.Duration
	// LeaderTimeout is how long a node may give no sign of life before it counts
	// as dead. See liveness.go.
	LeaderTimeout time.Duration
	// ProgressTimeout is how long a node that is alive may leave the protocol unanswered
	// before it counts as lost all the same. New raises it to LeaderTimeout.
	ProgressTimeout time.Duration
	// BucketTimeout is longer than a request to the bucket takes on a bad day.
	BucketTimeout time.Duration
	// CandidateDelay is the head start that a candidate gives each better one.
	CandidateDelay time.Duration
	// Hedge is how many copies of each of a takeover's requests to the bucket
	// are in flight at once. Clients wait only for the fastest.
	Hedge int
	// FlushInterval is how long an entry that a quorum holds waits to be uploaded.
	FlushInterval time.Duration

	// ChunkBytes is the size at which a chunk is uploaded without waiting.
	ChunkBytes int64
	// UploadBytes bounds the chunks that are being sent, and the records of those
	// that are being built. An entry that is larger goes alone.
	UploadBytes int64
	// BacklogBytes bounds the entries that the bucket lacks, with the values that
	// they replaced. At the bound the leader takes no writes. Those that were spilled
	// to the disks for a slow or failing bucket do not count: see backlog.go.
	BacklogBytes int64
	// DrainBytes is how much of a spilled backlog may go up in a second, however slowly it grew.
	DrainBytes int64
	// RecentBytes bounds the log in memory, counted in the same way, unless the
	// backlog is larger. A follower that is further behind catches up from the bucket.
	RecentBytes int64
	// LaggardBytes is the memory up to which the log is kept beyond that, for a follower that lags. See laggards.go.
	LaggardBytes int64
	// OldBytes, unless it is 0, takes the place of RecentBytes for entries that are older than RecentTime.
	OldBytes   int64
	RecentTime time.Duration
	// WindowBytes bounds the entries on their way to one follower, but for the first and the last.
	WindowBytes int64
	// DirectBytes bounds the entries that a leader sends its learners in a second,
	// all together. Beyond it the voters relay them, which takes a hop longer.
	DirectBytes int64
	// StepKeys is the most keys that one write may touch and still be decided and
	// applied inside a step. The default takes a millisecond or two.
	StepKeys int
}

// DefaultConfig returns everything but Self.
func DefaultConfig() Config {
	return Config{
		Replicas:        3,
		Lease:           15 * time.Second,
		ReadLeaseMin:    DefaultOutageLease,
		Heartbeat:       50 * time.Millisecond,
		LeaderTimeout:   200 * time.Millisecond,
		ProgressTimeout: 500 * time.Millisecond,
		BucketTimeout:   3 * time.Second,
		CandidateDelay:  300 * time.Millisecond,
		Hedge:           8,
		FlushInterval:   time.Second,
		ChunkBytes:      16 << 20,
		UploadBytes:     256 << 20,
		BacklogBytes:    1536 << 20,
		DrainBytes:      32 << 20,
		RecentBytes:     512 << 20,
		RecentTime:      2 * time.Minute,
		WindowBytes:     16 << 20,
		DirectBytes:     32 << 20,
		StepKeys:        2048,
	}
}

// LeaderTimeoutMin is the least that a node may wait for a silent leader. It may
// have last heard the leader a heartbeat before a pause, and clocks' rates differ by a tenth.
// The rest is the leader's permit, which must have run out before it is replaced.
func (c *Config) LeaderTimeoutMin() time.Duration { return (c.Heartbeat + permitLength) * 10 / 9 }

// batchBytes bounds the entries in one message, unless a single one is larger.
func (c *Config) batchBytes() int64 { return c.WindowBytes / 16 }

// keyLeaseReserveBytes is how far renewals and expiries of key leases may take the
// backlog past its limit. A renewal is small, so this lasts for many flushes.
func (c *Config) keyLeaseReserveBytes() int64 { return c.BacklogBytes / 8 }

// spillAfterBytes is the backlog from which it is spilled, if the bucket is late. The rest of
// BacklogBytes absorbs a disk that is slow for a while.
func (c *Config) spillAfterBytes() int64 { return c.BacklogBytes / 4 }

// spillChunkBytes bounds a spilled chunk of several entries, counted with the values that they replaced. With the
// default sizes it is no less than that of any other chunk. A small backlog must be able to move out before it is full.
func (c *Config) spillChunkBytes() int64 { return max(c.spillAfterBytes()/2, 1) }

// CopyBytes is how much of the spill goes to another node in one answer. It holds several chunks however
// small the window and the backlog are, or a node that copies them would not gain on the writes. It must fit a frame.
func (c *Config) CopyBytes() int {
	return int(min(max(c.WindowBytes, c.BacklogBytes/2, 16<<10), 16<<20))
}

// lateAfter returns when a put is far slower than the last one, which took so long.
func (c *Config) lateAfter(took time.Duration) time.Duration { return c.BucketTimeout/3 + 2*took }

// backoff returns how long to wait after so many failures in a row.
func (c *Config) backoff(failures int) time.Duration {
	return min(c.Heartbeat/4<<min(failures, 8), c.ProgressTimeout)
}

// Bootstrap returns the first head of a new cluster. It has no holder, and is
// released, so that the first leader comes by an ordinary takeover.
func (c *Config) Bootstrap(cluster uint64, wall int64) head.Head {
	h := head.Head{Cluster: cluster, Counter: 1, Lease: c.Lease, Released: true, Written: wall, Manifest: head.Manifest{Tip: entry.Origin}}
	h.SetReplicas(c.Replicas)
	return h
}
