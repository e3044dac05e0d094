package system

import (
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-kv/cairn/test/cluster"
)

// traffic is TCP's payload between nodes. A node without a zone counts as a zone of its own.
type traffic struct{ all, betweenZones float64 }

// socketLine finds a socket's process, and what it has sent, in a line of ss.
var socketLine = regexp.MustCompile(`users:(\S+).* bytes_acked:(\d+)`)

// peerTraffic asks the kernel what has been sent to the nodes' peer ports.
func (s *System) peerTraffic() (t traffic) {
	if s.Cluster == nil {
		return t
	}
	for _, n := range s.Cluster.Nodes() {
		sockets, _ := exec.Command("ss", "-tinpHO", "dst", n.PeerAddress).Output()
		for _, match := range socketLine.FindAllStringSubmatch(string(sockets), -1) {
			bytes, _ := strconv.ParseFloat(match[2], 64)
			t.all += bytes
			holds := func(from *cluster.Node) bool { return strings.Contains(match[1], fmt.Sprintf("pid=%d,", from.PID())) }
			if !slices.ContainsFunc(s.Cluster.ZoneOf(n), holds) {
				t.betweenZones += bytes
			}
		}
	}
	return t
}
