package main

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestResolvePrintsWhatBecameOfAWrite(t *testing.T) {
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	applied, lost := store.RequestID{Nonce: [16]byte{1}, Since: 1}, store.RequestID{Nonce: [16]byte{2}, Since: 1}
	_, _ = node.Submit(t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("key")}), ID: applied})

	for id, want := range map[string]string{
		requestid.FormatID(applied): "committed at revision 2\n",
		requestid.FormatID(lost):    "never\n",
		"nonsense":                  "",
	} {
		var out strings.Builder
		cmd := rootCommand()
		cmd.SetOut(&out)
		cmd.SetArgs([]string{"resolve", "--endpoints", address, id})
		if err := cmd.ExecuteContext(t.Context()); out.String() != want || (err != nil) != (want == "") {
			t.Errorf("%s: printed %q, %v", id, out.String(), err)
		}
	}
}
