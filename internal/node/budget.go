package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	mib = 1 << 20

	// memoryBytesMin is the least that leaves anything for data.
	memoryBytesMin = 256 * mib
	// baseBytesMin is set aside before the live data gets its share: for the program,
	// its stacks, the local log's buffers, and a million remembered request ids.
	baseBytesMin = 192 * mib
	// baseBytesMax also covers the backlog and the buffers of a small node under heavy
	// load. With those, a node of 512 MiB holds about 300 MiB beside its data.
	baseBytesMax = 384 * mib
	// smallNodeBytes is the least memory that can spare an eighth for the backlog.
	smallNodeBytes = 1 << 30
	// roomyNodeBytes is the least memory of which some is spent only to make the highest rates cheaper.
	roomyNodeBytes = 8 << 30
	// fullSizeBytes is the memory at which clients get all of quota.Defaults.
	fullSizeBytes = 12 << 30
	// memoryPerEntryByte allows for the ten or so copies that a node holds of an entry, and for a few entries at once.
	memoryPerEntryByte = 32
	// memoryPerStream leaves one client's three quarters of the streams half the memory.
	// An open stream takes 16 KiB, most of it the stacks of its two goroutines.
	memoryPerStream = 24 << 10
)

// A budget holds the shares of --memory-bytes that have no other place in Config.
type budget struct {
	quota          store.Quota
	diskBytes      int64
	backlogGiven   int64 // --backlog-bytes, or 0
	indexBytes     int64
	readAheadBytes int64
	transferBytes  int64
	parcelBytes    int64
	quoteBytes     int64
	valueBytes     int64
	replacedBytes  int64
	trailBytes     int64
	heldBytes      int64
	// doubt is why the default of --memory-bytes may be more than the node can have.
	doubt error
}

// splitMemory sets every limit that the operator has not, from --memory-bytes.
// This file is the only place that knows how a node's memory is divided.
//
// The shares that can be in use together fit the memory. They seldom all are, and
// garbage gets the rest, up to the limit that package gctuner gives the collector.
// Each stops growing at the size beyond which nothing gets faster.
func (c *Config) splitMemory() {
	if c.MemoryBytes == 0 {
		c.MemoryBytes, c.budget.doubt = defaultMemory(memory.TotalMemory(), memlimit.FromCgroup)
	}
	share := func(parts, most int64) int64 { return min(c.MemoryBytes/parts, most) }
	p := &c.Protocol

	c.budget.backlogGiven = p.BacklogBytes
	c.budget.diskBytes = diskBytes(c.DataDir)
	c.budget.quota, p.BacklogBytes = c.limitsFor(c.capacity(), c.QuotaBytes)

	// The backlog and the recent records are the same records, so only the larger
	// counts. Views of the past may keep as much again as the recent ones.
	// Unless the operator has chosen their size, few of them outlast the load that wrote them.
	p.LaggardBytes = cmp.Or(p.RecentBytes, max(p.BacklogBytes, share(16, 512*mib)))
	p.OldBytes = cmp.Or(p.RecentBytes, share(16, 64*mib))
	p.RecentBytes = cmp.Or(p.RecentBytes, share(16, 512*mib))
	c.budget.indexBytes = share(32, math.MaxInt64)
	// Large values stay in memory only while the disk cannot take them.
	c.budget.valueBytes = share(16, math.MaxInt64)
	// Under load the recent records keep these versions alive anyway.
	if c.MemoryBytes >= roomyNodeBytes {
		c.budget.replacedBytes = 128 * mib
	}

	// The log keeps recent records for the checkpoint. One flush may bring it a whole backlog.
	c.budget.trailBytes = share(128, 64*mib)
	c.budget.heldBytes = 2*c.budget.trailBytes + defaultBacklogBytes(c.MemoryBytes)

	// To and from the bucket, and the other nodes.
	p.ChunkBytes = cmp.Or(p.ChunkBytes, share(64, 16*mib))
	p.UploadBytes = max(share(16, 256*mib), share(32, 2048*mib))
	p.WindowBytes = share(64, 16*mib)
	c.budget.transferBytes = share(16, 512*mib)
	c.budget.readAheadBytes = share(32, 480*mib)
	c.budget.parcelBytes = share(64, 64*mib)
	c.budget.quoteBytes = share(256, 32*mib)

	// To and from clients.
	c.Watch.QueuedBytes = share(48, 256*mib)
	streams := &c.API.Limits[quota.Streams]
	*streams = cmp.Or(*streams, share(memoryPerStream, quota.Defaults[quota.Streams]))
	for r, most := range quota.Defaults {
		scaled := int64(float64(most) * min(1, float64(c.MemoryBytes)/fullSizeBytes))
		c.API.Limits[r] = cmp.Or(c.API.Limits[r], scaled)
	}
}

// checkRequestBytes follows splitMemory.
func (c *Config) checkRequestBytes() error {
	if needed := memoryPerEntryByte * int64(c.API.MaxRequestBytes); needed > c.MemoryBytes {
		return fmt.Errorf("--max-request-bytes %d needs --memory-bytes of at least %d, and this node has %d: lower the one, or raise the other",
			c.API.MaxRequestBytes, needed, c.MemoryBytes)
	}
	return nil
}

// A capacity is what a node has to keep data in.
type capacity struct{ memoryBytes, diskBytes int64 }

func (c *Config) capacity() capacity { return capacity{c.MemoryBytes, c.budget.diskBytes} }

// diskBytes returns the size of the file system that has dir, or will once it is made.
// It returns 0 if there is no telling.
func diskBytes(dir string) int64 {
	var stat syscall.Statfs_t
	for ; dir != "" && syscall.Statfs(dir, &stat) != nil; dir = filepath.Dir(dir) {
		if dir == filepath.Dir(dir) {
			return 0
		}
	}
	return int64(stat.Blocks) * int64(stat.Bsize)
}

// limitsFor returns the two limits that a leader sets for every node, as they must be
// for one of that capacity. The flags overrule all but the memory for the keys.
func (c *Config) limitsFor(node capacity, quotaFlag int64) (q store.Quota, backlogBytes int64) {
	// The keys get under half of the memory, because a node that has fallen far behind
	// loads a snapshot while it still serves from the state that it had.
	memoryBytes := node.memoryBytes
	base := min(max(memoryBytes/5*3, baseBytesMin), baseBytesMax)
	q.MemoryBytes = (memoryBytes - base) / 16 * 7
	// Values that do not compress take half as much again in the cache, with its garbage.
	// The log and the history that was read from the bucket need the rest of the disk.
	q.Bytes = cmp.Or(quotaFlag, max(node.diskBytes/2, q.MemoryBytes))
	q.DeletionBytes = max(memoryBytes/memoryPerEntryByte, int64(c.API.MaxRequestBytes))
	return q, cmp.Or(c.budget.backlogGiven, defaultBacklogBytes(memoryBytes))
}

func defaultBacklogBytes(memoryBytes int64) int64 {
	if memoryBytes < smallNodeBytes {
		return memoryBytes / 16
	}
	return min(memoryBytes/8, 1536*mib)
}

// defaultMemory returns the limit of the process's cgroup, or the machine's memory if
// that is less. machineBytes is 0 if the system does not say.
func defaultMemory(machineBytes uint64, cgroupLimit func() (uint64, error)) (bytes int64, doubt error) {
	available := cmp.Or(machineBytes, fullSizeBytes)
	switch limit, err := cgroupLimit(); {
	case err == nil:
		available = min(available, limit)
	case !errors.Is(err, memlimit.ErrNoLimit) && !errors.Is(err, memlimit.ErrNoCgroup) && !errors.Is(err, memlimit.ErrCgroupsNotSupported):
		doubt = fmt.Errorf("cannot read the cgroup's limit: %w", err)
	}
	if available < memoryBytesMin {
		return memoryBytesMin, fmt.Errorf("only %d MiB are available, and a node needs %d", available/mib, memoryBytesMin/mib)
	}
	return int64(available), doubt
}

func (c *Config) logBudget(logger *slog.Logger) {
	logger.Info("dividing the memory", "memory_bytes", c.MemoryBytes, "quota_backend_bytes", c.budget.quota.Bytes,
		"keys_memory_bytes", c.budget.quota.MemoryBytes, "backlog_bytes", c.Protocol.BacklogBytes, "recent_bytes", c.Protocol.RecentBytes)
	if c.budget.doubt != nil {
		logger.Warn("the default of --memory-bytes may be more than this node can have", "error", c.budget.doubt)
	}
}
