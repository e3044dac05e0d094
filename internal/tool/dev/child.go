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
	// tetherVariable is set for a child, whose standard input is then its tether.
	tetherVariable = "CAIRN_DEV_TETHERED"
	// stopTimeout is how long a child gives itself to stop cleanly.
	stopTimeout     = 30 * time.Second
	pollInterval    = 25 * time.Millisecond
	excerptBytesMax = 2 << 10
)

// WithParent is the child's side of Run. In a process that Run started, the context
// that it returns also ends when the tether is let go. Elsewhere it returns ctx.
func WithParent(ctx context.Context) context.Context {
	if os.Getenv(tetherVariable) == "" {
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

	// Of its latest run:
	cmd        *exec.Cmd
	parentPipe *os.File // the end that we hold
	logPath    string
	logStart   int64
	exited     chan struct{}
}

// start runs the child, which keeps hold of the given tethers while it lives.
func (c *child) start(config Config, holds ...*os.File) error {
	// A file, not a pipe: a child that outlives us must still be able to log.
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
	stdin, tether, err := os.Pipe()
	if err != nil {
		return err
	}
	defer stdin.Close()

	cmd := exec.Command(config.Executable, c.args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = stdin, log, log, holds
	// The key's id names the node in the emulator's log and counters.
	cmd.Env = append(os.Environ(), tetherVariable+"=1", "AWS_PROFILE=", "AWS_ACCESS_KEY_ID="+c.name, "AWS_SECRET_ACCESS_KEY=none")
	// In our own process group, Ctrl-C would stop the emulator under the nodes.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		tether.Close()
		return fmt.Errorf("start %s: %w", c.name, err)
	}
	exited := make(chan struct{})
	c.cmd, c.parentPipe, c.logPath, c.logStart, c.exited = cmd, tether, logPath, logStart, exited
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

// stop lets go of the child's tether and waits for it. It reports only what
// goes wrong from now on.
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
	log, _ := os.ReadFile(c.logPath) // without it, the status alone must do
	log = log[min(int(c.logStart), len(log)):]
	return fmt.Errorf("%s ended with %v. The end of %s:\n%s", c.name, c.cmd.ProcessState, c.logPath, log[max(0, len(log)-excerptBytesMax):])
}
