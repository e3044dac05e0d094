package pace

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var born = time.Now()

// Read returns this process's reading. It takes a few hundred microseconds.
func Read() (Reading, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return Reading{}, err
	}
	threads, threadsErr := fs.AllThreads(os.Getpid())
	machine, machineErr := fs.Stat()
	var cores unix.CPUSet
	if err := cmp.Or(threadsErr, machineErr, unix.SchedGetaffinity(os.Getpid(), &cores)); err != nil {
		return Reading{}, err
	}
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	all := machine.CPUTotal
	r := Reading{At: time.Since(born), Busy: seconds(all.User + all.Nice + all.System + all.IRQ + all.SoftIRQ), Stolen: seconds(all.Steal)}
	for _, thread := range threads {
		if s, err := thread.Schedstat(); err == nil { // or it has just ended
			r.Ran, r.Waited = r.Ran+time.Duration(s.RunningNanoseconds), r.Waited+time.Duration(s.WaitingNanoseconds)
		}
	}
	groups := text("/proc/self/cgroup")
	r.MilliCores = withinLimits(1000*uint64(cores.Count()), "/sys/fs/cgroup", groups)
	r.Place = xxhash.Sum64String(fmt.Sprint(text("/proc/sys/kernel/random/boot_id"), cores, groups))
	return r, nil
}

func text(path string) string {
	data, _ := os.ReadFile(path)
	return string(data)
}

// withinLimits lowers milliCores to the limits of a process's cgroup and those above it. groups is its /proc/self/cgroup.
func withinLimits(milliCores uint64, root, groups string) uint64 {
	for line := range strings.Lines(groups) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		for group, more := filepath.Join("/", fields[2]), true; more; group, more = filepath.Dir(group), group != "/" {
			dir := filepath.Join(root, fields[1], group)
			limit := strings.Fields(text(dir+"/cpu.max") + text(dir+"/cpu.cfs_quota_us") + text(dir+"/cpu.cfs_period_us"))
			if len(limit) != 2 {
				continue
			}
			quota, quotaErr := strconv.ParseUint(limit[0], 10, 32) // which is "max" or -1 if there is none
			period, periodErr := strconv.ParseUint(limit[1], 10, 32)
			if quotaErr == nil && periodErr == nil && period > 0 {
				milliCores = min(milliCores, 1000*quota/period)
			}
		}
	}
	return milliCores
}
