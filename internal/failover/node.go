package failover

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/extension"
	"github.com/cairn-kv/cairn/internal/wait"
)

// refollowPause is the wait before a node that refused to be followed is asked again.
const refollowPause = 5 * time.Second

// A node is one address of a pool, whose lock guards all that is not atomic.
type node struct {
	address resolver.Address
	addedAt time.Time
	sub     balancer.SubConn
	socket  atomic.Pointer[socket] // the latest
	calls   atomic.Int32           // in progress
	done    func(balancer.DoneInfo)

	// discovered says that the cluster gave this address, and not the caller. The node
	// must then prove to be that member: the address may mean something else here.
	discovered      bool
	cluster, member uint64 // as announced or last reported

	link   *link     // nil unless it is connected
	tried  bool      // it has been heard from, or has failed, at least once
	leftAt time.Time // when the pool last gave up on it, unless that has proved a mistake
	err    error     // of the last attempt to connect, if that failed
}

// A link is one connection to a node.
type link struct {
	socket *socket
	conn   grpc.ClientConnInterface
	ctx    context.Context // ends when the link is closed
	cancel context.CancelFunc

	greeted bool            // the node has answered Follow, if only with an error
	view    *extension.View // nil for a proxy, or a node of an earlier version

	probedAt      time.Time // zero unless a probe is unanswered
	probeDeadline time.Time
	suspected     bool      // the probe is on another node's word
	abandonAt     time.Time // zero unless the cluster is going on without it
}

// usable reports whether n can take calls at all.
func (n *node) usable() bool {
	l := n.link
	if l == nil || !l.greeted {
		return false
	}
	return !n.discovered || l.view != nil && l.view.Cluster == n.cluster && l.view.Self == n.member
}

// view returns nil unless n is usable and reports its view.
func (n *node) view() *extension.View {
	if !n.usable() {
		return nil
	}
	return n.link.view
}

// ready reports whether there is no reason to prefer another node to n.
func (n *node) ready() bool {
	if !n.usable() {
		return false
	}
	l := n.link
	return !l.suspected && l.abandonAt.IsZero() && (l.view == nil || l.view.Ready && l.view.Leader != 0)
}

// openLink must be called when n's connection has become ready.
func (n *node) openLink() *link {
	l := &link{socket: n.socket.Load()}
	conn, _ := n.sub.GetOrBuildProducer(directConn{}) // gRPC releases it with the connection
	l.conn = conn.(grpc.ClientConnInterface)
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// directConn asks gRPC for the means to make calls on one node's connection.
type directConn struct{}

func (directConn) Build(conn any) (balancer.Producer, func()) { return conn, func() {} }

// close fails every call on the link.
func (l *link) close() {
	l.cancel()
	l.socket.Close()
}

// follow passes the node's views to report until the link is closed. It passes
// nil when the node refuses.
func (l *link) follow(report func(*extension.View)) {
	for {
		err := l.readViews(report)
		if status.Code(err) != codes.Unavailable { // which says that the connection is ending
			report(nil)
		}
		if status.Code(err) == codes.Unimplemented || wait.Sleep(l.ctx, refollowPause) != nil {
			return
		}
	}
}

func (l *link) readViews(report func(*extension.View)) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	stream, err := l.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, extension.FollowPath)
	if err != nil {
		return err
	}
	if err := stream.SendMsg(&emptypb.Empty{}); err != nil {
		return err
	}
	for {
		message := new(wrapperspb.StringValue)
		if err := stream.RecvMsg(message); err != nil {
			return err
		}
		view, err := extension.DecodeView(message)
		if err != nil {
			return err
		}
		report(view)
	}
}

// probe makes the node say something. What it says does not matter, since the
// socket notes that it has spoken.
func (l *link) probe() {
	_, _ = healthpb.NewHealthClient(l.conn).Check(l.ctx, &healthpb.HealthCheckRequest{})
}
