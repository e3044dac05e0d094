package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// wholeCommand is the name of a job that is not one test.
const wholeCommand = "command"

// A job is one test, with its subtests, or else a stage's whole command.
type job struct {
	stage, pool  string
	pkg, name    string // pkg is the directory in which it runs
	command, env []string
	expected     cost

	start, end time.Duration // since the run began
	took       cost
	verdicts   []verdict
}

// A verdict is the end of a test or a subtest.
type verdict struct {
	test   string
	action string // "pass", "fail" or "skip"
	output string
}

func (j *job) String() string { return j.stage + " " + j.pkg + " " + j.name }

func (j *job) log() string { return filepath.Join(workDir, "logs", j.stage, j.pkg, j.name+".log") }

// command returns a command that has a session of its own, all of which is killed if the context ends.
func command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

func cpuTime(cmd *exec.Cmd) time.Duration {
	return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
}

// run leaves the job with a verdict under its own name, which is a failure unless the test and its process both say otherwise.
func (j *job) run(ctx context.Context, wrapper []string) {
	j.start = time.Since(began)
	output, err := j.execute(ctx, wrapper)
	j.end = time.Since(began)
	if err == nil && j.name == wholeCommand {
		j.verdicts = append(j.verdicts, verdict{test: j.name, action: "pass"})
	}
	if err == nil && !slices.ContainsFunc(j.verdicts, func(v verdict) bool { return v.test == j.name }) {
		err = errors.New("it ended without a verdict")
	}
	if err != nil && !slices.ContainsFunc(j.verdicts, func(v verdict) bool { return v.action == "fail" }) {
		j.verdicts = slices.DeleteFunc(j.verdicts, func(v verdict) bool { return v.test == j.name })
		j.verdicts = append(j.verdicts, verdict{j.name, "fail", fmt.Sprintf("%v\n%s", err, output)})
	}
}

func (j *job) execute(ctx context.Context, wrapper []string) (output string, err error) {
	if err := os.MkdirAll(filepath.Dir(j.log()), 0o755); err != nil {
		return "", err
	}
	log, err := os.Create(j.log())
	if err != nil {
		return "", err
	}
	defer log.Close()
	cmd := command(ctx, slices.Concat(wrapper, j.command)...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = j.pkg, append(j.env, "CAIRN_TEST_PREBUILT=1"), log, log
	if err := cmd.Start(); err != nil {
		return "", err
	}
	exit := cmd.Wait()
	// The kernel tells only of the largest process, and a story has about four.
	largest := float64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10)
	j.took = cost{(time.Since(began) - j.start).Seconds(), cpuTime(cmd).Seconds(), 4 * largest}

	framed, err := os.ReadFile(j.log())
	if err != nil {
		return "", err
	}
	if j.verdicts, output, err = parse(framed); err != nil {
		return "", err
	}
	return output, errors.Join(exit, os.WriteFile(j.log(), []byte(output), 0o644))
}

var test2json = sync.OnceValues(exec.Command("go", "tool", "-n", "test2json").Output)

// parse returns the verdicts in a test binary's output, and that output as plain text.
func parse(framed []byte) (verdicts []verdict, plain string, err error) {
	tool, err := test2json()
	if err != nil {
		return nil, "", err
	}
	convert := exec.Command(strings.TrimSpace(string(tool)))
	convert.Stdin = bytes.NewReader(framed)
	events, err := convert.Output()
	if err != nil {
		return nil, "", err
	}
	var all strings.Builder
	outputs := map[string][]string{}
	for line := range bytes.Lines(events) {
		var event struct{ Action, Test, Output string }
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, "", err
		}
		all.WriteString(event.Output)
		if !strings.HasPrefix(event.Output, "=== ") && !strings.HasPrefix(event.Output, "--- ") {
			outputs[event.Test] = append(outputs[event.Test], event.Output)
		}
		if event.Test != "" && slices.Contains([]string{"pass", "fail", "skip"}, event.Action) {
			verdicts = append(verdicts, verdict{event.Test, event.Action, strings.Join(outputs[event.Test], "")})
		}
	}
	return verdicts, all.String(), nil
}
