package etcdapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/version"
	electiongw "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	lockgw "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// httpIdleTimeout is how long an HTTP/1 connection may stay open between requests.
	httpIdleTimeout = 5 * time.Minute
	// cancelOnHangUp polls at an interval that doubles from hangUpPauseMin to hangUpPauseMax, so a long call costs
	// little.
	hangUpPauseMin, hangUpPauseMax = 100 * time.Millisecond, 5 * time.Second
	// jsonFactor is roughly the memory that the gateway takes for a request or a response, as a multiple of its size.
	jsonFactor = 3
	// The gateway's gRPC client has fixed windows. If they could grow, each stream would buffer up to 16 MiB for an
	// HTTP client that does not read.
	gatewayStreamWindowBytes = 64 << 10
	gatewayConnWindowBytes   = 16 << 20
)

// newGateway returns the handler for everything that etcd serves beside gRPC. The JSON API is a gRPC client of
// this same server, connected through pipe, so it can do nothing that gRPC would not allow.
func (s *Frontend) newGateway(pipe *bufconn.Listener) (_ http.Handler, closeGateway func() error, _ error) {
	conn, err := grpc.NewClient("passthrough:gateway",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return pipe.DialContext(ctx) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(gatewayStreamWindowBytes), grpc.WithStaticConnWindowSize(gatewayConnWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, nil, fmt.Errorf("JSON gateway: %w", err)
	}
	codec := jsonCodec{&runtime.JSONPb{
		MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
		UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}}
	api := runtime.NewServeMux(
		runtime.WithIncomingHeaderMatcher(metadataHeader), runtime.WithForwardResponseOption(chargeJSON),
		runtime.WithErrorHandler(explainRefusal), runtime.WithMarshalerOption(runtime.MIMEWildcard, codec))
	for _, register := range []func(context.Context, *runtime.ServeMux, *grpc.ClientConn) error{
		gw.RegisterKVHandler, gw.RegisterWatchHandler, gw.RegisterLeaseHandler,
		gw.RegisterClusterHandler, gw.RegisterMaintenanceHandler, gw.RegisterAuthHandler,
		lockgw.RegisterLockHandler, electiongw.RegisterElectionHandler,
	} {
		if err := register(s.running, api, conn); err != nil {
			return nil, nil, fmt.Errorf("JSON gateway: %w", errors.Join(err, conn.Close()))
		}
	}

	// Base64 and field names make JSON longer than the request that it stands for.
	bounded := http.MaxBytesHandler(s.withBody(api), 2*int64(s.options.MaxRequestBytes+messageOverheadBytes))
	mux := s.mux
	mux.Handle("/v3/", bounded)
	mux.HandleFunc("/v3beta/", func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path = strings.Replace(r.URL.Path, "/v3beta/", "/v3/", 1)
		bounded.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /version", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, http.StatusOK, version.Versions{Server: version.Version, Cluster: minorVersion, Storage: minorVersion})
	})
	return withConnectionChecks(api, mux), conn.Close, nil
}

// withConnectionChecks refuses the requests on a connection that is over the limit, and cancels an HTTP/1 request whose client hangs up.
func withConnectionChecks(api *runtime.ServeMux, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connectionOf(r.Context())
		if c.refusal != nil {
			runtime.HTTPError(r.Context(), api, &runtime.JSONPb{}, w, r, c.refusal)
			return
		}
		if r.ProtoMajor == 1 {
			ctx, cancel := context.WithCancel(r.Context())
			defer cancel()
			go cancelOnHangUp(ctx, cancel, c.Conn.(tcpConn))
			r = r.WithContext(ctx)
		}
		next.ServeHTTP(w, r)
	})
}

// cancelOnHangUp calls cancel if the client closes socket, and returns once ctx has ended. net/http notices a
// closed socket only by reading it, and nothing reads after a malformed message, or after bytes that follow the
// body. Without this, such a watch or wait for a lock would count against the limits for ever.
func cancelOnHangUp(ctx context.Context, cancel context.CancelFunc, socket tcpConn) {
	for pause := hangUpPauseMin; wait.Sleep(ctx, pause) == nil; pause = min(2*pause, hangUpPauseMax) {
		if hasHungUp(socket) {
			cancel()
		}
	}
}

// metadataHeader chooses the HTTP headers that become gRPC metadata. Unlike the gateway's default, it drops
// cookies and other standard headers, which no handler reads.
func metadataHeader(name string) (key string, passed bool) {
	return strings.CutPrefix(name, runtime.MetadataHeaderPrefix)
}

// chargeJSON counts a large response, and the JSON made from it, as bytes in flight until it has been written. The
// gRPC call's own charge ended when the gateway read the response.
func chargeJSON(ctx context.Context, _ http.ResponseWriter, response proto.Message) error {
	if size := int64(proto.Size(response)); size >= largeResponseBytes {
		ctx.Value(bodyKey{}).(*gatewayBody).response.memory.Set(jsonFactor * size)
	}
	return nil
}

// A gatewayResponse is the gateway's response to one request, and its charge. Only the handler's goroutine uses
// it.
type gatewayResponse struct {
	http.ResponseWriter
	memory admission.Holding
}

// FlushError is called after each of a stream's responses, and releases its charge.
func (a *gatewayResponse) FlushError() error {
	defer a.memory.Set(0)
	return http.NewResponseController(a.ResponseWriter).Flush()
}

// serveHealth reports whether the node can serve a linearizable read or, with ?serializable=true, any read.
func (s *Server) serveHealth(w http.ResponseWriter, r *http.Request) {
	servesStale := r.URL.Query().Get("serializable") == "true" && s.history.Current() != nil
	WriteHealth(w, servesStale || s.sync(r.Context()) == nil)
}

// WriteHealth answers /health as etcd does.
func WriteHealth(w http.ResponseWriter, healthy bool) {
	if !healthy {
		writeJSON(w, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": "RAFT NO LEADER"})
		return
	}
	writeJSON(w, http.StatusOK, map[string]string{"health": "true", "reason": ""})
}

func writeJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // it fails only if the client has gone
}
