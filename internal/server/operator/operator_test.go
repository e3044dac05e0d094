package operator

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/server/activity"
)

// To quote it would take four times its bytes, and each copy of the error as many again.
func TestAHugeRequestIsRefusedUnread(t *testing.T) {
	method := Top.ServedBy(func(context.Context, activity.TopRequest) (activity.Top, error) { return activity.Top{}, nil })
	_, err := method.Handler(nil, t.Context(), func(request any) error {
		request.(*wrapperspb.BytesValue).Value = []byte(`{"seconds":1,"rows":1,"by":"` + strings.Repeat("\x7f", 1<<20) + `"}`)
		return nil
	}, func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		return handle(ctx, request)
	})
	if grpcstatus.Code(err) != codes.InvalidArgument || len(err.Error()) > 200 {
		t.Errorf("got an error of %d bytes: %.100v", len(err.Error()), err)
	}
}
