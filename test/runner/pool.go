package main

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pbnjay/memory"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// A pool is some cores, and the way that jobs are run on them.
type pool struct {
	name string
	// cores and mebibytes are what its running jobs may use together, by their recorded costs.
	cores, mebibytes float64
	// wrapper goes before each job's command.
	wrapper []string
	// watched are the cores on which no job starts while they are busier than cores, whatever the costs say.
	watched []string
}

const (
	// jobsPerCoreMax bounds the jobs that use next to nothing.
	jobsPerCoreMax = 8
	// startGap keeps long jobs, which are busiest as their clusters start, from all starting at once.
	startGap = 100 * time.Millisecond
)

//go:embed isolate.sh
var isolate string

// newPools returns these:
//   - "idle" takes only the time that the others leave. It suits work that goes by no clock.
//   - "shared" gives each job namespaces of its own, with a disk at mountPoint, and no network but loopback.
//   - "reserved" does too, on cores that the shared jobs do not use.
//   - "online" leaves its few jobs the machine's network.
func newPools(reserve int, load float64, mountPoint string) ([]*pool, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var all []string
	for core := 0; len(all) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			all = append(all, strconv.Itoa(core))
		}
	}
	if reserve < 0 || reserve >= len(all) || load <= 0 {
		return nil, fmt.Errorf("-reserve must leave some of the %d cores, and -load must be over 0", len(all))
	}
	shared, reserved := all[reserve:], all[:reserve]
	if reserve == 0 {
		reserved = all
	}
	mebibytes := float64(memory.TotalMemory() >> 20)

	// Linux may share the cores equally among sessions, whatever their processes' priority, so the session gets one too.
	// That can be refused, at some cost to the other jobs' speed.
	idle := []string{"nice", "-n", "19", "chrt", "--idle", "0", "sh", "-c", `echo 19 2>/dev/null >/proc/self/autogroup; exec "$@"`, "idle"}
	isolated := func(cores []string) []string {
		unshare := []string{"taskset", "--cpu-list", strings.Join(cores, ","), "unshare", "--net", "--pid", "--mount-proc", "--kill-child"}
		if os.Geteuid() != 0 {
			return append(unshare, "--map-root-user", "sh", "-c", isolate, "isolate", "")
		}
		return append(unshare, "sh", "-c", isolate, "isolate", mountPoint)
	}
	return []*pool{
		{"idle", 2 * float64(len(all)), mebibytes / 4, idle, nil},
		{"shared", load * float64(len(shared)), mebibytes * 3 / 4, isolated(shared), shared},
		{"reserved", load * float64(len(reserved)), mebibytes / 8, isolated(reserved), reserved},
		{"online", 1, mebibytes / 8, []string{"taskset", "--cpu-list", strings.Join(shared, ",")}, nil},
	}, nil
}

// run starts the jobs in order, each when there is room for it, and returns when all have ended.
func (p *pool) run(ctx context.Context, jobs []*job, ended func(*job)) {
	if len(jobs) == 0 {
		return
	}
	say("the %s pool starts %d jobs", p.name, len(jobs))
	const whole = 1 << 20
	room := semaphore.NewWeighted(whole)
	var running sync.WaitGroup
	var booked atomic.Int64
	meter := meter{cores: p.watched}
	for _, j := range jobs {
		share := int64(whole * min(1, max(j.expected.cores()/p.cores, 1/(jobsPerCoreMax*p.cores), j.expected.mebibytes/p.mebibytes)))
		if room.Acquire(ctx, share) != nil {
			break
		}
		// Other programs may keep the machine busy for ever, so half of the room can always be had.
		for booked.Load() > whole/2 && meter.busy() > p.cores {
			time.Sleep(meterInterval)
		}
		booked.Add(share)
		running.Go(func() {
			defer room.Release(share)
			defer booked.Add(-share)
			if j.run(ctx, p.wrapper); ctx.Err() == nil {
				ended(j)
			}
		})
		if j.expected.seconds >= longSeconds {
			time.Sleep(startGap)
		}
	}
	running.Wait()
	say("the %s pool is done", p.name)
}
