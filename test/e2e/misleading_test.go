package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

type probed interface {
	Get(ctx context.Context, path string) ([]byte, error)
}

func awaitUnready(t *testing.T, p probed, why string) {
	t.Helper()
	must(t, cluster.Await(clustertest.Context(t), "/readyz to say "+why, func(ctx context.Context) error {
		if _, err := p.Get(ctx, "/readyz"); err == nil || !strings.Contains(err.Error(), why) {
			return cmp.Or(err, errors.New("it passes"))
		}
		return nil
	}))
}

func TestALeaderIsNotReadyWhileNoOtherNodeReachesTheBucket(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--lease", "3s"}})
	leader, err := c.Leader(ctx)
	must(t, err)
	for _, n := range c.Others(leader) {
		must(t, c.Emulator().SetClient(ctx, n.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	}
	awaitUnready(t, leader, "no other node could take over")
	must(t, errors.Join(c.Emulator().SetClient(ctx, c.Others(leader)[0].Name, emulator.Settings{}), leader.AwaitReady(ctx)))
}

func TestAProxyIsNotReadyWhileItCouldNotStartWithItsCertificates(t *testing.T) {
	t.Parallel()
	own, c := certstest.NewCA(t).Issue("proxy"), clustertest.Start(t, cluster.Config{Nodes: 1})
	proxy, err := c.AddClientProxy(clustertest.Context(t), c.Endpoints(), "--cert-file", own.CertFile, "--key-file", own.KeyFile, "--insecure-listen")
	must(t, errors.Join(err, os.WriteFile(own.CertFile, []byte("damaged"), 0o600)))
	awaitUnready(t, proxy, "--cert-file")
	must(t, errorOf(proxy.Get(clustertest.Context(t), "/health"))) // by which clients are routed
}

// `etcdctl endpoint health` reads one key, and lists the alarms.
func TestEtcdctlsCheckOfHealthFailsWhileWritesHaveStopped(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--lease", "1m"}})
	session := clustertest.Client(t, c.Endpoints()...)
	must(t, c.Emulator().Set(ctx, emulator.Settings{Outage: emulator.OutageErrors}))
	brief := func() context.Context {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		t.Cleanup(cancel)
		return ctx
	}
	if errorOf(session.Put(brief(), "key", "")) == nil {
		t.Fatal("writes have not stopped")
	}
	awaitWords(t, func(ctx context.Context) string { return fmt.Sprint(errorOf(session.AlarmList(ctx))) }, "writes have stopped", "no voters")
	must(t, c.Emulator().Set(ctx, emulator.Settings{}))
	must(t, cluster.Await(ctx, "the list of alarms", func(ctx context.Context) error { return errorOf(session.AlarmList(ctx)) }))
}

func TestAReadOnlyNodeThatLacksTheNewKeyIsNotReady(t *testing.T) {
	t.Parallel()
	ctx, keys := clustertest.Context(t), crypttest.File(t, "old")
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Env: []string{"CAIRN_ENCRYPTION_KEY_FILE=" + keys}})
	mirrorKeys := crypttest.File(t, "old")
	mirror, err := c.AddNode("--read-only", "--encryption-key-file", mirrorKeys)
	must(t, errors.Join(err, mirror.AwaitReady(ctx)))
	crypttest.Write(t, keys, "new", "old")
	must(t, errorOf(c.AwaitHead(ctx, "the new key", func(h head.Head) bool { return h.Encryption[0] == crypttest.Ring(t, "new").Current() })))
	must(t, cluster.Await(ctx, "it to miss the key", func(context.Context) error {
		if !strings.Contains(mirror.Log(), string(crypt.ErrWrongKey)) {
			return errors.New("not yet")
		}
		return nil
	}))
	awaitUnready(t, mirror, "cannot follow the bucket")
	crypttest.Write(t, mirrorKeys, "new", "old")
	must(t, mirror.AwaitReady(ctx))
}

func TestAProxyLetsACallFinishAsTheLastNodeStops(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1})
	proxy, err := c.AddClientProxy(ctx, c.Endpoints())
	must(t, err)
	session := clustertest.Client(t, proxy.ClientAddress)
	must(t, errorOf(session.Put(ctx, "key", "")))
	must(t, c.Emulator().Set(ctx, emulator.Settings{PutLatency: emulator.Span{Min: time.Second, Max: time.Second}}))
	stop := time.AfterFunc(300*time.Millisecond, func() { _ = c.Nodes()[0].Stop(ctx) }) // while the put waits for the bucket
	defer stop.Stop()
	brief, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if err := errorOf(session.Put(brief, "key", "")); err != nil {
		t.Errorf("the call through the proxy ended with %v", err)
	}
}

func TestNoNodeIsReadyUntilTheBucketHasTheWritesOfAnOutage(t *testing.T) {
	t.Parallel()
	drainSlowly(t, false)
}

func TestNoNodeIsReadyUntilTheBucketHasTheWritesOfAShortOutage(t *testing.T) {
	t.Parallel()
	drainSlowly(t, false, "--flush-interval", "20s", "--lease", "2m")
}

func TestALeaderIsNotReadyUntilTheBucketHasTheWritesOfAnOutageThatOnlyItsFollowersMet(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--flush-interval", "1h", "--lease", "2m"}})
	leader, err := c.Leader(ctx)
	must(t, err)
	for _, n := range c.Others(leader) {
		must(t, c.Emulator().SetClient(ctx, n.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	}
	awaitUnready(t, leader, "no other node could take over")
	put, err := clustertest.Client(t, leader.ClientAddress).Put(ctx, "key", "")
	must(t, err)
	awaitUnready(t, leader, "no other node could take over")
	for _, n := range c.Others(leader) {
		must(t, c.Emulator().ResetClient(ctx, n.Name))
	}
	must(t, leader.AwaitReady(ctx))
	h, err := c.Head(ctx)
	if must(t, err); h.Tip.Revision < put.Header.Revision {
		t.Errorf("the leader is ready with the bucket at revision %d of %d", h.Tip.Revision, put.Header.Revision)
	}
}

func TestNoNodeThatStartsAfterAnOutageIsReadyUntilTheBucketHasItsWrites(t *testing.T) {
	t.Parallel()
	drainSlowly(t, true)
}

func TestAQuietClusterIsReadyAfterAnOutageHoweverLongItsFlushIntervalIs(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--flush-interval", "1h"}})
	leader, err := c.Leader(ctx)
	must(t, errors.Join(err, c.Emulator().Set(ctx, emulator.Settings{Outage: emulator.OutageErrors})))
	must(t, errorOf(clustertest.Client(t, leader.ClientAddress).Put(ctx, "key", "")))
	awaitUnready(t, leader, "the bucket fails every put")
	must(t, c.Emulator().Set(ctx, emulator.Settings{}))
	for _, n := range c.Nodes() {
		must(t, n.AwaitReady(ctx))
	}
}

func TestNodesThatStartAfterAnOutageAreReadyHoweverLongTheirFlushIntervalIs(t *testing.T) {
	t.Parallel()
	drainSlowly(t, true, "--flush-interval", "1h")
}

func drainSlowly(t *testing.T, afterACrash bool, flags ...string) {
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, Flags: flags})
	leader, err := c.Leader(ctx)
	must(t, errors.Join(err, c.Emulator().Set(ctx, emulator.Settings{Outage: emulator.OutageErrors})))
	session, revision := clustertest.Client(t, leader.ClientAddress), int64(0)
	for range 4 { // which is too little to be spilled
		put, err := session.Put(ctx, "key", randomText(500_000))
		must(t, err)
		revision = put.Header.Revision
	}
	for _, n := range c.Nodes() {
		awaitUnready(t, n, "the bucket fails every put")
	}
	if afterACrash {
		for _, n := range c.Nodes() {
			n.Kill()
		}
		for _, n := range c.Nodes() {
			must(t, n.Start())
		}
	}
	must(t, c.Emulator().Set(ctx, emulator.Settings{BytesPerSecond: 500_000}))
	must(t, cluster.Await(ctx, "some node to be ready", func(ctx context.Context) (err error) {
		for _, n := range c.Nodes() {
			if _, err = n.Get(ctx, "/readyz"); err == nil {
				break
			}
		}
		return err
	}))
	h, err := c.AwaitHead(ctx, "the head", func(head.Head) bool { return true })
	if must(t, err); h.Tip.Revision < revision {
		t.Errorf("a node is ready with the bucket at revision %d of %d", h.Tip.Revision, revision)
	}
}

func TestANodeBehindASlowLinkIsNotReadyOnceItHasLostItsVote(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, Proxies: true})
	leader, err := c.Leader(ctx)
	must(t, err)
	slow, session := c.Others(leader)[0], clustertest.Client(t, leader.ClientAddress)
	c.LimitLink(leader, slow, 100_000)
	for range 200 {
		_, err := session.Put(ctx, "key", randomText(50_000))
		must(t, err)
	}
	_, err = c.AwaitHead(ctx, "the slow node to lose its vote", func(h head.Head) bool { return !h.Voters.Names(slow.Name) })
	must(t, err)
	soon, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	must(t, cluster.Await(soon, "it to say so", func(context.Context) error {
		if _, err := slow.Get(ctx, "/readyz"); err == nil {
			return errors.New("it is still ready")
		}
		return nil
	}))
}
