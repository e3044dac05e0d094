package cluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/test/child"
)

// excerptBytes bounds how much of a log an error quotes.
const excerptBytes = 6 << 10

// A process is one run of a command. What is done to it is noted in its log, among its output.
type process struct {
	child    *child.Process
	name     string
	cmd      *exec.Cmd
	log      *os.File
	logStart int64 // where its output begins in the log
	logEnd   int64 // where its output ends; valid once it has exited

	paused       atomic.Bool
	exitExpected atomic.Bool
}

// spawn starts a command, and appends its output to the log called name. The cleanups run
// before any method reports that the process has exited.
func (c *Cluster) spawn(name, binary string, args, env []string, cleanups ...func()) (*process, error) {
	log, err := os.OpenFile(filepath.Join(c.LogDir(), name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	p := &process{name: name, cmd: exec.Command(binary, args...), log: log}
	p.cmd.Env = append(os.Environ(), env...)
	// Hiding the file makes exec use a pipe, so the process can still log after SetDiskFull.
	p.cmd.Stdout = &pipeTo{log}
	p.cmd.Stderr = p.cmd.Stdout
	p.note("start " + strings.Join(args, " "))
	p.logStart = p.logSize()
	p.child, err = child.Start(p.cmd, append(cleanups, p.closeLog)...)
	if err != nil {
		log.Close()
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	return p, nil
}

func (p *process) closeLog() {
	p.logEnd = p.logSize()
	p.note(p.cmd.ProcessState.String())
	p.log.Close()
}

type pipeTo struct{ file *os.File }

func (w *pipeTo) Write(b []byte) (int, error) { return w.file.Write(b) }

// note puts what was done to the process among what it printed.
func (p *process) note(what string) {
	fmt.Fprintf(p.log, "### %s %s\n", time.Now().Format("15:04:05.000"), what)
}

func (p *process) logSize() int64 {
	info, err := p.log.Stat()
	if err != nil {
		return 0
	}
	return info.Size()
}

func (p *process) pid() int { return p.child.PID() }

func (p *process) running() bool { return p.child.Running() }

func (p *process) signal(s syscall.Signal) {
	p.note("sent the signal: " + s.String())
	p.child.Signal(s)
}

func (p *process) kill() {
	if p.running() {
		p.exitExpected.Store(true)
		p.signal(syscall.SIGKILL)
		<-p.child.Exited()
	}
}

func (p *process) pause() {
	p.paused.Store(true)
	p.signal(syscall.SIGSTOP)
	for p.running() && !p.threadsStopped() {
		time.Sleep(time.Millisecond)
	}
}

func (p *process) threadsStopped() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.pid()))
	for _, thread := range threads {
		if status, err := os.ReadFile(thread); err == nil && !bytes.Contains(status, []byte("State:\tT")) {
			return false
		}
	}
	return true
}

func (p *process) resume() {
	p.signal(syscall.SIGCONT)
	p.paused.Store(false)
}

// await polls until the process is ready, or has exited.
func (p *process) await(ctx context.Context, ready func(context.Context) error) error {
	return Await(ctx, p.name+" to be ready", func(ctx context.Context) error {
		if !p.running() {
			return permanentError{p.exitError()}
		}
		return ready(ctx)
	})
}

// awaitExit returns an error unless the process exits with status 0.
func (p *process) awaitExit(ctx context.Context) error {
	select {
	case <-p.child.Exited():
		if p.child.Wait() != nil {
			return p.exitError()
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("waiting for %s to exit: %w", p.name, ctx.Err())
	}
}

// output returns what a process that has exited printed.
func (p *process) output() []byte {
	log, err := os.ReadFile(p.log.Name())
	if err != nil {
		return []byte(err.Error())
	}
	return log[min(p.logStart, p.logEnd):p.logEnd]
}

func (p *process) exitError() error {
	output := p.output()
	return fmt.Errorf("%s ended with %v:\n%s", p.name, p.cmd.ProcessState, output[max(0, len(output)-excerptBytes):])
}

var crash = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|http: panic serving`)

// misbehaviour returns an error if a process that has exited panicked, had a data race, or was not expected
// to exit.
func (p *process) misbehaviour() error {
	output := p.output()
	if at := crash.FindIndex(output); at != nil {
		return fmt.Errorf("%s crashed or raced:\n%s", p.name, output[at[0]:min(at[0]+excerptBytes, len(output))])
	}
	if !p.exitExpected.Load() {
		return fmt.Errorf("unasked, %w", p.exitError())
	}
	return nil
}
