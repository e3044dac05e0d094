package node

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	mib = 1 << 20

	// memoryBytesMin is the least --memory-bytes that leaves any room for data.
	memoryBytesMin = 256 * mib
	// baseBytesMin is the least memory that is set aside before the live data gets its share. It is for the
	// program, its stacks, the local log's buffers, and a million remembered request ids.
	baseBytesMin = 192 * mib
	// baseBytesMax is the most that is set aside. It also covers the backlog and the buffers of a small node
	// under heavy load, with which a node of 512 MiB holds about 300 MiB beside its data.
	baseBytesMax = 384 * mib
	// smallNodeBytes is the least memory that can spare an eighth for the backlog.
	smallNodeBytes = 1 << 30
	// fullSizeBytes is the memory at which the limits on clients reach admission.Defaults. With less memory
	// they are scaled down in proportion.
	fullSizeBytes = 12 << 30
	// memoryPerStream sets the default of --max-streams. One client may hold three quarters of the streams,
	// and with this figure those take half of the memory.
	memoryPerStream = streamBytes * 3 / 2
)

// A budget holds the figures that setDefaults works out, and that have no other place in Config.
type budget struct {
	quota        store.Quota
	diskBytes    int64
	backlogGiven int64 // --backlog-bytes, or 0
}

// setDefaults derives from --memory-bytes every limit that the operator left at 0. openAccounts then
// reserves the memory for those limits.
func (c *Config) setDefaults() {
	p := &c.Protocol

	c.budget.backlogGiven = p.BacklogBytes
	c.budget.diskBytes = diskBytes(c.DataDir)
	c.budget.quota, p.BacklogBytes = c.limitsFor(c.capacity())
	p.RecentBytes = cmp.Or(p.RecentBytes, c.share(16, 512*mib))
	p.ChunkBytes = cmp.Or(p.ChunkBytes, c.share(64, 16*mib))
	p.UploadBytes = c.share(16, 256*mib)
	p.WindowBytes = c.share(64, 16*mib)

	streams := &c.API.Limits[admission.Streams]
	*streams = cmp.Or(*streams, c.share(memoryPerStream, admission.Defaults[admission.Streams]))
	for r, most := range admission.Defaults {
		scaled := int64(float64(most) * min(1, float64(c.MemoryBytes)/fullSizeBytes))
		c.API.Limits[r] = cmp.Or(c.API.Limits[r], scaled)
	}
}

// share divides the memory by parts, and returns at most the given number of bytes.
func (c *Config) share(parts, most int64) int64 { return min(c.MemoryBytes/parts, most) }

// A capacity is the memory and the disk that a node has for data.
type capacity struct{ memoryBytes, diskBytes int64 }

func (c *Config) capacity() capacity { return capacity{c.MemoryBytes, c.budget.diskBytes} }

// diskBytes returns the size of the file system that holds dir, or that will hold it once it is created.
// It returns 0 if the size cannot be found.
func diskBytes(dir string) int64 {
	if dir == "" {
		return 0
	}
	var stat syscall.Statfs_t
	if err := syscall.Statfs(dir, &stat); err == nil {
		return int64(stat.Blocks) * int64(stat.Bsize)
	}
	if parent := filepath.Dir(dir); parent != dir {
		return diskBytes(parent)
	}
	return 0
}

// limitsFor returns the quota and the backlog limit that a node of the given capacity can bear. A leader
// enforces these two for the whole cluster. Flags override the backlog limit and the quota's Bytes, but
// not its MemoryBytes.
func (c *Config) limitsFor(node capacity) (q store.Quota, backlogBytes int64) {
	// The keys get under half of the memory, because a node that has fallen far behind
	// loads a snapshot while it still serves from the state that it had.
	memoryBytes := node.memoryBytes
	base := min(max(memoryBytes/5*3, baseBytesMin), baseBytesMax)
	q.MemoryBytes = (memoryBytes - base) / 16 * 7
	// The values get half of the disk. If they do not compress, the cache and its garbage take half as much
	// again. The log and the history that was read from the bucket need the rest.
	q.Bytes = cmp.Or(c.QuotaBytes, max(node.diskBytes/2, q.MemoryBytes))
	backlogBytes = min(memoryBytes/8, 1536*mib)
	if memoryBytes < smallNodeBytes {
		backlogBytes /= 2
	}
	return q, cmp.Or(c.budget.backlogGiven, backlogBytes)
}

// DefaultMemory returns the default of --memory-bytes, for a node that has its process to itself.
// The warning, if it is not nil, says why that may be more than the process can have.
func DefaultMemory() (bytes int64, warning error) {
	return defaultMemory(memory.TotalMemory(), memlimit.FromCgroup)
}

// defaultMemory returns the limit of the process's cgroup, or the machine's memory if
// that is less. machineBytes is 0 if the system does not say.
func defaultMemory(machineBytes uint64, cgroupLimit func() (uint64, error)) (bytes int64, warning error) {
	available := cmp.Or(machineBytes, fullSizeBytes)
	limit, err := cgroupLimit()
	switch {
	case err == nil:
		available = min(available, limit)
	case !errors.Is(err, memlimit.ErrNoLimit) && !errors.Is(err, memlimit.ErrNoCgroup) && !errors.Is(err, memlimit.ErrCgroupsNotSupported):
		warning = fmt.Errorf("cannot read the cgroup's limit: %w", err)
	}
	if available < memoryBytesMin {
		return memoryBytesMin, fmt.Errorf("only %d MiB are available, and a node needs %d", available/mib, memoryBytesMin/mib)
	}
	return int64(available), warning
}

func (c *Config) logBudget() {
	c.Logger.Info("dividing the memory", "memory_bytes", c.MemoryBytes, "quota_backend_bytes", c.budget.quota.Bytes,
		"keys_memory_bytes", c.budget.quota.MemoryBytes, "backlog_bytes", c.Protocol.BacklogBytes, "recent_bytes", c.Protocol.RecentBytes)
}
