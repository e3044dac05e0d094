package etcdapi

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

type clusterService struct {
	pb.UnsafeClusterServer
	*Server
}

// unimplemented is the error for a call that makes no sense here.
func unimplemented(advice string) error { return status.Error(codes.Unimplemented, "cairn: "+advice) }

func (s clusterService) MemberList(ctx context.Context, r *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	if r.Linearizable {
		if err := s.sync(ctx); err != nil {
			return nil, err
		}
	}
	response := &pb.MemberListResponse{Header: s.header(0)}
	for _, m := range s.members(ctx) {
		response.Members = append(response.Members, &pb.Member{
			ID: m.ID, Name: m.Name, PeerURLs: urls(m.PeerURL), ClientURLs: urls(m.ClientURL), IsLearner: m.Learner,
		})
	}
	return response, nil
}

const (
	// meetingMax is time for a node to read a new voter's record from the bucket.
	meetingMax  = 2 * time.Second
	meetingPoll = 20 * time.Millisecond
)

// members waits a little for a voter that this node has not met, so that the list of a cluster that has just formed is whole.
func (s clusterService) members(ctx context.Context) []Member {
	ctx, cancel := context.WithTimeout(ctx, meetingMax)
	defer cancel()
	for {
		if c := s.backend.Cluster(); !c.LacksVoter || wait.Sleep(ctx, meetingPoll) != nil {
			return c.Members
		}
	}
}

func urls(url string) []string {
	if url == "" {
		return nil
	}
	return []string{url}
}

func (clusterService) MemberAdd(context.Context, *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	return nil, unimplemented("nodes join by themselves: run `cairn serve` with the same --bucket and a new --name")
}

func (clusterService) MemberRemove(context.Context, *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	return nil, unimplemented("nodes leave by themselves: stop the node's process")
}

func (clusterService) MemberUpdate(context.Context, *pb.MemberUpdateRequest) (*pb.MemberUpdateResponse, error) {
	return nil, unimplemented("nodes announce their own addresses: restart the node with a new --peer-advertise")
}

func (clusterService) MemberPromote(context.Context, *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	return nil, unimplemented("a learner becomes a voter by itself when there are fewer voters than --replicas")
}
