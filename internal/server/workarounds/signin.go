package workarounds

import (
	"context"
	"hash/maphash"
	"maps"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// etcd's Go client signs in before each stream, and gives up a watch that is refused. If its token ends on the way, it
// would lose all the watches that it was about to resume. So that stream is ended, and the client signs in again.
// One that has a fixed token would go round for ever, so the tokens of one password get only a short grace.
const (
	tokenGrace     = time.Second
	tokenGraceKept = 10 * time.Minute // during which they get no other
	tokenGracesMax = 1024
)

var errSignInAgain = status.Error(codes.Unavailable, "cairn: the stream's token has ended: sign in again")

// graces has when this process first refused the tokens of each password, by a hash of their caller.
var graces = struct {
	sync.Mutex
	seed  maphash.Seed
	began map[uint64]time.Time
}{seed: maphash.MakeSeed(), began: map[uint64]time.Time{}}

// InPlaceOfFirst returns the error with which a watch stream must end in place of its first response, if any.
// A proxy judges its callers' streams itself.
func InPlaceOfFirst(ctx context.Context, r *pb.WatchResponse) error {
	if !r.GetCanceled() || r.CancelReason != rpctypes.ErrGRPCInvalidAuthToken.Error() || !IsGoClient(ctx) || extension.IsResumable(ctx) {
		return nil
	}
	if tokens := incoming.Values(ctx, rpctypes.TokenFieldNameGRPC); len(tokens) > 0 {
		if token, ok := auth.ParseToken(tokens[0]); ok && hasGrace(token.Caller) {
			return errSignInAgain
		}
	}
	return nil
}

func hasGrace(c auth.Caller) bool {
	graces.Lock()
	defer graces.Unlock()
	now, key := time.Now(), maphash.Comparable(graces.seed, c)
	maps.DeleteFunc(graces.began, func(_ uint64, began time.Time) bool { return now.Sub(began) > tokenGraceKept })
	if graces.began[key].IsZero() && len(graces.began) < tokenGracesMax {
		graces.began[key] = now
	}
	return now.Sub(graces.began[key]) < tokenGrace
}
