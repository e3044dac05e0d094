package calls

import (
	"context"
	"errors"
	"io"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

var status = simply(func(c *caller) error {
	r, err := pb.NewMaintenanceClient(c.conn).Status(c.ctx, new(pb.StatusRequest))
	return expect(r, err, r.GetLeader() != 0 && r.DbSize > 0)
})

var memberList = simply(func(c *caller) error {
	r, err := pb.NewClusterClient(c.conn).MemberList(c.ctx, &pb.MemberListRequest{Linearizable: true})
	return expect(r, err, len(r.GetMembers()) > 0)
})

func hash(c *caller) (func() error, error) {
	now, err := c.Range(c.ctx, &pb.RangeRequest{Key: []byte(c.own)})
	var first uint32
	return func() error {
		r, err := pb.NewMaintenanceClient(c.conn).HashKV(c.ctx, &pb.HashKVRequest{Revision: now.Header.Revision})
		if first == 0 {
			first = r.GetHash()
		}
		return expect(r, err, r.GetHash() == first)
	}, err
}

var snapshot = simply(func(c *caller) error {
	stream, err := pb.NewMaintenanceClient(c.conn).Snapshot(c.ctx, new(pb.SnapshotRequest))
	for size := 0; err == nil; {
		var r *pb.SnapshotResponse
		if r, err = stream.Recv(); errors.Is(err, io.EOF) {
			return expect(size, nil, size > medium.keys*medium.size)
		}
		size += len(r.GetBlob())
	}
	return err
})

// AddUsers turns users on, with one that may read and write under Prefix. Its password is its name.
func AddUsers(ctx context.Context, conn grpc.ClientConnInterface, user string) error {
	auth := pb.NewAuthClient(conn)
	var errs []error
	note := func(_ any, err error) { errs = append(errs, err) }
	for _, name := range []string{"root", user} {
		note(auth.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: name}))
		note(auth.UserAdd(ctx, &pb.AuthUserAddRequest{Name: name, Password: name}))
		note(auth.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: name, Role: name}))
	}
	permission := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte(Prefix), RangeEnd: end([]byte(Prefix))}
	note(auth.RoleGrantPermission(ctx, &pb.AuthRoleGrantPermissionRequest{Name: user, Perm: permission}))
	note(auth.AuthEnable(ctx, new(pb.AuthEnableRequest)))
	return errors.Join(errs...)
}
