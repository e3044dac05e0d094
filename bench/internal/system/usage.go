package system

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

// Usage is what a system used over some time.
type Usage struct {
	Cores          float64 `json:"cores"` // all nodes together
	GeneratorCores float64 `json:"generator_cores"`
	// Each of these is the largest node's. The peak is since its process started.
	MemoryBytes     float64 `json:"memory_bytes"`
	PeakMemoryBytes float64 `json:"peak_memory_bytes"`
	DiskBytes       float64 `json:"disk_bytes"`

	PeerBytesPerSecond float64 `json:"peer_bytes_per_second"` // that all nodes send each other
	ZoneBytesPerSecond float64 `json:"zone_bytes_per_second"` // of those, from one zone to another

	Bucket *BucketUsage `json:"bucket,omitempty"`
}

// BucketUsage is Cairn's use of the emulator.
type BucketUsage struct {
	EmulatorCores     float64            `json:"emulator_cores"`
	PutsPerSecond     float64            `json:"puts_per_second"` // and lists, which cost the same
	GetsPerSecond     float64            `json:"gets_per_second"`
	PutBytesPerSecond float64            `json:"put_bytes_per_second"`
	StoredBytes       float64            `json:"stored_bytes"`
	ReadBytesByNode   map[string]float64 `json:"read_bytes_by_node"`
}

// S3 Standard's list prices in us-east-1, in dollars.
const (
	putPrice       = 0.005 / 1000
	getPrice       = 0.0004 / 1000
	byteMonthPrice = 0.023 / (1 << 30)
	month          = 730 * time.Hour
	// retention is how long Cairn keeps history by default.
	retention = 2 * time.Hour
)

// DollarsAMonth extends the measured rates to a month, in which the bucket holds
// what it does now and also everything put within the retention time.
func (b *BucketUsage) DollarsAMonth() float64 {
	return (b.PutsPerSecond*putPrice+b.GetsPerSecond*getPrice)*month.Seconds() +
		(b.StoredBytes+b.PutBytesPerSecond*retention.Seconds())*byteMonthPrice
}

// Measure returns what the system uses while work runs. It counts the nodes
// that run at the start.
func (s *System) Measure(ctx context.Context, work func() error) (u Usage, err error) {
	var nodes []int
	for _, p := range s.Processes {
		if p.Running() {
			nodes = append(nodes, p.PID())
		}
	}
	before := s.peerTraffic() // which takes seconds if there are many sockets, so no clock runs yet
	bucketUsage, err := s.meterBucket(ctx)
	if err != nil {
		return u, err
	}
	cores, generatorCores := MeterCores(nodes...), MeterCores(os.Getpid())
	began := time.Now()
	if err := work(); err != nil {
		return u, err
	}
	u.Cores, u.GeneratorCores = cores(), generatorCores()
	seconds := time.Since(began).Seconds()
	if u.Bucket, err = bucketUsage(); err != nil {
		return u, err
	}
	after := s.peerTraffic()
	u.PeerBytesPerSecond, u.ZoneBytesPerSecond = (after.all-before.all)/seconds, (after.betweenZones-before.betweenZones)/seconds
	for _, pid := range nodes {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return u, fmt.Errorf("a node has exited: %w", err)
		}
		status, err := process.NewStatus()
		if err != nil {
			return u, err
		}
		u.MemoryBytes, u.PeakMemoryBytes = max(u.MemoryBytes, float64(status.VmRSS)), max(u.PeakMemoryBytes, float64(status.VmHWM))
	}
	for _, dir := range s.dataDirs {
		u.DiskBytes = max(u.DiskBytes, diskBytes(dir))
	}
	return u, nil
}

// ResidentBytes returns a process's resident memory, or 0 if it is gone.
func ResidentBytes(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return float64(status.VmRSS)
}

// MeterCores returns a function that tells how many cores the processes have
// kept busy, on average, since now.
func MeterCores(pids ...int) func() float64 {
	seconds := func() (sum float64) {
		for _, pid := range pids {
			if process, err := procfs.NewProc(pid); err == nil {
				if stat, err := process.Stat(); err == nil {
					sum += stat.CPUTime()
				}
			}
		}
		return sum
	}
	began, before := time.Now(), seconds()
	return func() float64 { return (seconds() - before) / time.Since(began).Seconds() }
}

func (s *System) meterBucket(ctx context.Context) (func() (*BucketUsage, error), error) {
	if s.Cluster == nil {
		return func() (*BucketUsage, error) { return nil, nil }, nil
	}
	began, cores := time.Now(), MeterCores(s.Cluster.EmulatorPID())
	before, err := s.Cluster.Emulator().Counters(ctx)
	return func() (*BucketUsage, error) {
		after, err := s.Cluster.Emulator().Counters(ctx)
		seconds := time.Since(began).Seconds()
		rate := func(o emulator.Operation) float64 {
			return float64(after.Total[o].Requests-before.Total[o].Requests) / seconds
		}
		b := &BucketUsage{
			EmulatorCores: cores(), PutsPerSecond: rate(emulator.Put) + rate(emulator.List), GetsPerSecond: rate(emulator.Get),
			PutBytesPerSecond: float64(after.Total[emulator.Put].Bytes-before.Total[emulator.Put].Bytes) / seconds,
			StoredBytes:       float64(after.StoredBytes), ReadBytesByNode: map[string]float64{},
		}
		for _, n := range s.Cluster.Nodes() {
			b.ReadBytesByNode[n.Name] = float64(after.ByClient[n.Name][emulator.Get].Bytes - before.ByClient[n.Name][emulator.Get].Bytes)
		}
		return b, err
	}, err
}

// diskBytes skips files that vanish while it looks.
func diskBytes(dir string) (sum float64) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			sum += float64(stat.Blocks * 512)
		}
		return nil
	})
	return sum
}

// diskReserveBytes is left for everyone else.
const diskReserveBytes = 5e9

// DiskRoom returns how many bytes a run may write under dir.
func DiskRoom(dir string) (float64, error) {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(dir, &stat); err != nil {
		return 0, fmt.Errorf("%s: %w", dir, err)
	}
	free := float64(stat.Bavail) * float64(stat.Bsize)
	return free - min(diskReserveBytes, free/2), nil
}

// CheckDisk refuses a run that is expected to write more under dir than fits.
func CheckDisk(dir string, expectedBytes float64) error {
	room, err := DiskRoom(dir)
	if err == nil && expectedBytes > room {
		return fmt.Errorf("this run needs about %.1f GB, and %s has room for %.1f GB: make it smaller, or choose another --dir",
			expectedBytes/1e9, dir, room/1e9)
	}
	return err
}
