package system

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/cairn-kv/cairn/test/cluster"
)

// Each node's machine is a network namespace with a link to each of two bridges:
// one for its peers and the bucket, and one for its clients. Taking a link off its
// bridge drops every packet, both ways, and tells neither end.

// A network is a bridge and the /24 on it.
type network struct{ bridge, prefix string }

var (
	clusterNetwork = network{"cluster", "10.200.1."}
	clientNetwork  = network{"clients", "10.200.2."}
	networks       = []network{clusterNetwork, clientNetwork}
)

// outside is the host number of the generator, the emulator and any proxy.
const outside = 254

func (n network) address(host, port int) string { return fmt.Sprint(n.prefix, host, ":", port) }

// link names the outer end of a machine's link.
func (n network) link(host int) string { return fmt.Sprint(n.bridge, host) }

// insideNamespace is set in the environment by EnterNamespace.
const insideNamespace = "CAIRN_BENCH_NAMESPACE"

// EnterNamespace runs this program again, in its own place and in a network
// namespace of its own, so that Machines leave the host's network alone. It returns
// nil only in that second run. It first builds what the named systems need, since
// nothing can be downloaded from in there.
func EnterNamespace(c Config, systems []string) (err error) {
	if os.Getenv(insideNamespace) != "" {
		return addBridges()
	}
	for _, name := range systems {
		switch {
		case name == Cairn && c.Cairn.Binary == "":
			_, err = cluster.Build()
		case name == Etcd && c.EtcdBinary == "":
			_, err = buildEtcd()
		}
		if err != nil {
			return err
		}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	command := []string{unshare, "--net"}
	if os.Geteuid() != 0 {
		command = append(command, "--map-root-user")
	}
	return syscall.Exec(unshare, append(append(command, self), os.Args[1:]...), append(os.Environ(), insideNamespace+"=1"))
}

func addBridges() error {
	commands := []string{"link set lo up"}
	for i, n := range networks {
		// Without an address of its own a bridge takes a link's, and changes it when that link leaves.
		commands = append(commands, fmt.Sprintf("link add %s address 02:00:00:00:%02x:%02x up type bridge", n.bridge, i, outside),
			fmt.Sprintf("address add %s%d/24 dev %s", n.prefix, outside, n.bridge))
	}
	return ip(nil, commands...)
}

// ip runs commands of iproute2, by way of a launcher if there is one.
func ip(launcher []string, commands ...string) error {
	command := append(launcher, "ip", "-batch", "-")
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip %q: %w: %s", commands, err, output)
	}
	return nil
}

// A Machine is one node's network namespace.
type Machine struct {
	host   int
	holder *process // keeps the namespace alive
	linked bool
}

func (m *Machine) clientAddress() string { return clientNetwork.address(m.host, 2379) }
func (m *Machine) peerAddress() string   { return clusterNetwork.address(m.host, 2380) }
func (m *Machine) httpAddress() string   { return clientNetwork.address(m.host, 2381) }

// launcher returns the start of a command line that runs a program on the machine.
func (m *Machine) launcher() []string {
	return []string{"nsenter", "--net", "--target", strconv.Itoa(m.holder.PID())}
}

func (s *System) startMachines(ctx context.Context) error {
	for host := 1; host <= s.config.Nodes; host++ {
		holder, err := s.spawn("machines", "unshare", "--net", "sleep", "infinity")
		if err != nil {
			return err
		}
		m := &Machine{host: host, holder: holder}
		s.Machines = append(s.Machines, m)
		if err := m.link(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) link(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := cluster.Await(ctx, "a network namespace", func(context.Context) error {
		own, _ := os.Readlink("/proc/self/ns/net")
		its, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", m.holder.PID()))
		if err == nil && its == own {
			err = errors.New("it is not there yet")
		}
		return err
	}); err != nil {
		return err
	}
	var outer []string
	inner := []string{"link set lo up"}
	for i, n := range networks {
		mac := fmt.Sprintf("02:00:00:00:%02x:%02x", i, m.host)
		outer = append(outer,
			fmt.Sprintf("link add %s up master %s type veth peer name %s address %s netns %d", n.link(m.host), n.bridge, n.bridge, mac, m.holder.PID()),
			// Otherwise a failed ARP request would tell clients that the machine is gone.
			fmt.Sprintf("neighbour replace %s%d lladdr %s dev %s nud permanent", n.prefix, m.host, mac, n.bridge))
		inner = append(inner, fmt.Sprintf("address add %s%d/24 dev %s", n.prefix, m.host, n.bridge), "link set "+n.bridge+" up")
	}
	if err := ip(nil, outer...); err != nil {
		return err
	}
	m.linked = true
	return ip(m.launcher(), inner...)
}

// stopMachines deletes the links at once, since sockets can keep a namespace for minutes.
func (s *System) stopMachines() (err error) {
	for _, m := range s.Machines {
		if m.linked {
			err = errors.Join(err, ip(nil, "link delete "+clusterNetwork.link(m.host), "link delete "+clientNetwork.link(m.host)))
		}
		m.holder.Kill()
	}
	return err
}

// Unplug drops every packet to and from the machine.
func (m *Machine) Unplug() error {
	return ip(nil, "link set "+clusterNetwork.link(m.host)+" nomaster", "link set "+clientNetwork.link(m.host)+" nomaster")
}

// CutFromClients drops every packet between the machine and its clients.
func (m *Machine) CutFromClients() error {
	return ip(nil, "link set "+clientNetwork.link(m.host)+" nomaster")
}

// Plug undoes Unplug and CutFromClients.
func (m *Machine) Plug() error {
	var commands []string
	for _, n := range networks {
		commands = append(commands, "link set "+n.link(m.host)+" master "+n.bridge)
	}
	return ip(nil, commands...)
}

// BytesToClients returns how much the machine has sent its clients so far.
func (m *Machine) BytesToClients() (float64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	links, err := self.NetDev()
	return float64(links[clientNetwork.link(m.host)].RxBytes), err
}
