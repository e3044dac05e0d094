package e2e

import (
	"context"
	"errors"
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
	"github.com/cairn-kv/cairn/test/known"
)

type probed interface {
	Get(ctx context.Context, path string) ([]byte, error)
}

// becomesUnready gives a process several times as long as it takes to notice trouble.
func becomesUnready(t *testing.T, p probed, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return cluster.Await(ctx, "/readyz to fail", func(context.Context) error {
		if _, err := p.Get(clustertest.Context(t), "/readyz"); err == nil {
			return errors.New("it passes")
		}
		return nil
	}) == nil
}

func TestALeaderIsNotReadyWhileNoOtherNodeReachesTheBucket(t *testing.T) {
	known.SlowBug(t, "N41", "the leader stays ready")
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--lease", "3s"}})
	leader, err := c.Leader(ctx)
	must(t, err)
	for _, n := range c.Others(leader) {
		must(t, c.Emulator().SetClient(ctx, n.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	}
	if !becomesUnready(t, c.Others(leader)[0], clustertest.Patience) {
		t.Fatal("a follower never noticed")
	}
	if !becomesUnready(t, leader, 10*time.Second) {
		t.Error("the leader stays ready, though nobody could take over from it")
	}
}

func TestAProxyIsNotReadyWhileItCouldNotStartWithItsCertificates(t *testing.T) {
	known.SlowBug(t, "N41", "the proxy stays ready")
	own, c := certstest.NewCA(t).Issue("proxy"), clustertest.Start(t, cluster.Config{Nodes: 1})
	proxy, err := c.AddClientProxy(clustertest.Context(t), c.Endpoints(), "--cert-file", own.CertFile, "--key-file", own.KeyFile, "--insecure-listen")
	must(t, errors.Join(err, os.WriteFile(own.CertFile, []byte("damaged"), 0o600)))
	if !becomesUnready(t, proxy, 15*time.Second) {
		t.Error("the proxy stays ready")
	}
}

// `etcdctl endpoint health` reads one key, and lists the alarms.
func TestEtcdctlsCheckOfHealthFailsWhileWritesHaveStopped(t *testing.T) {
	known.SlowBug(t, "N41", "it passes for healthy")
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
	if alarms, err := session.AlarmList(brief()); err == nil && len(alarms.Alarms) == 0 && errorOf(session.Get(brief(), "health")) == nil {
		t.Error("it passes for healthy")
	}
}

func TestAReadOnlyNodeThatLacksTheNewKeyIsNotReady(t *testing.T) {
	known.SlowBug(t, "N42", "it stays ready")
	ctx, keys := clustertest.Context(t), crypttest.File(t, "old")
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Env: []string{"CAIRN_ENCRYPTION_KEY_FILE=" + keys}})
	mirror, err := c.AddNode("--read-only", "--encryption-key-file", crypttest.File(t, "old"))
	must(t, errors.Join(err, mirror.AwaitReady(ctx)))
	crypttest.Write(t, keys, "new", "old")
	must(t, errorOf(c.AwaitHead(ctx, "the new key", func(h head.Head) bool { return h.Encryption[0] == crypttest.Ring(t, "new").Current() })))
	must(t, cluster.Await(ctx, "it to miss the key", func(context.Context) error {
		if !strings.Contains(mirror.Log(), string(crypt.ErrWrongKey)) {
			return errors.New("not yet")
		}
		return nil
	}))
	if !becomesUnready(t, mirror, 15*time.Second) {
		t.Error("it stays ready")
	}
}

func TestAProxyLetsACallFinishAsTheLastNodeStops(t *testing.T) {
	known.SlowBug(t, "N42", "the call through the proxy")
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
