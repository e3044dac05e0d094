package etcdapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// One read may only just succeed before the next fails, so a client's data can be twice
// staleAfter old when it is told. That must stay under five seconds.
const (
	// checkFreshness makes a linearizable read in every freshnessInterval, and marks the node as stale if one takes
	// longer than staleAfter. One read may only just succeed before the next fails, so a client's data can be twice
	// staleAfter old by the time it is told. That must stay under five seconds.
	freshnessInterval = 500 * time.Millisecond
	staleAfter        = 2 * time.Second
)

// usesMax bounds how many members a subscriber may name, and so the work that it adds to each change. A client
// uses one member, or a few while it moves between them.
const usesMax = 8

// subscribers are the clients that have a Follow call open, on which a Frontend sends its view of the cluster.
// There may be tens of thousands, so each view is encoded once and written without waking their goroutines. The
// goroutine in start sends it at once to the subscribers that it affects, and sendHeartbeats sends it to the rest
// a little later.
type subscribers struct {
	view    func() (*extension.View, <-chan struct{})
	changed chan struct{} // signals a change for which the channel from view is not closed
	current atomic.Pointer[encodedView]
	all     sync.Map // the keys are every *subscriber
}

type encodedView struct {
	extension.View
	version int64
	pieces  [][]byte // the encoded message, as Call.TryWrite takes it
}

type subscriber struct {
	call grpcserver.Call
	uses []string      // the ids of the members that it uses (extension.UsesKey); if nil, every change affects it
	wake chan struct{} // makes the call's own goroutine send the view, since that one can wait for flow control

	sending sync.Mutex   // held while a view is sent, which keeps the views in order
	sent    atomic.Int64 // the version of the last view sent
}

// ServeViews registers the Follow call, with which clients follow the cluster. view returns the current view, and
// a channel that is closed when that is out of date. ServeViews must be called before Serve.
func (s *Frontend) ServeViews(view func() (*extension.View, <-chan struct{})) {
	s.subscribers.view, s.subscribers.changed = view, make(chan struct{}, 1)
	// The description is written by hand, because the one method uses only standard wrapper messages.
	s.RegisterService(&grpc.ServiceDesc{
		ServiceName: extension.Service,
		Streams:     []grpc.StreamDesc{{StreamName: extension.FollowMethod, ServerStreams: true, Handler: s.follow}},
	}, nil)
}

// follow is the handler of the Follow call. It sends nothing while nothing changes, so a whole fleet can keep the
// call open.
func (s *Frontend) follow(_ any, stream grpc.ServerStream) error {
	// The request holds only padding. It is read first, so that a response proves to the client that the request
	// arrived.
	if err := stream.RecvMsg(new(wrapperspb.BytesValue)); err != nil {
		return err
	}
	f := &subscriber{call: grpcserver.CallOf(stream.Context()), wake: make(chan struct{}, 1)}
	if uses := metadata.ValueFromIncomingContext(stream.Context(), extension.UsesKey); len(uses) > 0 {
		f.uses = strings.SplitN(uses[0], ",", usesMax)
	}
	s.subscribers.all.Store(f, nil)
	defer s.subscribers.all.Delete(f)
	for slowMessages, receiving := f.call.SlowMessages(), false; ; {
		if err := s.subscribers.send(f, receiving); err != nil {
			return err
		}
		select {
		case <-f.wake:
			receiving = false
		case <-slowMessages:
			receiving = true
		case <-s.running.Done():
			return rpctypes.ErrGRPCStopped
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

func (fs *subscribers) send(f *subscriber, receiving bool) error {
	f.sending.Lock()
	defer f.sending.Unlock()
	current := *fs.current.Load()
	current.Receiving = receiving
	f.sent.Store(current.version)
	return f.call.SendMsg(current.Encode())
}

// trySend sends the current view if that needs no waiting, and otherwise leaves it to the subscriber's goroutine.
func (fs *subscribers) trySend(f *subscriber) {
	if f.sending.TryLock() {
		defer f.sending.Unlock()
		if current := fs.current.Load(); f.call.TryWrite(current.pieces...) {
			f.sent.Store(current.version)
			f.call.Flush()
			return
		}
	}
	wait.Wake(f.wake)
}

// start publishes the first view, and goes on with later ones until ctx ends.
func (fs *subscribers) start(ctx context.Context) {
	outdated := fs.publish()
	go fs.sendHeartbeats(ctx)
	go func() {
		for ctx.Err() == nil {
			select {
			case <-outdated:
			case <-fs.changed:
			case <-ctx.Done():
			}
			outdated = fs.publish()
		}
	}()
}

// publish replaces the current view, and sends it to the subscribers that it affects: all of them if readiness or
// the cluster's id has changed, and otherwise those that use a member which has just gone silent.
func (fs *subscribers) publish() (outdated <-chan struct{}) {
	view, outdated := fs.view()
	old := cmp.Or(fs.current.Load(), new(encodedView))
	message, _ := proto.Marshal(view.Encode()) // JSON is always valid text
	fs.current.Store(&encodedView{*view, old.version + 1, [][]byte{message}})
	newlySilent := map[string]bool{}
	for _, m := range view.Members {
		newlySilent[strconv.FormatUint(m.ID, 10)] = m.Silent && !old.Silent(m.ID)
	}
	for key := range fs.all.Range {
		f := key.(*subscriber)
		if f.uses == nil || view.Ready != old.Ready || view.Cluster != old.Cluster ||
			slices.ContainsFunc(f.uses, func(id string) bool { return newlySilent[id] }) {
			fs.trySend(f)
		}
	}
	return outdated
}

// sendHeartbeats keeps the subscribers' connections from falling silent, so that they need not probe this node,
// which would cost it several times as much. A subscriber that has lacked the current view for a whole tick is
// sent that instead. The delay lets the several changes of a takeover go in one message.
func (fs *subscribers) sendHeartbeats(ctx context.Context) {
	const tick = extension.BusyHeartbeat / 2
	for due := int64(0); wait.Sleep(ctx, tick) == nil; due = fs.current.Load().version {
		for key := range fs.all.Range {
			if f := key.(*subscriber); f.sent.Load() < due {
				fs.trySend(f)
			} else {
				f.call.Heartbeat(int(extension.BusyHeartbeat/tick), int(extension.IdleHeartbeat/tick))
			}
		}
	}
}

// checkFreshness makes periodic linearizable reads on behalf of all the subscribers. While those take too long,
// the view says that this node is not ready.
func (s *Server) checkFreshness() {
	for tick := time.Tick(freshnessInterval); ; {
		select {
		case <-tick:
		case <-s.running.Done():
			return
		}
		if s.stale.Load() || s.hasSubscribers() {
			s.setStale(s.syncWithin(s.running, staleAfter) != nil)
		}
	}
}

func (s *Server) setStale(stale bool) {
	if s.stale.Swap(stale) != stale {
		wait.Wake(s.subscribers.changed)
	}
}

func (s *Frontend) hasSubscribers() bool {
	for range s.subscribers.all.Range {
		return true
	}
	return false
}

func (s *Server) view() (*extension.View, <-chan struct{}) {
	c := s.backend.Cluster()
	v := &extension.View{Cluster: c.ID, Self: c.Self, Leader: c.Leader, Epoch: uint64(c.Epoch), Ready: c.Ready && !s.stale.Load()}
	for _, m := range c.Members {
		v.Members = append(v.Members, extension.Member{ID: m.ID, ClientURL: m.ClientURL, Zone: m.Zone, Silent: m.Silent})
	}
	return v, c.Changed
}
