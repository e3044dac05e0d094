package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// prefix begins every key of a fixture. A test's own writes go elsewhere.
const prefix = "/data/"

// contents is what a client can learn of a store, a line for each fact.
type contents struct {
	Compacted, Revision int64
	BackedUp            int64     `json:",omitempty"` // the last revision that its backup has
	Present             []string  // keys, key leases, users and roles
	History             []string  // every event after Compacted, and the keys as they were then
	Receipts            []receipt `json:",omitempty"`
}

// A receipt is root's put of an empty value under a request id.
type receipt struct {
	ID       client.ID
	Key      string
	Revision int64
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// signIn returns a client of a user whose password is its name.
func signIn(t *testing.T, c *cluster.Cluster, user string) *clientv3.Client {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), Username: user, Password: user, Context: clustertest.Context(t), Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// signInWithIDs returns a client of root that can use request ids.
func signInWithIDs(t *testing.T, c *cluster.Cluster) *client.Client {
	t.Helper()
	root, err := client.New(clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: "root", Context: clustertest.Context(t), Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { root.Close() })
	return root
}

// requireRemembered checks that each write is found by its id, and that a repeat of it is not applied again.
func requireRemembered(t *testing.T, c *cluster.Cluster, receipts []receipt) {
	t.Helper()
	ctx, root := clustertest.Context(t), signInWithIDs(t, c)
	for _, r := range receipts {
		repeat, err := root.Put(client.WithID(ctx, r.ID), r.Key, "")
		must(t, err)
		resolved, err := root.Resolve(ctx, r.ID)
		must(t, err)
		if repeat.Header.Revision != r.Revision || resolved != r.Revision {
			t.Errorf("the write of revision %d was repeated at %d, and resolved to %d", r.Revision, repeat.Header.Revision, resolved)
		}
	}
}

func describeKey(kv *mvccpb.KeyValue) string {
	if kv == nil {
		return "nothing"
	}
	return fmt.Sprintf("%q=%q, created at %d, version %d at %d, lease %d", kv.Key, kv.Value, kv.CreateRevision, kv.Version, kv.ModRevision, kv.Lease)
}

func readKeys(t *testing.T, client *clientv3.Client, revision int64) (facts []string) {
	t.Helper()
	keys, err := client.Get(clustertest.Context(t), prefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	must(t, err)
	for _, kv := range keys.Kvs {
		facts = append(facts, describeKey(kv))
	}
	return facts
}

func readPresent(t *testing.T, c *cluster.Cluster) []string {
	t.Helper()
	ctx, root := clustertest.Context(t), signIn(t, c, "root")
	facts := readKeys(t, signIn(t, c, "reader"), 0)

	leases, err := root.Leases(ctx)
	must(t, err)
	for _, l := range leases.Leases {
		lease, err := root.TimeToLive(ctx, l.ID, clientv3.WithAttachedKeys())
		must(t, err)
		facts = append(facts, fmt.Sprintf("lease %d of %d s has %d keys", l.ID, lease.GrantedTTL, len(lease.Keys)))
	}

	users, err := root.UserList(ctx)
	must(t, err)
	role, err := root.RoleGet(ctx, "reader")
	must(t, err)
	rights, err := json.Marshal(role.Perm)
	must(t, err)
	_, denied := signIn(t, c, "reader").Put(ctx, prefix+"forbidden", "")
	return append(facts, fmt.Sprintf("users %v; the reader may %s, and its put gets: %v", users.Users, rights, denied))
}

// readHistory needs the last write to prefix to be at revision.
func readHistory(t *testing.T, c *cluster.Cluster, compacted, revision int64) []string {
	t.Helper()
	ctx, client := clustertest.Context(t), signIn(t, c, "reader")
	if _, err := client.Get(ctx, prefix, clientv3.WithRev(compacted-1)); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("a read from before the compaction got %v", err)
	}
	facts := append(readKeys(t, client, compacted), readKeys(t, client, (compacted+revision)/2)...)
	for response := range client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(compacted+1), clientv3.WithPrevKV()) {
		must(t, response.Err())
		for _, e := range response.Events {
			facts = append(facts, fmt.Sprintf("%v %s, replacing %s", e.Type, describeKey(e.Kv), describeKey(e.PrevKv)))
		}
		if n := len(response.Events); n > 0 && response.Events[n-1].Kv.ModRevision >= revision {
			return facts
		}
	}
	t.Fatalf("the watch ended before revision %d", revision)
	return nil
}

func requireSame(t *testing.T, what string, got, want []string) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("%s has\n%s\nwhere it had\n%s", what, got[i], want[i])
		}
	}
	if len(got) != len(want) || len(want) == 0 {
		t.Fatalf("%s has %d facts, and had %d", what, len(got), len(want))
	}
}
