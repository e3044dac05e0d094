// Package child starts the long-running processes of tests and benchmarks: nodes, emulators,
// proxies and etcd. On Linux the kernel kills a child when the program that started it dies,
// so a test that times out or is killed leaves nothing running.
package child

import (
	"os"
	"os/exec"
	"runtime"
)

// A Process is one run of a command. It is safe for concurrent use.
type Process struct {
	cmd    *exec.Cmd
	exited chan struct{}
	err    error // is set before exited is closed
}

// Start starts cmd, and replaces its SysProcAttr. Once the process has exited, the onExit
// functions run in order, and only then do Running, Exited and Kill report the exit.
func Start(cmd *exec.Cmd, onExit ...func()) (*Process, error) {
	cmd.SysProcAttr = killedWithParent()
	p := &Process{cmd: cmd, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the thread that started the child ends,
		// even if the program goes on. So this goroutine keeps its thread for the child's life.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err != nil {
			return
		}
		p.err = cmd.Wait()
		for _, f := range onExit {
			f()
		}
		close(p.exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// PID returns the process id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Exited returns a channel that is closed when the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Wait waits for the process to exit, and returns an error unless its status was 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.err
}

// Running reports whether the process has yet to exit. A paused process counts as running.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Signal sends a signal. It does nothing if the process has exited.
func (p *Process) Signal(s os.Signal) { _ = p.cmd.Process.Signal(s) }

// Kill sends SIGKILL, and returns when the process has exited.
func (p *Process) Kill() {
	p.Signal(os.Kill)
	<-p.exited
}
