package follow

import (
	"context"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// unchangedUsers never answers its first few callers.
type unchangedUsers struct {
	pb.UnimplementedAuthServer
	unanswered int64
	asked      atomic.Int64
}

func (u *unchangedUsers) AuthStatus(ctx context.Context, _ *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	if u.asked.Add(1) <= u.unanswered {
		<-ctx.Done()
	}
	return new(pb.AuthStatusResponse), ctx.Err()
}

// batchesOf returns a feed that has two full batches, and a function that takes the one after a revision.
func batchesOf(t *testing.T, users *unchangedUsers) (*feed, func(after int64)) {
	m := moverOf(t, func(s *grpc.Server) { pb.RegisterAuthServer(s, users) })
	m.feed = &feed{mover: m, queue: []revision{make(revision, batchChangesMax), make(revision, batchChangesMax)}}
	n := new(nodes)
	n.progress.Store(new(etcdapi.ImportProgress))
	return m.feed, func(after int64) {
		t.Helper()
		if batch, err := m.nextBatch(t.Context(), n, after); len(batch) != 1 || err != nil {
			t.Fatal(len(batch), err)
		}
	}
}

func TestOneLookAtTheUsersCoversAllThatWasQueuedAndNothingLater(t *testing.T) {
	users := new(unchangedUsers)
	f, take := batchesOf(t, users)
	take(0)
	first := users.asked.Load()
	if take(1); first == 0 || users.asked.Load() != first {
		t.Errorf("it asked %d times for one batch, and %d for two", first, users.asked.Load())
	}
	f.add([]revision{make(revision, 1)})
	if take(2); users.asked.Load() == first {
		t.Error("it did not ask for a later revision")
	}
}

func TestAFrozenMemberFailsNoBatch(t *testing.T) {
	_, take := batchesOf(t, &unchangedUsers{unanswered: 1})
	take(0)
}
