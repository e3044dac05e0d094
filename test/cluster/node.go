package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// A Node is a name, a disk and some addresses, which outlast its processes.
type Node struct {
	// Name is also the node's access key at the emulator.
	Name    string
	DataDir string
	// The addresses that it listens on, as host:port.
	ClientAddress, PeerAddress, HTTPAddress string
	// Binary, Flags and Env may be changed before a Start.
	Binary     string
	Flags, Env []string
	// Launcher, if not empty, is a command such as nsenter that executes Binary in its own place.
	Launcher []string

	cluster      *Cluster
	zone         string
	proxyAddress string

	mu        sync.Mutex // guards processes
	processes []*process // the newest last
}

func (n *Node) String() string { return n.Name }

// process returns the newest process, or nil before the first Start.
func (n *Node) process() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.processes) == 0 {
		return nil
	}
	return n.processes[len(n.processes)-1]
}

// Start starts a process on the node's disk as it is, and does not wait for it.
func (n *Node) Start() error {
	if n.Running() {
		return fmt.Errorf("%s is already running", n)
	}
	if !slices.Contains(n.Flags, "--read-only") {
		if err := n.cluster.prepare(); err != nil {
			return err
		}
	}
	closeProxy := func() {}
	if n.cluster.config.Proxies {
		listener, err := n.cluster.proxy(n)
		if err != nil {
			return err
		}
		closeProxy = func() { listener.Close() }
	}
	command := slices.Concat(n.Launcher, []string{n.Binary, "serve"}, n.Flags)
	p, err := n.cluster.spawn(n.Name, command[0], command[1:], n.Env, closeProxy)
	if err != nil {
		closeProxy()
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.processes = append(n.processes, p)
	return nil
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool {
	p := n.process()
	return p != nil && p.running()
}

// PID returns the id of the node's newest process.
func (n *Node) PID() int { return n.process().pid() }

// Kill is kill -9, and returns when the process, if there was one, is gone.
func (n *Node) Kill() {
	if p := n.process(); p != nil {
		p.kill()
	}
}

// Stop sends SIGTERM, and waits for a clean exit.
func (n *Node) Stop(ctx context.Context) error {
	n.process().signal(syscall.SIGTERM)
	return n.AwaitExit(ctx)
}

// MayExit says that it is no misbehaviour if the process ends by itself.
func (n *Node) MayExit() { n.process().doomed.Store(true) }

// AwaitExit waits for the process to exit, as it then may, and returns an error
// unless its status was 0.
func (n *Node) AwaitExit(ctx context.Context) error {
	n.MayExit()
	return n.process().awaitExit(ctx)
}

// Pause is SIGSTOP, and returns when every thread has stopped.
func (n *Node) Pause() { n.process().pause() }

// Resume is SIGCONT.
func (n *Node) Resume() { n.process().resume() }

// Paused reports whether the node is between Pause and Resume.
func (n *Node) Paused() bool { return n.Running() && n.process().paused.Load() }

// AwaitReady waits for /readyz, and gives up if the process exits.
func (n *Node) AwaitReady(ctx context.Context) error {
	return n.process().await(ctx, func(ctx context.Context) error {
		_, err := n.Get(ctx, "/readyz")
		return err
	})
}

// Get fetches a path, such as /metrics, from the node's HTTP address.
func (n *Node) Get(ctx context.Context, path string) ([]byte, error) {
	return get(ctx, "http://"+n.HTTPAddress+path)
}

func get(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, response.Status, body)
	}
	return body, err
}

func (n *Node) confirmLeads(ctx context.Context) error {
	conn, err := grpc.NewClient(n.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer conn.Close()
	status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	if err == nil && status.Leader != status.Header.MemberId {
		err = fmt.Errorf("the head names %s, which does not say that it leads", n)
	}
	return err
}

// WipeDisk empties the disk of a node that is not running.
func (n *Node) WipeDisk() error { return os.RemoveAll(n.DataDir) }

// BackUpDisk copies the disk as it is at one instant, for RollBackDisk.
func (n *Node) BackUpDisk() error {
	if err := os.RemoveAll(n.backupDir()); err != nil {
		return err
	}
	if n.Running() && !n.Paused() {
		n.Pause()
		defer n.Resume()
	}
	return os.CopyFS(n.backupDir(), os.DirFS(n.DataDir))
}

// RollBackDisk replaces the disk of a node that is not running by its last backup.
func (n *Node) RollBackDisk() error {
	if err := n.WipeDisk(); err != nil {
		return err
	}
	return os.CopyFS(n.DataDir, os.DirFS(n.backupDir()))
}

func (n *Node) backupDir() string { return n.DataDir + ".backup" }

// SetDiskFull makes every write of the running process to a file fail, or work
// again. It limits the size of files, which unlike a small mount needs no root.
func (n *Node) SetDiskFull(full bool) error {
	var limit unix.Rlimit
	if err := unix.Prlimit(n.PID(), unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return err
	}
	limit.Cur = limit.Max
	if full {
		limit.Cur = 0
	}
	return unix.Prlimit(n.PID(), unix.RLIMIT_FSIZE, &limit, nil)
}

// Log returns all that the node's processes have printed.
func (n *Node) Log() string {
	log, _ := os.ReadFile(filepath.Join(n.cluster.LogDir(), n.Name+".log")) // none before the first Start
	return string(log)
}

func (n *Node) misbehaviour() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	var errs []error
	for _, p := range n.processes {
		errs = append(errs, p.misbehaviour())
	}
	return errors.Join(errs...)
}
