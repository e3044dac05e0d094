package clustertest

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
)

var peakResident = regexp.MustCompile(`VmHWM:\s*(\d+)`)

// RequirePeak fails the test if the running process of one of the nodes has ever held
// so many mebibytes. It passes over nodes that were built with the race detector,
// which takes several times the memory of the program.
func RequirePeak(t testing.TB, mebibytes int, nodes ...*cluster.Node) {
	t.Helper()
	for _, n := range nodes {
		requirePeak(t, mebibytes, n.String(), n.Binary, n.PID())
	}
}

// RequireProxyPeak is RequirePeak for a proxy.
func RequireProxyPeak(t testing.TB, mebibytes int, p *cluster.ClientProxy) {
	t.Helper()
	requirePeak(t, mebibytes, p.Name, p.Binary, p.PID())
}

func requirePeak(t testing.TB, mebibytes int, name, binary string, pid int) {
	t.Helper()
	if strings.HasSuffix(binary, "-race") {
		return
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		t.Fatal(err)
	}
	kibibytes, err := strconv.Atoi(string(peakResident.FindSubmatch(status)[1]))
	if err != nil {
		t.Fatal(err)
	}
	if t.Logf("%s held %d MiB at most", name, kibibytes>>10); kibibytes>>10 >= mebibytes {
		t.Errorf("that is over its %d MiB", mebibytes)
	}
}
