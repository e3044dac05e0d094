package etcdapi_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// Without a view it sends no call.
func TestAClientOfAnotherVersionGetsNoView(t *testing.T) {
	conn := dialFrom(t, 1, serveKeys(t, 0, 0, 1<<20).address)
	for version, want := range map[byte]codes.Code{0: codes.FailedPrecondition, extension.Version: codes.OK, extension.Version + 1: codes.FailedPrecondition} {
		stream := must(conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, extension.FollowPath))
		if err := stream.SendMsg(wrapperspb.Bytes([]byte{version, 0})); err != nil {
			t.Fatal(err)
		}
		if err := stream.RecvMsg(new(wrapperspb.StringValue)); status.Code(err) != want {
			t.Errorf("version %d: %v", version, err)
		}
	}
}
