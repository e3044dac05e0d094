package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/operator"
	"github.com/cairn-kv/cairn/internal/server/workarounds"
)

// forwardedKeys are the metadata that a node is shown. A caller cannot speak for the proxy with any other.
var forwardedKeys = []string{
	rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataClientAPIVersionKey,
	requestid.IDKey, requestid.RepeatKey, extension.ResumableKey, extension.NextWatchIDKey, extension.ObservedKey, extension.PlaceIDKey,
	extension.UnpingedKey,
}

// fieldsUsual is the most of those that a call is likely to have.
const fieldsUsual = 7

// A method is one call of the API, and the types of its messages.
type method struct {
	*Proxy
	path              string
	request, response protoreflect.MessageType
}

// registerServices forwards every method that etcd's own descriptions name, Resolve and the operator's questions. Follow is the proxy's own.
func (p *Proxy) registerServices() {
	for _, file := range []protoreflect.FileDescriptor{
		new(pb.RangeRequest).ProtoReflect().Descriptor().ParentFile(),
		new(v3lockpb.LockRequest).ProtoReflect().Descriptor().ParentFile(),
		new(v3electionpb.CampaignRequest).ProtoReflect().Descriptor().ParentFile(),
	} {
		for i := range file.Services().Len() {
			p.frontend.RegisterService(p.describe(file.Services().Get(i)), nil)
		}
	}
	resolve := method{p, requestid.ResolvePath, new(wrapperspb.StringValue).ProtoReflect().Type(), new(wrapperspb.Int64Value).ProtoReflect().Type()}
	p.frontend.RegisterService(&grpc.ServiceDesc{
		ServiceName: requestid.Service,
		Methods:     []grpc.MethodDesc{{MethodName: requestid.ResolveMethod, Handler: resolve.handleUnary}},
	}, nil)
	questions, encoded := &grpc.ServiceDesc{ServiceName: operator.Service}, new(wrapperspb.BytesValue).ProtoReflect().Type()
	for _, name := range operator.Names {
		m := method{p, "/" + operator.Service + "/" + name, encoded, encoded}
		questions.Methods = append(questions.Methods, grpc.MethodDesc{MethodName: name, Handler: m.handleUnary})
	}
	p.frontend.RegisterService(questions, nil)
	p.frontend.Prompt(p.screen, p.begin, promptPaths...)
	p.frontend.ServeViews(p.monitor.view)
}

func (p *Proxy) describe(service protoreflect.ServiceDescriptor) *grpc.ServiceDesc {
	desc := &grpc.ServiceDesc{ServiceName: string(service.FullName())}
	for i := range service.Methods().Len() {
		d := service.Methods().Get(i)
		name := string(d.Name())
		m := method{p, "/" + desc.ServiceName + "/" + name, typeOf(d.Input()), typeOf(d.Output())}
		if p.methods[m.path] = &m; !d.IsStreamingServer() {
			desc.Methods = append(desc.Methods, grpc.MethodDesc{MethodName: name, Handler: m.handleUnary})
			continue
		}
		stream := grpc.StreamDesc{StreamName: name, ServerStreams: true, ClientStreams: d.IsStreamingClient()}
		stream.Handler = func(_ any, caller grpc.ServerStream) error { return m.forwardStream(&stream, caller) }
		desc.Streams = append(desc.Streams, stream)
	}
	return desc
}

func typeOf(d protoreflect.MessageDescriptor) protoreflect.MessageType {
	t, err := protoregistry.GlobalTypes.FindMessageByName(d.FullName())
	if err != nil {
		panic(err) // the package that has the service has its messages
	}
	return t
}

func (m method) handleUnary(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
	request := m.request.New().Interface()
	if err := decode(request); err != nil {
		return nil, err
	}
	if grpcserver.CallOf(ctx).IsWrite {
		return m.respondInTurn(ctx, request, intercept)
	}
	return m.respond(ctx, request, intercept)
}

func (m method) respond(ctx context.Context, request any, intercept grpc.UnaryServerInterceptor) (any, error) {
	response, err := intercept(ctx, request, &grpc.UnaryServerInfo{FullMethod: m.path}, m.forwardUnary)
	if list, ok := response.(*failover.Undecoded); ok {
		return grpcserver.Encoded(list.Encoded()), err
	}
	return response, err
}

func (m method) forwardUnary(ctx context.Context, request any) (any, error) {
	ctx, err := m.outgoing(ctx)
	if err != nil {
		return nil, err
	}
	response := m.newReply()
	invoke := func() error { return m.cluster.Invoke(ctx, m.path, request, response) }
	if err = invoke(); m.path == pb.Auth_Authenticate_FullMethodName && foundNoRoom(err) {
		err = m.signInAgain(ctx, invoke)
	}
	if doubt, ok := errors.AsType[inDoubt](err); ok {
		return nil, doubt.errorFor(ctx)
	} else if err != nil {
		return nil, err
	}
	if list, ok := response.(*pb.MemberListResponse); ok {
		m.advertise(ctx, list)
	}
	return response, nil
}

// newReply spares a list from being taken apart and put together again.
func (m method) newReply() proto.Message {
	if m.path == pb.KV_Range_FullMethodName {
		return new(failover.Undecoded)
	}
	return m.response.New().Interface()
}

// inDoubt is the last error of a write that may have been applied.
type inDoubt struct{ error }

// errorFor returns what a node would say to the caller. An error about one copy goes only to a caller
// that knows of others. The rest would take it that the write was not applied, and might make it again.
func (d inDoubt) errorFor(ctx context.Context) error {
	_, repeat, _ := requestid.Attached(ctx)
	ofOneCopy := errors.Is(d.error, requestid.ErrTooOld) || errors.Is(d.error, requestid.ErrOtherSender) ||
		errors.Is(d.error, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(d.error, rpctypes.ErrGRPCUserEmpty)
	if _, applied := requestid.AppliedAt(d.error); applied || repeat && ofOneCopy {
		return d.error
	}
	return rpctypes.ErrGRPCTimeout
}

// advertise gives every member the proxy's own URL. A client that takes its
// endpoints from the list would otherwise leave the proxy for the nodes.
func (p *Proxy) advertise(ctx context.Context, list *pb.MemberListResponse) {
	urls := p.config.ClientAdvertise
	if len(urls) == 0 {
		local, _ := ctx.Value(localAddressKey{}).(net.Addr)
		urls = []string{frontend.Scheme(local, p.config.API.TLS != nil) + reachedAt(ctx)}
	}
	for _, member := range list.Members {
		member.ClientURLs = urls
	}
}

func (m method) forwardStream(desc *grpc.StreamDesc, caller grpc.ServerStream) error {
	ctx, err := m.outgoing(caller.Context())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(m.running, func() { cancel(rpctypes.ErrGRPCStopped) })()
	err = m.copyStream(ctx, cancel, desc, caller)
	if ctx.Err() != nil && caller.Context().Err() == nil {
		return context.Cause(ctx)
	}
	return err
}

func (m method) copyStream(ctx context.Context, cancel context.CancelCauseFunc, desc *grpc.StreamDesc, caller grpc.ServerStream) error {
	out := m.memory.open(ctx)
	defer out.close()
	if frontend.IsGateways(ctx) {
		out.wholeMax = m.frontend.JSONWholeMax()
	}
	node, err := m.cluster.NewStream(failover.WithOutlet(ctx, out), desc, m.path)
	if err != nil {
		return err
	}
	needed := workarounds.For(out.call.UserAgent())
	go func() { // ends with the caller's stream, just after this call
		if err := m.copyRequests(desc, caller, node, needed); err != nil {
			cancel(err)
		}
	}()
	for response, first := m.response.New().Interface(), true; ; first = false {
		proto.Reset(response)
		if err := node.RecvMsg(response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		watched, _ := response.(*pb.WatchResponse)
		if first {
			if err := workarounds.InPlaceOfFirst(caller.Context(), watched); err != nil {
				return err
			}
		}
		if err := needed.Answer(watched); err != nil {
			return err
		}
		last := needed.AfterRefusal(watched) // passing it on empties it
		if bytes, ok := extension.Announced(response); ok {
			out.expect(ctx, node, bytes)
		} else if err := out.pass(node, response); err != nil {
			return err
		} else if last != nil {
			failover.EndWatches(node, last)
		}
	}
}

func (m method) copyRequests(desc *grpc.StreamDesc, caller grpc.ServerStream, node grpc.ClientStream, workarounds workarounds.Set) error {
	for more := true; more; more = desc.ClientStreams {
		request := m.request.New().Interface()
		if err := caller.RecvMsg(request); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		watching, _ := request.(*pb.WatchRequest)
		if err := workarounds.Ask(watching); err != nil {
			return err
		}
		if node.SendMsg(request) != nil {
			return nil // the stream has ended, and its receiver has the reason
		}
	}
	return node.CloseSend()
}

// outgoing returns the context in which to forward a caller's call.
func (p *Proxy) outgoing(ctx context.Context) (context.Context, error) {
	fields := make([]string, 0, 2*fieldsUsual)
	for _, key := range forwardedKeys {
		for _, value := range incoming.Values(ctx, key) {
			if key != requestid.RepeatKey || !extension.LacksTicket(ctx) { // without that key it is a repeat
				fields = append(fields, key, value)
			}
		}
	}
	if ctx.Value(outwaitsKey{}) != nil || len(incoming.Values(ctx, requestid.NotLastKey)) > 0 {
		fields = append(fields, requestid.NotLastKey, "true")
	}
	fields = append(fields, frontend.ClientKey, p.frontend.Client(ctx).Address)
	if frontend.IsStranger(ctx) {
		fields = append(fields, frontend.StrangerKey, "true")
	}
	hasToken := len(incoming.Values(ctx, rpctypes.TokenFieldNameGRPC))+len(incoming.Values(ctx, rpctypes.TokenFieldNameSwagger)) > 0
	if !hasToken && p.config.NodeTLS.CertFile != "" && !p.config.LendIdentity {
		fields = append(fields, rpctypes.TokenFieldNameGRPC, extension.AnonymousToken)
	}
	return metadata.AppendToOutgoingContext(ctx, fields...), grpcserver.CheckForwardableFields(fields)
}

// noteConnection keeps a connection's calls on one node, so that the proxy is to its caller what a node would be.
func noteConnection(ctx context.Context, conn net.Conn) context.Context {
	ctx = context.WithValue(ctx, remoteAddressKey{}, conn.RemoteAddr())
	ctx = context.WithValue(ctx, connectionLineKey{}, wait.NewLine())
	return failover.WithAffinity(context.WithValue(ctx, localAddressKey{}, conn.LocalAddr()), new(failover.Affinity))
}

type (
	localAddressKey   struct{}
	remoteAddressKey  struct{}
	connectionLineKey struct{} // for its streams that wait for memory
)

// reachedAt returns the address at which a call's client reached the proxy.
func reachedAt(ctx context.Context) string {
	if address, ok := ctx.Value(localAddressKey{}).(net.Addr); ok {
		return address.String()
	}
	return strings.Join(metadata.ValueFromIncomingContext(ctx, "x-forwarded-host"), "") // which the gateway adds
}

func (p *Proxy) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	began := time.Now()
	response, err := handler(ctx, request)
	p.monitor.observeCall(info.FullMethod, began, err)
	return response, err
}

func (p *Proxy) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	open := p.monitor.streams.WithLabelValues(info.FullMethod)
	open.Inc()
	defer open.Dec()
	return handler(service, stream)
}
