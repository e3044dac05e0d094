package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// -record makes the fixtures that are missing. It is off because it writes to testdata. Give it after adding a fixture, as for a
// release that changes a format. See journal/450-opening-what-was-stored.md.
var record = flag.Bool("record", false, "make the fixtures that testdata lacks")

// v020 is the commit of that release, which has bucket format 10 and log 4.
const v020 = "f87f8f7"

// format11 is the last commit of the release that brought bucket format 11, the backlog, backups and encryption.
const format11 = "13136ef0"

// v040 is the commit of that release, the last with bucket format 11 and log 4. It gave them optional fields.
const v040 = "89b83890"

// v050 is the commit of that release, which brought bucket format 12, log 5 and checkpoints.
const v050 = "7e9f140d"

var quickBucket = []string{"--latency", "1ms..5ms"}

// A fixture is a cluster's directory, as an earlier build left it.
type fixture struct {
	name, commit string
	nodes        int
	crashed      bool // all nodes were killed, with confirmed writes that no chunk had
	imported     bool // it began with an import, so its revision has jumped
	encrypted    bool
	backlog      bool // the writes that no chunk had are so many that they have left the logs for backlog/
	backedUp     bool // the bucket also has a backup, which was made before the last writes
	saved        bool // all that is kept is the file from `etcdctl snapshot save`
}

var fixtures = []fixture{
	{name: "formats-1-and-2", commit: "e9d9fb2", nodes: 3, saved: true},
	{name: "format-4", commit: "de2a8f9", nodes: 3, saved: true},
	{name: "format-10", commit: v020, nodes: 3, saved: true},
	{name: "format-10-stopped", commit: v020, nodes: 3},
	{name: "format-10-crashed", commit: v020, nodes: 3, crashed: true},
	{name: "format-10-crashed-alone", commit: v020, nodes: 1, crashed: true},
	{name: "format-10-imported", commit: v020, nodes: 3, crashed: true, imported: true},
	{name: "format-11-encrypted", commit: "HEAD", nodes: 3, crashed: true, encrypted: true}, // as of the commit that added it
	{name: "format-11-stopped", commit: format11, nodes: 3, backedUp: true},
	{name: "format-11-backlog", commit: format11, nodes: 3, crashed: true, backlog: true},
	{name: "format-11-encrypted-backlog", commit: format11, nodes: 3, crashed: true, encrypted: true, backlog: true, backedUp: true},
	{name: "v0.4.0-stopped", commit: v040, nodes: 3, backedUp: true},
	{name: "v0.4.0-crashed-alone", commit: v040, nodes: 1, crashed: true},
	{name: "v0.4.0-imported", commit: v040, nodes: 3, crashed: true, imported: true},
	{name: "v0.4.0-backlog", commit: v040, nodes: 3, crashed: true, backlog: true, backedUp: true},
	{name: "v0.4.0-encrypted-backlog", commit: v040, nodes: 3, crashed: true, encrypted: true, backlog: true, backedUp: true},
	{name: "v0.5.0-stopped", commit: v050, nodes: 3, backedUp: true},
	{name: "v0.5.0-crashed-alone", commit: v050, nodes: 1, crashed: true},
	{name: "v0.5.0-imported", commit: v050, nodes: 3, crashed: true, imported: true},
	{name: "v0.5.0-backlog", commit: v050, nodes: 3, crashed: true, backlog: true, backedUp: true},
	{name: "v0.5.0-encrypted-backlog", commit: v050, nodes: 3, crashed: true, encrypted: true, backlog: true, backedUp: true},
}

const (
	contentsFile = "contents.json"
	snapshotFile = "snapshot.db"
)

// backupPrefix is where a fixture's backup is, in the cluster's bucket.
const backupPrefix = "backup"

func bucketBeside(c *cluster.Cluster, prefix string) string {
	return strings.Replace(c.BucketURL(), "/"+cluster.Prefix+"?", "/"+prefix+"?", 1)
}

func (f fixture) path() string { return filepath.Join("testdata", f.name+".tar.gz") }

// key returns what gives its key, if it has one, to nodes and to tools.
func (f fixture) key(t *testing.T) (env, flags []string) {
	if !f.encrypted {
		return nil, nil
	}
	file := crypttest.File(t, "fixture")
	return []string{"CAIRN_ENCRYPTION_KEY_FILE=" + file}, []string{"--encryption-key-file", file}
}

func run(t *testing.T, command string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(clustertest.Context(t), command, args...)
	cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=tool", "AWS_SECRET_ACCESS_KEY=none", "AWS_SESSION_TOKEN=")
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s %s: %v\n%s", command, args, err, said)
	}
}

func (f fixture) unpack(t *testing.T) (dir string, want contents) {
	dir = t.TempDir()
	run(t, "tar", "-xzf", f.path(), "-C", dir)
	stored, err := os.ReadFile(filepath.Join(dir, contentsFile))
	must(t, err)
	must(t, json.Unmarshal(stored, &want))
	return dir, want
}

func TestRecordMissingFixtures(t *testing.T) {
	for _, f := range fixtures {
		switch _, err := os.Stat(f.path()); {
		case err == nil:
		case *record:
			t.Run(f.name, f.record)
		default:
			t.Errorf("%v: -record makes it", err)
		}
	}
}

func (f fixture) record(t *testing.T) {
	binary, err := cluster.BuildCommit(f.commit)
	must(t, err)
	dir := t.TempDir()
	env, keyFlags := f.key(t)
	c := clustertest.Start(t, cluster.Config{Binary: binary, Dir: dir, Env: env, Replicas: f.nodes, EmulatorFlags: quickBucket})
	if f.imported {
		source, _ := fixture{name: "format-10"}.unpack(t)
		run(t, binary, "import", filepath.Join(source, snapshotFile), "--bucket", c.BucketURL())
	}
	for i := range f.nodes {
		// The records keep this address, and later nodes dial it. So it is one that no other test uses.
		peer := fmt.Sprintf("127.0.77.%d:2380", i+1)
		flags := []string{"--peer-listen", peer, "--peer-advertise", peer, "--snapshot-bytes", "65536", "--chunk-bytes", "8192"}
		if f.backlog {
			flags = append(flags, "--backlog-bytes", "32768")
		}
		_, err := c.AddNode(flags...)
		must(t, err)
	}
	must(t, c.AwaitReady(clustertest.Context(t)))
	if !f.imported {
		addUsers(t, clustertest.Client(t, c.Endpoints()...))
	}

	ctx, root := clustertest.Context(t), signIn(t, c, "root")
	var held contents
	held.Compacted = write(t, root, 0, 100)
	_, err = root.Compact(ctx, held.Compacted)
	must(t, err)
	held.Receipts = append(held.Receipts, changeAllButKeys(t, c, "early"))
	end := 600
	if f.encrypted { // which gzip cannot make smaller
		end = 150
	}
	held.Revision = write(t, root, 100, end)
	if !f.saved {
		_, err = c.AwaitHead(ctx, "a snapshot, and every vote", func(h head.Head) bool {
			return len(h.Snapshots) > 0 && (f.nodes == 1 || len(h.Voters) == f.nodes)
		})
		must(t, err)
	}
	if f.backedUp {
		held.BackedUp = held.Revision
		run(t, binary, append([]string{"backup", "--bucket", c.BucketURL(), "--to", bucketBeside(c, backupPrefix)}, keyFlags...)...)
	}
	if f.crashed && f.nodes > 1 {
		must(t, c.Emulator().Set(ctx, emulator.Settings{Outage: "errors"}))
	}
	held.Receipts = append(held.Receipts, changeAllButKeys(t, c, "late"))
	held.Revision = write(t, root, 600, 630)
	if f.backlog {
		held.Revision = write(t, root, 630, 780)
	}
	held.Present = readPresent(t, c)

	kept := []string{contentsFile}
	if f.saved {
		saveSnapshot(t, root, filepath.Join(dir, snapshotFile))
		kept = append(kept, snapshotFile)
	} else {
		held.History = readHistory(t, c, held.Compacted, held.Revision)
		kept = append(kept, filepath.Base(c.BucketDir()))
		for _, n := range c.Nodes() {
			if f.crashed {
				n.Pause() // so that none sees another die
			} else {
				must(t, n.Stop(ctx))
			}
			kept = append(kept, n.Name)
		}
	}
	must(t, c.Close())
	stored, err := json.MarshalIndent(held, "", " ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, contentsFile), stored, 0o600))
	run(t, "tar", append([]string{"--owner=0", "--group=0", "-czf", f.path(), "-C", dir}, kept...)...)
}

func addUsers(t *testing.T, client *clientv3.Client) {
	ctx := clustertest.Context(t)
	done := func(_ any, err error) { t.Helper(); must(t, err) }
	for _, name := range []string{"root", "reader"} {
		done(client.UserAdd(ctx, name, name))
		done(client.RoleAdd(ctx, name))
		done(client.UserGrantRole(ctx, name, name))
	}
	done(client.RoleGrantPermission(ctx, "reader", prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermRead)))
	done(client.Grant(ctx, 100*365*24*3600))
	done(client.AuthEnable(ctx))
}

// changeAllButKeys makes the entries that write does not: it renews, revokes and abandons key leases, and changes the reader's
// rights and roles. It returns a write that it made under a request id.
func changeAllButKeys(t *testing.T, c *cluster.Cluster, name string) receipt {
	ctx, root := clustertest.Context(t), signInWithIDs(t, c)
	done := func(_ any, err error) { t.Helper(); must(t, err) }
	for _, ttl := range []int64{1, 3600} {
		lease, err := root.Grant(ctx, ttl)
		must(t, err)
		done(root.Put(ctx, fmt.Sprint(prefix, name, "/", ttl), "", clientv3.WithLease(lease.ID)))
		done(root.KeepAliveOnce(ctx, lease.ID))
		if ttl > 1 {
			done(root.Revoke(ctx, lease.ID))
		}
	}
	for _, key := range []string{"/kept/" + name, "/revoked/" + name} {
		done(root.RoleGrantPermission(ctx, "reader", key, "", clientv3.PermissionType(clientv3.PermReadWrite)))
	}
	done(root.RoleRevokePermission(ctx, "reader", "/revoked/"+name, ""))
	done(root.RoleAdd(ctx, name))
	done(root.RoleGrantPermission(ctx, name, prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermWrite)))
	done(root.UserGrantRole(ctx, "reader", name))
	done(root.RoleDelete(ctx, name))
	done(root.UserAdd(ctx, name, name))
	done(root.UserDelete(ctx, name))
	must(t, cluster.Await(ctx, "the end of a key lease", func(ctx context.Context) error {
		left, err := root.Leases(ctx)
		if err == nil && len(left.Leases) > 1 {
			err = errors.New("it is still there")
		}
		return err
	}))

	id, err := root.NewID(ctx)
	must(t, err)
	put, err := root.Put(client.WithID(ctx, id), prefix+name, "")
	must(t, err)
	return receipt{id, prefix + name, put.Header.Revision}
}

// write makes puts of small and large values, transactions and deletions, and returns the last revision.
func write(t *testing.T, client *clientv3.Client, from, to int) (revision int64) {
	ctx := clustertest.Context(t)
	leases, err := client.Leases(ctx)
	must(t, err)
	for i := from; i < to; i++ {
		key, value := fmt.Sprint(prefix, i%61), strings.Repeat(fmt.Sprintf("%d\x00\xff", i), i%7*40)
		ops := []clientv3.Op{clientv3.OpPut(key, value)}
		switch i % 5 {
		case 0:
			ops = append(ops, clientv3.OpDelete(fmt.Sprint(prefix, (i+9)%61)))
		case 1:
			ops = append(ops, clientv3.OpPut(key+"/leased", value, clientv3.WithLease(leases.Leases[0].ID)))
		}
		response, err := client.Txn(ctx).Then(ops...).Commit()
		must(t, err)
		revision = response.Header.Revision
	}
	return revision
}

func saveSnapshot(t *testing.T, client *clientv3.Client, path string) {
	stream, err := client.Snapshot(clustertest.Context(t))
	must(t, err)
	defer stream.Close()
	data, err := io.ReadAll(stream)
	must(t, err)
	must(t, os.WriteFile(path, data, 0o600))
}
