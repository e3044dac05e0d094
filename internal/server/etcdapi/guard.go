package etcdapi

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/watch"
)

// patrolInterval is how long an idle watch may outlive its permission, or stay on
// a node that has been left behind.
const patrolInterval = 100 * time.Millisecond

// errLeftBehind has clients resume their watches, on the next of their endpoints.
var errLeftBehind = status.Error(codes.Unavailable, "cairn: the cluster is going on without this node: watch on another")

// A watchGuard ends a watch stream once any of its watches is no longer permitted.
// Events are checked as they are sent, so none from after a revocation gets out,
// and the patrol looks at the watches that have none.
//
// The whole stream ends, as Unavailable. Clients then resume it, as after a
// failover and with a new token, and the watch at fault is refused with its
// reason. etcd's Go client would hide why a single watch was canceled.
type watchGuard struct {
	ctx    context.Context
	end    context.CancelCauseFunc
	stream *watch.Stream
	stays  bool // see staysKey
}

// checkWatch returns the error that ends a stream that may not watch these keys.
func (s *Server) checkWatch(ctx context.Context, keys entry.KeyRange) error {
	_, refusal := s.checkAccess(ctx, s.history.Current(), func(state *store.State, c auth.Caller) auth.Refusal {
		return state.Policy().May(c, auth.Read, keys)
	})
	if refusal == auth.Allowed {
		return nil
	}
	return status.Error(codes.Unavailable, "cairn: a watch on this stream is no longer permitted: "+status.Convert(refusal.Err()).Message())
}

func (s *Server) recheckWatches() {
	for checked := auth.Initial(); wait.Sleep(s.running, patrolInterval) == nil; {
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
func (s *Server) useWatchersTokens() {
	for wait.Sleep(s.running, s.options.TokenTTL/2) == nil {
		for g := range s.guards.Range {
			if g := g.(*watchGuard); g.stream.Resumable {
				s.checkAccess(forgetCaller(g.ctx), s.history.Current(), anyone)
			}
		}
	}
}

// endUnreadWatches frees the memory of streams whose clients have stopped reading, when
// other streams need it. Such a client resumes its watches if it ever reads again.
func (s *Server) endUnreadWatches() {
	for wait.Sleep(s.running, grpcserver.StallTimeout) == nil {
		short, ended := s.hub.ShortOfMemory(), 0
		for g := range s.guards.Range {
			if call := grpcserver.CallOf(g.(*watchGuard).ctx); call.Stalled() && short {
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
		for _, keys := range g.stream.Ranges() {
			if err := s.checkWatch(g.ctx, keys); err != nil {
				g.end(err)
				break
			}
		}
	}
}
