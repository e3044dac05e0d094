package system

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
)

// allCores lists the cores that this program could use before it gave any to nodes.
var allCores = sync.OnceValue(allowedCores)

// reserveCores moves this program, and so all that it starts, off the nodes' cores.
func (c Config) reserveCores() error {
	if c.Cores == 0 {
		return nil
	}
	reserved := c.Nodes*c.Cores + c.BystanderCores
	if c.IdleClients {
		reserved += c.Cores
	}
	if c.Cores < 0 || reserved >= len(allCores()) {
		return fmt.Errorf("%d cores cannot give %d nodes %d each, and leave %d for the clients", runtime.NumCPU(), c.Nodes, c.Cores, 1+c.BystanderCores)
	}
	rest := strings.Join(allCores()[reserved:], ",")
	if out, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", rest, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	return nil
}

// launcher returns the command, if any, that runs a node on its own machine and cores.
func (s *System) launcher(node int) (command []string) {
	if s.config.Machines {
		command = s.Machines[node].launcher()
	}
	return append(command, s.pinning(node)...)
}

// pinning returns the command, if any, that holds a program to one share of the cores.
func (s *System) pinning(share int) []string {
	n := s.config.Cores
	if n == 0 {
		return nil
	}
	return []string{"taskset", "--cpu-list", strings.Join(allCores()[share*n:][:n], ",")}
}

// BystanderLauncher returns the command, if any, that runs a program on Config.BystanderCores.
func (s *System) BystanderLauncher() []string {
	c := s.config
	if c.Cores == 0 {
		return nil
	}
	return []string{"taskset", "--cpu-list", strings.Join(allCores()[c.Nodes*c.Cores:][:c.BystanderCores], ",")}
}
