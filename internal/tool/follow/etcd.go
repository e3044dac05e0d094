package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// callTimeout outlasts an election on either side. It is also the least between pings that gRPC allows.
const callTimeout = 10 * time.Second

// dial returns a client that outlives ctx, so that an interrupted switch can still be called off.
func dial(ctx context.Context, config clientv3.Config) (*clientv3.Client, error) {
	config.DialKeepAliveTime, config.DialKeepAliveTimeout = callTimeout, callTimeout
	return dialPatiently(ctx, config)
}

// dialPatiently is dial for a client that stays connected to a process that has frozen.
func dialPatiently(ctx context.Context, config clientv3.Config) (*clientv3.Client, error) {
	config.Context, config.DialTimeout = context.WithoutCancel(ctx), callTimeout
	if err := Probe(ctx, config); err != nil {
		return nil, err
	}
	return clientv3.New(config)
}

// Probe says why no endpoint answers, if none does. etcd's client would wait for a connection, and then say only that time ran out.
func Probe(ctx context.Context, config clientv3.Config) error {
	config.Username = ""
	probe, err := clientv3.New(config)
	if err != nil {
		return err
	}
	defer probe.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err = askAll(ctx, probe, func(ctx context.Context, member pb.MaintenanceClient) (*pb.StatusResponse, error) {
		return member.Status(ctx, new(pb.StatusRequest))
	})
	if ctx.Err() != nil || status.Code(err) == codes.Unavailable {
		return fmt.Errorf("no answer from %v: %s", config.Endpoints, status.Convert(err).Message())
	}
	return nil
}

// forCall bounds a call, and has a member that is cut off turn it away at once, so that the client goes on to another.
func forCall(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(clientv3.WithRequireLeader(ctx), timeout)
}

// askAll makes a call at each endpoint, so that a frozen member holds nothing up. It returns the first answer, which may be a voter's refusal.
func askAll[T any](ctx context.Context, c *clientv3.Client, call func(context.Context, pb.MaintenanceClient) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		answer T
		err    error
	}
	outcomes := make(chan outcome, len(c.Endpoints()))
	for _, endpoint := range c.Endpoints() {
		go func() {
			var answer T
			connection, err := c.Dial(endpoint)
			if err == nil {
				defer connection.Close()
				answer, err = call(ctx, pb.NewMaintenanceClient(connection))
			}
			if errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner) {
				err = status.Error(codes.Unavailable, "it is a learner")
			}
			outcomes <- outcome{answer, err}
		}()
	}
	var o outcome
	for range cap(outcomes) {
		if o = <-outcomes; status.Code(o.err) != codes.Unavailable {
			break
		}
	}
	return o.answer, o.err
}

// alarm lists alarms, or disarms one with as many attempts as it takes. It is not interrupted, since it also serves after an interruption.
func (m *mover) alarm(ctx context.Context, r *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*callTimeout)
	defer cancel()
	for {
		response, err := askAll(ctx, m.etcd, func(ctx context.Context, member pb.MaintenanceClient) (*pb.AlarmResponse, error) {
			return member.Alarm(ctx, r)
		})
		if status.Code(err) != codes.Unavailable || r.Action == pb.AlarmRequest_GET || wait.Sleep(ctx, retryInterval/10) != nil {
			return response, err
		}
	}
}

// present returns the header of a linearizable read.
func present(ctx context.Context, c *clientv3.Client) (*pb.ResponseHeader, error) {
	ctx, cancel := forCall(ctx, callTimeout)
	defer cancel()
	r, err := c.Get(ctx, "\x00", clientv3.WithCountOnly())
	if err != nil {
		return nil, err
	}
	return r.Header, nil
}

// authStatus soon goes on to the next member if one is frozen. It is called too often for askAll, which dials.
func authStatus(ctx context.Context, c *clientv3.Client) (*clientv3.AuthStatusResponse, error) {
	for patience := idleInterval; ; patience *= 2 {
		deadline := time.Now().Add(patience)
		attempt, cancel := context.WithDeadline(ctx, deadline)
		s, err := c.AuthStatus(attempt)
		cancel()
		if err == nil || time.Now().Before(deadline) || ctx.Err() != nil {
			return s, err
		}
	}
}

// checkEtcd is present, if etcd and the caller's rights will do for all of the move.
func (m *mover) checkEtcd(ctx context.Context) (*pb.ResponseHeader, error) {
	ctx, cancel := forCall(ctx, callTimeout)
	defer cancel()
	// The bare call spares an anonymous caller the client's hundred attempts to sign in.
	if _, err := pb.NewAuthClient(m.etcd.ActiveConnection()).RoleList(ctx, new(pb.AuthRoleListRequest)); isFinal(err) || codeOf(err) == codes.FailedPrecondition {
		return nil, finalf("%s: %s", giveRoot, status.Convert(err).Message())
	}
	if _, err := m.etcd.AuthStatus(ctx); codeOf(err) == codes.Unimplemented {
		return nil, finalf("it is older than 3.5, and cannot tell whether its users change: upgrade it, or import a snapshot")
	}
	return present(ctx, m.etcd)
}

var errNoMember = errors.New("no answer")

// dialLeader returns a client of one member: etcd's leader, if that is among the endpoints.
func (m *mover) dialLeader(ctx context.Context, dial func(context.Context, clientv3.Config) (*clientv3.Client, error)) (*clientv3.Client, error) {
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
		return nil, fmt.Errorf("%w from %v", errNoMember, m.Etcd.Endpoints)
	}
	return dial(ctx, config)
}

func (m *mover) withSnapshot(ctx context.Context, read func(io.Reader) error) error {
	member, err := m.dialLeader(ctx, dial)
	if err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	defer member.Close()
	snapshot, err := member.SnapshotWithVersion(ctx)
	if err != nil {
		return fmt.Errorf("ask etcd for a snapshot: %w", err)
	}
	defer snapshot.Snapshot.Close()
	d := &download{Reader: snapshot.Snapshot, mover: m, report: rate.Sometimes{Interval: reportInterval}}
	if err = read(d); d.failure != nil {
		return fmt.Errorf("save etcd's snapshot: %w", d.failure)
	}
	return err
}

// A download reports how much of a snapshot has arrived.
type download struct {
	io.Reader
	mover   *mover
	report  rate.Sometimes
	bytes   int64
	failure error
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.Reader.Read(p)
	if d.bytes += int64(n); err != io.EOF {
		d.failure = err
	}
	d.report.Do(func() { d.mover.Logger.Info("saving etcd's snapshot", "bytes", d.bytes) })
	return n, err
}

func sameUsers(ctx context.Context, etcd *clientv3.Client, ours *etcdapi.ImportProgress) (bool, error) {
	ctx, cancel := forCall(ctx, callTimeout)
	defer cancel()
	theirs, err := authStatus(ctx, etcd)
	if err != nil {
		return false, fmt.Errorf("etcd: %w", err)
	}
	return theirs.AuthRevision == ours.AuthRevision && theirs.Enabled == ours.AuthEnabled, nil
}
