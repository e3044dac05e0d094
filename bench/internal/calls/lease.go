package calls

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

// leaseTTL outlasts a run, so that no expiry disturbs a later call.
const leaseTTL = 3600

func (c *caller) grant() (int64, error) {
	r, err := c.LeaseGrant(c.ctx, &pb.LeaseGrantRequest{TTL: leaseTTL})
	return r.GetID(), expect(r, err, r.GetID() != 0 && r.TTL > leaseTTL/2)
}

var grantAndRevoke = simply(func(c *caller) error {
	id, err := c.grant()
	if err == nil {
		_, err = c.LeaseRevoke(c.ctx, &pb.LeaseRevokeRequest{ID: id})
	}
	return err
})

func renewOn(stream pb.Lease_LeaseKeepAliveClient, id int64) error {
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv reports the cause
	r, err := stream.Recv()
	return expect(r, err, r.GetID() == id && r.TTL == leaseTTL)
}

func renew(c *caller) (func() error, error) {
	id, err := c.grant()
	if err != nil {
		return nil, err
	}
	stream, err := c.LeaseKeepAlive(c.ctx)
	return func() error { return renewOn(stream, id) }, err
}

func renewOnce(c *caller) (func() error, error) {
	id, err := c.grant()
	return func() error {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		stream, err := c.LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		return renewOn(stream, id)
	}, err
}

func timeToLive(c *caller) (func() error, error) {
	id, err := c.grant()
	return func() error {
		r, err := c.LeaseTimeToLive(c.ctx, &pb.LeaseTimeToLiveRequest{ID: id})
		return expect(r, err, r.GetGrantedTTL() == leaseTTL && r.TTL > 0)
	}, err
}

func lockAndUnlock(c *caller) (func() error, error) {
	id, err := c.grant()
	locks := v3lockpb.NewLockClient(c.conn)
	return func() error {
		r, err := locks.Lock(c.ctx, &v3lockpb.LockRequest{Name: []byte(c.own), Lease: id})
		if err := expect(r, err, bytes.HasPrefix(r.GetKey(), []byte(c.own))); err != nil {
			return err
		}
		_, err = locks.Unlock(c.ctx, &v3lockpb.UnlockRequest{Key: r.Key})
		return err
	}, err
}
