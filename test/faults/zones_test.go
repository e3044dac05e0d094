package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/faults/load"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// threeZones has neighbours by name in one zone, so a leader that chose by name would not spread the voters.
var threeZones = []string{"x", "x", "y", "y", "z", "z"}

// inZoneOf returns the nodes of n's zone, n included.
func (tr *trial) inZoneOf(n *cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(tr.cluster.Nodes(), func(other *cluster.Node) bool { return other.Zone != n.Zone })
}

func (tr *trial) isSpread(h head.Head) bool {
	zones := map[string]bool{}
	for _, n := range tr.cluster.Nodes() {
		if votes(h, n) {
			zones[n.Zone] = true
		}
	}
	return len(zones) == 3
}

func (tr *trial) awaitSpread() { tr.Helper(); tr.awaitHead("a voter in each zone", tr.isSpread) }

// awaitZoneWarning waits until the leader's metrics and status both say that a zone holds a quorum, or both do not.
func (tr *trial) awaitZoneWarning(wanted bool) {
	tr.Helper()
	tr.must(cluster.Await(tr.waitContext(), fmt.Sprint("the warning about zones to be ", wanted), func(ctx context.Context) error {
		for path, warning := range map[string]string{"/metrics": "\ncairn_quorum_in_one_zone 1", "/status": `"quorum_zone"`} {
			body, err := tr.leader().Get(ctx, path)
			if err != nil || strings.Contains(string(body), warning) != wanted {
				return cmp.Or(err, errors.New(path+" says otherwise"))
			}
		}
		return nil
	}))
}

func TestRollingRestartsLeaveTheVotersSpread(t *testing.T) {
	if !*full {
		t.Skip("takes minutes, so it needs -full")
	}
	tr := begin(t, setup{nodes: len(threeZones), zones: threeZones})
	random := rand.New(rand.NewPCG(*seed, 0))
	for range 3 {
		for _, i := range random.Perm(len(threeZones)) {
			n := tr.cluster.Nodes()[i]
			tr.must(n.Stop(tr.waitContext()))
			tr.heal()
			h := tr.head()
			t.Logf("after %s restarted, %s leads the voters %v; spread: %v", n, h.Holder.Name, h.Voters, tr.isSpread(h))
			tr.awaitSpread()
		}
	}
	tr.end()
}

// With -full, each fault also strikes one machine alone, for comparison.
func TestLosingAZoneIsOnlyADelay(t *testing.T) {
	parallel(t)
	for _, fault := range sized([]string{"pause"}, []string{"kill", "pause", "isolate"}) {
		for _, role := range sized([]string{"leader"}, []string{"leader", "follower"}) {
			for _, extent := range sized([]string{"zone"}, []string{"zone", "machine"}) {
				t.Run(fault+" the "+extent+" of a "+role, func(t *testing.T) { loseZone(t, fault, role == "leader", extent == "zone") })
			}
		}
	}
}

// viaSurvivor is the stock client, on a node that is not lost.
const viaSurvivor = "the stock client"

// loseZone strikes a voter, and perhaps the rest of its zone. The three routes' clients start in that zone.
func loseZone(t *testing.T, fault string, isLeader, isWhole bool) {
	var (
		victim *cluster.Node
		proxy  *cluster.ClientProxy
	)
	tr := begin(t, setup{nodes: len(threeZones), zones: threeZones, keepHistory: true, routes: func(tr *trial) []load.Route {
		tr.awaitSpread()
		leader, h := tr.leader(), tr.head()
		voters := slices.DeleteFunc(tr.cluster.Others(leader), func(n *cluster.Node) bool { return !votes(h, n) })
		victim = voters[0]
		home := victim
		if isLeader {
			// In a cluster of this size, clients avoid the leader itself.
			victim, home = leader, slices.DeleteFunc(tr.inZoneOf(leader), func(n *cluster.Node) bool { return n == leader })[0]
		}
		proxy = tr.addProxy(tr.cluster.Endpoints())
		stock := clientv3.Config{Endpoints: []string{voters[1].ClientAddress}, Logger: zap.NewNop()}
		routes := threeRoutes(clientv3.Config{Endpoints: tr.cluster.Endpoints()}, proxy, etcdapi.MemberID(home.Name))
		return append(routes, load.Route{Name: viaSurvivor, Config: stock, New: clientv3.New})
	}})
	lost := []*cluster.Node{victim}
	if isWhole {
		lost = tr.inZoneOf(victim)
	}
	packageReads, proxyReads := tr.startReaders(tr.cluster.Endpoints()...), tr.startReaders(proxy.ClientAddress)
	if *full {
		tr.runLoad() // for the readers to give up the connections that they opened at their start
	}
	tr.awaitZoneWarning(false)

	struck := tr.load.Now()
	packageReads.Store(0)
	proxyReads.Store(0)
	if fault == "isolate" {
		tr.cluster.Isolate(lost...)
	} else {
		together(lost, func(n *cluster.Node) { nodeFaults[fault].strike(mix{trial: tr}, n) })
	}
	tr.awaitService()
	tr.awaitHead("voters to replace the lost one", func(h head.Head) bool { return len(h.Voters) == 3 && !votes(h, victim) })
	tr.awaitZoneWarning(isWhole)
	tr.runLoad()

	healed := tr.load.Now()
	tr.heal()
	tr.awaitSpread()
	t.Logf("the voters were spread %d ms after the fault ended", (tr.load.Now() - healed).Milliseconds())
	t.Logf("the slowest read took %d ms with package client, and %d ms through the proxy", packageReads.Load(), proxyReads.Load())
	tr.awaitZoneWarning(false)
	rec := tr.end()
	tr.requireOnlyDelays(rec, noExcuse)
	writes, slowest := rec.Writes(struck-time.Second, healed), map[string]record.Time{}
	for _, op := range writes {
		slowest[op.Endpoint] = max(slowest[op.Endpoint], (op.Return - op.Call).Round(time.Millisecond))
	}
	t.Logf("at %.0f writes a second, the slowest took %v", float64(len(writes))/(healed-struck+time.Second).Seconds(), slowest)
}

// startReaders starts many users of package client, each with its own choice of nodes. They read until the test
// ends, and no read may fail. The result has the most milliseconds that a read has taken.
func (tr *trial) startReaders(endpoints ...string) (slowest *atomic.Int64) {
	slowest = new(atomic.Int64)
	var (
		mu      sync.Mutex // orders the updates of slowest
		readers sync.WaitGroup
	)
	for range sized(4, 60) {
		c, err := client.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
		tr.must(err)
		readers.Go(func() {
			defer c.Close()
			for ctx := tr.Context(); wait.Sleep(ctx, 100*time.Millisecond) == nil; {
				began := time.Now()
				if _, err := c.Get(ctx, "absent"); err != nil && ctx.Err() == nil {
					tr.Error(err)
				}
				mu.Lock()
				slowest.Store(max(slowest.Load(), time.Since(began).Milliseconds()))
				mu.Unlock()
			}
		})
	}
	tr.Cleanup(readers.Wait)
	return slowest
}
