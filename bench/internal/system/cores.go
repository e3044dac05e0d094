package system

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// allCores lists the cores that this program could use before it gave any to nodes.
var allCores = sync.OnceValue(func() (cores []string) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // a failure leaves too few, which reserveCores reports
	for i := 0; len(cores) < set.Count(); i++ {
		if set.IsSet(i) {
			cores = append(cores, strconv.Itoa(i))
		}
	}
	return cores
})

// reserveCores moves this program, and so all that it starts, off the nodes' cores.
func (c Config) reserveCores() error {
	if c.Cores == 0 {
		return nil
	}
	reserved := c.Nodes * c.Cores
	if c.Cores < 0 || reserved >= len(allCores()) {
		return fmt.Errorf("%d cores cannot give %d nodes %d each, and leave one for the generator", runtime.NumCPU(), c.Nodes, c.Cores)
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
	if n := s.config.Cores; n > 0 {
		command = append(command, "taskset", "--cpu-list", strings.Join(allCores()[node*n:][:n], ","))
	}
	return command
}
