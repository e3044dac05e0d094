package etcdapi_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/store"
)

// haltedNode has one entry in its log that it has not shown.
type haltedNode struct {
	*apitest.Node
	state  *store.State
	record entry.Record
}

func (n haltedNode) Sync(context.Context) error { return errors.New("no leader") }

func (n haltedNode) Remnant() (*store.State, []entry.Record) {
	return n.state, []entry.Record{n.record}
}

func (haltedNode) CheckRemnant(context.Context, entry.Position) error { return nil }

// A follower learns that a write is confirmed only after the client may have.
func TestAHaltedNodeSavesTheWritesThatItHasNotShown(t *testing.T) {
	n, large := haltedNode{Node: apitest.NewNode(t)}, bytes.Repeat([]byte("large"), 100)
	shown := n.History.Current()
	_, body := shown.Decide(store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("k"), Value: large})}, entry.Stamp{})
	n.state, n.record = shown.Apply(entry.Next(shown.Position(), 1, entry.Stamp{}, *body))
	_, address := n.Serve(t, n, etcdapi.Options{ScratchDir: t.TempDir()})
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()

	stream := must(pb.NewMaintenanceClient(conn).Snapshot(t.Context(), &pb.SnapshotRequest{}))
	var file []byte
	piece, err := stream.Recv()
	for ; err == nil; piece, err = stream.Recv() {
		file = append(file, piece.Blob...)
	}
	if err != io.EOF || !bytes.Contains(file, large) {
		t.Errorf("the snapshot ended with %v, and has the value: %t", err, bytes.Contains(file, large))
	}
}
