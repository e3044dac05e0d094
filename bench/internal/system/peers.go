package system

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cairn-kv/cairn/test/cluster"
)

// etcdQuotaBytes is far above anything that a run writes.
const etcdQuotaBytes = 1 << 40

// startEtcd leaves everything but the quota at etcd's defaults.
func (s *System) startEtcd(c Config) (err error) {
	if c.EtcdBinary == "" {
		if c.EtcdBinary, err = buildEtcd(); err != nil {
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
	var members []string
	for i, peer := range addresses[c.Nodes:] {
		members = append(members, fmt.Sprintf("n%d=http://%s", i, peer))
	}
	for i, member := range members {
		name, peer, _ := strings.Cut(member, "=")
		client, dir := "http://"+s.Endpoints[i], filepath.Join(s.dir, name)
		if c.TLS {
			client = "https://" + s.Endpoints[i]
		}
		s.dataDirs = append(s.dataDirs, dir)
		if err := s.spawnNode(name, slices.Concat(s.launcher(i), []string{c.EtcdBinary, "--name", name, "--data-dir", dir,
			"--listen-client-urls", client, "--advertise-client-urls", client,
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
			"--initial-cluster", strings.Join(members, ","),
			"--quota-backend-bytes", fmt.Sprint(etcdQuotaBytes), "--log-level", "error"}, s.tlsFlags)...); err != nil {
			return err
		}
	}
	return nil
}

func buildEtcd() (string, error) {
	root, err := cluster.SourceDir()
	if err != nil {
		return "", err
	}
	build := exec.Command("go", "tool", "-n", "server")
	build.Dir, build.Stderr = filepath.Join(root, "test", "etcd"), os.Stderr
	path, err := build.Output()
	if err != nil {
		return "", fmt.Errorf("build etcd: %w", err)
	}
	return strings.TrimSpace(string(path)), nil
}

// startRelay runs this very program's relay command.
func (s *System) startRelay() error {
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

// A process is any child but Cairn's nodes and the emulator. It dies with this program.
type process struct {
	command []string
	log     string
	child   *os.Process
	exited  chan struct{}
}

func (p *process) Start() error {
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.command[0], p.command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	p.child, p.exited = cmd.Process, exited
	go func() { _ = cmd.Wait(); close(exited) }()
	return nil
}

// Signals fail only if the process is gone, which Running tells.

func (p *process) Kill()    { _ = p.child.Kill(); <-p.exited }
func (p *process) Pause()   { _ = p.child.Signal(syscall.SIGSTOP) }
func (p *process) Resume()  { _ = p.child.Signal(syscall.SIGCONT) }
func (p *process) PID() int { return p.child.Pid }

// Stop sends SIGTERM, and waits for the exit.
func (p *process) Stop(ctx context.Context) error {
	_ = p.child.Signal(syscall.SIGTERM)
	select {
	case <-p.exited:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}
