package frontend

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	electiongw "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	lockgw "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/workarounds"
)

const (
	httpIdleTimeout = 5 * time.Minute
	// The pause between two looks at whether a client has hung up doubles while its call lasts.
	hangUpPauseMin, hangUpPauseMax = 100 * time.Millisecond, 5 * time.Second
	// jsonFactor is about how many times over the gateway holds a request or a response.
	jsonFactor = 3
	// The gateway's windows are fixed. Left to grow, each stream's would hold up to 16 MiB
	// for a client that does not read.
	gatewayStreamWindowBytes = 64 << 10
	gatewayConnWindowBytes   = 16 << 20
	// gatewayStreamWeight is how many more streams one that the gateway opens counts as. If it is not read, it holds
	// its window and one response that is too small to be announced, as JSON too. With its stacks that is about 200 KiB.
	gatewayStreamWeight = 8
)

// newGateway returns what etcd serves beside gRPC. The JSON API is a gRPC client
// of this server, through pipe, so it can do nothing that gRPC wouldn't allow.
func (s *Frontend) newGateway(pipe *bufconn.Listener) (_ http.Handler, closeGateway func() error, _ error) {
	conn, err := grpc.NewClient("passthrough:gateway",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return pipe.DialContext(ctx) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStreamInterceptor(s.interceptGatewayStream),
		grpc.WithStaticStreamWindowSize(gatewayStreamWindowBytes), grpc.WithStaticConnWindowSize(gatewayConnWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, nil, fmt.Errorf("JSON gateway: %w", err)
	}
	api := runtime.NewServeMux(runtime.WithIncomingHeaderMatcher(metadataHeader), runtime.WithForwardResponseOption(chargeJSON),
		runtime.WithErrorHandler(explainRefusal), runtime.WithStreamErrorHandler(explainStreamsEnd), runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonCodec{&runtime.JSONPb{
			MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
			UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
		}}))
	for _, register := range []func(context.Context, *runtime.ServeMux, *grpc.ClientConn) error{
		gw.RegisterKVHandler, gw.RegisterWatchHandler, gw.RegisterLeaseHandler,
		gw.RegisterClusterHandler, gw.RegisterMaintenanceHandler, gw.RegisterAuthHandler,
		lockgw.RegisterLockHandler, electiongw.RegisterElectionHandler, registerResolveHandler,
	} {
		if err := register(s.running, api, conn); err != nil {
			return nil, nil, fmt.Errorf("JSON gateway: %w", errors.Join(err, conn.Close()))
		}
	}

	bounded := s.withBody(api)
	mux := s.mux
	mux.Handle("/v3/", bounded)
	mux.HandleFunc("/v3beta/", func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path = strings.Replace(r.URL.Path, "/v3beta/", "/v3/", 1)
		bounded.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /version", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, http.StatusOK, version.Versions{Server: version.Version, Cluster: MinorVersion, Storage: MinorVersion})
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connectionOf(r.Context())
		if conn, ok := r.Context().Value(http1Key{}).(*http1Conn); ok {
			conn.begin(r)
		}
		for _, key := range [...]string{requestid.IDKey, requestid.RepeatKey} { // which need no prefix
			if value := r.Header.Get(key); value != "" {
				r.Header.Set(runtime.MetadataHeaderPrefix+key, value)
			}
		}
		if strings.HasSuffix(r.URL.Path, "/watch") {
			var finish func()
			w, finish = workarounds.For(r.UserAgent()).AdaptJSONWatch(w, r)
			defer finish()
		}
		r.Header.Set(runtime.MetadataHeaderPrefix+callerKey, c.RemoteAddr().String())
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
		if strings.HasSuffix(r.URL.Path, "/lock/lock") || strings.HasSuffix(r.URL.Path, "/election/campaign") {
			name := rand.Text()
			r.Header.Set(runtime.MetadataHeaderPrefix+socketKey, name)
			s.sockets.Store(name, func() error { return confirmClient(r, c.Conn) })
			defer s.sockets.Delete(name)
		}
		if r.ProtoMajor == 1 && strings.HasSuffix(r.URL.Path, "/election/campaign") {
			r.Header.Set(runtime.MetadataHeaderPrefix+extension.UnpingedKey, "true")
		}
		mux.ServeHTTP(w, r)
	}), conn.Close, nil
}

// callerKey is the metadata in which the gateway gives its client's address and port.
const callerKey = "cairn-caller"

// GatewayCaller tells apart the connections behind the calls that the gateway makes.
func GatewayCaller(ctx context.Context) string {
	return strings.Join(incoming.Values(ctx, callerKey), "")
}

// socketKey is the metadata by which the gateway names, in Frontend.sockets, the confirmClient of a Lock or a Campaign.
const socketKey = "cairn-socket"

// ConfirmCaller is grpcserver.ConfirmCaller, for a Lock or a Campaign. The gateway answers the ping for its clients,
// so it must confirm those in its turn.
func (s *Frontend) ConfirmCaller(ctx context.Context) error {
	if err := grpcserver.ConfirmCaller(ctx); err != nil || connectionOf(ctx) != nil {
		return err
	}
	for _, name := range metadata.ValueFromIncomingContext(ctx, socketKey) {
		if confirm, waits := s.sockets.Load(name); !waits || confirm.(func() error)() != nil {
			return context.Canceled
		}
	}
	return nil
}

// confirmClient pings the sender of r. HTTP/1 has no ping, so there it only looks whether a hang-up has arrived.
func confirmClient(r *http.Request, socket net.Conn) error {
	if r.ProtoMajor == 2 {
		return grpcserver.ConfirmCaller(r.Context())
	}
	if hasHungUp(socket.(tcpConn)) {
		return context.Canceled
	}
	return nil
}

// cancelOnHangUp returns once ctx has ended. net/http learns that a client has gone only by
// reading, and nobody reads after a malformed message, or after bytes that follow the body.
// A watch, or a wait for a lock, would then keep its connection's place for ever.
func cancelOnHangUp(ctx context.Context, cancel context.CancelFunc, socket tcpConn) {
	for pause := hangUpPauseMin; wait.Sleep(ctx, pause) == nil; pause = min(2*pause, hangUpPauseMax) {
		if hasHungUp(socket) {
			cancel()
		}
	}
}

// metadataHeader is the gateway's own rule, less the cookies and other standard headers, which no call reads.
func metadataHeader(name string) (key string, passed bool) {
	return strings.CutPrefix(name, runtime.MetadataHeaderPrefix)
}

// chargeJSON counts a large response, and the JSON made of it, as bytes in flight until
// it has been written. gRPC's count ended when the gateway had read it.
func chargeJSON(ctx context.Context, _ http.ResponseWriter, response proto.Message) error {
	size := int64(proto.Size(response))
	if _, paid := response.(*pb.WatchResponse); paid || size < ResponseBytesFree { // see payingWatch
		return nil
	}
	a, cost := &ctx.Value(bodyKey{}).(*gatewayBody).answer, jsonFactor*size
	a.release()
	forRead := showsNoWrite(response)
	var err error
	if a.giveBack, err = a.account.Borrow(cost, forRead); err == nil {
		return nil
	}
	if forRead {
		return LimitError(OversizeError{err})
	}
	if revision := appliedAt(response); revision != 0 {
		return requestid.Applied(revision, status.Error(codes.Unavailable, err.Error()))
	}
	return ErrUnknown // a refusal would say that nothing was written
}

// showsNoWrite reports whether a response that can be large answers a call which changed nothing.
func showsNoWrite(response proto.Message) bool {
	switch r := response.(type) {
	case *pb.RangeResponse, *pb.RangeStreamResponse, *pb.LeaseLeasesResponse, *pb.LeaseTimeToLiveResponse, *v3electionpb.LeaderResponse,
		*pb.AuthUserListResponse, *pb.AuthUserGetResponse, *pb.AuthRoleListResponse, *pb.AuthRoleGetResponse:
		return true
	case *pb.TxnResponse:
		return !showsChange(r)
	}
	return false
}

// interceptGatewayStream charges for each stream, and makes each watch a payingWatch.
func (s *Frontend) interceptGatewayStream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	account := ctx.Value(bodyKey{}).(*gatewayBody).account
	weight := 1 + min(gatewayStreamWeight, account.Share(quota.Streams)/4) // a tiny limit must let one in
	if err := account.Take(quota.Streams, weight); err != nil {
		return nil, LimitError(err)
	}
	context.AfterFunc(ctx, func() { account.Release(quota.Streams, weight) })
	if method != pb.Watch_Watch_FullMethodName {
		return open(ctx, desc, conn, method, options...)
	}
	name := rand.Text()
	stream, err := open(metadata.AppendToOutgoingContext(ctx, extension.AnnounceKey, "true", watchKey, name), desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return payingWatch{stream, s, ctx, name}, nil
}

// IsGateways reports whether the gateway made a call. Its streams are charged in one step, or
// a burst of them would fill the limit, and then turn each other away.
func IsGateways(ctx context.Context) bool { return connectionOf(ctx) == nil }

// An answer is the gateway's response to one request. Only its handler's goroutine uses it.
type answer struct {
	http.ResponseWriter
	account  *quota.Account
	giveBack func()       // what the response is charged, if anything
	stream   *gatewayBody // that it answers, if that is a stream and the answer has yet to begin
}

// begin has the connection closed after a stream that may not be read to its end.
// The rest of that would be taken for the next request.
func (a *answer) begin() {
	if a.stream != nil && !a.stream.whole.Load() {
		a.Header().Set("Connection", "close")
	}
	a.stream = nil
}

func (a *answer) WriteHeader(code int) {
	a.begin()
	a.ResponseWriter.WriteHeader(code)
}

func (a *answer) Write(p []byte) (int, error) {
	a.begin()
	return a.ResponseWriter.Write(p)
}

func (a *answer) release() {
	if a.giveBack != nil {
		a.giveBack()
		a.giveBack = nil
	}
}

// FlushError follows each of a stream's responses.
func (a *answer) FlushError() error {
	defer a.release()
	a.begin()
	return http.NewResponseController(a.ResponseWriter).Flush()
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

// MinorVersion is that of the API which Cairn speaks, since clients choose features by it.
var MinorVersion = version.Cluster(version.Version) + ".0"
