package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// callTimeout outlasts an election on either side. It is also the least between pings that gRPC allows.
const callTimeout = 10 * time.Second

// dial returns a client that outlives ctx, so that an interrupted switch can still be called off.
func dial(ctx context.Context, config clientv3.Config) (*clientv3.Client, error) {
	config.Context, config.DialTimeout = context.WithoutCancel(ctx), callTimeout
	config.DialKeepAliveTime, config.DialKeepAliveTimeout = callTimeout, callTimeout
	// etcd's client waits for a connection, and then says only that time ran out. A bare call gives the cause.
	anonymous := config
	anonymous.Username = ""
	probe, err := clientv3.New(anonymous)
	if err != nil {
		return nil, err
	}
	defer probe.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err = pb.NewMaintenanceClient(probe.ActiveConnection()).Status(ctx, new(pb.StatusRequest))
	if ctx.Err() != nil || status.Code(err) == codes.Unavailable {
		return nil, fmt.Errorf("no answer from %v: %s", config.Endpoints, status.Convert(err).Message())
	}
	return clientv3.New(config)
}

// present returns the header of a linearizable read.
func present(ctx context.Context, c *clientv3.Client) (*pb.ResponseHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, err := c.Get(ctx, "\x00", clientv3.WithCountOnly())
	if err != nil {
		return nil, err
	}
	return r.Header, nil
}

// checkEtcd is present, if etcd and the caller's rights will do for all of the move.
func (m *mover) checkEtcd(ctx context.Context) (*pb.ResponseHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// The bare call spares an anonymous caller the client's hundred attempts to sign in.
	if _, err := pb.NewAuthClient(m.etcd.ActiveConnection()).RoleList(ctx, new(pb.AuthRoleListRequest)); isFinal(err) || codeOf(err) == codes.FailedPrecondition {
		return nil, fmt.Errorf("give --user, or a certificate, with the role root: %s", status.Convert(err).Message())
	}
	if _, err := m.etcd.AuthStatus(ctx); codeOf(err) == codes.Unimplemented {
		return nil, errors.New("it is older than 3.5, and cannot tell whether its users change: upgrade it, or import a snapshot")
	}
	return present(ctx, m.etcd)
}

// dialLeader returns a client of one member: etcd's leader, if that is among the endpoints.
func (m *mover) dialLeader(ctx context.Context) (*clientv3.Client, error) {
	asking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	members := make([]*clientv3.StatusResponse, len(m.Etcd.Endpoints))
	var asked sync.WaitGroup
	for i, endpoint := range m.Etcd.Endpoints {
		asked.Go(func() {
			if s, err := m.etcd.Status(asking, endpoint); err == nil && s.Header.ClusterId == m.source && !s.IsLearner {
				if members[i] = s; s.Leader == s.Header.MemberId {
					cancel()
				}
			}
		})
	}
	asked.Wait()
	config := m.Etcd
	config.Endpoints = nil
	for i, s := range members {
		if s != nil && (config.Endpoints == nil || s.Leader == s.Header.MemberId) {
			config.Endpoints = m.Etcd.Endpoints[i : i+1]
		}
	}
	if config.Endpoints == nil {
		return nil, fmt.Errorf("no answer from %v", m.Etcd.Endpoints)
	}
	return dial(ctx, config)
}

func (m *mover) withSnapshot(ctx context.Context, read func(io.Reader) error) error {
	member, err := m.dialLeader(ctx)
	if err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	defer member.Close()
	snapshot, err := member.SnapshotWithVersion(ctx)
	if err != nil {
		return fmt.Errorf("ask etcd for a snapshot: %w", err)
	}
	defer snapshot.Snapshot.Close()
	return read(&download{Reader: snapshot.Snapshot, mover: m, report: rate.Sometimes{Interval: reportInterval}})
}

// A download reports how much of a snapshot has arrived.
type download struct {
	io.Reader
	mover  *mover
	report rate.Sometimes
	bytes  int64
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.Reader.Read(p)
	d.bytes += int64(n)
	d.report.Do(func() { d.mover.Logger.Info("saving etcd's snapshot", "bytes", d.bytes) })
	return n, err
}

func sameUsers(ctx context.Context, etcd *clientv3.Client, n *nodes) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	theirs, err := etcd.AuthStatus(ctx)
	if err != nil {
		return false, fmt.Errorf("etcd: %w", err)
	}
	ours := n.progress.Load()
	return theirs.AuthRevision == ours.AuthRevision && theirs.Enabled == ours.AuthEnabled, nil
}
