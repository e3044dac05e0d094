package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/bench/internal/load"
)

var diagLogs = map[string]int{}
var diagStart = time.Now()
var diagCPU [12]string

func ticks(pid int) int {
	b, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	f := strings.Fields(string(b))
	if len(f) < 15 {
		return 0
	}
	var u, s int
	fmt.Sscan(f[13], &u)
	fmt.Sscan(f[14], &s)
	return u + s
}

func (s *storm) diag() {
	pids := []int{os.Getpid()}
	for _, n := range s.servers.Cluster.Nodes() {
		if n.Running() {
			pids = append(pids, n.PID())
			diagLogs[n.Name] = len(n.Log())
		}
	}
	fmt.Fprintln(os.Stderr, "STORM at", time.Since(diagStart))
	go func() {
		last := make([]int, len(pids))
		for i := -1; i < len(diagCPU); i++ {
			for j, p := range pids {
				t := ticks(p)
				if i >= 0 {
					diagCPU[i] += fmt.Sprintf(" %d", (t-last[j])/25)
				}
				last[j] = t
			}
			time.Sleep(250 * time.Millisecond)
		}
	}()
}

func diagPrint(r *load.Record, from, took time.Duration) {
	for at, i := time.Duration(0), 0; at < took; i++ {
		step, cpu := time.Second, ""
		if i < len(diagCPU) {
			step, cpu = 250*time.Millisecond, diagCPU[i]
		}
		m := r.Between(from+at, from+at+step).Summary()
		fmt.Printf("D %v %.0f/%.0f r %.0f/%.0f l %.0f c%s\n", at, m.Confirm.P50, m.Confirm.P99, m.Read.P50, m.Read.P99, m.Lag.P99, cpu)
		at += step
	}
}

func (s *storm) diagEnd() {
	for _, n := range s.servers.Cluster.Nodes() {
		if at, ok := diagLogs[n.Name]; ok {
			for line := range strings.Lines(n.Log()[at:]) {
				if f := strings.Fields(line); len(f) > 11 && f[0] == "gc" {
					fmt.Println("N", n.Name, f[2], f[4], f[7], f[10], f[len(f)-2])
				} else {
					fmt.Println("L", n.Name, strings.TrimSpace(line[min(len(line), 22):min(len(line), 130)]))
				}
			}
		}
	}
}
