package client_test

import (
	"strconv"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A node refuses a Campaign whose id is older than the value that it would replace.
func TestANewIDIsNoOlderThanAWriteUnderAStoredOne(t *testing.T) {
	node, ctx := apitest.NewNode(t), t.Context()
	_, address := node.Serve(t, node, etcdapi.Options{})
	c := dial(t, address)
	lease, err := c.Grant(ctx, 60)
	if err != nil {
		t.Fatal(err)
	}
	for i := range 4 {
		id, err := c.NewID(ctx)
		if err != nil {
			t.Fatal(err)
		}
		campaign := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(lease.ID), Value: []byte(strconv.Itoa(i))}
		if _, err := v3electionpb.NewElectionClient(c.ActiveConnection()).Campaign(client.WithID(ctx, id), campaign); err != nil {
			t.Fatalf("campaign %d: %v", i, err)
		}
	}
}
