package floor

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/bucket"
)

const (
	// flatOut is a rate that calls for every processor.
	flatOut = 1e9

	downloadParallelism = 64
	downloadRangeBytes  = 8 << 20
	downloadAttemptsMax = 10

	pushMessageBytes = 64 << 10
	// pushConnectionsMax are open at a time. Both ends of each count against this process's limit on files.
	pushConnectionsMax = 2000
	// pushBytesMax bounds what Push sends. Beyond it, it extrapolates.
	pushBytesMax = 20e9
)

// Download returns how long it takes for that many readers, all at once, each to
// fetch the objects.
func Download(ctx context.Context, b bucket.Bucket, objects []bucket.Object, readers int) (time.Duration, error) {
	load.FitProcessors(flatOut)
	began := time.Now()
	gets, ctx := errgroup.WithContext(ctx)
	gets.SetLimit(readers * downloadParallelism)
	for _, o := range objects {
		for offset := int64(0); offset < o.Bytes; offset += downloadRangeBytes {
			for range readers {
				gets.Go(func() error {
					return Retry(func() error {
						_, err := b.GetRange(ctx, o.Name, offset, downloadRangeBytes)
						if errors.Is(err, bucket.ErrNotFound) {
							return nil // housekeeping deleted it meanwhile
						}
						return err
					})
				})
			}
		}
	}
	err := gets.Wait()
	return time.Since(began), err
}

// Retry gets a request past the emulator's random failures.
func Retry(request func() error) (err error) {
	for range downloadAttemptsMax {
		if err = request(); err == nil {
			break
		}
	}
	return err
}

// Push returns how long it takes to connect, and to send each connection its
// bytes through a bare gRPC stream.
func Push(ctx context.Context, bytesByConnection []int64) (time.Duration, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(wire.Codec), grpc.UnknownServiceHandler(push))
	go server.Serve(listener)
	defer server.Stop()

	var total float64
	for _, n := range bytesByConnection {
		total += float64(n)
	}
	load.FitProcessors(flatOut)
	share := min(1, pushBytesMax/total)
	began := time.Now()
	pulls, ctx := errgroup.WithContext(ctx)
	pulls.SetLimit(pushConnectionsMax)
	for _, n := range bytesByConnection {
		pulls.Go(func() error { return pull(ctx, listener.Addr().String(), int64(float64(n)*share)) })
	}
	err = pulls.Wait()
	return time.Duration(float64(time.Since(began)) / share), err
}

var pushMessage [pushMessageBytes]byte

func push(_ any, stream grpc.ServerStream) error {
	var wanted wrapperspb.Int64Value
	err := stream.RecvMsg(&wanted)
	for left := wanted.Value; left > 0 && err == nil; left -= pushMessageBytes {
		err = stream.SendMsg(wire.Encoded{pushMessage[:min(left, pushMessageBytes)]})
	}
	return err
}

func pull(ctx context.Context, address string, bytes int64) error {
	call := wire.Call{Method: "/floor/Push", Requests: []proto.Message{wrapperspb.Int64(bytes)}}
	err := call.Stream(ctx, address, func(message []byte) { bytes -= int64(len(message)) })
	if bytes == 0 {
		return nil
	}
	return err
}
