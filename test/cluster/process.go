package cluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// excerptBytes bounds how much of a log an error quotes.
const excerptBytes = 6 << 10

// A process is one run of the cairn command.
type process struct {
	name     string
	cmd      *exec.Cmd
	log      *os.File
	logStart int64 // where its output begins in the log

	paused  atomic.Bool
	doomed  atomic.Bool // its exit was asked for, or is expected
	exited  chan struct{}
	exitErr error // set before exited is closed, as is logEnd
	logEnd  int64
}

// spawn starts cairn, appending its output to name's log. The cleanups run
// before anyone is told of its exit.
func (c *Cluster) spawn(name, binary string, args, env []string, cleanups ...func()) (*process, error) {
	log, err := os.OpenFile(filepath.Join(c.LogDir(), name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	p := &process{name: name, cmd: exec.Command(binary, args...), log: log, exited: make(chan struct{})}
	p.cmd.Env = append(os.Environ(), env...)
	// Hiding the file makes exec use a pipe, which SetDiskFull leaves working.
	p.cmd.Stdout = &pipeTo{log}
	p.cmd.Stderr = p.cmd.Stdout
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	p.note("start " + strings.Join(args, " "))
	p.logStart = p.logSize()

	started := make(chan error)
	go func() {
		// The death signal comes when the starting thread ends, so keep that one.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.cmd.Start()
		started <- err
		if err == nil {
			p.exitErr = p.cmd.Wait()
			for _, cleanup := range cleanups {
				cleanup()
			}
			p.logEnd = p.logSize()
			p.note(p.cmd.ProcessState.String())
		}
		log.Close()
		close(p.exited)
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	return p, nil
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

func (p *process) pid() int { return p.cmd.Process.Pid }

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) signal(s syscall.Signal) {
	p.note("sent the signal: " + s.String())
	_ = p.cmd.Process.Signal(s) // it fails only if the process is gone
}

func (p *process) kill() {
	if p.running() {
		p.doomed.Store(true)
		p.signal(syscall.SIGKILL)
		<-p.exited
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
			return hopeless{p.exitError()}
		}
		return ready(ctx)
	})
}

// awaitExit returns an error unless the process exits with status 0.
func (p *process) awaitExit(ctx context.Context) error {
	select {
	case <-p.exited:
		if p.exitErr != nil {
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

// misbehaviour judges a process that has exited.
func (p *process) misbehaviour() error {
	output := p.output()
	if at := crash.FindIndex(output); at != nil {
		return fmt.Errorf("%s crashed or raced:\n%s", p.name, output[at[0]:min(at[0]+excerptBytes, len(output))])
	}
	if !p.doomed.Load() {
		return fmt.Errorf("unasked, %w", p.exitError())
	}
	return nil
}
