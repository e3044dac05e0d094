package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A row is one line of the table in .ci/run.
type row struct {
	stage string // or everyStage
	pool  string
	// how is one of these:
	//   - "build": the command runs before any test, after the earlier rows of its stage. It may use the network.
	//   - "each": so does this one, but its `go test` only compiles. Each test that it would have run becomes a job.
	//   - "whole": the command is one job.
	how     string
	command string
}

// everyStage marks the builds that all stages of a pool need.
const everyStage = "*"

var rowSyntax = regexp.MustCompile(`^(\S+) +(idle|shared|quiet|confined|online) +(build|each|whole) +(.+)\n$`)

// readRows returns the rows of some stages, or else of all.
func readRows(table io.Reader, stages []string) (rows []row, err error) {
	text, err := io.ReadAll(table)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		switch m := rowSyntax.FindStringSubmatch(line); {
		case strings.HasPrefix(line, "#"):
		case m == nil:
			return nil, fmt.Errorf("%q is not a stage's row", line)
		case len(stages) == 0 || m[1] == everyStage || slices.Contains(stages, m[1]):
			rows = append(rows, row{m[1], m[2], m[3], m[4]})
		}
	}
	for _, stage := range stages {
		if !slices.ContainsFunc(rows, func(r row) bool { return r.stage == stage }) {
			return nil, fmt.Errorf(".ci/run has no stage %q", stage)
		}
	}
	return rows, nil
}

// prepare builds the stages of some pools, and returns their jobs.
func prepare(ctx context.Context, rows []row, pools []*pool) ([]*job, error) {
	// Commands that run at once would each compile the packages that they have in common, so the common builds go first.
	var common, others [][]int
	for i, r := range rows {
		switch {
		case !slices.ContainsFunc(pools, func(p *pool) bool { return p.name == r.pool }):
		case r.stage == everyStage:
			common = append(common, []int{i})
		case len(others) > 0 && rows[others[len(others)-1][0]].stage == r.stage:
			others[len(others)-1] = append(others[len(others)-1], i)
		default:
			others = append(others, []int{i})
		}
	}
	if others == nil {
		return nil, nil
	}
	jobs := make([][]*job, len(rows))
	for _, stages := range [][][]int{common, others} {
		builds, ctx := errgroup.WithContext(ctx)
		builds.SetLimit(max(1, runtime.NumCPU()/2))
		for _, stage := range stages {
			builds.Go(func() (err error) {
				for _, i := range stage {
					if jobs[i], err = rows[i].prepare(ctx); err != nil {
						return err
					}
				}
				return nil
			})
		}
		if err := builds.Wait(); err != nil {
			return nil, err
		}
	}
	return slices.Concat(jobs...), nil
}

func (r row) prepare(ctx context.Context) ([]*job, error) {
	switch r.how {
	case "whole":
		return []*job{{stage: r.stage, pool: r.pool, pkg: ".", name: wholeCommand, command: []string{"bash", "-c", r.command}, env: os.Environ()}}, nil
	case "build":
		return nil, r.build(ctx)
	}
	dir, err := os.MkdirTemp(binariesDir, r.stage)
	if err != nil {
		return nil, err
	}
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	flags, err := exec.Command("go", "env", "GOFLAGS").Output()
	if err != nil {
		return nil, err
	}
	dir = filepath.Join(root, dir)
	err = r.build(ctx, collectVariable+"="+dir, "GOTMPDIR="+dir,
		fmt.Sprintf("GOFLAGS=%s -count=1 '-exec=\"%s\"'", strings.TrimSpace(string(flags)), filepath.Join(root, os.Args[0])))
	if err != nil {
		return nil, err
	}
	return r.collected(root, dir)
}

func (r row) build(ctx context.Context, env ...string) error {
	line := []string{"bash", "-c", r.command}
	if r.pool == "online" { // which is built while the other pools run
		line = append(nice(onlineNice), line...)
	}
	cmd := command(ctx, line...)
	cmd.Env = append(os.Environ(), env...)
	start := time.Now()
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s\nstage %s: %s: %w", output, r.stage, r.command, err)
	}
	say("built in %3.0f s and %4.0f core-seconds: %s: %.60s", time.Since(start).Seconds(), cpuTime(cmd).Seconds(), r.stage, r.command)
	return nil
}

// collectVariable tells this program that `go test -exec` has started it in place of a test binary. It names a directory.
const collectVariable = "CAIRN_RUNNER_COLLECT"

// An invocation is how `go test` would have run a package's tests.
type invocation struct {
	Dir     string
	Command []string
	Env     []string
	Tests   []string
}

// collect keeps a test binary, which `go test` is about to delete, and its invocation.
func collect(into, binary string, args []string) error {
	dir, err := os.MkdirTemp(into, "package")
	if err != nil {
		return err
	}
	kept := filepath.Join(dir, filepath.Base(binary))
	if err := os.Link(binary, kept); err != nil {
		return err
	}
	in := invocation{Command: append([]string{kept}, args...)}
	if in.Dir, err = os.Getwd(); err != nil {
		return err
	}
	in.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == collectVariable || name == "GOFLAGS" || name == "GOTMPDIR"
	})
	var pattern, skipped string
	for _, arg := range args {
		if value, ok := strings.CutPrefix(arg, "-test.run="); ok {
			pattern = value
		} else if value, ok := strings.CutPrefix(arg, "-test.skip="); ok {
			skipped = value
		}
	}
	list := exec.Command(kept, append(args, "-test.list="+cmp.Or(pattern, "."))...)
	list.Env, list.Stderr = in.Env, os.Stderr
	listed, err := list.Output()
	if err != nil {
		return fmt.Errorf("list the tests of %s: %w", in.Dir, err)
	}
	in.Tests = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`).FindAllString(string(listed), -1)
	if skipped != "" { // which a list ignores
		in.Tests = slices.DeleteFunc(in.Tests, regexp.MustCompile(skipped).MatchString)
	}
	encoded, err := json.Marshal(in)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "invocation"), encoded, 0o600)
}

// collected returns a job for each test that collect has found.
func (r row) collected(root, dir string) (jobs []*job, err error) {
	files, _ := filepath.Glob(filepath.Join(dir, "package*", "invocation"))
	for _, file := range files {
		encoded, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		var in invocation
		if err := json.Unmarshal(encoded, &in); err != nil {
			return nil, err
		}
		pkg, err := filepath.Rel(root, in.Dir)
		if err != nil {
			return nil, err
		}
		for _, name := range in.Tests {
			jobs = append(jobs, &job{stage: r.stage, pool: r.pool, pkg: pkg, name: name,
				command: slices.Concat(in.Command, []string{"-test.v=test2json", "-test.run=^" + name + "$"}),
				env:     slices.Concat(in.Env, []string{"GOFLAGS=" + os.Getenv("GOFLAGS")})})
		}
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("stage %s: %s has no tests", r.stage, r.command)
	}
	return jobs, nil
}
