package system

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// An Interval is what some processes and their machine did in each second of a while.
type Interval struct {
	Cores, WrittenBytes []float64 // by process; a dead one has 0
	WithheldCores       float64   // that a virtual machine's host gave to others
}

func (i Interval) String() string {
	var b strings.Builder
	for _, cores := range i.Cores {
		fmt.Fprintf(&b, "%4.1f ", cores)
	}
	fmt.Fprintf(&b, "| %4.1f |", i.WithheldCores)
	for _, bytes := range i.WrittenBytes {
		fmt.Fprintf(&b, " %3.0f", bytes/1e6)
	}
	return b.String()
}

// MeterMachine returns a function that tells what happened since it was last called.
func MeterMachine(pids []int) func() Interval {
	at, before := time.Now(), totals(pids)
	return func() Interval {
		seconds, now := time.Since(at).Seconds(), totals(pids)
		rates := func(from, to []float64) (rates []float64) {
			for i := range to {
				rates = append(rates, max(0, to[i]-from[i])/seconds)
			}
			return rates
		}
		i := Interval{rates(before.Cores, now.Cores), rates(before.WrittenBytes, now.WrittenBytes), (now.WithheldCores - before.WithheldCores) / seconds}
		at, before = time.Now(), now
		return i
	}
}

// totals is an Interval of sums, where that has rates.
func totals(pids []int) (t Interval) {
	for _, pid := range pids {
		var seconds, written float64
		if process, err := procfs.NewProc(pid); err == nil {
			stat, _ := process.Stat()
			io, _ := process.IO()
			seconds, written = stat.CPUTime(), float64(io.WriteBytes)
		}
		t.Cores, t.WrittenBytes = append(t.Cores, seconds), append(t.WrittenBytes, written)
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		t.WithheldCores = stat.CPUTotal.Steal
	}
	return t
}

// A SyncProbe rewrites one block on the nodes' disk. When that is slow, so are their logs, whatever the nodes do.
type SyncProbe struct {
	*os.File
	slowest atomic.Int64
}

// NewSyncProbe returns a probe that the caller closes.
func (s *System) NewSyncProbe() (*SyncProbe, error) {
	file, err := os.OpenFile(filepath.Join(s.dir, "probe"), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	return &SyncProbe{File: file}, err
}

// Sync times one durable write.
func (p *SyncProbe) Sync() error {
	began := time.Now()
	_, err := p.WriteAt(make([]byte, 4096), 0)
	p.slowest.Store(max(p.slowest.Load(), int64(time.Since(began))))
	return err
}

// TakeSlowest returns the longest Sync since it was last called.
func (p *SyncProbe) TakeSlowest() time.Duration { return time.Duration(p.slowest.Swap(0)) }
