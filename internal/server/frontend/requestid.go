package frontend

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/workarounds"
)

// resolveJSONPath is where the gateway serves Resolve. It takes {"id": "..."}, and answers {"revision": "..."}.
const resolveJSONPath = "/v3/cairn/resolve"

// registerResolveHandler is for Resolve what etcd's generated functions are for its own calls.
func registerResolveHandler(_ context.Context, api *runtime.ServeMux, conn *grpc.ClientConn) error {
	return api.HandlePath(http.MethodPost, resolveJSONPath, func(w http.ResponseWriter, r *http.Request, _ map[string]string) {
		in, out := runtime.MarshalerForRequest(api, r)
		fail := func(err error) { runtime.HTTPError(r.Context(), api, out, w, r, err) }
		ctx, err := runtime.AnnotateContext(r.Context(), api, r, requestid.ResolvePath)
		if err != nil {
			fail(err)
			return
		}
		var body struct{ ID json.RawMessage }
		if err := in.NewDecoder(r.Body).Decode(&body); err != nil {
			fail(status.Errorf(codes.InvalidArgument, `cairn: the body is not {"id": "..."}: %v`, err))
			return
		}
		id, revision := new(wrapperspb.StringValue), new(wrapperspb.Int64Value)
		_ = json.Unmarshal(body.ID, &id.Value) // anything but text gets the error for an empty id, which says what one is
		if err := conn.Invoke(ctx, requestid.ResolvePath, id, revision); err != nil {
			fail(err)
			return
		}
		writeJSON(w, http.StatusOK, map[string]string{"revision": strconv.FormatInt(revision.Value, 10)})
	})
}

// speakingForWholeCalls returns an interceptor that applies workarounds.ForWholeCall to another's errors.
func speakingForWholeCalls(next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		response, err := next(ctx, request, info, handler)
		if err != nil && requestid.TakesID(info.FullMethod, request) {
			err = workarounds.ForWholeCall(ctx, request, err)
		}
		return response, err
	}
}

// ErrUnknown answers every write whose outcome is unknown. It must not have the
// code of a context's error: on those etcd's Go client sends even a write again.
var ErrUnknown = rpctypes.ErrGRPCTimeout
