//go:build tools

package ops

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestTheHAProxyRecipeIsValidAsItStands(t *testing.T) {
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	must(t, os.WriteFile(path, []byte(strings.ReplaceAll(read(t, "../../deploy/haproxy/haproxy.cfg"), ".internal", ".invalid")), 0o644))
	run(t, nil, "haproxy", "-c", "-dr", "-f", path) // -dr lets the names go unresolved
}

// The clients have no keepalive, so without HAProxy those on the paused node would wait for ever.
func TestHAProxyMovesWatchersOffADeadNode(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			ctx := clustertest.Context(t)
			c := clustertest.Start(t, cluster.Config{Nodes: 3})
			address, _, err := c.StartHAProxy(ctx)
			must(t, err)
			victim, err := c.Leader(ctx)
			must(t, err)
			if role == "follower" {
				victim = c.Others(victim)[0]
			}
			status, err := pb.NewMaintenanceClient(clustertest.Client(t, victim.ClientAddress).ActiveConnection()).Status(ctx, &pb.StatusRequest{})
			must(t, err)

			var watches []clientv3.WatchChan
			for onVictim := false; !onVictim; {
				watch := clustertest.Client(t, address).Watch(ctx, "k", clientv3.WithRev(1), clientv3.WithCreatedNotify())
				created, ok := <-watch
				if !ok {
					t.Fatal("no watcher reached", victim)
				}
				watches, onVictim = append(watches, watch), created.Header.MemberId == status.Header.MemberId
			}

			writer := clustertest.Client(t, c.Others(victim)[0].ClientAddress)
			var revisions []int64
			for i := range 6 {
				if i == 3 {
					victim.Pause()
				}
				must(t, cluster.Await(ctx, "a write", func(ctx context.Context) error {
					// The compare makes it safe to repeat.
					r, err := writer.Txn(ctx).If(clientv3.Compare(clientv3.Version("k"), "=", i)).Then(clientv3.OpPut("k", fmt.Sprint(i))).Commit()
					if err == nil {
						revisions = append(revisions, r.Header.Revision)
					}
					return err
				}))
			}
			for _, watch := range watches {
				for next := 0; next < len(revisions); {
					response, ok := <-watch
					if !ok {
						t.Fatalf("a watcher got %d of %d writes", next, len(revisions))
					}
					for _, event := range response.Events {
						if event.Kv.ModRevision != revisions[next] {
							t.Fatalf("got revision %d, want %d", event.Kv.ModRevision, revisions[next])
						}
						next++
					}
				}
			}
		})
	}
}
