package etcdapi_test

import (
	"context"
	"testing"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/test/known"
)

// under returns the context for a user's call, under an id that names them and has the same nonce for everyone.
func under(ctx context.Context, user string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, requestid.IDKey, requestid.WithSender(requestid.FormatID(requestID(1)), user))
}

func TestAStrangerWhoKnowsAGrantsIDCannotTakeItsLease(t *testing.T) {
	t.Parallel()
	nonce := requestID(1).Nonce
	for name, foreseen := range map[string]int64{"by the nonce": 0, "by the lease's id": int64(xxhash.Sum64(nonce[:]) >> 1)} {
		f := serveUsers(t)
		leases, alice, grant := f.leases(), under(f.as("alice"), "alice"), &pb.LeaseGrantRequest{TTL: 60}
		his := must(leases.LeaseGrant(under(f.as("bob"), "bob"), &pb.LeaseGrantRequest{ID: foreseen, TTL: 60}))
		hers, err := leases.LeaseGrant(alice, grant)
		if err != nil || hers.ID == his.ID || hers.ID <= 0 || hers.TTL != 60 {
			t.Errorf("%s: she got %v, %v", name, hers, err)
			continue
		}
		for _, stage := range []string{"while his lasts", "once his has ended"} {
			if again, err := leases.LeaseGrant(alice, grant); err != nil || again.ID != hers.ID || again.TTL == 0 {
				t.Errorf("%s, %s: her repeat got %v, %v; want %v", name, stage, again, err, hers)
			}
			_, _ = leases.LeaseRevoke(f.as("bob"), &pb.LeaseRevokeRequest{ID: his.ID})
		}
		if left := must(leases.LeaseLeases(f.as("alice"), new(pb.LeaseLeasesRequest))).Leases; len(left) != 1 || left[0].ID != hers.ID {
			t.Errorf("%s: the leases are %v", name, left)
		}
	}
}

func TestARepeatedGrantIsNotGivenALeaseThatAStrangerMadeWithItsNonce(t *testing.T) {
	t.Parallel()
	f := serveUsers(t)
	leases, alice, grant := f.leases(), under(f.as("alice"), "alice"), &pb.LeaseGrantRequest{TTL: 60}
	hers := must(leases.LeaseGrant(alice, grant))
	must(leases.LeaseRevoke(f.as("alice"), &pb.LeaseRevokeRequest{ID: hers.ID}))
	must(leases.LeaseGrant(under(f.as("bob"), "bob"), grant))
	if again, err := leases.LeaseGrant(alice, grant); err != nil || again.ID != hers.ID || again.TTL != 0 {
		t.Errorf("her lease has ended, and her repeat got %v, %v", again, err)
	}
}

func TestARepeatedGrantIsNotGivenAnothersLeaseByANodeThatHasLoadedASnapshot(t *testing.T) {
	known.Bug(t, "K121", "its lease has ended, and the repeat got .*TTL: *60")
	n, nonce := historytest.Start(t, historytest.Options{}), requestID(1).Nonce
	grant := store.Command{Kind: store.KindGrant, Lease: int64(xxhash.Sum64(nonce[:]) >> 1), TTL: 60}
	n.Propose(store.Proposal{Command: grant, ID: requestID(1)})
	n.Do(store.Command{Kind: store.KindRevoke, Lease: grant.Lease})
	n.Do(grant)
	n.History.Reset(must(store.Load(n.History.Current().AppendMeta(nil), nil)))
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
	again, err := f.leases().LeaseGrant(repeatOf(t.Context(), 1), &pb.LeaseGrantRequest{TTL: 60})
	if again.GetTTL() != 0 {
		t.Errorf("its lease has ended, and the repeat got %v, %v", again, err)
	}
}

// His record might be of her own copy, if she sent that without a name and it was taken for another user's.
func TestAStrangerDoesNotLeaveTheSenderOfANamedIDInDoubt(t *testing.T) {
	known.Bug(t, "F51", "she was not told never: .*may be another user's")
	f, id := serveUsers(t), wrapperspb.String(requestid.WithSender(requestid.FormatID(requestID(1)), "alice"))
	must(f.kv().Put(repeatOf(f.as("bob"), 1), putOf("bob/a")))
	if err := f.ActiveConnection().Invoke(f.as("alice"), requestid.ResolvePath, id, new(wrapperspb.Int64Value)); err != nil {
		t.Error("she was not told never:", err)
	}
}
