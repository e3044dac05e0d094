package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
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
	// quietLoad is -load for the quiet pool, whose bursts must never have to wait.
	quietLoad = 0.3
	// starvedLoad is -load for both under -starve.
	starvedLoad = 2
	// confinedLoad is -load for the confined pool's cores.
	confinedLoad = 0.75
	// onlineNice puts the online pool after all but the idle one.
	onlineNice = 10
	// The next job starts after a long one by this share of its time, or startGapMax. The meter has then seen what that takes.
	startGapShare = 60
	startGapMax   = 2 * time.Second
	// weightMax bounds how many equal shares of a busy machine one job gets.
	weightMax = 4
)

//go:embed isolate.sh
var isolate string

type pools struct {
	// idle takes only the time that the others leave. It suits work that goes by no clock.
	idle *pool
	// shared gives each job namespaces of its own, with a disk, and no network but loopback.
	shared *pool
	// quiet does too, and leaves most of the machine unused. It suits tests that a short wait for a core would fail.
	quiet *pool
	// confined does too, on half of the cores. It suits tests that would take every core that they can get.
	confined *pool
	// online leaves its few jobs, which mostly compile, the machine's network.
	online *pool
}

// newPools returns pools whose jobs have their disks in memory, at mountPoint. If that is empty, they use the machine's disk.
func newPools(load, quietLoad float64, mountPoint string) (*pools, error) {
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
	if load <= 0 {
		return nil, errors.New("-load must be over 0")
	}
	half := all[min(len(all)/2, max(len(all)-2, 0)):] // and at least two
	cores, mebibytes := float64(len(all)), float64(memory.TotalMemory()>>20)

	isolated := func(cores []string) []string {
		unshare := []string{"taskset", "--cpu-list", strings.Join(cores, ","), "unshare", "--net", "--pid", "--mount-proc", "--kill-child"}
		if os.Geteuid() != 0 {
			return append(unshare, "--map-root-user", "sh", "-c", isolate, "isolate", "")
		}
		return append(unshare, "sh", "-c", isolate, "isolate", mountPoint)
	}
	return &pools{
		idle:     &pool{"idle", 2 * cores, mebibytes / 3, append(nice(19), "chrt", "--idle", "0"), nil},
		shared:   &pool{"shared", load * cores, mebibytes * 3 / 4, isolated(all), all},
		quiet:    &pool{"quiet", quietLoad * cores, mebibytes * 3 / 4, isolated(all), all},
		confined: &pool{"confined", confinedLoad * float64(len(half)), mebibytes / 3, isolated(half), nil},
		online:   &pool{"online", 1, mebibytes / 8, nice(onlineNice), nil},
	}, nil
}

// nice returns a wrapper that lowers a job's priority. Linux may share the cores equally among sessions, whatever their
// processes' priority, so the session's is lowered too. That can be refused, at some cost to the other jobs' speed.
func nice(by int) []string {
	return append([]string{"nice", "-n", strconv.Itoa(by)}, niceSession(by)...)
}

func niceSession(by int) []string {
	return []string{"sh", "-c", fmt.Sprintf(`echo %d 2>/dev/null >/proc/self/autogroup; exec "$@"`, by), "nice"}
}

// wrapperFor gives a job of a watched pool a share of the cores in proportion to its booking. With only an equal
// share, one that needs three cores would be the first to run out of time.
func (p *pool) wrapperFor(j *job) []string {
	if p.watched == nil {
		return p.wrapper
	}
	const weightPerStep = 1.25 // of nice, in Linux
	steps := math.Log(min(max(j.expected.cores(), 1), weightMax)) / math.Log(weightPerStep)
	return slices.Concat(niceSession(-int(math.Round(steps))), p.wrapper)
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
		// Other programs may keep the machine busy for ever, or the host may withhold most of it, so a quarter of the room can always be had.
		for booked.Load() > whole/4 && meter.busy() > p.cores {
			time.Sleep(meterInterval)
		}
		booked.Add(share)
		running.Go(func() {
			defer room.Release(share)
			defer booked.Add(-share)
			if j.run(ctx, p.wrapperFor(j)); ctx.Err() == nil {
				ended(j)
			}
		})
		if j.expected.seconds >= longSeconds {
			time.Sleep(min(time.Duration(j.expected.seconds*float64(time.Second))/startGapShare, startGapMax))
		}
	}
	running.Wait()
	say("the %s pool is done", p.name)
}
