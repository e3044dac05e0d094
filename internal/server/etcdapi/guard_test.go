package etcdapi_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/watch"
)

// This takes twice grpcserver.StallTimeout.
func TestAStreamThatIsNotReadGivesUpItsMemoryToOneThatIs(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	node, ctx := apitest.NewNodeWith(t, watch.Options{QueuedBytes: 64 << 10}), t.Context()
	_, address := node.Serve(t, node, etcdapi.Options{})
	hub, conn := node.Hub, dialFrom(t, 1, address, grpc.WithStaticStreamWindowSize(64<<10))
	put := func(key string) {
		r := putOf(key)
		r.Value = []byte(strings.Repeat("v", 1<<20))
		must(node.Submit(ctx, store.Proposal{Command: store.Put(r)}))
	}

	deaf, _, err := openWatch(ctx, conn, "a")
	must(0, err)
	reader, _, err := openWatch(ctx, conn, "b")
	must(0, err)
	put("a") // takes all the memory
	eventually(t, "memory is short", hub.ShortOfMemory)
	must(addWatch(reader, "c"))
	put("c") // comes out of the reserve
	if r := must(reader.Recv()); len(r.Events) != 1 {
		t.Error(r)
	}
	eventually(t, "the memory is free", func() bool { return !hub.ShortOfMemory() })
	if _, err := deaf.Recv(); status.Code(err) != codes.Internal {
		t.Error("the stream that was not read:", err)
	}
	put("b")
	if r := must(reader.Recv()); len(r.Events) != 1 {
		t.Error(r)
	}
}
