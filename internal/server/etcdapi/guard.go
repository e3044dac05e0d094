package etcdapi

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/watch"
)

// patrolInterval is how long an idle watch may outlive its permission, or stay on
// a node that has been left behind.
const patrolInterval = 2 * wait.Beat

// errLeftBehind has clients resume their watches, on the next of their endpoints.
var errLeftBehind = status.Error(codes.Unavailable, "cairn: the cluster is going on without this node: watch on another")

// A watchGuard ends those of a stream's watches that are no longer permitted. Events are checked as they
// are sent, so none from after a revocation gets out, and recheckWatches looks at the watches that have none.
//
// A watch goes by the rights of the user who opened its stream. It outlives their token's expiry, but not their password.
type watchGuard struct {
	server    *Server
	ctx       context.Context
	end       context.CancelCauseFunc
	stream    *watch.Stream
	stays     bool // see staysKey
	stranger  bool // its watches are checked even while authentication is off
	usesToken bool // see useWatchersTokens

	spared atomic.Uint64 // the revision of a policy that was found to permit some watch of the stream
}

// check returns watch.Forbidden if a watch of these keys must end while others go on.
//
// If none can go on, it returns an error that ends the stream as Unavailable. Clients then sign in and resume it, which
// takes them through `auth enable`. A watch that is still not permitted is refused, and every client passes that reason on.
func (g *watchGuard) check(keys entry.KeyRange) error {
	state := g.server.history.Current()
	policy := state.Policy()
	if !policy.Enabled() && !g.stranger {
		return nil
	}
	user, refusal := g.server.checkAccess(g.ctx, state, anyUser)
	if refusal != auth.Allowed {
		return errNotPermitted(refusal)
	}
	permitted := func(keys entry.KeyRange) bool { return policy.May(user, auth.Read, keys) == auth.Allowed }
	if permitted(keys) {
		return nil
	}
	if g.spared.Load() != policy.Revision() && !slices.ContainsFunc(g.stream.Ranges(), permitted) {
		return errNotPermitted(auth.PermissionDenied)
	}
	g.spared.Store(policy.Revision())
	return errWatchForbidden
}

const errWatchForbidden = watch.Forbidden("cairn: this watch is no longer permitted: etcdserver: permission denied")

const notPermitted = "cairn: a watch on this stream is no longer permitted: "

func errNotPermitted(refusal auth.Refusal) error {
	return status.Error(codes.Unavailable, notPermitted+status.Convert(refusal.Err()).Message())
}

func isNotPermitted(err error) bool {
	return strings.HasPrefix(status.Convert(err).Message(), notPermitted)
}

func (s *Server) recheckWatches() {
	for checked := auth.Initial(); wait.Doze(s.running, patrolInterval) == nil; {
		if s.backend.Cluster().LeftBehind {
			for g := range s.guards.Range {
				if g := g.(*watchGuard); !g.stays {
					g.end(errLeftBehind)
				}
			}
		} else if state := s.history.Current(); state != nil && state.Policy() != checked {
			checked = state.Policy()
			s.checkAllWatches()
		}
	}
}

// useWatchersTokens counts each resumable watch stream as using its token. If this node dies, the stream goes on
// elsewhere only with a good one. Its caller could resume it, but from a revision that may have been compacted.
// It does the same for a client that would never get a new token.
func (s *Server) useWatchersTokens() {
	for wait.Sleep(s.running, s.options.TokenTTL/2) == nil {
		for g := range s.guards.Range {
			if g := g.(*watchGuard); g.usesToken {
				s.checkAccess(forgetCaller(g.ctx), s.history.Current(), anyone)
			}
		}
	}
}

// endUnreadWatches frees the memory of streams whose clients have stopped reading, when
// other streams need it. Such a client resumes its watches if it ever reads again.
func (s *Server) endUnreadWatches() {
	for wait.Doze(s.running, grpcserver.StallTimeout) == nil {
		short, ended := s.hub.ShortOfMemory(), 0
		for g := range s.guards.Range {
			if call := grpcserver.CallOf(g.(*watchGuard).ctx); call.Stalled() && short && !s.HoldsBack(call.Context()) {
				call.Abort()
				ended++
			}
		}
		if ended > 0 {
			s.options.Logger.Warn("ended watch streams whose clients do not read, to free memory for the others", "streams", ended)
		}
	}
}

func (s *Server) checkAllWatches() {
	for g := range s.guards.Range {
		g := g.(*watchGuard)
		if err := g.stream.Recheck(g.check); err != nil {
			g.end(err)
		}
	}
}
