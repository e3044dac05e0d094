package proxy_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// This is what package client sends when it moves from one proxy to another.
func TestAStreamThatMovesToAProxyKeepsItsIDsAndItsQuietWatch(t *testing.T) {
	t.Parallel()
	writer, conn := startSmall(t, 8<<20)
	for range 3 {
		_, err := writer.Put(t.Context(), "other", "")
		must(t, err)
	}
	_, err := writer.Compact(t.Context(), 4)
	must(t, err)
	stream, err := pb.NewWatchClient(conn).Watch(metadata.AppendToOutgoingContext(t.Context(), extension.NextWatchIDKey, "5"))
	must(t, err)
	resumed := &pb.WatchCreateRequest{Key: key, StartRevision: 2}
	extension.Running.Mark(resumed)
	next := func() *pb.WatchResponse {
		response, err := stream.Recv()
		must(t, err)
		return response
	}
	for id, request := range []*pb.WatchCreateRequest{resumed, {Key: []byte("new")}} {
		must(t, stream.Send(createRequest(request)))
		if r := next(); !r.Created || r.WatchId != 5*int64(id) {
			t.Fatalf("request %d got %v", id, r)
		}
	}
	_, err = writer.Put(t.Context(), string(key), "")
	must(t, err)
	if r := next(); r.WatchId != 0 || len(r.Events) != 1 {
		t.Errorf("got %v", r)
	}
}
