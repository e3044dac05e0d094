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
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// forwardedKeys are the keys of a caller's metadata that are passed on to the node. All others are dropped,
// so that a caller cannot set the keys with which the proxy itself speaks to the node.
var forwardedKeys = []string{
	rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataClientAPIVersionKey,
	requestid.IDKey, requestid.RepeatKey, extension.ResumableKey, extension.PlaceIDKey,
}

// A method is one call of the API, and the types of its messages.
type method struct {
	proxy             *Proxy
	path              string
	request, response protoreflect.MessageType
}

// registerServices registers a forwarding handler for every method in etcd's protobuf descriptors, and for
// Cairn's Resolve.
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
}

func (p *Proxy) describe(service protoreflect.ServiceDescriptor) *grpc.ServiceDesc {
	desc := &grpc.ServiceDesc{ServiceName: string(service.FullName())}
	for i := range service.Methods().Len() {
		d := service.Methods().Get(i)
		name := string(d.Name())
		m := method{p, "/" + desc.ServiceName + "/" + name, typeOf(d.Input()), typeOf(d.Output())}
		if !d.IsStreamingServer() {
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
		panic(err) // cannot happen: the package that registers a service registers its messages
	}
	return t
}

// A reply is a node's response, which is not decoded.
type reply struct{ grpcserver.Encoded }

func (r *reply) GetHeader() *pb.ResponseHeader { return failover.HeaderOf(r.Bytes) }

// handleUnary forwards a unary call. It writes the node's encoded response to the caller itself. If it
// returned the response, the server would count that memory a second time. Only MemberList's response is
// decoded, because the proxy changes it.
func (m method) handleUnary(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
	request := m.request.New().Interface()
	if err := decode(request); err != nil {
		return nil, err
	}
	var r reply
	response, err := intercept(ctx, request, &grpc.UnaryServerInfo{FullMethod: m.path}, func(ctx context.Context, request any) (any, error) {
		if m.path != pb.Cluster_MemberList_FullMethodName {
			return new(emptypb.Empty), m.invoke(ctx, request, &r)
		}
		list := new(pb.MemberListResponse)
		err := m.invoke(ctx, request, list)
		m.proxy.advertise(ctx, list)
		return list, err
	})
	if r.Free == nil {
		return response, err
	}
	defer r.Free()
	caller := grpcserver.CallOf(ctx)
	if len(r.Bytes) > grpcserver.WindowBytesMin {
		caller.EndIfUnread(unreadInterval, m.proxy.shouldEndUnread)
	}
	return nil, caller.Write(r.Bytes)
}

func (m method) invoke(ctx context.Context, request, response any) error {
	ctx, err := m.outgoing(ctx)
	if err != nil {
		return err
	}
	err = m.proxy.cluster.Invoke(ctx, m.path, request, response)
	if doubt, ok := errors.AsType[inDoubt](err); ok {
		return doubt.errorFor(ctx)
	}
	return err
}

// inDoubt wraps the last error of a write that may have been applied.
type inDoubt struct{ error }

// errorFor returns the error that a node would give the caller. Some errors say only that the last attempt
// was not applied. They go only to a caller that has marked its own request as a repeat, and so knows of
// earlier attempts. Any other caller would conclude that the write was not applied, and might make it again,
// so it gets etcd's timeout error, which means that the outcome is unknown.
func (d inDoubt) errorFor(ctx context.Context) error {
	_, repeat, _ := requestid.Attached(ctx)
	ofOneAttempt := errors.Is(d.error, requestid.ErrTooOld) || errors.Is(d.error, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(d.error, rpctypes.ErrGRPCUserEmpty)
	if _, applied := requestid.AppliedAt(d.error); applied || repeat && ofOneAttempt {
		return d.error
	}
	return rpctypes.ErrGRPCTimeout
}

// advertise gives every member the proxy's own URL. A client that takes its
// endpoints from the list would otherwise leave the proxy for the nodes.
func (p *Proxy) advertise(ctx context.Context, list *pb.MemberListResponse) {
	urls := p.config.ClientAdvertise
	if len(urls) == 0 {
		scheme := "http://"
		if p.config.API.TLS != nil {
			scheme = "https://"
		}
		urls = []string{scheme + reachedAt(ctx)}
	}
	for _, member := range list.Members {
		member.ClientURLs = urls
	}
}

// forwardStream forwards a streaming call until it ends, or until the proxy begins to stop.
func (m method) forwardStream(desc *grpc.StreamDesc, caller grpc.ServerStream) error {
	ctx, err := m.outgoing(caller.Context())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(m.proxy.running, func() { cancel(rpctypes.ErrGRPCStopped) })()
	err = m.copyStream(ctx, cancel, desc, caller)
	if ctx.Err() != nil && caller.Context().Err() == nil {
		return context.Cause(ctx)
	}
	return err
}

// copyStream opens a stream to the cluster, and copies messages both ways until it ends. The transport sends
// most watch events straight to the caller through forward, and the loop here sends the rest.
func (m method) copyStream(ctx context.Context, cancel context.CancelCauseFunc, desc *grpc.StreamDesc, caller grpc.ServerStream) error {
	forward := &grpcserver.Forward{To: grpcserver.CallOf(ctx)}
	forward.To.EndIfUnread(unreadInterval, m.proxy.shouldEndUnread)
	node, err := m.proxy.cluster.NewStream(ctx, desc, m.path, forward)
	if err != nil {
		return err
	}
	forward.Route = node.(failover.Router).Route // every method of the API has a stream that fails over
	go func() {                                  // it ends with the caller's stream, just after this function returns
		if err := m.copyRequests(desc, caller, node); err != nil {
			cancel(err)
		}
	}()
	for response := m.response.New().Interface(); ; proto.Reset(response) {
		if err := node.RecvMsg(response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := caller.SendMsg(response); err != nil {
			return err
		}
	}
}

func (m method) copyRequests(desc *grpc.StreamDesc, caller grpc.ServerStream, node grpc.ClientStream) error {
	for more := true; more; more = desc.ClientStreams {
		request := m.request.New().Interface()
		if err := caller.RecvMsg(request); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := node.SendMsg(request); err != nil {
			return nil // the stream has ended, and RecvMsg returns the reason
		}
	}
	return node.CloseSend()
}

// outgoing returns the context in which to forward a caller's call.
func (m method) outgoing(ctx context.Context) (context.Context, error) {
	md := metadata.MD{}
	for _, key := range forwardedKeys {
		md.Set(key, metadata.ValueFromIncomingContext(ctx, key)...)
	}
	hasToken := len(md[rpctypes.TokenFieldNameGRPC])+len(md[rpctypes.TokenFieldNameSwagger]) > 0
	// The node shares its capacity among callers. It knows a caller by its token, but for a call without one,
	// and for a sign-in, the proxy must say where the call comes from.
	if !hasToken || m.path == pb.Auth_Authenticate_FullMethodName {
		md.Set(extension.CallerKey, etcdapi.CallerClaim(ctx))
	}
	// Without a token, the node would take the user from the proxy's own certificate.
	if !hasToken && m.proxy.config.NodeTLS.CertFile != "" && !m.proxy.config.LendIdentity {
		md.Set(rpctypes.TokenFieldNameGRPC, extension.AnonymousToken)
	}
	return metadata.NewOutgoingContext(ctx, md), grpcserver.CheckForwardable(md)
}

// noteConnection returns the context for the calls of a caller's connection. It gives them one Affinity, so
// that they go to one node, and the caller sees what it would if it were connected to that node.
func noteConnection(ctx context.Context, conn net.Conn) context.Context {
	return failover.WithAffinity(context.WithValue(ctx, localAddressKey{}, conn.LocalAddr()), new(failover.Affinity))
}

type localAddressKey struct{}

// reachedAt returns the address at which a call's client reached the proxy.
func reachedAt(ctx context.Context) string {
	if address, ok := ctx.Value(localAddressKey{}).(net.Addr); ok {
		return address.String()
	}
	return strings.Join(metadata.ValueFromIncomingContext(ctx, "x-forwarded-host"), "") // the JSON gateway adds this key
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
