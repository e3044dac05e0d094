package calls

import (
	"context"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A liar changes a byte of each value that a range returns.
type liar struct{ grpc.ClientConnInterface }

func (l liar) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	err := l.ClientConnInterface.Invoke(ctx, method, request, response, options...)
	for _, kv := range response.(*pb.RangeResponse).Kvs {
		kv.Value[0]++
	}
	return err
}

func TestEveryCallPassesItsCheckAndAWrongValueDoesNot(t *testing.T) {
	if testing.Short() {
		t.Skip("it loads 60 MB")
	}
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := Load(t.Context(), c.ActiveConnection()); err != nil {
		t.Fatal(err)
	}
	if _, err := All[0].Measure(t.Context(), []grpc.ClientConnInterface{liar{c.ActiveConnection()}}, 1, 0); err == nil || !strings.Contains(err.Error(), "a wrong answer") {
		t.Errorf("a wrong value gave %v", err)
	}
	for _, call := range All {
		for name, conn := range map[string]grpc.ClientConnInterface{"gRPC": c.ActiveConnection(), "JSON": NewJSON([]string{address})} {
			if name == "JSON" && (call.Duplex || call.Callers != many) {
				continue
			}
			if r, err := call.Measure(t.Context(), []grpc.ClientConnInterface{conn}, 1, 0); err != nil || r.Median <= 0 {
				t.Errorf("%s over %s: %+v, %v", call.Name, name, r, err)
			}
		}
	}
}
