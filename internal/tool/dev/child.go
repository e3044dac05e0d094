package dev

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

const (
	// childVariable is set in a child's environment. It says that standard input is a pipe
	// from the parent.
	childVariable = "CAIRN_DEV_CHILD"
	// stopTimeout is how long a child gives itself to stop cleanly.
	stopTimeout     = 30 * time.Second
	pollInterval    = 25 * time.Millisecond
	excerptBytesMax = 2 << 10
)

// WithParent is the child's side of Run. In a process that Run started, it returns a context
// that also ends when the parent closes its pipe or dies. In any other process it returns ctx.
func WithParent(ctx context.Context) context.Context {
	if os.Getenv(childVariable) == "" {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		io.Copy(io.Discard, os.Stdin)
		cancel()
		time.Sleep(stopTimeout)
		fmt.Fprintln(os.Stderr, "cairn: still not stopped after", stopTimeout)
		os.Exit(1)
	}()
	return ctx
}

// A child is the emulator or a node.
type child struct {
	name     string
	args     []string
	readyURL string

	// These describe the child's most recent run.
	cmd        *exec.Cmd
	parentPipe *os.File // the writing end of the child's standard input
	logPath    string
	logStart   int64
	exited     chan struct{}
}

// start starts the child. It inherits the files in holds, and keeps them open while it lives.
func (c *child) start(config Config, holds ...*os.File) error {
	// Log to a file and not to a pipe, because a child must still be able to log after the
	// parent has died.
	logPath := filepath.Join(config.Dir, c.name+".log")
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	logStart, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	stdin, parentPipe, err := os.Pipe()
	if err != nil {
		return err
	}
	defer stdin.Close()

	cmd := exec.Command(config.Executable, c.args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = stdin, log, log, holds
	// The key's id names the node in the emulator's log and counters.
	cmd.Env = append(os.Environ(), childVariable+"=1", "AWS_PROFILE=", "AWS_ACCESS_KEY_ID="+c.name, "AWS_SECRET_ACCESS_KEY=none")
	// Give the child its own process group. Otherwise Ctrl-C would stop the emulator before
	// the nodes have flushed.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		parentPipe.Close()
		return fmt.Errorf("start %s: %w", c.name, err)
	}
	exited := make(chan struct{})
	c.cmd, c.parentPipe, c.logPath, c.logStart, c.exited = cmd, parentPipe, logPath, logStart, exited
	go func() {
		cmd.Wait()
		close(exited)
	}()
	return nil
}

func (c *child) awaitReady(ctx context.Context) error {
	for !c.ready(ctx) {
		select {
		case <-time.After(pollInterval):
		case <-c.exited:
			return c.failure()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (c *child) ready(ctx context.Context) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.readyURL, nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// stop closes the child's pipe, and waits for it to exit. It returns nil for a child that had
// already exited.
func (c *child) stop() error {
	if c.cmd == nil {
		return nil
	}
	select {
	case <-c.exited:
		c.parentPipe.Close()
		return nil
	default:
	}
	c.parentPipe.Close()
	c.cmd.Process.Signal(syscall.SIGCONT) // someone may have paused it
	<-c.exited
	if !c.cmd.ProcessState.Success() {
		return c.failure()
	}
	return nil
}

// failure describes a child that has exited.
func (c *child) failure() error {
	log, _ := os.ReadFile(c.logPath) // if this fails, only the exit status is reported
	log = log[min(int(c.logStart), len(log)):]
	return fmt.Errorf("%s ended with %v. The end of %s:\n%s", c.name, c.cmd.ProcessState, c.logPath, log[max(0, len(log)-excerptBytesMax):])
}
