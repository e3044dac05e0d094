package grpcserver_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

func (w *wire) counts(path string) grpcserver.Counts {
	w.take()
	all := w.Counts()
	if len(all) != 2 {
		w.t.Fatalf("%d methods are counted", len(all))
	}
	return all[slices.IndexFunc(all, func(c grpcserver.Counts) bool { return c.Path == path })]
}

func TestEachCallIsCountedOnceWithOrWithoutAGoroutine(t *testing.T) {
	for _, s := range []service{{}, {begin: echoAtOnce}} {
		onWire(t, s, func(w *wire) {
			w.open(1, unaryPath)
			w.WriteData(1, true, framed(1))
			w.open(3, unaryPath, "grpc-timeout", "never")
			w.open(5, "/test/Unknown")
			w.open(7, unaryPath, "grpc-timeout", "2S")
			time.Sleep(3 * time.Second)
			want := grpcserver.Counts{Path: unaryPath, Started: 3, Seconds: 2, ReceivedBytes: 8, SentBytes: 8}
			want.Handled[codes.OK], want.Handled[codes.Internal], want.Handled[codes.DeadlineExceeded] = 1, 1, 1
			want.Durations[0], want.Durations[slices.Index(grpcserver.DurationBounds[:], 2500*time.Millisecond)] = 2, 1
			if got := w.counts(unaryPath); got != want {
				w.t.Errorf("got  %+v\nwant %+v", got, want)
			}
		})
	}
}

func TestACodeThatGRPCLacksCountsAsUnknown(t *testing.T) {
	onWire(t, service{unary: func(context.Context, *message) (*message, error) { return nil, status.Error(99, "") }}, func(w *wire) {
		w.open(1, unaryPath)
		w.WriteData(1, true, framed(1))
		if got := w.counts(unaryPath); got.Handled[codes.Unknown] != 1 {
			w.t.Errorf("%+v", got)
		}
	})
}
