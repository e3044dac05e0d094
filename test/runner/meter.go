package main

import (
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

// meterInterval is long enough for the kernel's ticks of 10 ms to give a fair reading.
const meterInterval = 250 * time.Millisecond

// meterMemory is the time over which readings are averaged. A machine that is too busy still has lulls, and a job that starts in one stays.
const meterMemory = 3 * time.Second

// A core that the host withholds counts as stealWeight cores, since whatever ran there stands still, and the host mostly gives
// all that is asked once we ask for less. If it does not, the run could take hours, so that ends when the run is stealWeighedFor old.
const (
	stealWeight     = 3
	stealWeighedFor = 40 * time.Minute
)

// A meter tells how busy some cores are, leaving out work of low priority.
type meter struct {
	cores []string

	at           time.Time
	used, stolen float64 // core-seconds by then
	reading      float64
	average      float64
}

// busy returns how many of the cores were in use between the last two readings, or lately if that is more, or 0 if the kernel does not say.
func (m *meter) busy() float64 {
	if time.Since(m.at) < meterInterval {
		return max(m.reading, m.average)
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0
	}
	var used, stolen float64
	for _, core := range m.cores {
		number, _ := strconv.ParseInt(core, 10, 64)
		c := stat.CPU[number]
		used, stolen = used+c.User+c.System+c.IRQ+c.SoftIRQ, stolen+c.Steal
	}
	weight := 1.0
	if time.Since(began) < stealWeighedFor {
		weight = stealWeight
	}
	took := time.Since(m.at).Seconds()
	m.reading = (used - m.used + weight*(stolen-m.stolen)) / took
	m.at, m.used, m.stolen = time.Now(), used, stolen
	m.average += (m.reading - m.average) * min(1, took/meterMemory.Seconds())
	return max(m.reading, m.average)
}
