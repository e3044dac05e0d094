package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// The repeat's compare can no longer hold, so the node that gets it leaves out its values. The first copy's were packed.
func TestTheRepeatOfALargeCompareAndSetGetsItsFirstOutcome(t *testing.T) {
	for _, users := range []bool{false, true} {
		t.Run(fmt.Sprint("users=", users), func(t *testing.T) {
			t.Parallel()
			c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3}), clustertest.Context(t)
			leader, err := c.Leader(ctx)
			must(t, err)
			first := clustertest.Client(t, leader.ClientAddress)
			if users {
				must(t, errors.Join(errorOf(first.UserAdd(ctx, "root", "pw")), errorOf(first.UserGrantRole(ctx, "root", "root")), errorOf(first.AuthEnable(ctx))))
				signedIn, err := first.Authenticate(ctx, "root", "pw")
				must(t, err)
				ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, signedIn.Token)
			}
			large := func(word string) string { return strings.Repeat(word, 25_000) } // which is packed at any load
			must(t, errorOf(first.Put(ctx, "kept", large("kept"))))
			old, err := first.Put(ctx, "a", large("old"))
			must(t, err)
			swap := func(session *clientv3.Client, nonce byte, repeat bool) string {
				id := store.RequestID{Nonce: [16]byte{nonce}, Since: old.Header.Revision}
				r, err := session.Txn(requestid.Attach(ctx, id, repeat)).If(clientv3.Compare(clientv3.ModRevision("a"), "=", old.Header.Revision)).Then(
					clientv3.OpPut("a", large("new"), clientv3.WithPrevKV()),
					clientv3.OpPut("kept", "", clientv3.WithIgnoreValue()),
					clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("inner", large("inner"))}, nil),
					clientv3.OpGet("", clientv3.WithFromKey()),
				).Else(
					clientv3.OpPut("loser", large("loser")),
					clientv3.OpGet("", clientv3.WithFromKey()),
				).Commit()
				must(t, err)
				outcome := fmt.Sprint(r.Succeeded, " at ", r.Header.Revision-old.Header.Revision)
				for _, kv := range append(r.Responses[len(r.Responses)-1].GetResponseRange().Kvs, r.Responses[0].GetResponsePut().PrevKv) {
					if word := string(kv.GetValue()[:len(kv.GetValue())/25_000]); kv != nil && string(kv.Value) == large(word) {
						outcome += fmt.Sprintf(" %s=%s", kv.Key, word)
					}
				}
				return outcome
			}
			const won, lost = "true at 1 a=new inner=inner kept=kept a=old", "false at 2 a=new inner=inner kept=kept loser=loser"
			if winner, loser := swap(first, 1, false), swap(first, 2, false); winner != won || loser != lost {
				t.Fatalf("the first is told %q, and the second %q", winner, loser)
			}

			leader.Kill()
			for _, n := range c.Others(leader) {
				session := clustertest.Client(t, n.ClientAddress)
				if winner, loser := swap(session, 1, true), swap(session, 2, true); winner != won || loser != lost {
					t.Errorf("on %v their repeats are told %q and %q", n, winner, loser)
				}
				if now, err := session.Get(ctx, "loser"); err != nil || now.Header.Revision != old.Header.Revision+2 || string(now.Kvs[0].Value) != large("loser") {
					t.Errorf("on %v a repeat has written, or the loser's value is wrong: %v", n, err)
				}
			}
		})
	}
}
