// Package e2e checks, with real processes, what an operator meets: the commands,
// the HTTP port, and a clear error for bad input, which must change nothing.
package e2e

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startWithKey starts a cluster of one node that holds one key, at revision 2.
func startWithKey(t *testing.T) *cluster.Cluster {
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1})
	_, err := clustertest.Client(t, c.Endpoints()...).Put(clustertest.Context(t), "key", "value")
	must(t, err)
	return c
}

func requireUnchanged(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	got, err := clustertest.Client(t, c.Endpoints()[0]).Get(clustertest.Context(t), "key")
	must(t, err)
	if got.Header.Revision != 2 || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "value" {
		t.Errorf("the store changed: revision %d holds %v", got.Header.Revision, got.Kvs)
	}
}

// requireRefusal starts a node, which must exit and say why.
func requireRefusal(t *testing.T, c *cluster.Cluster, reason string, flags ...string) {
	t.Helper()
	n, err := c.AddNode(flags...)
	must(t, err)
	err = n.AwaitExit(clustertest.Context(t))
	if err == nil || n.Running() {
		t.Fatalf("a node with %v did not fail: %v", flags, err)
	}
	_, said, _ := strings.Cut(err.Error(), "cairn: ")
	if !strings.Contains(said, reason) {
		t.Errorf("the error does not mention %q: %v", reason, err)
	}
}

// files returns the contents of all files under a directory.
func files(t *testing.T, dir string) map[string][]byte {
	contents := map[string][]byte{}
	must(t, filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return contents
}

// rawCodec sends bytes as they are.
type rawCodec struct{}

func (rawCodec) Marshal(v any) ([]byte, error) { return v.([]byte), nil }
func (rawCodec) Unmarshal([]byte, any) error   { return nil }
func (rawCodec) Name() string                  { return "proto" }

func TestBadRequestsAreRefusedAndChangeNothing(t *testing.T) {
	t.Parallel()
	c, ctx := startWithKey(t), clustertest.Context(t)
	conn := clustertest.Client(t, c.Endpoints()...).ActiveConnection()
	key := []byte("key")
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
	badPut := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("other"), Lease: 1}}}
	reason := func(err error) string { return status.Convert(err).Message() }
	for name, bad := range map[string]struct {
		method  string
		request any
		want    string
	}{
		"oversized":          {"Put", &pb.PutRequest{Key: key, Value: make([]byte, 1600<<10)}, reason(rpctypes.ErrGRPCRequestTooLarge)},
		"far oversized":      {"Put", &pb.PutRequest{Key: key, Value: make([]byte, 16<<20)}, "larger than max"},
		"no key":             {"Put", &pb.PutRequest{}, reason(rpctypes.ErrGRPCEmptyKey)},
		"one key twice":      {"Txn", &pb.TxnRequest{Success: []*pb.RequestOp{put, put}}, reason(rpctypes.ErrGRPCDuplicateKey)},
		"an empty step":      {"Txn", &pb.TxnRequest{Success: []*pb.RequestOp{put, {}}}, reason(rpctypes.ErrGRPCKeyNotFound)},
		"a bad second step":  {"Txn", &pb.TxnRequest{Success: []*pb.RequestOp{put, badPut}}, reason(rpctypes.ErrGRPCLeaseNotFound)},
		"compact the future": {"Compact", &pb.CompactionRequest{Revision: 99}, reason(rpctypes.ErrGRPCFutureRev)},
		"not protobuf":       {"Txn", []byte("\x0a\xff\xff\xff"), "unmarshal"},
	} {
		var options []grpc.CallOption
		if _, raw := bad.request.([]byte); raw {
			options = append(options, grpc.ForceCodec(rawCodec{}))
		}
		err := conn.Invoke(ctx, "/etcdserverpb.KV/"+bad.method, bad.request, new(pb.TxnResponse), options...)
		if !strings.Contains(reason(err), bad.want) {
			t.Errorf("%s: got %v, want %q", name, err, bad.want)
		}
	}
	requireUnchanged(t, c)
}

func TestBadFlagsAreRefusedBeforeAnythingIsWritten(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{NoInit: true})
	for _, bad := range []struct{ flag, value, reason string }{
		{"--no-such-flag", "1", "no-such-flag"},
		{"--replicas", "0", "replicas"},
		{"--replicas", "three", "replicas"},
		{"--lease", "-1s", "lease"},
		{"--memory-bytes", "512", "memory-bytes"},
		{"--quota-backend-bytes", "-1", "quota-backend-bytes"},
		{"--name", "a/b", "name"},
		{"--zone", "us-east-1a\r", "zone"},
		{"--bucket", "", "bucket"},
		{"--bucket", "ftp://cairn/x", "s3://"},
		{"--client-listen", "nowhere", "nowhere"},
		{"--client-listen", "0.0.0.0:0", "--insecure-listen"},
		{"--cert-file", "nowhere", "--key-file"},
		{"--peer-advertise", "nowhere", "nowhere"},
		{"--peer-listen", strings.TrimPrefix(c.EmulatorURL(), "http://"), "in use"},
	} {
		requireRefusal(t, c, bad.reason, bad.flag, bad.value)
	}
	requireRefusal(t, c, "last dot", "--name", "a.example.com.", "--bucket", "azblob://container/x?endpoint="+c.EmulatorURL())
	usage, err := c.Emulator().Counters(clustertest.Context(t))
	must(t, err)
	if puts := usage.Total[emulator.Put].Requests; puts > 0 {
		t.Errorf("the bucket got %d puts", puts)
	}
}

func TestDataDirectoryInUseIsRefused(t *testing.T) {
	t.Parallel()
	c := startWithKey(t)
	owner := c.Nodes()[0]
	requireRefusal(t, c, "in use", "--name", owner.Name, "--data-dir", owner.DataDir)
	requireUnchanged(t, c)
}

func TestDataDirectoryOfAnotherClusterOrNodeIsRefused(t *testing.T) {
	t.Parallel()
	home, other, empty := startWithKey(t), startWithKey(t), clustertest.Start(t, cluster.Config{NoInit: true})
	owner := home.Nodes()[0]
	must(t, owner.Stop(clustertest.Context(t)))
	must(t, other.Nodes()[0].Stop(clustertest.Context(t)))
	for _, c := range []*cluster.Cluster{other, empty} {
		before := files(t, c.BucketDir())
		requireRefusal(t, c, "cluster", "--name", owner.Name, "--data-dir", owner.DataDir)
		if !maps.EqualFunc(before, files(t, c.BucketDir()), bytes.Equal) {
			t.Error("the stranger changed the bucket")
		}
	}
	requireRefusal(t, home, owner.Name, "--data-dir", owner.DataDir)
	must(t, owner.Start())
	requireUnchanged(t, home)
}

func TestDataDirectoryOfAnotherClusterIsLeftAsItIs(t *testing.T) {
	t.Parallel()
	home, other := startWithKey(t), startWithKey(t)
	owner := home.Nodes()[0]
	owner.Kill()
	must(t, other.Nodes()[0].Stop(clustertest.Context(t)))
	before := files(t, owner.DataDir)
	requireRefusal(t, other, "cluster", "--name", owner.Name, "--data-dir", owner.DataDir)
	after := files(t, owner.DataDir)
	for name, data := range before {
		if !bytes.Equal(data, after[name]) {
			t.Errorf("the refused start changed %s", name)
		}
	}
}

func TestMissingBucketIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{NoInit: true})
	missing := "s3://absent/prefix?endpoint=" + c.EmulatorURL()
	requireRefusal(t, c, "no such bucket", "--bucket", missing)
	requireRefusal(t, c, "no such bucket", "--bucket", missing, "--read-only")
}

func TestBucketThatMishandlesConditionalPutsIsRefused(t *testing.T) {
	t.Parallel()
	for _, conditions := range []emulator.Conditions{emulator.ConditionsIgnored, emulator.ConditionsRacy} {
		c := clustertest.Start(t, cluster.Config{NoInit: true})
		settings := emulator.Defaults()
		settings.Conditions = conditions
		must(t, c.Emulator().Set(clustertest.Context(t), settings))
		if err := c.Init(clustertest.Context(t), c.BucketURL()); err == nil || !strings.Contains(err.Error(), "conditional") {
			t.Errorf("where conditions are %s, init ended with %v", conditions, err)
		}
		if _, err := os.Stat(c.ObjectPath("head")); err == nil {
			t.Errorf("a cluster was founded where conditions are %s", conditions)
		}
		must(t, c.Emulator().Set(clustertest.Context(t), emulator.Defaults()))
		must(t, c.Init(clustertest.Context(t), c.BucketURL()))
		must(t, c.Emulator().Set(clustertest.Context(t), settings))
		requireRefusal(t, c, "conditional")
	}
}

func TestDamagedOrNewerHeadIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	c := startWithKey(t)
	must(t, c.Nodes()[0].Stop(clustertest.Context(t)))
	path := c.ObjectPath("head")
	good, err := os.ReadFile(path)
	must(t, err)
	for reason, bad := range map[string][]byte{
		"version":  bytes.Replace(good, []byte(`"format":`), []byte(`"format":9`), 1),
		"checksum": bytes.Replace(good, []byte(`"counter":`), []byte(`"counter":1`), 1),
	} {
		must(t, os.WriteFile(path, bad, 0o644))
		requireRefusal(t, c, reason)
		if now, _ := os.ReadFile(path); !bytes.Equal(now, bad) {
			t.Errorf("a head with a bad %s was replaced", reason)
		}
	}
}
