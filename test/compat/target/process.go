package target

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A Process is a program that runs beside a test, and is killed when that ends.
type Process struct {
	t      *testing.T
	cmd    *exec.Cmd
	log    string
	exited chan struct{}
}

// StartProcess starts a program.
func StartProcess(t *testing.T, binary string, args ...string) *Process {
	dir := t.TempDir()
	clustertest.KeepLogsIfFailed(t, dir)
	log, err := os.Create(filepath.Join(dir, filepath.Base(binary)+".log"))
	require.NoError(t, err)
	defer log.Close()
	p := &Process{t: t, cmd: exec.Command(binary, args...), log: log.Name(), exited: make(chan struct{})}
	p.cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=operator", "AWS_SECRET_ACCESS_KEY=none")
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, p.cmd.Start())
	go func() {
		p.cmd.Wait()
		close(p.exited)
	}()
	t.Cleanup(p.Kill)
	return p
}

// Follow starts `cairn import --follow`, from an etcd into a cluster's bucket.
func Follow(t *testing.T, etcd []string, into *cluster.Cluster, flags ...string) *Process {
	cairn, err := cluster.Build()
	require.NoError(t, err)
	return StartProcess(t, cairn, append([]string{"import", "--follow", strings.Join(etcd, ","), "--bucket", into.BucketURL()}, flags...)...)
}

// Switch is Follow with --switch. It leaves a starved machine all the time that it needs.
func Switch(t *testing.T, etcd []string, into *cluster.Cluster, flags ...string) *Process {
	return Follow(t, etcd, into, append([]string{"--switch", "--pause-limit", clustertest.Patience.String()}, flags...)...)
}

// FreeAddress returns an address for a Process to listen on.
func FreeAddress(t *testing.T, c *cluster.Cluster) string {
	address, err := c.ReserveAddress()
	require.NoError(t, err)
	return address
}

// StartFollowing returns three nodes that have caught up with an etcd, and the command that feeds them.
func StartFollowing(t *testing.T, etcd []string, empty *cluster.Cluster, flags ...string) (*Cairn, *Process) {
	c := &Cairn{Cluster: empty, t: t}
	p := Follow(t, etcd, c.Cluster, flags...)
	p.Await("start the nodes now")
	for range 3 {
		_, err := c.AddNode()
		require.NoError(t, err)
	}
	require.NoError(t, c.AwaitReady(clustertest.Context(t)))
	p.Await("msg=following")
	c.addresses = c.Cluster.Endpoints()
	return c, p
}

// Log returns all that p has printed.
func (p *Process) Log() string {
	said, err := os.ReadFile(p.log)
	require.NoError(p.t, err)
	return string(said)
}

// Running reports whether p has yet to exit.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Await waits until p has printed some text.
func (p *Process) Await(text string) {
	p.t.Helper()
	cluster.Await(clustertest.Context(p.t), text, func(context.Context) error {
		if p.Running() && !strings.Contains(p.Log(), text) {
			return errors.New("not yet")
		}
		return nil
	})
	require.True(p.t, strings.Contains(p.Log(), text), "it never said %q", text)
}

// Ends waits for p to exit, which it must with that status and after printing that text.
func (p *Process) Ends(status int, text string) {
	p.t.Helper()
	p.Await(text)
	select {
	case <-p.exited:
	case <-clustertest.Context(p.t).Done():
		p.t.Fatalf("it said %q, but went on", text)
	}
	require.Equal(p.t, status, p.cmd.ProcessState.ExitCode())
}

// Kill is kill -9, and returns when the process is gone.
func (p *Process) Kill() {
	p.cmd.Process.Kill()
	<-p.exited
}

// Interrupt is Ctrl-C.
func (p *Process) Interrupt() { require.NoError(p.t, p.cmd.Process.Signal(os.Interrupt)) }

// Pause stops p until resume is called.
func (p *Process) Pause() (resume func()) {
	require.NoError(p.t, p.cmd.Process.Signal(syscall.SIGSTOP))
	return func() { require.NoError(p.t, p.cmd.Process.Signal(syscall.SIGCONT)) }
}
