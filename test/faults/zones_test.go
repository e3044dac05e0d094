package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/faults/load"
)

// fiveInThree has neighbours by name in one zone, so a leader that chose by name would not spread the voters.
var fiveInThree = []string{"x", "x", "y", "y", "z"}

// The zone falls silent, as it would in a fire, and its nodes come back empty.
func TestLosingTheLeadersZoneWithItsDisksIsOnlyADelay(t *testing.T) {
	parallel(t)
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			// Whichever node leads, two rounds lose a zone of two.
			tr := begin(t, setup{nodes: 5, replicas: replicas, zones: fiveInThree, keepHistory: true, routes: func(tr *trial) []load.Route {
				all := tr.cluster.Endpoints()
				return threeRoutes(clientv3.Config{Endpoints: all}, tr.addProxy(all), etcdapi.MemberID(tr.leader().Name))
			}})
			for range 2 {
				lost := tr.cluster.ZoneOf(tr.leader())
				together(lost, (*cluster.Node).Pause)
				tr.awaitService()
				tr.awaitHead("voters without that zone", func(h head.Head) bool {
					return len(h.Voters) > 0 && !slices.ContainsFunc(lost, func(n *cluster.Node) bool { return votes(h, n) })
				})
				tr.awaitQuorumZone("")
				for _, n := range lost {
					n.Kill()
					tr.must(n.WipeDisk())
				}
				tr.mend()
				tr.awaitAllVote()
			}
			tr.requireOnlyDelays(tr.end(), noExcuse)
		})
	}
}

func TestARollingRestartAddsZonesAndTheStatusFollows(t *testing.T) {
	tr, _ := beginOnRoutes(t, setup{nodes: 5}, (*trial).leader)
	// The second is the first one's zone, though it is spelled otherwise.
	for i, zone := range []string{"x", "X", "y", "y", "z"} {
		n := tr.cluster.Nodes()[i]
		tr.must(n.Stop(tr.patience()))
		n.Flags = append(n.Flags, "--zone", zone)
		tr.mend()
		tr.awaitAllVote()
		if zone != "z" {
			tr.awaitQuorumZone("x")
		}
	}
	tr.awaitQuorumZone("")
	tr.requireOnlyDelays(tr.end(), noExcuse)
}

// awaitQuorumZone waits until the leader's status and metrics say that this zone may hold a quorum, or, for "", that none does.
func (tr *trial) awaitQuorumZone(zone string) {
	tr.Helper()
	tr.must(cluster.Await(tr.patience(), fmt.Sprintf("the zone with a quorum to be %q", zone), func(ctx context.Context) error {
		for path, warning := range map[string]string{"/metrics": "\ncairn_quorum_in_one_zone 1", "/status": `"quorum_zone":"` + zone} {
			body, err := tr.leader().Get(ctx, path)
			if err != nil || strings.Contains(strings.ReplaceAll(string(body), `": `, `":`), warning) != (zone != "") {
				return cmp.Or(err, fmt.Errorf("%s says otherwise", path))
			}
		}
		return nil
	}))
}
