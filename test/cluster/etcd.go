package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// BuildEtcd returns the path of etcd's "server", "etcdctl" or "etcdutl" at the version that
// test/etcd pins. The go command builds the tool if its cache lacks it.
func BuildEtcd(tool string) (string, error) {
	root, err := SourceDir()
	if err != nil {
		return "", err
	}
	build := exec.Command("go", "tool", "-n", tool)
	build.Dir = filepath.Join(root, "test", "etcd")
	build.Stderr = os.Stderr
	path, err := build.Output()
	if err != nil {
		return "", fmt.Errorf("build etcd's %s: %w", tool, err)
	}
	return strings.TrimSpace(string(path)), nil
}

// An EtcdMember is one member of a cluster of real etcd, to which tests and benchmarks compare Cairn.
type EtcdMember struct{ Name, DataDir, ClientURL, PeerURL string }

// Flags returns the flags that start or restart m in a cluster of the given members, which include m.
func (m EtcdMember) Flags(members ...EtcdMember) []string {
	var peers []string
	for _, member := range members {
		peers = append(peers, member.Name+"="+member.PeerURL)
	}
	return []string{
		"--name", m.Name, "--data-dir", m.DataDir,
		"--listen-client-urls", m.ClientURL, "--advertise-client-urls", m.ClientURL,
		"--listen-peer-urls", m.PeerURL, "--initial-advertise-peer-urls", m.PeerURL,
		"--initial-cluster", strings.Join(peers, ","),
	}
}
