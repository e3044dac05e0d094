package failover

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/test/known"
)

func TestARefusedWatchUsesUpNoIDAfterAMove(t *testing.T) {
	p := newWatchPosition(false)
	create := func(refused bool) int64 {
		request := &pb.WatchCreateRequest{Key: []byte("a")}
		p.send(createRequest(request))
		p.created(&pb.WatchResponse{Created: true, Canceled: refused, WatchId: request.WatchId})
		return request.WatchId
	}
	create(false)
	p.resume()
	create(true)
	if id := create(false); id != 1 {
		t.Errorf("the second watch has id %d, and etcd would give it 1", id)
	}
}

func TestARefusedWatchUsesUpNoIDAfterAMoveThoughTheNextIsOnItsWay(t *testing.T) {
	known.Bug(t, "L2", "etcd would give it 1")
	p := newWatchPosition(false)
	p.send(createRequest(&pb.WatchCreateRequest{Key: []byte("a")}))
	p.created(&pb.WatchResponse{Created: true})
	p.resume()
	refused, next := &pb.WatchCreateRequest{Key: []byte("a")}, &pb.WatchCreateRequest{Key: []byte("a")}
	p.send(createRequest(refused))
	p.send(createRequest(next))
	p.created(&pb.WatchResponse{Created: true, Canceled: true, WatchId: refused.WatchId})
	answer := &pb.WatchResponse{Created: true, WatchId: next.WatchId}
	if p.created(answer); answer.WatchId != 1 {
		t.Errorf("the second watch has id %d, and etcd would give it 1", answer.WatchId)
	}
}
