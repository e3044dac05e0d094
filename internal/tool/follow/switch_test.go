package follow

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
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

// moverOf returns one whose etcd is three members that share a server.
func moverOf(t *testing.T, register func(*grpc.Server)) *mover {
	members := grpc.NewServer()
	t.Cleanup(members.Stop)
	register(members)
	m := &mover{Options: Options{Etcd: clientv3.Config{Logger: zap.NewNop()}, Logger: slog.New(slog.DiscardHandler)}}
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
	t.Cleanup(func() { m.etcd.Close() })
	return m
}

func TestAFrozenMemberDoesNotKeepTheFenceUp(t *testing.T) {
	m := moverOf(t, func(s *grpc.Server) { pb.RegisterMaintenanceServer(s, new(frozenFirst)) })
	if err := m.callOff(t.Context(), raise(t.Context(), m.etcd, untaggedMark<<32), errors.New("too slow")); !strings.Contains(err.Error(), "takes writes again") {
		t.Error(err)
	}
}

// lateRaiser carries out a request to raise CORRUPT only once it thaws.
type lateRaiser struct {
	pb.UnimplementedMaintenanceServer
	frozen, thaw, raised chan struct{}
	standing             sync.Map // by kind
}

func (l *lateRaiser) Alarm(_ context.Context, r *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	switch r.Action {
	case pb.AlarmRequest_ACTIVATE:
		if r.Alarm == pb.AlarmType_CORRUPT {
			close(l.frozen)
			<-l.thaw
			defer close(l.raised)
		}
		l.standing.Store(r.Alarm, true)
	case pb.AlarmRequest_DEACTIVATE:
		l.standing.Delete(r.Alarm)
	}
	return new(pb.AlarmResponse), nil
}

// Write takes the command's first warning as the time to thaw.
func (l *lateRaiser) Write(p []byte) (int, error) {
	close(l.thaw)
	return len(p), nil
}

func TestAFenceThatGoesUpAfterTheSwitchWasCalledOffIsLiftedToo(t *testing.T) {
	etcd := &lateRaiser{frozen: make(chan struct{}), thaw: make(chan struct{}), raised: make(chan struct{})}
	m := moverOf(t, func(s *grpc.Server) { pb.RegisterMaintenanceServer(s, etcd) })
	m.Logger = slog.New(slog.NewTextHandler(etcd, nil))
	f := raise(t.Context(), m.etcd, untaggedMark<<32)
	<-etcd.frozen
	err := m.callOff(t.Context(), f, errors.New("too slow"))
	select {
	case <-etcd.raised:
	default:
		close(etcd.thaw)
		t.Fatalf("it ended while the fence could still go up: %v", err)
	}
	if _, stands := etcd.standing.Load(pb.AlarmType_CORRUPT); stands || !strings.Contains(err.Error(), "takes writes again") {
		t.Errorf("the fence stands: %v, and it said: %v", stands, err)
	}
}
