// Package operator is the gRPC service by which Cairn's commands ask a running cluster about itself. It is on the
// client port, so that its callers are known as any others are. Each message is JSON in a google.protobuf.BytesValue.
package operator

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/server/throttle"
)

// Service is the service's name.
const Service = "cairn.Operator"

// requestBytesMax is far more than a command needs. Nobody is charged for what a request decodes to, or for the errors that quote it.
const requestBytesMax = 32 << 10

// A Method is the name of one of the service's methods.
type Method[Request, Response any] string

// The methods. Each that changes something is named in requestid.TakesID.
const (
	Top    Method[activity.TopRequest, activity.Top]     = "Top"
	Usage  Method[activity.UsageRequest, activity.Usage] = "Usage"
	Status Method[struct{}, status.Cluster]              = "Status"

	ChangeLimit Method[LimitChange, throttle.Report] = "ChangeLimit"
	ListLimits  Method[LimitQuery, throttle.Report]  = "ListLimits"

	ShowSettings Method[struct{}, Settings]   = "ShowSettings"
	Set          Method[SetRequest, Settings] = "Set"
)

// Names lists the methods.
var Names = []string{string(Top), string(Usage), string(Status), string(ChangeLimit), string(ListLimits), string(ShowSettings), string(Set)}

// Path returns the method's path.
func (m Method[_, _]) Path() string { return "/" + Service + "/" + string(m) }

// Call makes a call.
func (m Method[Request, Response]) Call(ctx context.Context, conn grpc.ClientConnInterface, r Request) (response Response, _ error) {
	request, err := json.Marshal(r)
	if err != nil {
		return response, err
	}
	answer := new(wrapperspb.BytesValue)
	if err := conn.Invoke(ctx, m.Path(), wrapperspb.Bytes(request), answer); err != nil {
		return response, err
	}
	return response, json.Unmarshal(answer.Value, &response)
}

// ServedBy describes the method for a server. If a request has a Validate method, serve gets only those that pass it.
func (m Method[Request, Response]) ServedBy(serve func(context.Context, Request) (Response, error)) grpc.MethodDesc {
	handle := func(ctx context.Context, encoded any) (any, error) {
		var r Request
		text := encoded.(*wrapperspb.BytesValue).Value
		if len(text) > requestBytesMax {
			return nil, grpcstatus.Errorf(codes.InvalidArgument, "cairn: a request to %s may have %d bytes at most", m, requestBytesMax)
		}
		err := json.Unmarshal(text, &r)
		if v, checked := any(r).(interface{ Validate() error }); checked && err == nil {
			err = v.Validate()
		}
		if err != nil {
			return nil, grpcstatus.Errorf(codes.InvalidArgument, "cairn: %v", err)
		}
		response, err := serve(ctx, r)
		if err != nil {
			return nil, err
		}
		answer, err := json.Marshal(response)
		return wrapperspb.Bytes(answer), err
	}
	return grpc.MethodDesc{
		MethodName: string(m),
		Handler: func(server any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			request := new(wrapperspb.BytesValue)
			if err := decode(request); err != nil {
				return nil, err
			}
			return intercept(ctx, request, &grpc.UnaryServerInfo{Server: server, FullMethod: m.Path()}, handle)
		},
	}
}
