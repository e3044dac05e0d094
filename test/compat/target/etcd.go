package target

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// EtcdTool returns the path of "server", "etcdctl" or "etcdutl" as test/etcd pins them,
// building it if need be.
func EtcdTool(t *testing.T, name string) string { return toolOf(t, "etcd", name) }

func toolOf(t *testing.T, module, name string) string {
	// Tests run one directory below test/compat.
	path, err := exec.Command("go", "-C", "../../"+module, "tool", "-n", name).Output()
	require.NoError(t, err, "building etcd's %s", name)
	return strings.TrimSpace(string(path))
}

// Etcd is a cluster of real etcd processes.
type Etcd struct {
	t     *testing.T
	nodes []*etcdNode
}

type etcdNode struct {
	dir, url string
	command  []string
	client   *clientv3.Client
	process  *exec.Cmd
}

// StartEtcd starts an empty cluster of etcd and waits until it serves.
func StartEtcd(t *testing.T, size int, flags ...string) *Etcd {
	return startEtcd(t, EtcdTool(t, "server"), size, flags)
}

// StartOldestEtcd is StartEtcd for etcd 3.5.
func StartOldestEtcd(t *testing.T, size int, flags ...string) *Etcd {
	return startEtcd(t, toolOf(t, "etcd/oldest", "server"), size, flags)
}

func startEtcd(t *testing.T, binary string, size int, flags []string) *Etcd {
	e := &Etcd{t: t}
	var peers []string
	for i := range size {
		name, host := fmt.Sprint("etcd", i), "http://"+ownHost()
		n, peer := &etcdNode{dir: t.TempDir(), url: host + ":22379"}, host+":22380"
		n.client = clustertest.Client(t, n.url)
		n.command = append([]string{binary, "--name", name, "--data-dir", n.dir, "--log-level", "panic",
			"--listen-client-urls", n.url, "--advertise-client-urls", n.url,
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer}, flags...)
		e.nodes, peers = append(e.nodes, n), append(peers, name+"="+peer)
	}
	t.Cleanup(func() { e.Stop() })
	for _, n := range e.nodes {
		n.command = append(n.command, "--initial-cluster", strings.Join(peers, ","))
		n.start(t)
	}
	for _, n := range e.nodes {
		n.await(t)
	}
	return e
}

// Endpoints implements Cluster.
func (e *Etcd) Endpoints() (urls []string) {
	for _, n := range e.nodes {
		urls = append(urls, n.url)
	}
	return urls
}

// KillLeader implements Cluster.
func (e *Etcd) KillLeader() int {
	for i, n := range e.nodes {
		status, err := n.client.Status(e.t.Context(), n.url)
		require.NoError(e.t, err)
		if status.Leader == status.Header.MemberId {
			n.kill()
			return i
		}
	}
	e.t.Fatal("etcd has no leader")
	return -1
}

// Restart implements Cluster.
func (e *Etcd) Restart(node int) {
	e.nodes[node].start(e.t)
	e.nodes[node].await(e.t)
}

// Stop kills every node and returns their data directories.
func (e *Etcd) Stop() (dirs []string) {
	for _, n := range e.nodes {
		n.kill()
		dirs = append(dirs, n.dir)
	}
	return dirs
}

// Wipe replaces the cluster by an empty one, with the same flags.
func (e *Etcd) Wipe() {
	for i, dir := range e.Stop() {
		require.NoError(e.t, os.RemoveAll(dir))
		e.nodes[i].start(e.t)
	}
	for _, n := range e.nodes {
		n.await(e.t)
	}
}

func (n *etcdNode) start(t *testing.T) {
	process := exec.Command(n.command[0], n.command[1:]...)
	process.Stderr = os.Stderr
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, process.Start())
	n.process = process
}

func (n *etcdNode) await(t *testing.T) {
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := n.client.Get(ctx, "ready")
		return err == nil || errors.Is(err, rpctypes.ErrUserEmpty)
	}, clustertest.Patience, 10*time.Millisecond, "etcd at %s never served", n.url)
}

func (n *etcdNode) kill() {
	if n.process != nil {
		n.process.Process.Kill()
		n.process.Wait()
		n.process = nil
	}
}

// ownHost returns a loopback address that nothing else is likely to be using.
func ownHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}
