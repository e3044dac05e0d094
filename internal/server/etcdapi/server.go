// Package etcdapi serves etcd's v3 API: its gRPC services, behind a
// frontend.Frontend. It validates and translates. What a request means is package
// store's business, and how it is replicated is the Backend's.
package etcdapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/rivals"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/server/throttle"
	"github.com/cairn-kv/cairn/internal/storage/etcdsnap"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/watch"
)

// The defaults of Options. The limit is etcd's.
const (
	DefaultMaxTxnOps = 128
	// DefaultReadTimeout is shorter: etcd's clients try a read elsewhere.
	DefaultReadTimeout = 7 * time.Second
	// DefaultSlowCall is what `cairn serve` gives Options.SlowCall. It is longer than most takeovers.
	DefaultSlowCall = 300 * time.Millisecond
	// DefaultRenewalOverlap is many trips to the leader, and a small part of the shortest key lease.
	DefaultRenewalOverlap = 200 * time.Millisecond
)

// Options configures a Server. A zero field means its default.
type Options struct {
	MaxTxnOps       int           // compares or operations in one branch of a transaction
	MaxRequestBytes int           // of one write
	WriteTimeout    time.Duration // after which a write is refused, or its outcome unknown
	ReadTimeout     time.Duration // that a linearizable read waits for the leader
	RenewalOverlap  time.Duration // after which a renewal of key leases no longer holds up the next
	TokenTTL        time.Duration // that a token lasts after its last use
	// FileRevision gives the revision of a snapshot for etcd. Without it, that is entry.JumpMin past the store's.
	FileRevision func(ctx context.Context, highest int64, readOnly bool) int64
	// Scratch, if not nil, holds a snapshot for etcd that is too large for the memory.
	Scratch *etcdsnap.Scratch
	// Now is the clock by which tokens expire.
	Now func() time.Time
	// Stuck, if not nil, says that the Backend has done nothing for seconds, not even ended a call at its deadline.
	Stuck func() bool
	// LacksBucket, if not nil, reports whether this node cannot read the bucket while others can.
	LacksBucket func() bool
	// Trouble, if not nil, says what is wrong with the node or its cluster. It is called for every write.
	Trouble func() (texts []string, stopsWrites bool)
	// SlowCall, unless it is 0, is the time from which a call is logged as slow.
	SlowCall time.Duration
	// Meter, if not nil, is the one to run and feed. MeterOf, if not nil, reads another node's.
	Meter   *activity.Meter
	MeterOf func(node string) activity.Source
	// Throttle, if not nil, is the one to keep the rates with.
	Throttle *throttle.Throttle
	// LogsNoNames keeps keys and users out of that log.
	LogsNoNames bool
	// NeedsCertificate says that TLS turns away a client without one.
	NeedsCertificate bool
	// Survey, if not nil, describes the cluster.
	Survey func(context.Context) status.Cluster
	// ObserveRead, if not nil, is called as each Range ends.
	ObserveRead func(began time.Time)
	// ObserveWrite, if not nil, is called as each write that was given to a Batcher's Start ends.
	ObserveWrite func(began time.Time, err error)
	// ObserveDenial, if not nil, is called for each caller that is turned away.
	ObserveDenial func(auth.Denial)

	// These are passed on: see frontend.Options.
	Limits                                  quota.Limits
	TLS                                     *tls.Config
	ClientCertAuth, Exposed, AdmitStrangers bool
	Zone                                    string
	Logger                                  *slog.Logger
}

// A Server serves one node's clients.
type Server struct {
	*frontend.Frontend
	options Options
	running context.Context // ends when Stop begins

	backend Backend
	batcher Batcher // is backend, or nil
	history *history.History
	hub     *watch.Hub

	meter    *activity.Meter
	throttle *throttle.Throttle
	slowLog  *activity.SlowLog
	operator operatorService

	health  *health.Server
	renewer renewer
	packer  packer
	losers  rivals.Lines
	tokens  *tokens
	stale   atomic.Bool // see checkFreshness
	// stalled is closed, and replaced, each time that checkBackend finds the node stuck.
	stalled atomic.Pointer[chan struct{}]

	guards    sync.Map // the set of each watch stream's *guard
	observers sync.Map // the set of a *context.CancelCauseFunc for each Observe
	passwords sync.Map // by user, a digest of the password that last let them in
	signIns   signInLocks
	adoptions singleflight.Group // by request id: of two calls with one, the Backend is slow to answer the first

	warnings        rate.Sometimes // keeps strangers from filling the log
	gate            *quota.Gate
	turnedAwayLater atomic.Int64 // writes that had passed it
	snapshotting    sync.Mutex   // bounds what slow clients of Snapshot hold to one copy of the store

	tasks sync.WaitGroup // goroutines that outlive the call that started them
}

func (o *Options) setDefaults() {
	o.MaxTxnOps = cmp.Or(o.MaxTxnOps, DefaultMaxTxnOps)
	o.WriteTimeout = cmp.Or(o.WriteTimeout, frontend.DefaultWriteTimeout)
	o.ReadTimeout = cmp.Or(o.ReadTimeout, DefaultReadTimeout)
	o.RenewalOverlap = cmp.Or(o.RenewalOverlap, DefaultRenewalOverlap)
	o.TokenTTL = cmp.Or(o.TokenTTL, DefaultTokenTTL)
	o.MaxRequestBytes = cmp.Or(o.MaxRequestBytes, frontend.DefaultMaxRequestBytes)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.ObserveDenial == nil {
		o.ObserveDenial = func(auth.Denial) {}
	}
	if o.Trouble == nil {
		o.Trouble = func() ([]string, bool) { return nil, false }
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.ObserveRead == nil {
		o.ObserveRead = func(time.Time) {}
	}
	if o.ObserveWrite == nil {
		o.ObserveWrite = func(time.Time, error) {}
	}
}

// New returns a Server that is not yet serving.
func New(backend Backend, h *history.History, hub *watch.Hub, o Options) *Server {
	o.setDefaults()
	s := &Server{backend: backend, history: h, hub: hub, health: health.NewServer(), tokens: newTokens(), signIns: signInLocks{locks: map[signIn]*signInLock{}}}
	s.meter, s.slowLog, s.operator = cmp.Or(o.Meter, activity.NewMeter()), activity.NewSlowLog(), newOperatorService(s)
	s.throttle = cmp.Or(o.Throttle, throttle.New())
	s.throttle.Follow(throttle.Source{
		Limits:       func() *limit.Set { return s.limits().Set() },
		IsLeaderless: func() bool { c := s.backend.Cluster(); return c.Leader == 0 || c.ReadOnly },
	})
	s.Frontend = frontend.New(frontend.Options{
		MaxRequestBytes: o.MaxRequestBytes, WriteTimeout: o.WriteTimeout, Limits: o.Limits, Zone: o.Zone, Loop: true,
		TLS: o.TLS, ClientCertAuth: o.ClientCertAuth, Exposed: o.Exposed, AdmitStrangers: o.AdmitStrangers,
		Logger: o.Logger, ObserveDenial: o.ObserveDenial, UserOfCall: s.userOfCall, Vet: s.vet, CallEnded: s.callEnded,
	}, s.interceptUnary, s.interceptStream)
	s.packer.history, s.packer.idle = h, make(chan *trip)
	s.losers.Version, s.losers.Told, s.losers.BytesMax = s.modRevision, losersTold, s.Usage()[quota.Bytes].Limit/4
	s.options, s.running = o, s.Running()
	s.gate = s.newGate()
	s.stalled.Store(new(make(chan struct{})))
	s.renewer.inFlight = make(chan struct{}, batchesMax)
	s.renewer.pressed = make(chan struct{}, 1)
	s.registerServices()
	s.Prompt(s.screen, s.begin, promptMethods...)
	if s.batcher, _ = backend.(Batcher); s.batcher != nil {
		s.batcher.OnFinished(s.tripsFinished)
	}
	s.ServeViews(s.view)
	return s
}

func (s *Server) registerServices() {
	s.Handle("GET /health", http.HandlerFunc(s.serveHealth))
	pb.RegisterKVServer(s, kvService{Server: s})
	pb.RegisterWatchServer(s, watchService{Server: s})
	pb.RegisterLeaseServer(s, leaseService{Server: s})
	pb.RegisterClusterServer(s, clusterService{Server: s})
	pb.RegisterMaintenanceServer(s, maintenanceService{Server: s})
	pb.RegisterAuthServer(s, authService{Server: s})
	v3lockpb.RegisterLockServer(s, lockService{Server: s})
	v3electionpb.RegisterElectionServer(s, electionService{Server: s})
	healthpb.RegisterHealthServer(s, s.health)
	s.RegisterService(&resolveService, s)
	s.RegisterService(&importService, s)
	s.RegisterService(s.operator.describe(), nil)
}

// Serve serves gRPC and HTTP on l, a TCP listener that it closes, until Stop.
// Call it once.
func (s *Server) Serve(l net.Listener) error {
	go s.recheckWatches()
	go s.endUnreadWatches()
	go s.endStrandedObservers()
	go s.replicateTokens()
	go s.useWatchersTokens()
	go s.checkFreshness()
	go s.checkBackend()
	go s.meter.Run(s.running, s.meterLags)
	go s.slowLog.Run(s.running, s.options.Logger)
	go s.gate.Tend(s.running, s.options.Logger)
	return s.Frontend.Serve(l)
}

// Stop ends all streams at once, and gives other calls until ctx ends to finish.
func (s *Server) Stop(ctx context.Context) {
	s.health.Shutdown()
	s.Frontend.Stop(ctx)
	s.tasks.Wait()
}

func (s *Server) header(revision int64) *pb.ResponseHeader {
	return s.fillHeader(new(pb.ResponseHeader), revision)
}

func (s *Server) fillHeader(h *pb.ResponseHeader, revision int64) *pb.ResponseHeader {
	c := s.backend.Cluster()
	h.ClusterId, h.MemberId, h.Revision, h.RaftTerm = c.ID, c.Self, revision, uint64(c.Epoch)
	return h
}

func (s *Server) currentHeader() *pb.ResponseHeader {
	return s.header(s.history.Current().Revision())
}

func (s *Server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if isObserved(request) {
		grpcserver.CallOf(ctx).Subject = request
	}
	leaderless := s.leaderlessFor(ctx)
	if err := s.admit(ctx, info.FullMethod, request, leaderless); err != nil {
		return nil, s.errorForAllCopies(ctx, info.FullMethod, request, err)
	}
	return s.handleAdmitted(ctx, request, info, requiringLeader(leaderless, info.FullMethod, handler))
}

func (s *Server) handleAdmitted(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if err != nil {
		return nil, s.errorForAllCopies(ctx, info.FullMethod, request, err)
	}
	return response, nil
}

// interceptStream ends a stream's context, and supplies its error, when the
// server stops or a leader that the client requires is lost.
func (s *Server) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	leaderless := s.leaderlessFor(stream.Context())
	if err := s.admit(stream.Context(), info.FullMethod, nil, leaderless); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	defer context.AfterFunc(s.running, func() { cancel(rpctypes.ErrGRPCStopped) })()
	if leaderless != nil {
		s.tasks.Go(func() {
			select {
			case <-leaderless:
				cancel(rpctypes.ErrGRPCNoLeader)
			case <-*s.stalled.Load(): // only a step would close leaderless
				cancel(rpctypes.ErrGRPCNoLeader)
			case <-ctx.Done():
			}
		})
	}
	err := handler(service, streamWithContext{stream, ctx})
	if ctx.Err() != nil && stream.Context().Err() == nil {
		return context.Cause(ctx)
	}
	return err
}

// streamWithContext is a stream in another context.
type streamWithContext struct {
	grpc.ServerStream
	ctx context.Context
}

func (s streamWithContext) Context() context.Context { return s.ctx }

// hasCaughtUp reports whether the node has a state that it may answer from.
func (s *Server) hasCaughtUp() bool {
	return s.history.Current() != nil && !s.backend.Cluster().CatchingUp
}

// salvages reports whether a call is needed to get the data out of this node, which has halted.
func (s *Server) salvages(method string) bool {
	if method != pb.Maintenance_Snapshot_FullMethodName && method != pb.Auth_Authenticate_FullMethodName {
		return false
	}
	remnant, _ := s.remnant()
	return remnant != nil
}

// admit lets a call in. After it, the history has a current state.
func (s *Server) admit(ctx context.Context, method string, request any, leaderless <-chan struct{}) error {
	select {
	case <-leaderless:
		return rpctypes.ErrGRPCNoLeader
	default:
	}
	if s.salvages(method) {
		return nil // its handler goes by the users at the end of the log
	}
	if !s.hasCaughtUp() {
		if strings.HasPrefix(method, "/"+healthpb.Health_ServiceDesc.ServiceName) || method == extension.FollowPath {
			return nil
		}
		// etcd's Go client resumes a watch with these two, and must be treated as it is once the node has caught up.
		signsIn := method == pb.Auth_Authenticate_FullMethodName
		if s.backend.Cluster().LeftBehind {
			if signsIn {
				return errUnvouchedSignIn
			} else if method == pb.Watch_Watch_FullMethodName && !asksToStay(ctx) {
				return turnWatchAway(ctx)
			}
		}
		if err := s.awaitCatchUp(ctx, method, request); err != nil && signsIn {
			return errUnvouchedSignIn
		} else if err != nil {
			return err
		}
	}
	if err := s.refuseWhileImporting(ctx, method, request); err != nil {
		return err
	}
	if s.history.Current().Policy().Enabled() && ruleForMethod(method) != nil {
		_, _, err := s.authorize(ctx, ruleForMethod(method))
		return err
	}
	return s.refuseStranger(ctx, method)
}
