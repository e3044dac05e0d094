package proxy_test

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func TestAProxyChargesARequestForWhatItDecodesTo(t *testing.T) {
	node := apitest.NewNode(t)
	_, direct := node.Serve(t, node, etcdapi.Options{})
	address := start(t, proxy.Config{Endpoints: []string{direct}, API: frontend.Options{Limits: quota.Limits{quota.Bytes: 256 << 10}}})
	conn := dial(t, clientv3.Config{}, address).ActiveConnection()
	compares := func(n int) *pb.TxnRequest {
		return &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("k")}}, n)}
	}
	txn := func(r *pb.TxnRequest) func(context.Context) error {
		return func(ctx context.Context) error { _, err := pb.NewKVClient(conn).Txn(ctx, r); return err }
	}
	deep := new(pb.TxnRequest)
	for range 300 {
		deep = &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: deep}}}}
	}
	grouped := new(pb.TxnRequest)
	grouped.ProtoReflect().SetUnknown(slices.Concat(
		bytes.Repeat(protowire.AppendTag(nil, 15, protowire.StartGroupType), 5000), bytes.Repeat(protowire.AppendTag(nil, 15, protowire.EndGroupType), 5000)))
	for name, call := range map[string]func(context.Context) error{
		"within a frame": txn(compares(1500)),
		"large":          txn(compares(20_000)),
		"nested":         txn(&pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: compares(1500)}}}}),
		"deep":           txn(deep),
		"deep in groups": txn(grouped),
		"of strings": func(ctx context.Context) error {
			_, err := pb.NewClusterClient(conn).MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: make([]string, 20_000)})
			return err
		},
	} {
		if err := call(t.Context()); status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "--max-inflight-bytes") {
			t.Errorf("%s: %v", name, err)
		}
	}
	// The charge for one that fits is given back.
	for range 20 {
		must(t, txn(compares(128))(t.Context()))
	}
	// These are malformed too, so only the gateway's own charge, before it decodes, gives that status.
	for name, body := range map[string]string{
		"long": `{"compare":[` + strings.Repeat("{},", 10_000) + `{"key":1}]}`,
		"deep": strings.Repeat(`{"other":"\"}}}","success":[{"request_txn":`, 300) + `{"compare":1}` + strings.Repeat("}]}", 300),
	} {
		if code, said := fetch(t, nil, "http://"+address+"/v3/kv/txn", body); code != http.StatusTooManyRequests {
			t.Errorf("%s, as JSON: %d %s", name, code, said)
		}
	}
}
