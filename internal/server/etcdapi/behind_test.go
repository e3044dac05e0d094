package etcdapi_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A laggingNode turns every write away, as one does that stays far behind.
type laggingNode struct{ cutNode }

func (laggingNode) Submit(context.Context, store.Proposal) (store.Result, error) {
	return store.Result{Refusal: store.Overloaded}, nil
}

func TestANodeThatIsLeftBehindTellsWritersToGoElsewhere(t *testing.T) {
	node := laggingNode{cutNode{apitest.NewNode(t), new(atomic.Bool)}}
	node.cut.Store(true)
	_, address := node.Serve(t, node, etcdapi.Options{WriteTimeout: time.Hour})
	conn := dialFrom(t, 1, address)
	kv, ctx := pb.NewKVClient(conn), t.Context()
	for name, err := range map[string]error{
		"a put":       failure(kv.Put(ctx, putOf("a"))),
		"a large put": failure(kv.Put(ctx, putOf(strings.Repeat("a", 20<<10)))),
		"a deletion":  failure(kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("a")})),
		"a new role":  failure(pb.NewAuthClient(conn).RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: "r"})),
	} {
		if status.Code(err) != codes.Unavailable || !requestid.IsRefused(err) {
			t.Errorf("%s: %v", name, err)
		}
	}
	id := requestid.FormatID(requestid.ID{Since: node.History.Current().Revision(), Nonce: [16]byte{1}})
	err := failure(kv.Put(metadata.AppendToOutgoingContext(ctx, requestid.IDKey, id, requestid.RepeatKey, "true"), putOf("a")))
	if status.Code(err) != codes.Unavailable || requestid.IsRefused(err) {
		t.Errorf("a repeat, whose first copy may have been applied: %v", err)
	}
}
