package cluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
)

// StartHAProxy puts HAProxy in front of the nodes, with the recipe in deploy/haproxy
// and only its addresses changed. It runs until the cluster is closed.
func (c *Cluster) StartHAProxy(ctx context.Context) (address string, pid int, err error) {
	root, err := SourceDir()
	if err != nil {
		return "", 0, err
	}
	recipe, err := os.ReadFile(filepath.Join(root, "deploy", "haproxy", "haproxy.cfg"))
	if err != nil {
		return "", 0, err
	}
	if err := c.ports.reserve(&address); err != nil {
		return "", 0, err
	}
	config, _, _ := strings.Cut(string(recipe), "bind :2379\n")
	config += "bind " + address + "\n"
	for _, n := range c.Nodes() {
		_, port, _ := net.SplitHostPort(n.HTTPAddress) // HAProxy refuses an empty one
		config += fmt.Sprintf("    server %s %s port %s\n", n.Name, n.ClientAddress, port)
	}
	path := filepath.Join(c.config.Dir, "haproxy.cfg")
	if err := os.WriteFile(path, []byte(config), 0o644); err != nil {
		return "", 0, err
	}
	if c.haproxy, err = c.spawn("haproxy", "haproxy", []string{"-db", "-f", path}, nil); err != nil {
		return "", 0, err
	}
	return address, c.haproxy.pid(), c.haproxy.await(ctx, func(ctx context.Context) error { return listening(ctx, address) })
}
