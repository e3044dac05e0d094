package failover

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

var (
	soundWatch = &pb.WatchCreateRequest{Key: []byte("a")}
	emptyWatch = &pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")}
)

// movedStream returns a stream that has had watch 0, and has then gone on at another node.
func movedStream(t *testing.T) watchStream {
	w := newRig(t, etcdapi.Options{}).watch()
	w.create(soundWatch)
	w.expectCreated(0)
	w.resetAll()
	w.expectEvent(0, w.put("a", nil))
	return w
}

// expectCreated takes allWatches for a refusal.
func (w watchStream) expectCreated(id int64) {
	w.Helper()
	if r := w.next(); !r.Created || r.WatchId != id || r.Canceled != (id == allWatches) {
		w.Fatalf("etcd would give the watch id %d, and the stream gave %v", id, r)
	}
}

func TestARefusedWatchUsesUpNoIDAfterAMove(t *testing.T) {
	w := movedStream(t)
	w.create(emptyWatch)
	w.expectCreated(allWatches)
	w.create(soundWatch)
	w.expectCreated(1)
}

func TestARefusedWatchUsesUpNoIDAfterAMoveThoughTheNextIsOnItsWay(t *testing.T) {
	w := movedStream(t)
	w.create(emptyWatch)
	w.create(soundWatch)
	w.expectCreated(allWatches)
	w.expectCreated(1)
}

func TestTheIDOfACanceledWatchIsNotGivenAgainAfterAMove(t *testing.T) {
	w := movedStream(t)
	w.cancel(0)
	w.next()
	w.resetAll()
	w.create(soundWatch)
	w.expectCreated(1)
}
