package grpcserver_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

type finishFunc func(context.Context) (any, error)

func (f finishFunc) Finish(ctx context.Context) (any, error) { return f(ctx) }

// suspendEcho suspends a call for a minute. It echoes the request if it is resumed in time.
func suspendEcho(call *grpcserver.Call) {
	echo := grpcserver.Encoded(bytes.Clone(call.Request()))
	call.Suspend(finishFunc(func(ctx context.Context) (any, error) {
		if grpcserver.InHurry(ctx) {
			return echo, nil
		}
		return nil, context.DeadlineExceeded
	}), time.Now().Add(time.Minute))
}

// echoAtOnce leaves what it cannot decode to the ordinary handler.
func echoAtOnce(calls []*grpcserver.Call) {
	for _, call := range calls {
		if proto.Unmarshal(call.Request(), new(message)) == nil {
			suspendEcho(call)
			grpcserver.Resume([]*grpcserver.Call{call})
		}
	}
}

// A lobby suspends every call, and keeps them as they were begun.
type lobby struct {
	mu      sync.Mutex // guards batches
	batches [][]*grpcserver.Call
}

func (l *lobby) begin(calls []*grpcserver.Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, call := range calls {
		suspendEcho(call)
	}
	l.batches = append(l.batches, slices.Clone(calls))
}

// resume resumes all, and returns in how many batches they came.
func (l *lobby) resume() (batches int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	grpcserver.Resume(slices.Concat(l.batches...))
	batches, l.batches = len(l.batches), nil
	return batches
}

func (w *wire) call(id uint32, more ...string) {
	w.open(id, unaryPath, more...)
	w.WriteData(id, true, framed(1))
}

func TestTheCallsOfOneReadAreBegunTogether(t *testing.T) {
	var l lobby
	onWire(t, service{begin: l.begin}, func(w *wire) {
		var frames bytes.Buffer
		var want []string
		framer := http2.NewFramer(&frames, nil)
		for id := uint32(1); id < 10; id += 2 {
			writeOpen(framer, id, unaryPath)
			framer.WriteData(id, true, framed(1))
			want = append(want, fmt.Sprint(id, " http 200"), fmt.Sprint(id, " data 8"), fmt.Sprint(id, " status 0"))
		}
		w.conn.Write(frames.Bytes())
		w.expect()
		if w.held(quota.Streams) != 5 || w.held(quota.Bytes) == 0 {
			t.Errorf("suspended calls hold %v", w.ledger.Usage())
		}
		if batches := l.resume(); batches != 1 {
			t.Errorf("they came in %d batches", batches)
		}
		w.expect(want...)
	})
}

func TestASuspendedCallEndsOnceWhateverEndsIt(t *testing.T) {
	var l lobby
	onWire(t, service{begin: l.begin}, func(w *wire) {
		w.call(1)
		w.call(3, "grpc-timeout", "2S")
		w.call(5, "grpc-timeout", "1S")
		w.call(7)
		w.WriteRSTStream(7, http2.ErrCodeCancel)
		for left, want := range []string{"5 status 4", "3 status 4"} {
			if w.expect(); w.held(quota.Streams) != int64(3-left) {
				t.Fatalf("before %q, calls hold %v", want, w.ledger.Usage())
			}
			time.Sleep(time.Second)
			w.expect(want)
		}
		time.Sleep(58 * time.Second)
		w.expect("1 status 4")
		l.resume()
		w.expect()

		w.call(9)
		w.expect()
		w.conn.Close()
		if w.held(quota.Streams) != 0 {
			t.Error("a call has outlived its connection")
		}
		l.resume()
	})
}

func TestAResumedCallThatMustWaitDelaysNobody(t *testing.T) {
	var l lobby
	onWire(t, service{begin: l.begin}, func(w *wire) {
		w.WriteSettings(windowSetting(3))
		w.call(1)
		w.call(3)
		w.WriteWindowUpdate(3, 5)
		w.expect("settings ack")
		l.resume()
		if got := w.take(); !slices.Contains(got, "3 status 0") || slices.Contains(got, "1 status 0") {
			t.Fatalf("got %q", got)
		}
		w.WriteWindowUpdate(1, 5)
		w.expect("1 data 5", "1 status 0")
	})
}

func TestWhatFailsInAHurryIsFinishedOnAGoroutineWithTheSameValues(t *testing.T) {
	proceed := make(chan context.Context, 1)
	begin := func(calls []*grpcserver.Call) {
		calls[0].Suspend(finishFunc(func(ctx context.Context) (any, error) {
			_, hasDeadline := ctx.Deadline()
			want := []string{"1", "2"}
			if !hasDeadline || !slices.Equal(incoming.Values(ctx, "a"), want) || !slices.Equal(metadata.ValueFromIncomingContext(ctx, "a"), want) {
				t.Error("the context lacks something")
			}
			if ctx.Err() == nil {
				proceed <- ctx
			}
			return noise(1), ctx.Err()
		}), time.Now().Add(time.Minute))
		grpcserver.Resume(slices.Clone(calls))
	}
	onWire(t, service{begin: begin}, func(w *wire) {
		w.call(1, "a", "1", "b", "", "a", "2", "grpc-timeout", "1H")
		w.expect("1 http 200", "1 data 8", "1 status 0")
		if len(proceed) != 1 || (<-proceed).Err() == nil {
			t.Error("it had no context that ended with it")
		}
	})
}

func TestAPromptCallsRequestMustArrive(t *testing.T) {
	onWire(t, service{begin: echoAtOnce}, func(w *wire) {
		w.open(1, unaryPath)
		time.Sleep(grpcserver.StallTimeout + time.Second)
		w.expect("1 status 14", "1 reset NO_ERROR")
	})
}

func TestRepeatedHeadersFollowTheClientsTable(t *testing.T) {
	onWire(t, service{begin: echoAtOnce}, func(w *wire) {
		for id := uint32(1); id < 40; id += 2 {
			switch id {
			case 11: // its status joins the table, and so moves the others
				w.open(id, "/test/Unknown")
				w.expect("11 status 12", "11 reset NO_ERROR")
				continue
			case 21:
				w.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize})
				w.expect("settings ack")
			}
			w.call(id)
			w.expect(fmt.Sprint(id, " http 200"), fmt.Sprint(id, " data 8"), fmt.Sprint(id, " status 0"))
		}
	})
}
