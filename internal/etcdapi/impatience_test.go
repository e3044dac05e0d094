package etcdapi

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestAPythonClientThatAsksForManyWatchesAtOnceIsLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watches = 2 * readAheadMax
		i, sent := ImpatienceOf("grpc-python/1.51.1"), int64(0)
		recv := i.readAhead(t.Context(), func(err error) { t.Error(err) }, func() (*pb.WatchRequest, error) {
			if sent++; sent > watches {
				return nil, io.EOF
			}
			return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{WatchId: sent}}}, nil
		})
		if synctest.Wait(); sent != 2 {
			t.Errorf("%d were read ahead", sent)
		}
		for id := int64(1); id <= watches; id++ {
			time.Sleep(time.Second)
			r, err := recv()
			if err != nil || r.GetCreateRequest().WatchId != id || i.Answer(&pb.WatchResponse{Created: true}) != nil {
				t.Fatalf("request %d: %v, %v", id, r, err)
			}
		}
		if _, err := recv(); err != io.EOF {
			t.Error(err)
		}
	})
}
