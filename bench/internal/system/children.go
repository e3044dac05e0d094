package system

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cairn-kv/cairn/test/child"
	"github.com/cairn-kv/cairn/test/cluster"
)

// etcdQuotaBytes is far above anything that a run writes.
const etcdQuotaBytes = 1 << 40

// startEtcd leaves everything but the quota at etcd's defaults.
func (s *System) startEtcd(c Config) (err error) {
	if c.EtcdBinary == "" {
		if c.EtcdBinary, err = cluster.BuildEtcd("server"); err != nil {
			return err
		}
	}
	addresses, err := freeAddresses(2 * c.Nodes)
	if err != nil {
		return err
	}
	for i, m := range s.Machines {
		addresses[i], addresses[c.Nodes+i] = m.clientAddress(), m.peerAddress()
	}
	s.Endpoints = addresses[:c.Nodes]
	var members []cluster.EtcdMember
	for i, peer := range addresses[c.Nodes:] {
		name := fmt.Sprint("n", i)
		members = append(members, cluster.EtcdMember{Name: name, DataDir: filepath.Join(s.dir, name), ClientURL: "http://" + s.Endpoints[i], PeerURL: "http://" + peer})
	}
	for i, m := range members {
		s.dataDirs = append(s.dataDirs, m.DataDir)
		etcd := []string{c.EtcdBinary, "--quota-backend-bytes", fmt.Sprint(etcdQuotaBytes), "--log-level", "error"}
		if err := s.spawnNode(m.Name, slices.Concat(s.launcher(i), etcd, m.Flags(members...))...); err != nil {
			return err
		}
	}
	return nil
}

// startNullServer runs the null server, which is this program's own `relay` command.
func (s *System) startNullServer() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if s.Endpoints, err = freeAddresses(1); err != nil {
		return err
	}
	return s.spawnNode("relay", self, "relay", "--listen", s.Endpoints[0])
}

func freeAddresses(n int) (addresses []string, err error) {
	for range n {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func (s *System) spawnNode(name string, command ...string) error {
	p, err := s.spawn(name, command...)
	if err == nil {
		s.Processes = append(s.Processes, p)
	}
	return err
}

func (s *System) spawn(name string, command ...string) (*process, error) {
	if err := os.MkdirAll(s.logDir(), 0o755); err != nil {
		return nil, err
	}
	p := &process{command: command, log: filepath.Join(s.logDir(), name+".log")}
	if err := p.Start(); err != nil {
		return nil, err
	}
	return p, nil
}

// A process is a command that can be started again after it is killed. Package cluster runs
// Cairn's nodes and the emulator, and every other child of the benchmark is one of these.
type process struct {
	*child.Process // the latest run
	command        []string
	log            string
}

func (p *process) Start() error {
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.command[0], p.command[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	started, err := child.Start(cmd)
	if err != nil {
		return err
	}
	p.Process = started
	return nil
}

func (p *process) Pause()  { p.Signal(syscall.SIGSTOP) }
func (p *process) Resume() { p.Signal(syscall.SIGCONT) }
