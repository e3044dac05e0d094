package faults

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/faults/load"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// In these stories no client has a node of its own. Each takes one of three routes
// to the cluster, on which docs/guide/clients.md promises that a failure is only a delay.
const (
	viaProxy       = "the proxy"
	viaPackage     = "client.New"
	viaDialOptions = "client.DialOptions"
)

// threeRoutes returns a route through a proxy, and two on which package client is given config.
func threeRoutes(config clientv3.Config, proxy *cluster.ClientProxy, member uint64) []load.Route {
	config.Logger = zap.NewNop()
	proxied := config
	proxied.Endpoints = []string{proxy.ClientAddress}
	return []load.Route{
		{Name: viaProxy, Config: proxied, Member: member, New: clientv3.New},
		{Name: viaPackage, Config: config, Member: member, New: func(config clientv3.Config) (*clientv3.Client, error) {
			c, err := client.New(config)
			if err != nil {
				return nil, err
			}
			return c.Client, nil
		}},
		{Name: viaDialOptions, Config: config, Member: member, New: func(config clientv3.Config) (*clientv3.Client, error) {
			config.DialOptions = slices.Concat(config.DialOptions, client.DialOptions())
			return clientv3.New(config)
		}},
	}
}

func (tr *trial) addProxy(endpoints []string, flags ...string) *cluster.ClientProxy {
	tr.Helper()
	proxy, err := tr.cluster.AddClientProxy(tr.patience(), endpoints, flags...)
	tr.must(err)
	return proxy
}

// beginOnRoutes returns a trial whose clients are all on one node, which it returns
// too. The proxy is told only of that node. No client compacts unless the story does.
func beginOnRoutes(t *testing.T, s setup, pick func(*trial) *cluster.Node) (tr *trial, home *cluster.Node) {
	s.keepHistory, s.routes = true, func(tr *trial) []load.Route {
		home = pick(tr)
		return threeRoutes(clientv3.Config{Endpoints: tr.cluster.Endpoints()}, tr.addProxy([]string{home.ClientAddress}), etcdapi.MemberID(home.Name))
	}
	return begin(t, s), home
}

// awaitService waits until every route confirms writes, and every bare stream is served.
func (tr *trial) awaitService() (revision int64) {
	tr.Helper()
	tr.awaitWrites()
	revision, err := tr.load.AwaitStreams(tr.patience())
	tr.must(err)
	return revision
}

// compactQuietWatches compacts past their last events, and waits until their streams
// must have had the checkpoint. It returns a later revision that this also covers.
func (tr *trial) compactQuietWatches() (covered int64) {
	tr.Helper()
	revision, covered := tr.awaitService(), tr.awaitService()
	tr.must(tr.load.Compact(revision))
	// A hub may deliver one write before it has seen the compaction, and another in the turn in which it does.
	for range 3 {
		tr.awaitService()
	}
	return covered
}

// rideOut requires all service to go on while a fault lasts, and judges the trial.
func (tr *trial) rideOut(strike func()) {
	tr.Helper()
	covered := tr.compactQuietWatches()
	strike()
	tr.must(tr.load.Compact(covered))
	tr.awaitService()
	tr.carryOn()
	tr.awaitService()
	tr.requireOnlyDelays(tr.end(), noExcuse)
}

// An excuse says whether a route may have failed at some time in a span.
type excuse func(route string, from, until record.Time) bool

func noExcuse(string, record.Time, record.Time) bool { return false }

// requireOnlyDelays requires that no call failed, and that no bare stream noticed anything.
func (tr *trial) requireOnlyDelays(rec record.Record, excused excuse) {
	tr.Helper()
	tr.requireNoFailures(rec, func(op *record.Op) bool {
		// The proxy passes an overloaded leader's answer on, as it says that it does.
		return excused(op.Endpoint, op.Call, op.Return) || op.Endpoint == viaProxy && op.Error == rpctypes.ErrTooManyRequests.Error()
	})
	lapses := slices.DeleteFunc(slices.Clone(rec.Lapses), func(l record.Lapse) bool { return l.Ended && excused(l.Endpoint, l.At, l.At) })
	if len(lapses) > 0 {
		tr.Errorf("bare streams had %d lapses, the first being %+v", len(lapses), lapses[:min(3, len(lapses))])
	}
}

func TestRoutesRideOutTheLossOfTheirNode(t *testing.T) {
	parallel(t)
	for role, pick := range roles {
		for _, fault := range []string{"pause", "kill", "isolate"} {
			t.Run(fault+" "+role, func(t *testing.T) {
				tr, home := beginOnRoutes(t, setup{}, pick)
				tr.rideOut(func() { nodeFaults[fault].strike(mix{trial: tr}, home) })
			})
		}
	}
}

// What was held up reaches the node when the cut ends, long after it was sent again.
func TestRoutesRideOutACutThatOnlyTheySee(t *testing.T) {
	var home *cluster.Node
	tr := begin(t, setup{keepHistory: true, routes: func(tr *trial) []load.Route {
		var relayed []string
		for _, n := range tr.cluster.Nodes() {
			address, err := tr.cluster.RelayClients(n)
			tr.must(err)
			relayed = append(relayed, address)
		}
		home = tr.leader()
		return threeRoutes(clientv3.Config{Endpoints: relayed}, tr.addProxy(relayed), etcdapi.MemberID(home.Name))
	}})
	tr.rideOut(func() { tr.cluster.CutClients(home) })
}

func TestRoutesWithTLSAndUsersRideOutAPausedLeader(t *testing.T) {
	ca := certstest.NewCA(t)
	server, caller := ca.Issue("server"), ca.Issue("caller")
	serving := []string{"--cert-file", server.CertFile, "--key-file", server.KeyFile, "--trusted-ca-file", ca.CertFile}
	var home *cluster.Node
	tr := begin(t, setup{keepHistory: true, flags: append(serving, "--client-cert-auth"), routes: func(tr *trial) []load.Route {
		config := clientv3.Config{Endpoints: tr.cluster.Endpoints(), TLS: ca.Client(caller), Logger: zap.NewNop()}
		admin, err := client.New(config)
		tr.must(err)
		defer admin.Close()
		_, addErr := admin.UserAdd(tr.patience(), "root", "password")
		_, grantErr := admin.UserGrantRole(tr.patience(), "root", "root")
		_, enableErr := admin.AuthEnable(tr.patience())
		tr.must(errors.Join(addErr, grantErr, enableErr))
		config.Username, config.Password = "root", "password"

		nodes, holder := tr.cluster.Nodes(), tr.head().Holder.Name
		home = nodes[slices.IndexFunc(nodes, func(n *cluster.Node) bool { return n.Name == holder })]
		proxy := tr.addProxy([]string{home.ClientAddress}, slices.Concat(serving, []string{"--cacert", ca.CertFile, "--cert", caller.CertFile, "--key", caller.KeyFile})...)
		return threeRoutes(config, proxy, etcdapi.MemberID(home.Name))
	}})
	tr.rideOut(home.Pause)
}

// The stock client has the first proxy, and may see that go. Package client has both, and may not.
func TestKillingOrStoppingAProxyLosesNothing(t *testing.T) {
	var first, second *cluster.ClientProxy
	tr := begin(t, setup{keepHistory: true, routes: func(tr *trial) []load.Route {
		first, second = tr.addProxy(tr.cluster.Endpoints()), tr.addProxy(tr.cluster.Endpoints())
		return threeRoutes(clientv3.Config{Endpoints: []string{first.ClientAddress, second.ClientAddress}}, first, 0)
	}})
	stop := func(p *cluster.ClientProxy) { tr.must(p.Stop(tr.patience())) }
	type span struct{ from, until record.Time }
	var downtime []span
	for _, strike := range []func(*cluster.ClientProxy){(*cluster.ClientProxy).Kill, stop} {
		for _, proxy := range []*cluster.ClientProxy{first, second} {
			tr.awaitService()
			from := tr.load.Now()
			for _, route := range tr.endpoints() {
				tr.load.Burst(route)
			}
			strike(proxy)
			tr.must(tr.load.AwaitWrites(tr.patience(), viaPackage, viaDialOptions))
			tr.must(proxy.Start(tr.patience()))
			tr.awaitService()
			if proxy == first {
				downtime = append(downtime, span{from, tr.load.Now()})
			}
		}
	}
	tr.requireOnlyDelays(tr.end(), func(route string, from, until record.Time) bool {
		return route == viaProxy && slices.ContainsFunc(downtime, func(s span) bool { return from <= s.until && s.from <= until })
	})
}

// No round is as long as the proxy's patience, so even the loss of a majority fails no call.
func TestRoutesRideOutARandomMixOfFaults(t *testing.T) {
	tr, _ := beginOnRoutes(t, setup{flags: []string{"--lease", shortLease.String()}}, (*trial).leader)
	m := mix{tr, rand.New(rand.NewPCG(*seed, 0))}
	for _, n := range tr.cluster.Nodes() {
		tr.must(n.BackUpDisk())
	}
	names := slices.Sorted(maps.Keys(nodeFaults))
	m.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for round := range sized(5, len(names)) {
		tr.compactQuietWatches()
		m.round(names[round])
	}
	rec := tr.end()
	// Some rounds leave a node without a leader for 3 s. It then names that cause to a call whose own deadline ends.
	for _, op := range rec.Ops {
		op.CalledOff = op.CalledOff || op.Impatient && strings.Contains(op.Error, "context deadline exceeded; writes have stopped")
	}
	tr.requireOnlyDelays(rec, noExcuse)
}

func TestRoutesRideOutARollingUpgradeAndDowngrade(t *testing.T) {
	older, newer := builds(t)
	var home *cluster.Node
	tr := begin(t, setup{binary: older, routes: func(tr *trial) []load.Route {
		home = tr.leader()
		all := tr.cluster.Endpoints()
		return threeRoutes(clientv3.Config{Endpoints: all}, tr.addProxy(all), etcdapi.MemberID(home.Name))
	}})
	tr.awaitService()
	home.Pause()
	tr.awaitService()
	tr.mend()
	for _, binary := range []string{newer, older} {
		for _, n := range tr.cluster.Nodes() {
			tr.awaitAllVote()
			tr.must(n.Stop(tr.patience()))
			tr.awaitService()
			n.Binary = binary
			tr.mend()
			tr.carryOn()
		}
	}
	tr.requireOnlyDelays(tr.end(), noExcuse)
}
