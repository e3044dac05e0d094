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
		if strings.HasSuffix(n.Binary, "-race") {
			continue
		}
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
		if err != nil {
			t.Fatal(err)
		}
		kibibytes, err := strconv.Atoi(string(peakResident.FindSubmatch(status)[1]))
		if err != nil {
			t.Fatal(err)
		}
		if t.Logf("%s held %d MiB at most", n, kibibytes>>10); kibibytes>>10 >= mebibytes {
			t.Errorf("that is over its %d MiB", mebibytes)
		}
	}
}
