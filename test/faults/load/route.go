package load

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// A Route is one way to reach a cluster, such as a proxy or package client.
type Route struct {
	Name   string // stands for an endpoint in the record
	Config clientv3.Config
	New    func(clientv3.Config) (*clientv3.Client, error)
	// Member, if not 0, is the node on which its clients must start, so that a story can strike it.
	Member uint64
}

// direct is the stock client's route to some nodes. It is named for the first.
func direct(addresses ...string) Route {
	return Route{Name: addresses[0], Config: config(addresses...), New: clientv3.New}
}

// StartOnRoutes is Start for clients that should see a node's death only as a delay.
// Each route also carries bare gRPC streams, which record a lapse if they notice one.
// The context bounds only the start.
func StartOnRoutes(ctx context.Context, routes []Route, size Size) (*Load, error) {
	l, err := connect(ctx, routes, routes[0], size)
	if err != nil {
		return nil, err
	}
	for _, e := range l.endpoints {
		l.startBareStreams(e)
	}
	l.start()
	return l, nil
}

func (r Route) dial(ctx context.Context) (e *endpoint, err error) {
	e = &endpoint{address: r.Name, route: r}
	if e.client, err = r.client(ctx); err != nil {
		return nil, err
	}
	err = r.redial(ctx, func() (_ *clientv3.Client, err error) {
		if e.once, err = client.New(r.Config); err != nil {
			return nil, err
		}
		return e.once.Client, nil
	})
	if err != nil {
		e.client.Close()
		return nil, err
	}
	return e, nil
}

func (r Route) client(ctx context.Context) (c *clientv3.Client, err error) {
	r.Config.DialOptions = append(slices.Clip(r.Config.DialOptions), withoutAnswersToCancels)
	err = r.redial(ctx, func() (*clientv3.Client, error) {
		c, err = r.New(r.Config)
		return c, err
	})
	return c, err
}

// redial makes one client after another, until one is dealt the route's member.
func (r Route) redial(ctx context.Context, dial func() (*clientv3.Client, error)) error {
	for {
		c, err := dial()
		if err != nil || r.Member == 0 {
			return err
		}
		status, err := pb.NewMaintenanceClient(c.ActiveConnection()).Status(ctx, &pb.StatusRequest{}, waitForReady)
		if status.GetHeader().GetMemberId() == r.Member {
			return nil
		}
		c.Close()
		if err != nil {
			return fmt.Errorf("%s did not reach member %x: %w", r.Name, r.Member, err)
		}
	}
}

// Compact compacts a revision, and fails unless that is confirmed.
func (l *Load) Compact(revision int64) error {
	op := l.send(l.anyEndpoint(), &request{Op: record.Op{Kind: record.Compact, At: revision}})
	if op.Outcome != record.Confirmed {
		return fmt.Errorf("a compaction failed: %v", op)
	}
	return nil
}
