package etcdapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// These must not be etcd's errors. Its Go client signs in for each stream that
// it resumes, and ends all the stream's watches upon any of those, whatever the code.
var (
	errUnvouchedSignIn = status.Error(codes.Unavailable, "cairn: this node has no leader to check a password with")
	errStoppedSignIn   = status.Error(codes.Unavailable, "cairn: this node is stopping, and checks no more passwords")
)

type authService struct {
	pb.UnsafeAuthServer
	*Server
}

func (s authService) Authenticate(ctx context.Context, r *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	// A halted node cannot sync, yet root must be able to save a snapshot there.
	state, _ := s.remnant()
	halted := state != nil
	if !halted {
		if s.backend.Cluster().LeftBehind || s.catchUp(ctx) != nil {
			return nil, errUnvouchedSignIn
		}
		state = s.history.Current()
	}
	policy := state.Policy()
	user := policy.User(r.Name)
	switch {
	case !policy.Enabled():
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	case user == nil:
		s.options.ObserveDenial(auth.DeniedPassword)
		return nil, s.asFarAsKnown(rpctypes.ErrGRPCAuthFailed)
	case user.NoPassword:
		s.options.ObserveDenial(auth.DeniedPassword)
		return nil, auth.NoPassword.Err()
	}
	if err := s.checkPassword(ctx, user, r.Password); errors.Is(err, context.Canceled) && s.running.Err() != nil {
		return nil, errStoppedSignIn
	} else if errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
		return nil, s.asFarAsKnown(err)
	} else if err != nil {
		return nil, err
	}
	// If the password has changed meanwhile, the token is worth nothing.
	token := s.issueToken(ctx, policy, user, halted)
	return &pb.AuthenticateResponse{Header: s.currentHeader(), Token: token}, nil
}

// hashPassword returns what to store of a password that is given plain or hashed.
func hashPassword(ctx context.Context, password, hashed string) (hash []byte, err error) {
	if password == "" && hashed != "" {
		if hash, err = base64.StdEncoding.DecodeString(hashed); err != nil {
			return nil, auth.NoPassword.Err() // as etcd has it
		}
		var nonce [auth.NonceBytes]byte // as bcrypt's own salt does for a plain one, it keeps earlier tokens from working again
		rand.Read(nonce[:])
		return auth.Stamped(hash, nonce), nil
	}
	err = frontend.AccountOf(ctx).Do(ctx, quota.Hashing, 1, func() (err error) {
		hash, err = bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
		return err
	})
	return hash, err
}

// nameBytesMax is the longest key in one of etcd's snapshots, where users and roles are kept by name.
const nameBytesMax = 32768

// change has c made. A handler's response counts for nothing beside an error.
func (s authService) change(ctx context.Context, c auth.Change) (*pb.ResponseHeader, error) {
	if (c.Op == auth.AddUser || c.Op == auth.AddRole) && max(len(c.User), len(c.Role)) > nameBytesMax {
		return nil, cmp.Or(s.vet(ctx), rpctypes.ErrGRPCRequestTooLarge)
	}
	v, err := s.write(ctx, store.Command{Kind: store.KindAuth, Auth: &c})
	return s.header(v.RevisionAfter()), err
}

func (s authService) AuthEnable(ctx context.Context, _ *pb.AuthEnableRequest) (*pb.AuthEnableResponse, error) {
	salt := make([]byte, auth.SaltBytes)
	rand.Read(salt)
	header, err := s.change(ctx, auth.Change{Op: auth.Enable, Secret: salt})
	return &pb.AuthEnableResponse{Header: header}, err
}

func (s authService) AuthDisable(ctx context.Context, _ *pb.AuthDisableRequest) (*pb.AuthDisableResponse, error) {
	header, err := s.change(ctx, auth.Change{Op: auth.Disable})
	return &pb.AuthDisableResponse{Header: header}, err
}

func (s authService) UserAdd(ctx context.Context, r *pb.AuthUserAddRequest) (_ *pb.AuthUserAddResponse, err error) {
	c := auth.Change{Op: auth.AddUser, User: r.Name, NoPassword: r.Options.GetNoPassword()}
	if !c.NoPassword {
		if c.Secret, err = hashPassword(ctx, r.Password, r.HashedPassword); err != nil {
			return nil, err
		}
	}
	header, err := s.change(ctx, c)
	return &pb.AuthUserAddResponse{Header: header}, err
}

func (s authService) UserChangePassword(ctx context.Context, r *pb.AuthUserChangePasswordRequest) (_ *pb.AuthUserChangePasswordResponse, err error) {
	c := auth.Change{Op: auth.ChangePassword, User: r.Name}
	if r.Password != "" || r.HashedPassword != "" { // with neither, no password will do
		if c.Secret, err = hashPassword(ctx, r.Password, r.HashedPassword); err != nil {
			return nil, err
		}
	}
	header, err := s.change(ctx, c)
	return &pb.AuthUserChangePasswordResponse{Header: header}, err
}

func (s authService) UserDelete(ctx context.Context, r *pb.AuthUserDeleteRequest) (*pb.AuthUserDeleteResponse, error) {
	header, err := s.change(ctx, auth.Change{Op: auth.DeleteUser, User: r.Name})
	return &pb.AuthUserDeleteResponse{Header: header}, err
}

func (s authService) UserGrantRole(ctx context.Context, r *pb.AuthUserGrantRoleRequest) (*pb.AuthUserGrantRoleResponse, error) {
	header, err := s.change(ctx, auth.Change{Op: auth.GrantRole, User: r.User, Role: r.Role})
	return &pb.AuthUserGrantRoleResponse{Header: header}, err
}

func (s authService) UserRevokeRole(ctx context.Context, r *pb.AuthUserRevokeRoleRequest) (*pb.AuthUserRevokeRoleResponse, error) {
	header, err := s.change(ctx, auth.Change{Op: auth.RevokeRole, User: r.Name, Role: r.Role})
	return &pb.AuthUserRevokeRoleResponse{Header: header}, err
}

func (s authService) RoleAdd(ctx context.Context, r *pb.AuthRoleAddRequest) (*pb.AuthRoleAddResponse, error) {
	header, err := s.change(ctx, auth.Change{Op: auth.AddRole, Role: r.Name})
	return &pb.AuthRoleAddResponse{Header: header}, err
}

func (s authService) RoleDelete(ctx context.Context, r *pb.AuthRoleDeleteRequest) (*pb.AuthRoleDeleteResponse, error) {
	header, err := s.change(ctx, auth.Change{Op: auth.DeleteRole, Role: r.Role})
	return &pb.AuthRoleDeleteResponse{Header: header}, err
}

func (s authService) RoleGrantPermission(ctx context.Context, r *pb.AuthRoleGrantPermissionRequest) (*pb.AuthRoleGrantPermissionResponse, error) {
	header, err := s.change(ctx, auth.Change{Op: auth.GrantPermission, Role: r.Name, Permission: r.Perm})
	return &pb.AuthRoleGrantPermissionResponse{Header: header}, err
}

func (s authService) RoleRevokePermission(ctx context.Context, r *pb.AuthRoleRevokePermissionRequest) (*pb.AuthRoleRevokePermissionResponse, error) {
	header, err := s.change(ctx, auth.Change{Op: auth.RevokePermission, Role: r.Role, Permission: &authpb.Permission{Key: r.Key, RangeEnd: r.RangeEnd}})
	return &pb.AuthRoleRevokePermissionResponse{Header: header}, err
}

// policy is a linearizable read of the users and roles.
func (s authService) policy(ctx context.Context, may rule) (*auth.Policy, error) {
	state, _, err := s.read(ctx, 0, false, may)
	if err != nil {
		return nil, err
	}
	return state.Policy(), nil
}

func (s authService) AuthStatus(ctx context.Context, _ *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	policy, err := s.policy(ctx, anyone)
	if err != nil {
		return nil, err
	}
	return &pb.AuthStatusResponse{Header: s.currentHeader(), Enabled: policy.Enabled(), AuthRevision: policy.Revision()}, nil
}

func (s authService) UserList(ctx context.Context, _ *pb.AuthUserListRequest) (*pb.AuthUserListResponse, error) {
	policy, err := s.policy(ctx, rootOnly)
	if err != nil {
		return nil, err
	}
	return &pb.AuthUserListResponse{Header: s.currentHeader(), Users: policy.Users()}, nil
}

func (s authService) RoleList(ctx context.Context, _ *pb.AuthRoleListRequest) (*pb.AuthRoleListResponse, error) {
	policy, err := s.policy(ctx, rootOnly)
	if err != nil {
		return nil, err
	}
	return &pb.AuthRoleListResponse{Header: s.currentHeader(), Roles: policy.Roles()}, nil
}

func (s authService) UserGet(ctx context.Context, r *pb.AuthUserGetRequest) (*pb.AuthUserGetResponse, error) {
	policy, err := s.policy(ctx, func(state *store.State, c auth.Caller) auth.Refusal {
		if c.Name == r.Name {
			return auth.Allowed
		}
		return rootOnly(state, c)
	})
	switch {
	case err != nil:
		return nil, err
	case policy.User(r.Name) == nil:
		return nil, auth.UserNotFound.Err()
	}
	return &pb.AuthUserGetResponse{Header: s.currentHeader(), Roles: policy.User(r.Name).Roles()}, nil
}

func (s authService) RoleGet(ctx context.Context, r *pb.AuthRoleGetRequest) (*pb.AuthRoleGetResponse, error) {
	policy, err := s.policy(ctx, func(state *store.State, c auth.Caller) auth.Refusal {
		if state.Policy().HasRole(c.Name, r.Role) {
			return auth.Allowed
		}
		return rootOnly(state, c)
	})
	if err != nil {
		return nil, err
	}
	role := policy.Role(r.Role)
	switch {
	case role == nil:
		return nil, auth.RoleNotFound.Err()
	case r.Role == auth.Root:
		everything := &authpb.Permission{PermType: authpb.Permission_READWRITE, RangeEnd: []byte{0}}
		return &pb.AuthRoleGetResponse{Header: s.currentHeader(), Perm: []*authpb.Permission{everything}}, nil
	}
	return &pb.AuthRoleGetResponse{Header: s.currentHeader(), Perm: role.KeyPermission}, nil
}
