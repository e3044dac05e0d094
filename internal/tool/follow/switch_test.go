package follow

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

// frozenFirst never answers the first request to disarm, whichever member gets it.
type frozenFirst struct {
	pb.UnimplementedMaintenanceServer
	asked atomic.Bool
}

func (f *frozenFirst) Alarm(ctx context.Context, r *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if r.Action == pb.AlarmRequest_DEACTIVATE && !f.asked.Swap(true) {
		<-ctx.Done()
	}
	return new(pb.AlarmResponse), ctx.Err()
}

func TestAFrozenMemberDoesNotKeepTheFenceUp(t *testing.T) {
	members := grpc.NewServer()
	defer members.Stop()
	pb.RegisterMaintenanceServer(members, new(frozenFirst))
	m := &mover{Options: Options{Etcd: clientv3.Config{Logger: zap.NewNop()}}}
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go members.Serve(listener)
		m.Etcd.Endpoints = append(m.Etcd.Endpoints, listener.Addr().String())
	}
	var err error
	if m.etcd, err = dial(t.Context(), m.Etcd); err != nil {
		t.Fatal(err)
	}
	defer m.etcd.Close()
	if err := m.callOff(t.Context(), fenceMark<<32, errors.New("too slow")); !strings.Contains(err.Error(), "takes writes again") {
		t.Error(err)
	}
}
