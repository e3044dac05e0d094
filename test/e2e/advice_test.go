package e2e

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// refusedAddress is one at which nothing listens.
const refusedAddress = "127.0.0.1:1"

// awaitAdvice waits until both /readyz and the log of n match pattern.
func awaitAdvice(t *testing.T, n *cluster.Node, pattern string) {
	t.Helper()
	wanted := regexp.MustCompile(pattern)
	must(t, cluster.Await(clustertest.Context(t), "advice that matches "+pattern, func(ctx context.Context) error {
		if answer, _ := n.Get(ctx, "/readyz"); !wanted.Match(answer) {
			return fmt.Errorf("/readyz of %s says %q", n, answer)
		}
		return nil
	}))
	awaitLog(t, n, pattern)
}

func awaitLog(t *testing.T, n *cluster.Node, pattern string) {
	t.Helper()
	wanted := regexp.MustCompile(pattern)
	must(t, cluster.Await(clustertest.Context(t), "a line that matches "+pattern, func(context.Context) error {
		if !wanted.MatchString(n.Log()) {
			return fmt.Errorf("the log of %s has none", n)
		}
		return nil
	}))
}

func requireNoAdviceToRecover(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	for _, n := range c.Nodes() {
		if strings.Contains(n.Log(), "cairn recover") {
			t.Errorf("%s has advised a recovery that is not needed", n)
		}
	}
}

// startShortLeased starts three nodes whose short lease makes them repeat their advice often.
func startShortLeased(t *testing.T) *cluster.Cluster {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--lease", "3s", "--flush-interval", "1h"}})
	awaitStatus(t, c.BucketURL(), "three voters", whole)
	return c
}

// killAll kills the nodes as at one instant: none can tell the bucket that another has died.
func killAll(t *testing.T, c *cluster.Cluster) {
	ctx := clustertest.Context(t)
	must(t, c.Emulator().Set(ctx, emulator.Settings{Outage: emulator.OutageErrors}))
	for _, n := range c.Nodes() {
		n.Kill()
	}
	must(t, c.Emulator().Set(ctx, emulator.Defaults()))
}

func TestFollowingTheAdviceForAMissingVoterLosesNothing(t *testing.T) {
	c := startShortLeased(t)
	ctx, nodes := clustertest.Context(t), c.Nodes()
	_, err := clustertest.Client(t, c.Endpoints()...).Put(ctx, "key", "unflushed")
	must(t, err)
	killAll(t, c)
	must(t, nodes[0].Start())
	awaitAdvice(t, nodes[0], `voters \[n1 n2\]: start or reconnect them, at least 1 with its disk`)
	must(t, nodes[1].Start())
	const advice = `voters \[n2\]: .* start an empty node under the same --name.* loses nothing unless a disk of \[n0 n1\]`
	awaitAdvice(t, nodes[0], advice)
	requireMatches(t, cairn(t, "status", "--bucket", c.BucketURL()), advice)

	replacement, err := c.AddNode("--name", "n2")
	must(t, err)
	must(t, c.AwaitReady(ctx))
	got, err := clustertest.Client(t, replacement.ClientAddress).Get(ctx, "key")
	must(t, err)
	if len(got.Kvs) != 1 || got.Header.Revision != 2 {
		t.Errorf("the read gave %v at revision %d", got.Kvs, got.Header.Revision)
	}
	requireNoAdviceToRecover(t, c)
}

func TestRecoveryIsAdvisedOnceTooManyDisksAreKnownToBeLost(t *testing.T) {
	c := startShortLeased(t)
	killAll(t, c)
	for _, n := range c.Nodes()[1:] {
		must(t, n.WipeDisk())
	}
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	awaitAdvice(t, c.Nodes()[0], `\[n1 n2\] have started without.*--data-dir.*cairn recover`)
}

func TestAWrongPeerAdvertiseIsDiagnosedAtBothEnds(t *testing.T) {
	c := startShortLeased(t)
	killAll(t, c)
	wrong := c.Nodes()[2]
	wrong.Flags = append(wrong.Flags, "--peer-advertise", refusedAddress)
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	awaitAdvice(t, wrong, `this node's --peer-advertise, `+refusedAddress)
	awaitAdvice(t, c.Nodes()[0], `n2's --peer-advertise, `+refusedAddress)
	requireNoAdviceToRecover(t, c)
}

func TestAWrongPeerAdvertiseIsDiagnosedBesideAHealthyCluster(t *testing.T) {
	c := startShortLeased(t)
	wrong, err := c.AddNode("--peer-advertise", refusedAddress)
	must(t, err)
	awaitAdvice(t, wrong, `this node's --peer-advertise, `+refusedAddress)
	awaitLog(t, c.Nodes()[0], `check its --peer-advertise.* peer=n3 .*`+refusedAddress)
	requireNoAdviceToRecover(t, c)
}

// Each node has published its key, so only the CA keeps them apart.
func TestARejectedPeerCertificateIsDiagnosedAtBothEnds(t *testing.T) {
	c := startShortLeased(t)
	killAll(t, c)
	ca, strict := certstest.NewCA(t), c.Nodes()[2]
	cert := ca.Issue(strict.Name)
	strict.Flags = append(strict.Flags, "--peer-cert-file", cert.CertFile, "--peer-key-file", cert.KeyFile, "--peer-trusted-ca-file", ca.CertFile)
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	awaitAdvice(t, strict, `a connection to n[01], which this node rejects: it has no --peer-cert-file`)
	awaitAdvice(t, c.Nodes()[0], `a connection to n2, which rejects this node's certificate.*--peer-trusted-ca-file`)
	requireNoAdviceToRecover(t, c)
}

func TestADuplicateNameIsDiagnosedByBothProcesses(t *testing.T) {
	c := startShortLeased(t)
	leader, err := c.Leader(clustertest.Context(t))
	must(t, err)
	first := c.Others(leader)[0]
	second, err := c.AddNode("--name", first.Name)
	must(t, err)
	awaitAdvice(t, first, `the process at `+second.PeerAddress+` has the same --name`)
	awaitAdvice(t, second, `the process at `+first.PeerAddress+` has the same --name`)
	requireNoAdviceToRecover(t, c)
}

// No third node is there to reject either process's key.
func TestADuplicateOfTheOnlyNodeIsDiagnosed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Flags: []string{"--lease", "3s"}})
	second, err := c.AddNode("--name", "n0")
	must(t, err)
	awaitAdvice(t, second, `has the same --name`)
	requireNoAdviceToRecover(t, c)
}
