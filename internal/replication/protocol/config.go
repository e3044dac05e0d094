package protocol

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// Config holds one process's limits and timing. Only Lease bears on safety. Every
// timeout that the package derives from these fields is named in this file.
type Config struct {
	// Self names this node and this process's incarnation.
	Self head.Member
	// Zone names the group of machines that may fail together with this one, or is empty.
	Zone string
	// Settings are the ones that this process asks for. Every rule must use those in the
	// head instead, which change once all the live nodes agree. See settings.go.
	Settings head.Settings

	// Lease is the length of the leader lease.
	Lease time.Duration
	// Heartbeat is how often an idle leader sends its followers an empty Append.
	Heartbeat time.Duration
	// LeaderTimeout is how long a node may give no sign of life before it counts
	// as dead. See liveness.go.
	LeaderTimeout time.Duration
	// ProgressTimeout is how long a node that is alive may send no protocol messages
	// before it counts as lost all the same. New raises it to at least LeaderTimeout.
	ProgressTimeout time.Duration
	// BucketTimeout is longer than a request to the bucket takes on a bad day. It
	// cancels nothing: it is how long the machine waits before it tries again.
	BucketTimeout time.Duration
	// CandidateDelay is how long a candidate waits for each better candidate.
	CandidateDelay time.Duration
	// Hedge is how many copies of each request to the bucket a takeover has in flight:
	// its bucket check, its reads of the head, and its put. The fastest copy counts.
	Hedge int
	// FlushInterval is how long an entry that a quorum holds waits to be uploaded.
	FlushInterval time.Duration

	// ChunkBytes is the size at which a chunk is uploaded without waiting.
	ChunkBytes int64
	// UploadBytes bounds the chunks that are being built or sent, counted with the
	// values that their entries replaced. An entry that is larger is uploaded alone.
	UploadBytes int64
	// BacklogBytes bounds the entries that the bucket lacks, counted with the values
	// that they replaced. At the bound the leader takes no writes. The entries that
	// are spilled during an outage do not count.
	BacklogBytes int64
	// RecentBytes bounds the log in memory, counted in the same way, unless the
	// backlog is larger. A follower that is further behind catches up from the bucket.
	RecentBytes int64
	// WindowBytes bounds the entries in flight to one follower. The oldest entry is
	// not counted, and the newest message may pass the bound.
	WindowBytes int64
	// DirectBytes bounds the entries that a leader sends to all its learners together
	// in a second. Beyond it the voters relay the entries, which adds a hop.
	DirectBytes int64
	// StepKeys is the most keys that one write may touch and still be decided and
	// applied inside a step. The default takes a millisecond or two.
	StepKeys int

	// commonTimeout is ProgressTimeout as it was before New raised it. Unlike
	// LeaderTimeout, it is the same on every node.
	commonTimeout time.Duration
}

// DefaultConfig returns the default of every field but Self.
func DefaultConfig() Config {
	return Config{
		Settings:        head.Settings{Replicas: 3},
		Lease:           15 * time.Second,
		Heartbeat:       50 * time.Millisecond,
		LeaderTimeout:   250 * time.Millisecond,
		ProgressTimeout: 500 * time.Millisecond,
		BucketTimeout:   3 * time.Second,
		CandidateDelay:  300 * time.Millisecond,
		Hedge:           3,
		FlushInterval:   time.Second,
		ChunkBytes:      16 << 20,
		UploadBytes:     256 << 20,
		BacklogBytes:    1536 << 20,
		RecentBytes:     512 << 20,
		WindowBytes:     16 << 20,
		DirectBytes:     256 << 20,
		StepKeys:        2048,
	}
}

// Bootstrap returns the first head of a new cluster. It has no holder, and is
// released, so that the first leader comes by an ordinary takeover.
func (c *Config) Bootstrap(cluster uint64, wall int64) head.Head {
	return head.Head{
		Cluster: cluster, Counter: 1, Lease: c.Lease, Released: true, Settings: c.Settings, Written: wall,
		Manifest: head.Manifest{Tip: entry.Origin},
	}
}

// normalize raises ProgressTimeout to LeaderTimeout, and remembers its old value.
func (c *Config) normalize() {
	c.commonTimeout = c.ProgressTimeout
	c.ProgressTimeout = max(c.ProgressTimeout, c.LeaderTimeout)
}

// The leader lease and the write fence. A function that takes the lease's length is
// given the one in the head, which may differ from this process's Config.Lease.

// fenceLength is how far ahead a WriteFence reaches. A leader cannot know the other
// nodes' LeaderTimeout, so this is a constant, and LeaderTimeoutMin keeps every node
// from replacing a leader sooner. It is longer than the 100 ms for which Linux stops
// a process that has used up its CPU quota, so that throttling does not stop uploads.
const fenceLength = 130 * time.Millisecond

// LeaderTimeoutMin is the lowest LeaderTimeout allowed. A paused leader's WriteFence
// must expire before the leader is replaced. A follower may have last heard the leader
// one heartbeat before the pause, and the rates of their clocks may differ by a tenth.
func (c *Config) LeaderTimeoutMin() time.Duration { return (c.Heartbeat + fenceLength) * 10 / 9 }

// renewInterval is how often an idle leader puts the head. A renewal can then fail,
// or be slow, without the lease lapsing.
func renewInterval(lease time.Duration) time.Duration { return lease / 3 }

// unreachableAfter is how long a put may go without success, and also how little of
// the lease may be left, before the leader says that it cannot reach the bucket.
func unreachableAfter(lease time.Duration) time.Duration { return lease / 3 }

// outageAfter is how long a node sees no new head before it prepares for an outage. It is
// well over renewInterval, so that an idle cluster does not.
func outageAfter(lease time.Duration) time.Duration { return lease / 2 }

// slowRenewal is how long a put of the head may take before the upload window is
// halved. The lease lapses once two renewals in a row each take half of it.
func slowRenewal(lease time.Duration) time.Duration { return lease * 2 / 5 }

// headLatencyMax caps the latency of the bucket that uploadTarget allows for.
func headLatencyMax(lease time.Duration) time.Duration { return lease / 2 }

// leaseWithMargin is how long another node waits for a lease to run out. The extra
// tenth allows for the holder's clock being slower.
func leaseWithMargin(lease time.Duration) time.Duration { return lease + lease/10 }

// headReadValidity is how long after a read of the head has been answered an
// isolated leader may still send a put of the head.
func (c *Config) headReadValidity() time.Duration { return 2 * c.ProgressTimeout }

// Replication.

// ackInterval is how soon after its last Ack a follower answers an Append that has
// no news. It is less than Heartbeat, so that every heartbeat is answered.
func (c *Config) ackInterval() time.Duration { return c.Heartbeat / 2 }

// learnerAckInterval limits how often a learner reports its progress. No commit
// waits for a learner, and there may be dozens of them.
func (c *Config) learnerAckInterval() time.Duration { return c.Heartbeat / 10 }

// quorumWait is how long a write or a read waits for the voters before the leader
// turns to the bucket for it.
func (c *Config) quorumWait() time.Duration { return c.ProgressTimeout / 2 }

// planInterval is how often a leader reconsiders its voters and relays. Each time it
// visits every peer, which is too much work for every step.
func (c *Config) planInterval() time.Duration { return c.Heartbeat / 5 }

// batchBytes bounds the entries in one Append, unless a single entry is larger.
func (c *Config) batchBytes() int64 { return c.WindowBytes / 16 }

// fetchBytes bounds the entries in one Fetched, unless a single entry is larger. It
// is more than batchBytes because a takeover has only one in flight.
func (c *Config) fetchBytes() int64 { return c.WindowBytes / 2 }

// keyLeaseReserveBytes is how far renewals and expiries of key leases may take the
// backlog past its limit. A renewal is small, so this lasts for many flushes.
func (c *Config) keyLeaseReserveBytes() int64 { return c.BacklogBytes / 8 }

// spillAfterBytes is the backlog in memory from which it is spilled. The rest of BacklogBytes
// absorbs a disk that is slow for a while.
func (c *Config) spillAfterBytes() int64 { return c.BacklogBytes / 4 }

// spillChunkBytes bounds a spilled chunk of several entries, counted with the values that they
// replaced. It is later uploaded as one chunk, and sent to a peer as one message.
func (c *Config) spillChunkBytes() int64 {
	return min(c.ChunkBytes/2, c.fetchBytes(), c.spillAfterBytes())
}

// Voters.

// voterTimeout is how long a silent voter keeps its vote.
func (c *Config) voterTimeout() time.Duration { return 2 * c.ProgressTimeout }

// voterLagMax is how long a voter, the leader included, may take to sync an entry
// before it loses its vote.
func (c *Config) voterLagMax() time.Duration { return 2 * c.BucketTimeout }

// probationLength is how long a node that keeps failing as a voter may not displace another:
// 45 s with the defaults. It is no longer because the node's zone may lack a voter meanwhile.
func (c *Config) probationLength() time.Duration { return 15 * c.BucketTimeout }

// Being cut off. See contact.go. Both sides count on these times, so none of them depends on a
// node's own LeaderTimeout.

// showLifeInterval is how long a leader may go without an Ack from a follower that seals alone
// before it puts the head, and how often it then does so.
func (c *Config) showLifeInterval() time.Duration { return c.commonTimeout / 2 }

// firstAckTimeout takes the place of showLifeInterval until the follower's first Ack of an epoch.
func (c *Config) firstAckTimeout() time.Duration { return 2 * c.commonTimeout }

// showLifeTimeout is how long a follower that seals alone waits for the head to change: 1.25 s
// with the defaults. A put that takes longer may cause a needless takeover.
func (c *Config) showLifeTimeout() time.Duration { return 5 * c.commonTimeout / 2 }

// confirmInterval is how often a leader that hears too few followers reads the head.
func (c *Config) confirmInterval() time.Duration { return c.commonTimeout }

// confirmTimeout is how long such a leader waits for the bucket before it tells its clients that
// there is no leader. With the ProgressTimeout before it, that comes to 3 s with the defaults.
func (c *Config) confirmTimeout() time.Duration { return 5 * c.commonTimeout }

// Relays.

// rateWindow is the period over which a leader measures the rate of its writes.
const rateWindow = time.Second / 2

// relayTimeout is how long a learner may go on answering without getting further
// before the leader decides that its relay has failed.
func (c *Config) relayTimeout() time.Duration { return 5 * c.Heartbeat / 2 }

// learnerIdleTimeout is how long a learner waits before it sends an Ack unasked. It is
// longer than relayTimeout, so that this Ack shows the leader that the relay has failed.
func (c *Config) learnerIdleTimeout() time.Duration { return 3 * c.Heartbeat }

// bypassMax is the longest that a leader serves a learner directly before it tries a
// relay again: a minute with the defaults.
func (c *Config) bypassMax() time.Duration { return 20 * c.BucketTimeout }

// Losing the leader.

// longStepGap is the gap between two steps after which a process restarts its waits
// for other nodes, since it was not listening to them.
func (c *Config) longStepGap() time.Duration { return c.ProgressTimeout / 3 }

// connectTimeout is how long a process that has just started waits to hear from the leader, in a
// cluster that trusts its disks. Any other cluster waits for all its voters anyway, so there the
// process takes BucketTimeout, as it does for a new holder.
func (c *Config) connectTimeout() time.Duration { return min(2*c.ProgressTimeout, c.BucketTimeout) }

// lateAfter is how long a leader may send a node nothing before that node begins its
// bucket check. It allows for a heartbeat that waits for the leader's next step.
func (c *Config) lateAfter() time.Duration { return c.Heartbeat * 3 / 2 }

// checkValidity is how long a bucket check counts once it has passed. The next check
// is sent after half of this time, and so can pass before this one expires.
func (c *Config) checkValidity() time.Duration { return 2 * c.ProgressTimeout }

// bucketTrialInterval is how often a follower puts its record while its leader cannot
// reach the bucket.
func (c *Config) bucketTrialInterval() time.Duration { return 2 * c.ProgressTimeout }

// Requests to the bucket. Each costs money, and a node may be dead for good, so the
// polls slow down the longer they have gone on.

// backoff returns how long to wait after so many failures in a row.
func (c *Config) backoff(failures int) time.Duration {
	return min(c.Heartbeat/4<<min(failures, 8), c.ProgressTimeout)
}

// headPollInterval is how often a process reads the head while it is halted, or has
// long been without a leader.
func (c *Config) headPollInterval() time.Duration { return 2 * c.ProgressTimeout }

// leaderlessHeadInterval is how often a node reads the head once it has waited so
// long for a leader.
func (c *Config) leaderlessHeadInterval(waited time.Duration) time.Duration {
	return min(waited/16, c.headPollInterval())
}

// leaderlessRecordsInterval is how often a node reads the nodes' records once it has
// waited so long for a leader.
func (c *Config) leaderlessRecordsInterval(waited time.Duration) time.Duration {
	return min(waited/2, c.Lease)
}

// stepDownPollInterval is how often a leader looks for requests to step down once
// most nodes have been silent for so long.
func (c *Config) stepDownPollInterval(silentFor time.Duration) time.Duration {
	return min(silentFor/8, c.Lease)
}

// recordRetryInterval is how long a node waits after it failed to put its record, or
// to list the others' for the first time.
func (c *Config) recordRetryInterval() time.Duration { return c.ProgressTimeout / 4 }

// bucketOverdueAfter is how old the last good read of the head may be before a node
// without a leader tells operators that it is waiting for the bucket.
func (c *Config) bucketOverdueAfter() time.Duration { return 2 * c.BucketTimeout }

// uploadTarget is how long an upload takes when the upload window is the right size.
// It includes the bucket's latency, because a bucket that is slow to answer anything
// needs a wider window, not a narrower one.
func (c *Config) uploadTarget(latency time.Duration) time.Duration { return c.BucketTimeout + latency }

// uploadHedgeDelay is how long an upload may take before a second copy is sent. It
// grows with the time that the last upload took, because on a slow link a second copy
// would only take bandwidth from the first.
func (c *Config) uploadHedgeDelay(lastTook time.Duration) time.Duration {
	return max(c.BucketTimeout, 2*lastTook)
}

// chunkSizeMax is the largest that a chunk of several entries can be, counted with
// the values that they replaced. See leader.chunkEnd.
func (c *Config) chunkSizeMax() int64 { return min(2*c.ChunkBytes, c.UploadBytes/2) }
