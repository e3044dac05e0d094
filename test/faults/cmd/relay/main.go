// Command relay makes its callers' calls with package client, and so lets test/promises, which shares no code
// with Cairn, put that package through its faults. Each connection gets a Client of its own. There is no TLS.
package main

import (
	"context"
	"errors"
	"flag"
	"io"
	"log"
	"math"
	"net"
	"strings"
	"time"

	_ "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb" // for the registry
	_ "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/format/requestid"
)

func main() {
	endpoints := flag.String("endpoints", "", "nodes' addresses, separated by commas")
	listen := flag.String("client-listen", "127.0.0.1:23790", "address for callers")
	flag.Parse()
	l, err := net.Listen("tcp", *listen)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(grpc.NewServer(grpc.StatsHandler(clients(strings.Split(*endpoints, ","))), grpc.UnknownServiceHandler(relay)).Serve(l))
}

// clients keeps a Client for these endpoints in the context of each connection.
type clients []string

type clientKey struct{}

func (endpoints clients) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	c, err := client.New(clientv3.Config{Endpoints: endpoints, AutoSyncInterval: time.Second, Logger: zap.NewNop()})
	if err != nil {
		log.Fatal(err)
	}
	return context.WithValue(ctx, clientKey{}, c)
}

func (clients) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, ended := event.(*stats.ConnEnd); ended {
		ctx.Value(clientKey{}).(*client.Client).Close()
	}
}

func (clients) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (clients) HandleRPC(context.Context, stats.RPCStats)                       {}

func relay(_ any, caller grpc.ServerStream) error {
	path, _ := grpc.MethodFromServerStream(caller)
	request, response, desc, err := describe(path)
	if err != nil {
		return status.Error(codes.Unimplemented, err.Error())
	}
	md, _ := metadata.FromIncomingContext(caller.Context())
	ctx := metadata.NewOutgoingContext(caller.Context(), md)
	conn, large := ctx.Value(clientKey{}).(*client.Client).ActiveConnection(), grpc.MaxCallRecvMsgSize(math.MaxInt32)
	if !desc.ServerStreams {
		in, out := request.New().Interface(), response.New().Interface()
		if err := caller.RecvMsg(in); err != nil {
			return err
		}
		if err := invoke(ctx, md.Get("relay-patience"), func(ctx context.Context) error { return conn.Invoke(ctx, path, in, out, large) }); err != nil {
			return err
		}
		return caller.SendMsg(out)
	}
	node, err := conn.NewStream(ctx, &desc, path, large)
	if err != nil {
		return err
	}
	go func() { // it ends with the call
		if pump(caller, node, request) == nil {
			node.CloseSend()
		}
	}()
	return pump(node, caller, response)
}

// invoke makes a call. Given a patience, it gives up after that, while its caller still listens, and
// says what package client promises: that after any error but an UnknownError the write was not applied.
func invoke(ctx context.Context, patience []string, call func(context.Context) error) error {
	if len(patience) == 0 {
		return call(ctx)
	}
	d, err := time.ParseDuration(patience[0])
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	err = call(ctx)
	if _, unknown := errors.AsType[*client.UnknownError](err); err == nil {
		return nil
	} else if unknown {
		return status.Error(codes.Unknown, "the relay was told that the outcome is unknown")
	}
	return status.Error(codes.Aborted, "cairn: refused, not applied, as the relay was told: "+err.Error())
}

func pump(from interface{ RecvMsg(any) error }, to interface{ SendMsg(any) error }, kind protoreflect.MessageType) error {
	for {
		message := kind.New().Interface()
		if err := from.RecvMsg(message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := to.SendMsg(message); err != nil {
			return err
		}
	}
}

func describe(path string) (request, response protoreflect.MessageType, desc grpc.StreamDesc, err error) {
	if path == requestid.ResolvePath {
		return new(wrapperspb.StringValue).ProtoReflect().Type(), new(wrapperspb.Int64Value).ProtoReflect().Type(), desc, nil
	}
	found, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(path[1:], "/", ".")))
	method, ok := found.(protoreflect.MethodDescriptor)
	if !ok {
		return nil, nil, desc, errors.Join(errors.New("no method "+path), err)
	}
	if request, err = protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName()); err == nil {
		response, err = protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	}
	return request, response, grpc.StreamDesc{ClientStreams: method.IsStreamingClient(), ServerStreams: method.IsStreamingServer()}, err
}
