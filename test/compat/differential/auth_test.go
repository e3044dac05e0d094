package differential

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// tokens are one caller's, on each server. Anonymous callers have none.
type tokens struct{ etcd, cairn, user string }

func withToken(ctx context.Context, token string) context.Context {
	if token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
}

// shutOut reports whether etcd takes the caller for a user without roles. Unlike etcd, Cairn grants them no lease.
func (r *run) shutOut(ctx context.Context) bool {
	if r.as.user == "" {
		return false
	}
	users := pb.NewAuthClient(r.etcd)
	_, anonymous := users.UserList(ctx, &pb.AuthUserListRequest{}) // which fails only while authentication is on
	user, err := users.UserGet(withToken(ctx, r.as.etcd), &pb.AuthUserGetRequest{Name: r.as.user})
	return anonymous != nil && err == nil && len(user.Roles) == 0
}

// demandThatEtcdLetsIn pins etcd's side of that difference: it answers such a user as it would anyone. The grant is then undone.
func (r *run) demandThatEtcdLetsIn(ctx context.Context, request *pb.LeaseGrantRequest) {
	ctx, leases := withToken(ctx, r.as.etcd), pb.NewLeaseClient(r.etcd)
	before, err := leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: request.ID})
	require.NoError(r.t, err)
	var want error
	switch {
	case request.TTL > etcdTTLMax:
		want = rpctypes.ErrGRPCLeaseTTLTooLarge
	case before.TTL != -1:
		want = rpctypes.ErrGRPCLeaseExist
	}
	got, err := leases.LeaseGrant(ctx, request)
	if fmt.Sprint(err) != fmt.Sprint(want) {
		r.fatalf("%v from a user without roles\n etcd: %v\nwant: %v", request, err, want)
	}
	r.outcomes["LeaseGrantRequest without roles, at etcd alone "+status.Convert(err).Message()]++
	if err == nil {
		r.demandEqual(request, &pb.LeaseGrantResponse{Header: got.Header, ID: request.ID, TTL: request.TTL}, got)
		_, err = leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: request.ID})
		require.NoError(r.t, err)
	}
}

// A session is a run whose callers come and go, as do their rights.
type session struct {
	*run
	held map[string]tokens // the last that each user was given, good or not
	// signedIn is the users whose tokens are good.
	// Signing in is slow, so they don't do it again.
	signedIn map[string]bool
}

func TestCairnLetsInWhomEtcdDoes(t *testing.T) {
	t.Parallel()
	r := start(t, rand.NewPCG(*seed, uint64(len(configurations))), "--snapshot-bytes 65536", "--auth-token-ttl", "3600")
	r.upright = true // whether etcd permits any other depends on the shape of its tree
	s := &session{r, map[string]tokens{"forger": {"forged", "forged", "forger"}}, map[string]bool{}}
	r.live(*requests/2, func() {
		s.as = s.held[pick(&s.generator, "", "forger", "root", "root", "alice", "alice", "alice", "bob", "bob", "bob")]
		switch n := s.IntN(100); {
		case n < 55:
			s.keyRequest()
		case n < 70:
			s.leaseRequest()
		case n < 80:
			s.signIn(s.user())
		default:
			if !s.oneIn(4) {
				s.signIn("root")
				s.as = s.held["root"]
			}
			s.administer()
		}
	})
}

func (s *session) user() string {
	return pick(&s.generator, "", "root", "root", "alice", "alice", "alice", "bob", "bob", "bob", "keyless")
}

func (s *session) role() string {
	return pick(&s.generator, "", "root", "red", "red", "green", "green", "blue", "blue")
}

// permission gives each key one end. Of two permissions that start at one key,
// etcd can change only the first.
func (s *session) permission() *authpb.Permission {
	ends := map[string]string{
		"": "b", "\x00": "\x00", "a": "b/5", "a/": "a0", "a/1": "", "b/": "b0", "b/5": "c", "c": "d", "c/": "a", "d/": "\x00",
	}
	key := pick(&s.generator, slices.Sorted(maps.Keys(ends))...)
	kind := authpb.Permission_Type(pick(&s.generator, 0, 1, 2, 2, 2, 3))
	return &authpb.Permission{PermType: kind, Key: []byte(key), RangeEnd: []byte(ends[key])}
}

func (s *session) signIn(user string) {
	password := user
	if s.signedIn[user] {
		if !s.oneIn(50) { // a wrong password takes as long as a right one
			return
		}
		password = "wrong"
	}
	got := tokens{user: user}
	authenticate := func(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (proto.Message, error) {
		response, err := pb.NewAuthClient(conn).Authenticate(ctx, request.(*pb.AuthenticateRequest))
		if err == nil && conn == s.etcd {
			got.etcd, response.Token = response.Token, ""
		} else if err == nil {
			got.cairn, response.Token = response.Token, ""
		}
		return response, err
	}
	if s.call(&pb.AuthenticateRequest{Name: user, Password: password}, authenticate) {
		s.held[user], s.signedIn[user] = got, true
	}
}

func (s *session) keyRequest() {
	switch n := s.IntN(100); {
	case n < 25:
		s.call(s.putRequest(), unary(pb.NewKVClient, pb.KVClient.Put))
	case n < 35:
		s.call(s.deleteRequest(), unary(pb.NewKVClient, pb.KVClient.DeleteRange))
	case n < 65:
		s.call(s.txnRequest(0), unary(pb.NewKVClient, pb.KVClient.Txn))
	case n < 80:
		s.call(s.rangeRequest(), unary(pb.NewKVClient, pb.KVClient.Range))
	case n < 85:
		s.call(s.rangeRequest(), s.rangeStreamWhereItWorks)
	case n < 98:
		request := new(pb.WatchCreateRequest)
		request.Key, request.RangeEnd = s.span(2)
		s.call(request, startWatch)
	default:
		if request := s.compactRequest(); s.call(request, unary(pb.NewKVClient, pb.KVClient.Compact)) {
			s.compacted = max(request.Revision, 0)
		}
	}
}

func (s *session) administer() {
	user, role, permission := s.user(), s.role(), s.permission()
	switch n := s.IntN(200); {
	case n < 10:
		s.call(&pb.AuthEnableRequest{}, unary(pb.NewAuthClient, pb.AuthClient.AuthEnable))
	case n < 11:
		if s.call(&pb.AuthDisableRequest{}, unary(pb.NewAuthClient, pb.AuthClient.AuthDisable)) {
			clear(s.signedIn)
		}
	case n < 25:
		request := &pb.AuthUserAddRequest{Name: user, Password: user, Options: &authpb.UserAddOptions{NoPassword: user == "keyless"}}
		s.call(request, unary(pb.NewAuthClient, pb.AuthClient.UserAdd))
	case n < 28:
		if s.call(&pb.AuthUserDeleteRequest{Name: user}, unary(pb.NewAuthClient, pb.AuthClient.UserDelete)) {
			delete(s.signedIn, user)
		}
	case n < 32:
		if s.call(&pb.AuthUserChangePasswordRequest{Name: user, Password: user}, unary(pb.NewAuthClient, pb.AuthClient.UserChangePassword)) {
			delete(s.signedIn, user)
		}
	case n < 65:
		if user == "root" && !s.oneIn(4) {
			role = "root"
		} else if role == "root" && !s.oneIn(4) {
			role = "red"
		}
		s.call(&pb.AuthUserGrantRoleRequest{User: user, Role: role}, unary(pb.NewAuthClient, pb.AuthClient.UserGrantRole))
	case n < 85:
		s.call(&pb.AuthUserRevokeRoleRequest{Name: user, Role: role}, unary(pb.NewAuthClient, pb.AuthClient.UserRevokeRole))
	case n < 97:
		s.call(&pb.AuthRoleAddRequest{Name: role}, unary(pb.NewAuthClient, pb.AuthClient.RoleAdd))
	case n < 100:
		s.call(&pb.AuthRoleDeleteRequest{Role: role}, unary(pb.NewAuthClient, pb.AuthClient.RoleDelete))
	case n < 135:
		request := &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: pick(&s.generator, nil, permission, permission, permission)}
		s.call(request, unary(pb.NewAuthClient, pb.AuthClient.RoleGrantPermission))
	case n < 160:
		request := &pb.AuthRoleRevokePermissionRequest{Role: role, Key: permission.Key, RangeEnd: permission.RangeEnd}
		s.call(request, unary(pb.NewAuthClient, pb.AuthClient.RoleRevokePermission))
	case n < 172:
		s.call(&pb.AuthUserGetRequest{Name: user}, unary(pb.NewAuthClient, pb.AuthClient.UserGet))
	case n < 185:
		s.call(&pb.AuthRoleGetRequest{Role: role}, unary(pb.NewAuthClient, pb.AuthClient.RoleGet))
	case n < 190:
		s.call(&pb.AuthUserListRequest{}, unary(pb.NewAuthClient, pb.AuthClient.UserList))
	case n < 195:
		s.call(&pb.AuthRoleListRequest{}, unary(pb.NewAuthClient, pb.AuthClient.RoleList))
	default:
		s.call(&pb.AuthStatusRequest{}, unary(pb.NewAuthClient, pb.AuthClient.AuthStatus))
	}
}

// startWatch returns the answer to a request for a watch.
func startWatch(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (proto.Message, error) {
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request.(*pb.WatchCreateRequest)}})
	}
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}
