package failover

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

// refusalBy returns what a node says to a call for which a ledger has no room.
func refusalBy(newLedger func(quota.Limits) *quota.Ledger) error {
	for account := newLedger(quota.Limits{quota.Streams: 100}).Open("address"); ; {
		if err := account.Take(quota.Streams, 1); err != nil {
			return status.Error(codes.ResourceExhausted, "cairn: "+err.Error())
		}
	}
}

// An endedStream is a leg that has only an error.
type endedStream struct {
	shedStream
	err error
}

func (s endedStream) RecvMsg(any) error { return s.err }

func TestAStreamThatMovesIsNotEndedForGoodByALackOfRoom(t *testing.T) {
	full, anonymous := refusalBy(quota.NewLedger), refusalBy(quota.NewAnonymousLedger)
	for name, c := range map[string]struct {
		legs []error
		want codes.Code
	}{
		"a new stream is refused":            {[]error{full}, codes.ResourceExhausted},
		"it waits for room":                  {[]error{errBroken, full, full, io.EOF}, codes.Unknown},
		"its caller must sign in and resume": {[]error{errBroken, anonymous}, codes.Unavailable},
	} {
		for _, method := range []string{pb.Watch_Watch_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName} {
			legs, r := c.legs, &Retrier{Patience: time.Minute}
			s, _ := r.interceptStream(t.Context(), nil, nil, method, func(context.Context, *grpc.StreamDesc, *grpc.ClientConn, string, ...grpc.CallOption) (grpc.ClientStream, error) {
				defer func() { legs = legs[1:] }()
				return endedStream{err: legs[0]}, nil
			})
			if err := s.RecvMsg(new(pb.WatchResponse)); status.Code(err) != c.want || len(legs) > 0 {
				t.Errorf("%s, %s: %v, with %d legs left", method, name, err, len(legs))
			}
		}
	}
}

func TestASignInOfEtcdsClientWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := &Retrier{Patience: time.Minute, SignsIn: true}, time.Now()
		err := r.repeating(func(context.Context, string, any, any) error {
			if time.Since(began) < time.Second {
				return refusalBy(quota.NewAnonymousLedger)
			}
			return nil
		})(t.Context(), pb.Auth_Authenticate_FullMethodName, nil, nil)
		if err != nil {
			t.Error(err)
		}
	})
}
