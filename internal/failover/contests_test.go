package failover

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

func putIf(compared, put string) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(compared), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 1}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(put)}}}},
	}
}

func TestOnlyTheRivalsOfALoserThatHasWaitedGetLongerCopiesAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Retrier
		r.noteWrite(putIf("hot", "hot"), true, extension.LoserWaitMax)
		r.noteWrite(putIf("warm", "warm"), true, time.Millisecond)
		time.Sleep(contestPeriod)
		for request, want := range map[any]time.Duration{
			putIf("hot", "hot"): 2 * extension.LoserWaitMax, putIf("warm", "warm"): copyTimeoutMin,
			putIf("hot", "guarded"): copyTimeoutMin, &pb.PutRequest{Key: []byte("hot")}: copyTimeoutMin,
		} {
			if got := r.copyTimeout(request); got != want {
				t.Errorf("%v is given %v", request, got)
			}
		}
		if time.Sleep(contestPeriod); r.copyTimeout(putIf("hot", "hot")) != copyTimeoutMin || r.contests.older != nil {
			t.Error("the contest is never forgotten")
		}
	})
}

func TestAClientsLosersTakeNoRoomFromItsOtherWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate clientGate
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		for i, all := 0, 10*ungatedMax; i <= all; i++ {
			leave := gate.enter(ctx, 8<<10, new(atomic.Bool), func() bool { return i < all })
			if leave == nil {
				t.Fatal("a write has waited behind", i)
			}
			defer leave(true)
		}
	})
}
