package workarounds

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"
)

func retainNothing() (bytes int64, release func()) { return 0, func() {} }

func TestAPythonClientThatAsksForManyWatchesAtOnceIsLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watches = 2 * readAheadMax
		i, sent := For("grpc-python/1.51.1"), int64(0)
		recv := i.ReadAhead(t.Context(), func(err error) { t.Error(err) }, func() (*pb.WatchRequest, error) {
			if sent++; sent > watches {
				return nil, io.EOF
			}
			return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{WatchId: sent}}}, nil
		}, retainNothing)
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

// To charge them is not enough: a call may go past the limits while no other holds anything.
func TestNothingIsReadAheadOfAPaddedRequest(t *testing.T) {
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 100, protowire.BytesType), make([]byte, 2<<10))
	outside := &pb.WatchRequest{}
	outside.ProtoReflect().SetUnknown(padding)
	inside := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}}
	inside.GetCancelRequest().ProtoReflect().SetUnknown(padding)
	for _, r := range []*pb.WatchRequest{outside, inside} {
		synctest.Test(t, func(t *testing.T) {
			asked := 0
			recv := For("grpc-python/1.51.1").ReadAhead(t.Context(), func(err error) { t.Error(err) }, func() (*pb.WatchRequest, error) {
				asked++
				return r, nil
			}, retainNothing)
			for want := 1; want <= 2; want++ {
				_, err := recv()
				if synctest.Wait(); err != nil || asked != want {
					t.Fatalf("%d were asked for while number %d was in use: %v", asked, want, err)
				}
			}
		})
	}
}

func TestPythonIsToldThatItLacksARightIfItHasNoWatchToLose(t *testing.T) {
	denied := &pb.WatchResponse{Created: true, Canceled: true, CancelReason: rpctypes.ErrGRPCPermissionDenied.Error()}
	fresh, running := For("grpc-python/1.51.1"), For("grpc-python/1.51.1")
	if err := fresh.Answer(denied); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("a stream with no watch ends with %v", err)
	}
	if err := errors.Join(running.Answer(&pb.WatchResponse{Created: true}), running.Answer(denied)); err != nil {
		t.Errorf("one with a watch ends with %v", err)
	}
}

// Or the client takes the answer to the first for the second's, and gets the wrong key's events.
func TestPythonsStreamEndsThoughTheWatchThatItGaveUpHadALongKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys, ended := [][]byte{make([]byte, 2<<10), []byte("b")}, make(chan error, 1)
		recv := For("grpc-python/1.51.1").ReadAhead(t.Context(), func(err error) { ended <- err }, func() (*pb.WatchRequest, error) {
			if len(keys) == 0 {
				return nil, io.EOF
			}
			time.Sleep(time.Second) // the client's timeout
			create := &pb.WatchCreateRequest{Key: keys[0]}
			keys = keys[1:]
			return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}, nil
		}, retainNothing)
		if _, err := recv(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute) // there is no leader to vouch for its start
		if len(ended) == 0 {
			t.Error("the stream goes on, though a second watch was asked for")
		}
	})
}

// A field may be repeated, and only the last counts.
func TestNothingIsReadAheadOfARequestThatWasLargeOnlyOnTheWire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := 0
		recv := For("grpc-python/1.51.1").ReadAhead(t.Context(), func(error) {}, func() (*pb.WatchRequest, error) {
			asked++
			return new(pb.WatchRequest), nil
		}, func() (int64, func()) { return 1 << 20, func() {} })
		_, err := recv()
		if synctest.Wait(); err != nil || asked != 1 {
			t.Errorf("%d were asked for while the first was in use: %v", asked, err)
		}
	})
}
