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
	"github.com/cairn-kv/cairn/internal/watch"
)

// recheckInterval is how long an idle watch may outlive its permission, or stay on a node that has been left
// behind.
const recheckInterval = 100 * time.Millisecond

// errLeftBehind is Unavailable so that clients resume their watches on another endpoint.
var errLeftBehind = status.Error(codes.Unavailable, "cairn: the cluster is going on without this node: watch on another")

// A watchGuard lets the server end a watch stream once any of its watches is no longer permitted. Permission is
// checked whenever events are sent, so no event from after a revocation gets out. recheckWatches covers the
// watches that have no events.
//
// The whole stream ends, as Unavailable, because etcd's Go client would hide why a single watch was canceled.
// Clients then resume the stream with a new token, as after a failover, and the offending watch is refused with
// its reason.
type watchGuard struct {
	ctx    context.Context
	end    context.CancelCauseFunc
	stream *watch.Stream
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

// recheckWatches runs until Stop. It ends every watch stream while this node is left behind, and checks every
// watch's permission when users or roles have changed.
func (s *Server) recheckWatches() {
	for checked := auth.Initial(); wait.Sleep(s.running, recheckInterval) == nil; {
		if s.backend.Cluster().LeftBehind {
			for g := range s.watchGuards.Range {
				g.(*watchGuard).end(errLeftBehind)
			}
		} else if state := s.history.Current(); state != nil && state.Policy() != checked {
			checked = state.Policy()
			s.checkAllWatches()
		}
	}
}

// shouldEndUnreadWatch reports whether to end a stream whose client has stopped reading, which is so when other
// streams need its memory. The client resumes its watches if it ever reads again.
func (s *Server) shouldEndUnreadWatch() bool {
	short := s.hub.ShortOfMemory()
	if short {
		s.warnings.Do(func() {
			s.options.Logger.Warn("ending watch streams whose clients do not read, to free memory for the others")
		})
	}
	return short
}

func (s *Server) checkAllWatches() {
	for g := range s.watchGuards.Range {
		g := g.(*watchGuard)
		for _, keys := range g.stream.Ranges() {
			if err := s.checkWatch(g.ctx, keys); err != nil {
				g.end(err)
				break
			}
		}
	}
}
