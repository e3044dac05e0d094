package calls

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

var paths = map[string]string{
	pb.KV_Range_FullMethodName: "kv/range", pb.KV_Put_FullMethodName: "kv/put", pb.KV_Txn_FullMethodName: "kv/txn",
	pb.KV_DeleteRange_FullMethodName: "kv/deleterange", pb.KV_Compact_FullMethodName: "kv/compaction",
	pb.Watch_Watch_FullMethodName: "watch", pb.Cluster_MemberList_FullMethodName: "cluster/member/list",
	pb.Lease_LeaseGrant_FullMethodName: "lease/grant", pb.Lease_LeaseRevoke_FullMethodName: "lease/revoke",
	pb.Lease_LeaseKeepAlive_FullMethodName: "lease/keepalive", pb.Lease_LeaseTimeToLive_FullMethodName: "lease/timetolive",
	pb.Maintenance_Status_FullMethodName: "maintenance/status", pb.Maintenance_HashKV_FullMethodName: "maintenance/hashkv",
	pb.Maintenance_Snapshot_FullMethodName: "maintenance/snapshot",
	v3lockpb.Lock_Lock_FullMethodName:      "lock/lock", v3lockpb.Lock_Unlock_FullMethodName: "lock/unlock",
}

// A JSON makes gRPC's calls through the JSON gateways of its endpoints, in turn. A stream carries one request.
type JSON struct {
	endpoints []string
	client    http.Client
	turn      atomic.Uint32
}

// NewJSON returns a JSON that keeps its connections open.
func NewJSON(endpoints []string) *JSON {
	return &JSON{endpoints: endpoints, client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: many}}}
}

// Close closes the connections that are idle.
func (j *JSON) Close() error {
	j.client.CloseIdleConnections()
	return nil
}

func (j *JSON) post(ctx context.Context, method string, message any) (io.ReadCloser, error) {
	body, err := protojson.Marshal(message.(proto.Message))
	if err != nil {
		return nil, err
	}
	endpoint := j.endpoints[int(j.turn.Add(1))%len(j.endpoints)]
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+endpoint+"/v3/"+paths[method], bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := j.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		complaint, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s: %s", response.Status, complaint)
	}
	return response.Body, nil
}

// Invoke implements grpc.ClientConnInterface.
func (j *JSON) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	body, err := j.post(ctx, method, request)
	if err != nil {
		return err
	}
	defer body.Close()
	encoded, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return protojson.Unmarshal(encoded, response.(proto.Message))
}

// NewStream implements grpc.ClientConnInterface.
func (j *JSON) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return &jsonStream{json: j, ctx: ctx, method: method}, nil
}

type jsonStream struct {
	grpc.ClientStream // nil: no call uses the rest of it
	json              *JSON
	ctx               context.Context
	method            string
	responses         *json.Decoder
	err               error
}

func (s *jsonStream) SendMsg(request any) error {
	var body io.ReadCloser
	if body, s.err = s.json.post(s.ctx, s.method, request); s.err == nil {
		s.responses = json.NewDecoder(body)
		context.AfterFunc(s.ctx, func() { body.Close() })
	}
	return s.err
}

func (s *jsonStream) CloseSend() error { return nil }

func (s *jsonStream) RecvMsg(response any) error {
	if s.err != nil {
		return s.err
	}
	var line struct{ Result, Error json.RawMessage }
	if err := s.responses.Decode(&line); err != nil {
		return err
	}
	if line.Error != nil {
		return fmt.Errorf("the stream ended: %s", line.Error)
	}
	return protojson.Unmarshal(line.Result, response.(proto.Message))
}
