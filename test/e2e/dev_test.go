package e2e

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestDevLeavesNoProcessAndKeepsItsData(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	runDev(t, dir, func(client *clientv3.Client) {
		_, err := client.Put(clustertest.Context(t), "greeting", "hello")
		must(t, err)
	})
	runDev(t, dir, func(client *clientv3.Client) {
		got, err := client.Get(clustertest.Context(t), "greeting")
		must(t, err)
		if len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "hello" {
			t.Errorf("the second run holds %v", got.Kvs)
		}
	})
}

// runDev does as a newcomer would: start, use the endpoints that it prints, Ctrl-C.
func runDev(t *testing.T, dir string, use func(*clientv3.Client)) {
	binary, err := cluster.Build()
	must(t, err)
	dev := exec.CommandContext(clustertest.Context(t), binary, "dev", "--dir", dir, "--port", strconv.Itoa(freeDevPort(t)))
	dev.Stderr, dev.SysProcAttr = t.Output(), &syscall.SysProcAttr{Setpgid: true}
	out, err := dev.StdoutPipe()
	must(t, err)
	must(t, dev.Start())
	var said string
	for lines := bufio.NewScanner(out); !strings.Contains(said, "Ctrl-C") && lines.Scan(); {
		said += lines.Text() + "\n"
	}
	endpoints := regexp.MustCompile(`--endpoints (\S+)`).FindStringSubmatch(said)
	pids := regexp.MustCompile(`pid (\d+)`).FindAllStringSubmatch(said, -1)
	if endpoints == nil || len(pids) != 4 {
		t.Fatalf("dev ended with %v, having said:\n%s", dev.Wait(), said)
	}
	use(clustertest.Client(t, strings.Split(endpoints[1], ",")...))

	must(t, syscall.Kill(-dev.Process.Pid, syscall.SIGINT))
	must(t, dev.Wait())
	for _, match := range pids {
		if pid, _ := strconv.Atoi(match[1]); syscall.Kill(pid, 0) == nil {
			t.Errorf("process %d is left", pid)
		}
	}
}

// freeDevPort looks below the ports that the kernel hands out.
func freeDevPort(t *testing.T) int {
search:
	for range 100 {
		port := 10_000 + rand.N(20_000)
		for p := port - 1; p < port+30; p++ {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", p))
			if err != nil {
				continue search
			}
			listener.Close()
		}
		return port
	}
	t.Fatal("no free ports")
	return 0
}
