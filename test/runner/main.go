// Command runner runs the stages that .ci/run lists, side by side. It builds everything first. Then it runs each
// test as a process, the longest first, as many at once as the machine has room for.
//
// journal/910-ci-side-by-side.md has the reasons and the measurements.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

const (
	costsFile = ".ci/costs"
	skipsFile = ".ci/skips"
	// workDir is emptied by each run, which leaves its logs and its list of results there.
	workDir = "bin/ci"
	// binariesDir has a name that the pattern ./... passes over.
	binariesDir = workDir + "/_binaries"
)

var (
	only = flag.String("run", "", "run only the tests for which `regexp` matches \"PACKAGE NAME\", such as \"test/faults TestKilledNode\"")
	load = flag.Float64("load", 0.6, "the share of the cores that tests which go by the clock may use on average; the rest is for their bursts")
	// -starve finds the bugs that only a busy machine shows. It is off because it also fails tests that merely run out of time.
	// Use it after a change to starts, stops or takeovers. See journal/1290-a-failure-keeps-its-evidence.md.
	starve = flag.Bool("starve", false, "overbook the cores, and give the tests the real disk instead of one in memory")
)

var began = time.Now()

// evidenceDir has what the tests that fail in this run leave: their output, their nodes' logs and their records. No run deletes it.
var evidenceDir = "bin/failed/" + began.Format("2006-01-02T15.04.05.000")

func main() {
	log.SetFlags(0)
	if into := os.Getenv(collectVariable); into != "" {
		if err := collect(into, os.Args[1], os.Args[2:]); err != nil {
			log.Fatal(err)
		}
		return
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := run(ctx); errors.Is(err, errFailed) {
		os.Exit(1)
	} else if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	rows, err := readRows(os.Stdin, flag.Args())
	if err != nil {
		return err
	}
	filter, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	costs, err := readCosts(costsFile)
	if err != nil {
		return err
	}
	report, err := newReport(skipsFile)
	if err != nil {
		return err
	}
	mountPoint, err := os.MkdirTemp("", "ci")
	if err != nil {
		return err
	}
	defer os.Remove(mountPoint)
	pools, err := newPools(*load, min(*load, quietLoad), mountPoint)
	if *starve {
		pools, err = newPools(starvedLoad, starvedLoad, "")
	}
	if err != nil {
		return err
	}
	evidence, err := filepath.Abs(evidenceDir)
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(workDir), os.MkdirAll(binariesDir, 0o755), os.MkdirAll(evidence, 0o755), os.Setenv(clustertest.EvidenceVariable, evidence)); err != nil {
		return err
	}
	defer os.RemoveAll(binariesDir)
	defer os.Remove(evidence) // if it is empty

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := func(p *pool, jobs []*job) {
		running.Go(func() { p.run(ctx, costs.longestFirst(jobs, p, filter), report.add) })
	}
	// All that only computes goes first, each pool once it is built. The online pool's builds are the longest, so nothing waits for them.
	var jobs []*job
	for _, built := range [][]*pool{{pools.idle}, {pools.confined, pools.quiet, pools.shared}, {pools.online}} {
		more, err := prepare(ctx, rows, built)
		if err != nil {
			return err
		}
		jobs = append(jobs, more...)
		start(built[0], more)
	}
	// Tests that go by the clock then have the machine to themselves. A priority would not protect
	// them from a neighbour on the same physical core, or from a host that withholds what is over its share.
	for _, p := range []*pool{pools.quiet, pools.shared} {
		running.Wait()
		// A node's syncs must not wait behind what the builds wrote.
		if err := exec.CommandContext(ctx, "sync", "--file-system", workDir).Run(); err != nil {
			return fmt.Errorf("sync: %w", cmp.Or(context.Cause(ctx), err))
		}
		start(p, jobs)
	}
	running.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := costs.update(report.jobs).write(workDir + "/costs"); err != nil {
		return err
	}
	return report.conclude()
}

// say prints a line of progress.
func say(format string, args ...any) {
	fmt.Printf("%4.0f s  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
}
