package failover

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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
