package embed_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/embed"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, attempt func() error) {
	t.Helper()
	for ctx, ticks := patient(t), time.Tick(10*time.Millisecond); ; <-ticks {
		if err := attempt(); err == nil || ctx.Err() != nil {
			check(t, err)
			return
		}
	}
}

func start(t testing.TB, config embed.Config) *embed.Node {
	t.Helper()
	n, err := embed.Start(context.Background(), config)
	check(t, err)
	t.Cleanup(n.Kill)
	check(t, n.WaitReady(patient(t)))
	return n
}

// swap puts a value, and returns the one before it.
func swap(t testing.TB, n *embed.Node, value string) (previous string) {
	t.Helper()
	c, err := n.Client()
	check(t, err)
	defer c.Close()
	read, err := c.Get(patient(t), "key")
	check(t, err)
	_, err = c.Put(patient(t), "key", value)
	if check(t, err); len(read.Kvs) == 0 {
		return ""
	}
	return string(read.Kvs[0].Value)
}

func TestANodeLeavesItsProcessAsItFoundIt(t *testing.T) {
	before := observeProcess(t)
	n := start(t, embed.Config{DataDir: t.TempDir()})
	swap(t, n, strings.Repeat("large", 100_000))
	before.expectSameSettings(t)
	check(t, n.Close())
	before.expectSameSettings(t)
	before.expectNoNewGoroutines(t)
	for _, address := range []net.Addr{n.ClientAddr(), n.HTTPAddr()} {
		listener, err := net.Listen("tcp", address.String())
		check(t, err)
		listener.Close()
	}
}

func TestANodeKeepsItsDataThroughACloseAndAKill(t *testing.T) {
	config := embed.Config{DataDir: t.TempDir(), Lease: time.Hour}
	n := start(t, config)
	swap(t, n, "first")
	check(t, n.Close())
	n = start(t, config)
	afterClose := swap(t, n, "second")
	n.Kill()
	if afterKill := swap(t, start(t, config), ""); afterClose != "first" || afterKill != "second" {
		t.Errorf("it had %q after a close, and %q after a kill", afterClose, afterKill)
	}
	if err := n.WaitReady(patient(t)); n.IsLeader() || !errors.Is(err, embed.ErrStopped) {
		t.Errorf("the node that was killed leads, or says %v", err)
	}
}

func TestMistakesAreReported(t *testing.T) {
	for says, config := range map[string]embed.Config{
		"--data-dir is required": {},
		"--bucket is required":   {DataDir: t.TempDir(), Replicas: 3},
		"--lease":                {DataDir: t.TempDir(), Lease: time.Millisecond},
		"off, auto or always":    {DataDir: t.TempDir(), Succession: "on"},
		"--client-listen":        {DataDir: t.TempDir(), ClientListen: "no port"},
	} {
		if _, err := embed.Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("Start ended with %v, and not %q", err, says)
		}
	}
	used := embed.Config{DataDir: t.TempDir()}
	start(t, used)
	second, err := embed.Start(t.Context(), used)
	check(t, err)
	if err := second.WaitReady(patient(t)); !errors.Is(err, embed.ErrStopped) || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second node on one directory says %v", err)
	}
}

func TestANodeWithABucketWaitsForInit(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	dir := filepath.Join(t.TempDir(), "bucket")
	n, err := embed.Start(t.Context(), embed.Config{Bucket: "file://" + dir, DataDir: t.TempDir()})
	check(t, err)
	defer n.Close()
	brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if err := n.WaitReady(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("before Init, it says %v", err)
	}
	if _, err := os.Stat(dir); err == nil {
		t.Fatal("it has made the bucket")
	}
	check(t, embed.Init(t.Context(), "file://"+dir))
	check(t, n.WaitReady(patient(t)))
}

func BenchmarkStartAndClose(b *testing.B) {
	for b.Loop() {
		check(b, start(b, embed.Config{DataDir: b.TempDir()}).Close())
	}
}

func TestEmbeddedNodesOpenTheLineOfSuccession(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	bucket := "file://" + t.TempDir()
	check(t, embed.Init(t.Context(), bucket))
	var last *embed.Node
	for _, name := range []string{"a", "b", "c"} {
		last = start(t, embed.Config{Name: name, Bucket: bucket, DataDir: t.TempDir(), Succession: "always"})
	}
	eventually(t, func() error {
		response, err := http.Get("http://" + last.HTTPAddr().String() + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if metrics, err := io.ReadAll(response.Body); err != nil || strings.Contains(string(metrics), "\ncairn_succession_open 1\n") {
			return err
		}
		return errors.New("the line is shut")
	})
}
