package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// firstRun starts a node that is told only its directory and ports. Its lease is so long that a test would time out waiting for it.
func firstRun(t *testing.T, flags ...string) (*cluster.Cluster, *cluster.Node) {
	c := clustertest.Start(t, cluster.Config{NoInit: true})
	n, err := c.NewNode()
	must(t, err)
	n.Flags = append([]string{"--data-dir", n.DataDir, "--client-listen", n.ClientAddress, "--peer-listen", n.PeerAddress, "--http-listen", n.HTTPAddress, "--lease", "1h"}, flags...)
	must(t, os.MkdirAll(n.DataDir, 0o700))
	if said, err := runOnBucket(t, ownBucket(n), "init"); err != nil {
		t.Fatal(err, said)
	}
	must(t, errors.Join(n.Start(), n.AwaitReady(clustertest.Context(t))))
	return c, n
}

func ownBucket(n *cluster.Node) string { return "file://" + filepath.Join(n.DataDir, "bucket") }

func requireExit(t *testing.T, n *cluster.Node, says string) {
	t.Helper()
	must(t, n.Start())
	n.MayExit()
	if err := n.AwaitExit(clustertest.Context(t)); err == nil || !strings.Contains(n.Log(), says) {
		t.Fatalf("it ended with %v, and did not say %q", err, says)
	}
}

// awaitOnlyVoter waits until the node confirms from its disk.
func awaitOnlyVoter(t *testing.T, n *cluster.Node) { awaitMetric(t, n, `cairn_voters 1`) }

func TestAFirstRunKeepsEveryConfirmedWriteThroughKillsAndWaitsForNoLease(t *testing.T) {
	t.Parallel()
	_, n := firstRun(t)
	ctx, confirmed := clustertest.Context(t), new(sync.Map)
	for round := range 4 {
		kv := clustertest.Client(t, n.ClientAddress)
		writing, stop := context.WithCancel(ctx)
		var writers, begun sync.WaitGroup
		for w := range 8 {
			begun.Add(1)
			writers.Go(func() {
				enough := sync.OnceFunc(begun.Done)
				defer enough()
				for i := 0; ; i++ {
					key := fmt.Sprintf("%d/%d/%d", round, w, i)
					put, err := kv.Put(writing, key, key)
					if err != nil {
						return
					}
					if confirmed.Store(key, put.Header.Revision); i == 50*round {
						enough()
					}
				}
			})
		}
		begun.Wait()
		n.Kill()
		stop()
		writers.Wait()
		must(t, errors.Join(n.Start(), n.AwaitReady(ctx)))
	}
	all, err := clustertest.Client(t, n.ClientAddress).Get(ctx, "", clientv3.WithPrefix())
	must(t, err)
	for _, kv := range all.Kvs {
		confirmed.CompareAndDelete(string(kv.Value), kv.ModRevision)
	}
	for key, revision := range confirmed.Range {
		t.Errorf("%s was confirmed at revision %d, and is not there", key, revision)
	}
	if len(all.Kvs) < 8*300 {
		t.Errorf("only %d writes were made", len(all.Kvs))
	}
}

func TestAFirstRunRefusesADirectoryThatIsInUseOrHasLostPartOfItself(t *testing.T) {
	t.Parallel()
	c, n := firstRun(t)
	ctx := clustertest.Context(t)
	_, err := clustertest.Client(t, n.ClientAddress).Put(ctx, "key", "value")
	must(t, err)
	second, err := c.NewNode()
	must(t, err)
	second.Flags = []string{"--data-dir", n.DataDir, "--client-listen", second.ClientAddress, "--peer-listen", second.PeerAddress, "--http-listen", second.HTTPAddress}
	requireExit(t, second, "in use")
	n.Pause() // or it could notice, and exit
	must(t, os.Remove(filepath.Join(n.DataDir, "lock")))
	requireExit(t, second, "in use")
	n.Kill()

	bucket, aside := filepath.Join(n.DataDir, "bucket"), filepath.Join(t.TempDir(), "aside")
	must(t, os.Rename(bucket, aside))
	requireExit(t, n, "belongs to a cluster, but has no bucket/")
	must(t, os.Rename(aside, bucket))

	manifest := filepath.Join(n.DataDir, "manifest")
	sound, err := os.ReadFile(manifest)
	must(t, errors.Join(err, os.WriteFile(manifest, sound[:len(sound)/2], 0o600)))
	requireExit(t, n, "left as it is")
	must(t, errors.Join(os.WriteFile(manifest, sound, 0o600), n.Start(), n.AwaitReady(ctx)))
	read, err := clustertest.Client(t, n.ClientAddress).Get(ctx, "key")
	if must(t, err); len(read.Kvs) != 1 {
		t.Error("the key is gone")
	}

	n.Kill()
	must(t, errors.Join(os.RemoveAll(bucket), os.Mkdir(bucket, 0o700), n.Start()))
	n.MayExit()
	if err := n.AwaitExit(ctx); err == nil {
		t.Error("it went on with an emptied bucket")
	}
}

func TestAForgottenOrEmptyBucketFlagMakesNoCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{NoInit: true})
	for _, flags := range [][]string{{"--bucket="}, {"--replicas=3"}, {"--zone=a"}, {"--peer-advertise=a.invalid:1"}, {"--read-only"}} {
		n, err := c.NewNode()
		must(t, err)
		n.Flags = append(flags, "--data-dir", n.DataDir, "--client-listen", n.ClientAddress, "--peer-listen", n.PeerAddress, "--http-listen", n.HTTPAddress)
		requireExit(t, n, "--bucket is")
		if _, err := os.Stat(n.DataDir); err == nil {
			t.Errorf("with %s it made its directory", flags[0])
		}
	}
}

func TestASlipInASingleNodesSettingsMakesNoEmptyStore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{NoInit: true})
	n, err := c.NewNode()
	must(t, err)
	ctx, ports := clustertest.Context(t), []string{"--client-listen", n.ClientAddress, "--peer-listen", n.PeerAddress, "--http-listen", n.HTTPAddress}
	n.Flags = append([]string{"--data-dir", n.DataDir, "--init-if-empty"}, ports...)
	must(t, errors.Join(n.Start(), n.AwaitReady(ctx)))
	_, err = clustertest.Client(t, n.ClientAddress).Put(ctx, "key", "value")
	must(t, errors.Join(err, n.Stop(ctx)))

	unmounted := t.TempDir()
	for _, slip := range []struct{ dir, leave, says string }{
		{n.DataDir + "x", "false", n.DataDir + "x has no store"},
		{unmounted, "false", unmounted + " has no store"},
		{n.DataDir + "\r", "true", "carriage return"},
		{n.DataDir + " ", "true", "a space"},
	} {
		n.Flags = append([]string{"--data-dir", slip.dir, "--init-if-empty=" + slip.leave}, ports...)
		requireExit(t, n, slip.says)
		if left, _ := os.ReadDir(slip.dir); len(left) > 0 {
			t.Errorf("it left %v in %q", left, slip.dir)
		}
	}
	n.Flags = append([]string{"--data-dir", n.DataDir}, ports...)
	must(t, errors.Join(n.Start(), n.AwaitReady(ctx)))
	read, err := clustertest.Client(t, n.ClientAddress).Get(ctx, "key")
	if must(t, err); len(read.Kvs) != 1 {
		t.Error("the key is gone")
	}
}

// These are the steps of docs/operate/single-node.md.
func TestAFirstRunMovesToARealBucketAndThreeNodesWithItsRevisions(t *testing.T) {
	t.Parallel()
	c, n := firstRun(t)
	ctx, kv := clustertest.Context(t), clustertest.Client(t, n.ClientAddress)
	first, err := kv.Put(ctx, "key", "first")
	must(t, err)
	last, err := kv.Put(ctx, "key", "last")
	must(t, errors.Join(err, n.Stop(ctx)))

	objects := os.DirFS(filepath.Join(n.DataDir, "bucket"))
	must(t, fs.WalkDir(objects, ".", func(name string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		data, err := fs.ReadFile(objects, name)
		return errors.Join(err, putObject(ctx, c, name, data))
	}))
	if said, err := runOnBucket(t, c.BucketURL(), "adopt", "--from", ownBucket(n)); err != nil {
		t.Fatal(err, said)
	}
	must(t, n.Start()) // with its old flags, by mistake
	awaitAdvice(t, n, "adopt")
	n.Kill()
	n.Flags = append(n.Flags, "--bucket", c.BucketURL(), "--name", "default")
	must(t, errors.Join(n.Start(), n.AwaitReady(ctx)))
	for range 2 {
		_, err := c.AddNode()
		must(t, err)
	}
	_, err = c.AwaitHead(ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	must(t, errors.Join(err, c.AwaitReady(ctx)))
	n.Kill()

	kv = clustertest.Client(t, c.Nodes()[1].ClientAddress)
	old, err := kv.Get(ctx, "key", clientv3.WithRev(first.Header.Revision))
	must(t, err)
	next, err := kv.Put(ctx, "key", "next")
	if must(t, err); string(old.Kvs[0].Value) != "first" || next.Header.Revision != last.Header.Revision+1 || next.Header.ClusterId != last.Header.ClusterId {
		t.Errorf("after %v, the cluster answers %v and %v", last, old, next)
	}
}

func TestANodeThatConfirmsFromItsDiskGoesOnFromThatDiskAloneOrAfterARecovery(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--confirm-from-disk", "--lease", "3s"}})
	ctx, n := clustertest.Context(t), c.Nodes()[0]
	awaitOnlyVoter(t, n)
	put, err := clustertest.Client(t, n.ClientAddress).Put(ctx, "key", "value")
	must(t, err)
	n.Kill()

	original := n.DataDir + ".original"
	must(t, errors.Join(os.Rename(n.DataDir, original), os.CopyFS(n.DataDir, os.DirFS(original)), n.Start()))
	must(t, cluster.Await(ctx, "the copy to be named", func(context.Context) error {
		if !strings.Contains(n.Log(), "--data-dir is a copy") {
			return errors.New("it is not in the log")
		}
		return nil
	}))
	if said, err := runOnBucket(t, c.BucketURL(), "recover", "--yes", "--give-up", n.Name); err != nil {
		t.Fatal(err, said)
	}
	must(t, n.AwaitReady(ctx))
	read, err := clustertest.Client(t, n.ClientAddress).Get(ctx, "key")
	if must(t, err); len(read.Kvs) != 1 || read.Header.Revision <= put.Header.Revision {
		t.Errorf("after %v and a recovery, it answers %v", put, read)
	}
}

func putObject(ctx context.Context, c *cluster.Cluster, name string, data []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.EmulatorURL()+"/cairn/"+cluster.Prefix+"/"+name, bytes.NewReader(data))
	if err != nil {
		return err
	}
	return cluster.Await(ctx, "a put of "+name, func(context.Context) error { // the emulator fails some
		request.Body, _ = request.GetBody()
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	})
}
