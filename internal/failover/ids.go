package failover

import (
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
)

// A sender is the user that the ids of one call name. It is a guess, since credentials can reach a call unseen. But
// every copy carries it and a node checks it, so the id in an error names no user but the one whose copy may land.
type sender struct {
	name    string
	guessed bool
}

// guess follows NewID, since a certificate is known only once there is a connection.
func (s *sender) guess(ctx context.Context, r *Retrier) {
	if r.Sender != nil && !s.guessed {
		s.name, s.guessed = r.Sender(ctx), true
	}
}

func (s *sender) label(id string) string { return requestid.WithSender(id, s.name) }

// disproved reports whether err refutes the guess. The call then goes on without a name.
func (s *sender) disproved(err error) bool {
	if s.name == "" || !errors.Is(err, requestid.ErrOtherSender) {
		return false
	}
	s.name = ""
	return true
}

// A seenRevision is a revision that a response showed, and when its call began.
type seenRevision struct {
	revision int64
	at       time.Time
}

// seenBy returns the last sighting by calls with a token, or by those without, as ctx
// is. So a caller without one gets an id only while the cluster lets such callers in.
func (r *Retrier) seenBy(ctx context.Context) *atomic.Pointer[seenRevision] {
	if TokenOf(ctx) != "" {
		return &r.seenWithToken
	}
	return &r.seenWithout
}

// NewID returns a fresh request id. If it must ask the cluster for a revision, it uses ask.
func (r *Retrier) NewID(ctx context.Context, ask Invoker) (string, error) {
	if since, ok := r.recentRevision(ctx); ok {
		return idSince(since), nil
	}
	response := new(pb.StatusResponse)
	if err := ask(ctx, pb.Maintenance_Status_FullMethodName, &pb.StatusRequest{}, response); err != nil {
		return "", err
	}
	since := response.GetHeader().GetRevision()
	if seen := r.seenBy(ctx).Load(); seen != nil { // the node that answered may be behind
		since = max(since, seen.revision)
	}
	return idSince(since), nil
}

// recentRevision returns one that will do for a new id of ctx's caller, if it has seen one.
func (r *Retrier) recentRevision(ctx context.Context) (revision int64, ok bool) {
	seen, token := r.seenBy(ctx).Load(), TokenOf(ctx)
	fresh := seen != nil && time.Since(seen.at) < sightingAgeMax
	if !fresh || !r.accepted.has(token) || token != "" && r.strays.Load() {
		return 0, false
	}
	return seen.revision, true
}

func idSince(revision int64) string {
	id := requestid.ID{Since: revision}
	rand.Read(id.Nonce[:])
	return requestid.FormatID(id)
}
