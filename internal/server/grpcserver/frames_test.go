package grpcserver_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

func (w *wire) held(r quota.Resource) int64 {
	synctest.Wait()
	return w.ledger.Usage()[r].Held
}

// deaf serves a stream without ever receiving.
func deaf(call *grpcserver.Call) error {
	<-call.Context().Done()
	return call.Context().Err()
}

func TestMessagesMayBeCutAndPaddedAnyhow(t *testing.T) {
	onWire(t, service{}, func(w *wire) {
		w.open(1, streamPath)
		for _, b := range framed(3) {
			w.WriteDataPadded(1, false, []byte{b}, make([]byte, 200))
			w.WriteData(1, false, nil)
		}
		w.expect("1 http 200", "1 data 10")
		w.WriteData(1, true, slices.Concat(framed(0), framed(1), framed(0)))
		w.expect("1 data 5", "1 data 8", "1 data 5", "1 status 0")
	})
}

func TestABadCallEndsAloneAndHoldsNothing(t *testing.T) {
	t.Run("ordinary", func(t *testing.T) { testBadCalls(t, service{}) })
	t.Run("prompt", func(t *testing.T) { testBadCalls(t, service{begin: echoAtOnce}) })
}

func sendCompressed(w *wire) { w.send(1, []byte{1, 0, 0, 0, 0}) }

func testBadCalls(t *testing.T, s service) {
	for name, c := range map[string]struct {
		headers []string
		act     func(*wire)
		want    string
	}{
		"no message":             {act: func(w *wire) { w.WriteData(1, true, nil) }, want: "1 status 13"},
		"half a prefix":          {act: func(w *wire) { w.WriteData(1, true, framed(9)[:3]) }, want: "1 status 13"},
		"half a message":         {act: func(w *wire) { w.WriteData(1, true, framed(9)[:8]) }, want: "1 status 13"},
		"no protobuf":            {act: func(w *wire) { w.WriteData(1, true, append(prefixFor(1), 0xff)) }, want: "1 status 13"},
		"compressed":             {headers: []string{"grpc-encoding", "snappy"}, act: sendCompressed, want: "1 status 12 accepting identity,gzip, 1 reset NO_ERROR"},
		"compressed by nothing":  {act: sendCompressed, want: "1 status 13, 1 reset NO_ERROR"},
		"compressed by identity": {headers: []string{"grpc-encoding", "identity"}, act: sendCompressed, want: "1 status 13, 1 reset NO_ERROR"},
		"nine digits":            {headers: []string{"grpc-timeout", "100000000m"}, want: "1 status 13, 1 reset NO_ERROR"},
		"too many commas":        {headers: []string{"a-bin", strings.Repeat(",", 4000)}, want: "1 status 13, 1 reset NO_ERROR"},
		"a connection header":    {headers: []string{"connection", "keep-alive"}, want: "1 reset PROTOCOL_ERROR"},
		"chunks":                 {headers: []string{"transfer-encoding", "chunked"}, want: "1 reset PROTOCOL_ERROR"},
		"more than trailers":     {headers: []string{"te", "trailers, deflate"}, want: "1 reset PROTOCOL_ERROR"},
		"a malformed length":     {headers: []string{"content-length", "-1"}, want: "1 reset PROTOCOL_ERROR"},
		"two lengths":            {headers: []string{"content-length", "7", "content-length", "8"}, want: "1 reset PROTOCOL_ERROR"},
		"a longer body":          {headers: []string{"content-length", "7"}, act: func(w *wire) { w.send(1, framed(1)) }, want: "1 reset PROTOCOL_ERROR"},
		"a shorter body":         {headers: []string{"content-length", "9"}, act: func(w *wire) { w.WriteData(1, true, framed(1)) }, want: "1 reset PROTOCOL_ERROR"},
		"too large":              {act: func(w *wire) { w.send(1, prefixFor(1<<32-1)) }, want: "1 status 8, 1 reset NO_ERROR"},
		"abandoned":              {act: func(w *wire) { w.send(1, prefixFor(1000)); w.WriteRSTStream(1, http2.ErrCodeCancel) }},
		"no more window":         {act: func(w *wire) { w.WriteWindowUpdate(1, 0) }, want: "1 reset PROTOCOL_ERROR"},
		"too much window":        {act: func(w *wire) { w.WriteWindowUpdate(1, 1<<31-1) }, want: "1 reset FLOW_CONTROL_ERROR"},
		"late":                   {headers: []string{"grpc-timeout", "1S"}, act: func(*wire) { time.Sleep(time.Second) }, want: "1 status 4, 1 reset NO_ERROR"},
		"malformed timeout":      {headers: []string{"grpc-timeout", "-1S"}, want: "1 status 13, 1 reset NO_ERROR"},
		"malformed metadata":     {headers: []string{"a-bin", "*"}, want: "1 status 13, 1 reset NO_ERROR"},
		"malformed name":         {headers: []string{"Capital", ""}, want: "1 reset PROTOCOL_ERROR"},
		"malformed value":        {headers: []string{"a", "line\nbreak"}, want: "1 reset PROTOCOL_ERROR"},
		"late pseudo-header":     {headers: []string{":authority", "a"}, want: "1 reset PROTOCOL_ERROR"},
		"too much metadata":      {headers: slices.Repeat([]string{"a", "b"}, 300), want: "1 status 8, 1 reset NO_ERROR"},
		"not gRPC":               {headers: []string{"content-type", "text/plain"}, want: "1 http 415, 1 reset NO_ERROR"},
		"gRPC-Web":               {headers: []string{"content-type", "application/grpc-web"}, want: "1 http 415, 1 reset NO_ERROR"},
	} {
		t.Run(name, func(t *testing.T) {
			onWire(t, s, func(w *wire) {
				if w.open(1, unaryPath, c.headers...); c.act != nil {
					c.act(w)
				}
				if got := strings.Join(w.take(), ", "); got != c.want || w.held(quota.Bytes) != 0 || w.held(quota.Streams) != 0 {
					w.t.Fatalf("got %q, with %v", got, w.ledger.Usage())
				}
				w.send(1, framed(1)) // was on its way
				w.open(3, unaryPath)
				w.WriteData(3, true, framed(1))
				w.expect("3 http 200", "3 data 8", "3 status 0")
			})
		})
	}
}

func TestABreachOfTheProtocolEndsTheConnectionWithItsReason(t *testing.T) {
	for name, c := range map[string]struct {
		act  func(*wire)
		code string
	}{
		"an even stream":            {func(w *wire) { w.open(4, unaryPath) }, "PROTOCOL_ERROR"},
		"a malformed even stream":   {func(w *wire) { w.open(4, unaryPath, "Capital", "") }, "PROTOCOL_ERROR"},
		"an earlier stream":         {func(w *wire) { w.open(1, unaryPath) }, "PROTOCOL_ERROR"},
		"a stray continuation":      {func(w *wire) { w.WriteContinuation(3, true, nil) }, "PROTOCOL_ERROR"},
		"a large frame":             {func(w *wire) { w.WriteData(3, false, make([]byte, 16<<10+1)) }, "FRAME_SIZE_ERROR"},
		"too much window":           {func(w *wire) { w.WriteWindowUpdate(0, 1<<31-1) }, "FLOW_CONTROL_ERROR"},
		"too much window, by turns": {func(w *wire) { w.WriteWindowUpdate(3, 1); w.WriteSettings(windowSetting(1<<31 - 1)) }, "FLOW_CONTROL_ERROR"},
		"headers without end": {func(w *wire) {
			w.WriteHeaders(http2.HeadersFrameParam{StreamID: 5})
			for range 100 {
				w.WriteContinuation(5, false, bytes.Repeat([]byte{0x90}, 1000))
			}
		}, "PROTOCOL_ERROR"},
	} {
		t.Run(name, func(t *testing.T) {
			onWire(t, service{}, func(w *wire) {
				w.open(3, streamPath)
				w.expect()
				c.act(w)
				time.Sleep(time.Second)
				w.expect("goaway after 3 "+c.code, "closed")
			})
		})
	}
}

func TestAResponseKeepsWithinWindowsThatShrinkAndGrow(t *testing.T) {
	onWire(t, service{}, func(w *wire) {
		w.WriteSettings(windowSetting(1000), windowSetting(10))
		w.open(1, unaryPath)
		w.WriteData(1, true, framed(93))
		w.expect("settings ack", "1 http 200", "1 data 10")
		w.WriteSettings(windowSetting(0))
		w.WriteWindowUpdate(1, 10)
		w.expect("settings ack")
		w.WriteWindowUpdate(1, 3)
		w.expect("1 data 3")
		w.WriteSettings(windowSetting(80))
		w.expect("settings ack", "1 data 80")
		w.WriteWindowUpdate(1, 7)
		w.expect("1 data 7", "1 status 0")
	})
}

func TestCallsThatWaitForTheConnectionGoInOrderPastThoseThatGiveUp(t *testing.T) {
	onWire(t, service{}, func(w *wire) {
		w.WriteSettings(windowSetting(1 << 20))
		w.open(1, unaryPath, "grpc-timeout", "1S")
		w.send(1, framed(100_000))
		w.take()
		for id := uint32(3); id <= 7; id += 2 {
			w.open(id, streamPath)
			w.send(id, framed(3))
			w.expect()
		}
		w.WriteRSTStream(3, http2.ErrCodeCancel)
		time.Sleep(time.Second)
		w.expect("1 reset CANCEL") // no status can follow half a message
		w.WriteWindowUpdate(0, 12)
		w.expect("5 http 200", "5 data 10", "7 http 200", "7 data 2")
	})
}

func TestAClientThatSendsPastItsWindowIsStopped(t *testing.T) {
	onWire(t, service{stream: deaf}, func(w *wire) {
		w.open(1, streamPath)
		w.send(1, bytes.Repeat(framed(10_000), 3*messageBytesMax/10_000))
		w.expect("1 reset FLOW_CONTROL_ERROR")
		w.open(3, streamPath)
		w.WriteData(3, true, nil)
		w.send(3, framed(1))
		w.expect("3 reset STREAM_CLOSED")
	})
}

func TestAClientThatAsksAndNeverReadsIsNoLongerHeard(t *testing.T) {
	for name, ask := range map[string]func(*wire, uint32){
		"pings":    func(w *wire, _ uint32) { w.WritePing(false, [8]byte{}) },
		"settings": func(w *wire, _ uint32) { w.WriteSettings() },
		"calls":    func(w *wire, id uint32) { w.open(id, "/test/Unknown") },
	} {
		t.Run(name, func(t *testing.T) {
			onWire(t, service{}, func(w *wire) {
				const flood = 40_000
				var asked atomic.Uint32
				w.stopReading()
				go func() {
					for ; asked.Load() < flood; asked.Add(1) {
						ask(w, 2*asked.Load()+1)
					}
				}()
				if synctest.Wait(); asked.Load() == flood {
					w.t.Error("answers piled up without limit")
				}
				if w.startReading(); len(w.take()) < flood {
					w.t.Error("answers were lost")
				}
			})
		})
	}
}

func TestACallThatIsResetCountsUntilItsHandlerReturns(t *testing.T) {
	var running atomic.Int32
	onWire(t, service{limits: quota.Limits{quota.Streams: 8}, stream: func(*grpcserver.Call) error {
		running.Add(1)
		time.Sleep(time.Second)
		return nil
	}}, func(w *wire) {
		for id := uint32(1); id < 200; id += 2 {
			w.open(id, streamPath)
			w.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		if w.take(); running.Load() != 6 {
			w.t.Errorf("%d handlers ran", running.Load())
		}
		time.Sleep(time.Second)
		w.expect()
	})
}

func TestWhatACallHoldsIsCharged(t *testing.T) {
	for name, c := range map[string]struct {
		headers  []string
		data     []byte
		min, max int64
	}{
		"a message that never comes": {data: prefixFor(500_000), min: 1, max: 100},
		"half a message":             {data: framed(500_000)[:250_000], min: 250_000, max: 251_000},
		"many tiny messages":         {data: bytes.Repeat(framed(1), 1000), min: 1000 * 32, max: 1000 * 100},
		"much metadata":              {headers: slices.Repeat([]string{"a", "b"}, 200), min: 200 * 32, max: 200 * 100},
	} {
		t.Run(name, func(t *testing.T) {
			onWire(t, service{stream: deaf}, func(w *wire) {
				w.open(1, streamPath, c.headers...)
				w.send(1, c.data)
				if held := w.held(quota.Bytes); held < c.min || held > c.max {
					w.t.Errorf("%d bytes are charged", held)
				}
			})
		})
	}
}

// etcd's Go client ends all of a stream's watches on ResourceExhausted, and a lease
// whose keep-alives are refused expires.
func TestAStreamMayStillSayALittleWhenOthersHoldAllBytes(t *testing.T) {
	onWire(t, service{limits: quota.Limits{quota.Bytes: 100_000}}, func(w *wire) {
		w.open(1, streamPath)
		w.open(3, unaryPath)
		w.send(3, framed(500_000)[:200_000])
		w.open(5, unaryPath)
		w.WriteData(5, true, framed(1))
		w.expect("5 status 8")
		w.send(1, bytes.Repeat(framed(1), 100))
		w.expect(append([]string{"1 http 200"}, slices.Repeat([]string{"1 data 8"}, 100)...)...)
		w.send(1, framed(100_000)[:32<<10])
		w.expect("1 status 8", "1 reset NO_ERROR")
	})
}

// Whoever tries is a watch hub, which all other clients wait for.
func TestTryingToWriteNeverWaitsForACrowdedConnection(t *testing.T) {
	calls := make(chan *grpcserver.Call, grpcserver.CrowdedCalls)
	onWire(t, service{stream: func(call *grpcserver.Call) error { calls <- call; return deaf(call) }}, func(w *wire) {
		w.open(1, streamPath)
		call := <-calls
		for i := range uint32(grpcserver.CrowdedCalls) {
			w.open(2*i+3, streamPath)
		}
		w.expect()
		first := call.TryWrite([]byte("first"))
		release := call.HoldConn()
		second := call.TryWrite([]byte("the second"))
		call.Flush()
		if release(); !first || second {
			w.t.Error(first, second)
		}
		w.expect("1 http 200", "1 data 10")
	})
}

func TestOnlyATricklesBandwidthProbeWaitsForItsAnswer(t *testing.T) {
	probe := [8]byte{2, 4, 16, 16, 9, 14, 7, 7}
	onWire(t, service{}, func(w *wire) {
		w.open(1, streamPath)
		w.WritePing(false, probe)
		w.expect()
		w.send(1, framed(1))
		w.expect("1 http 200", "1 data 8")
		w.WritePing(false, [8]byte{})
		w.expect("ping ack")
		w.WriteWindowUpdate(0, 1<<20)
		w.WriteWindowUpdate(1, 1<<20)
		answered := func(messages int) bool {
			for range messages {
				w.send(1, framed(50_000))
			}
			return slices.Contains(w.take(), "ping ack")
		}
		if early, due, unasked := answered(2), answered(1), answered(3); early || !due || unasked {
			w.t.Error(early, due, unasked)
		}
		w.WritePing(false, probe)
		w.expect("ping ack")
		w.WritePing(false, probe)
		w.expect()
		w.open(3, streamPath)
		w.send(3, framed(50_000))
		w.send(3, framed(50_000))
		if !slices.Contains(w.take(), "ping ack") {
			w.t.Error("a client whose window is too small had no answer")
		}
		w.WritePing(false, probe)
		w.expect("ping ack")
	})
}

// A client makes those calls again that GOAWAY says were not looked at.
func TestNoCallAfterTheLastThatGoAwayNamesIsEverRun(t *testing.T) {
	var ran atomic.Int32
	onWire(t, service{unary: func(_ context.Context, m *message) (*message, error) { ran.Add(1); return m, nil }}, func(w *wire) {
		w.open(1, unaryPath)
		w.open(3, unaryPath)
		w.expect()
		go w.Shutdown(w.t.Context())
		w.expect(notice...)
		time.Sleep(time.Second)
		w.expect("goaway after 3 NO_ERROR")
		w.open(5, unaryPath)
		w.WriteData(5, true, framed(1))
		w.open(7, unaryPath, "Capital", "")
		w.WriteData(1, true, framed(1))
		w.expect("1 http 200", "1 data 8", "1 status 0")
		w.WriteWindowUpdate(0, 0)
		time.Sleep(time.Second)
		if w.expect("goaway after 3 PROTOCOL_ERROR", "closed"); ran.Load() != 1 {
			w.t.Errorf("%d calls ran", ran.Load())
		}
	})
}

func TestShutdownOutlastsNeitherAnIdleClientNorOneThatDoesNotRead(t *testing.T) {
	for _, reads := range []bool{true, false} {
		onWire(t, service{}, func(w *wire) {
			if !reads {
				w.stopReading()
				w.open(1, unaryPath)
				w.send(1, framed(500_000))
			}
			ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
			defer cancel()
			if w.Shutdown(ctx); (ctx.Err() == nil) != reads {
				w.t.Error(reads, ctx.Err())
			}
		})
	}
}

// The wire checks what the server sends, and the fixture and the bubble that
// nothing stays charged or running.
func FuzzFrames(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	for _, path := range []string{unaryPath, streamPath} {
		for _, window := range []uint32{5, 1 << 20} {
			framer.WriteSettings(windowSetting(window))
			writeOpen(framer, 1, path, "grpc-timeout", "1S", "a-bin", "YQ")
			writeOpen(framer, 3, path)
			framer.WriteDataPadded(1, false, slices.Concat(framed(20), framed(1)), []byte{0})
			framer.WriteData(3, true, framed(3))
			framer.WritePing(false, [8]byte{2, 4, 16, 16, 9, 14, 7, 7})
			framer.WriteWindowUpdate(1, 10)
			framer.WriteRSTStream(3, http2.ErrCodeCancel)
			f.Add(bytes.Clone(seed.Bytes()), uint(seed.Len()*int(window%3)/2))
			seed.Reset()
		}
	}
	f.Fuzz(func(t *testing.T, frames []byte, shutdownAt uint) {
		s := service{limits: quota.Limits{quota.Bytes: 4 << 20}}
		if len(frames)%2 == 0 {
			s.begin = echoAtOnce
		}
		onWire(t, s, func(w *wire) {
			cut := shutdownAt % uint(len(frames)+1)
			w.conn.Write(frames[:cut])
			var client sync.WaitGroup
			defer client.Wait()
			client.Go(func() {
				time.Sleep(time.Millisecond)
				w.conn.Write(frames[cut:])
			})
			ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
			defer cancel()
			w.Shutdown(ctx)
		})
	})
}

func TestAMessageMustKeepArrivingButAStreamMayIdle(t *testing.T) {
	onWire(t, service{}, func(w *wire) {
		slow := framed(100_000)
		w.open(1, streamPath) // says nothing
		w.open(3, unaryPath)  // says nothing
		w.open(5, streamPath)
		w.send(5, prefixFor(100)[:2])
		w.open(7, unaryPath) // trickles
		w.send(7, prefixFor(500_000))
		w.open(9, unaryPath) // is on a slow link
		time.Sleep(grpcserver.StallTimeout / 2)
		w.send(7, []byte("a"))
		w.send(9, slow[:2*grpcserver.StallBytes])
		w.expect()
		time.Sleep(grpcserver.StallTimeout)
		want := []string{"3 reset NO_ERROR", "3 status 14", "5 reset NO_ERROR", "5 status 14", "7 reset NO_ERROR", "7 status 14"}
		if got := slices.Sorted(slices.Values(w.take())); !slices.Equal(got, want) {
			w.t.Fatalf("got %q", got)
		}
		for part := range slices.Chunk(slow[2*grpcserver.StallBytes:], grpcserver.StallBytes) {
			w.send(9, part)
			time.Sleep(grpcserver.StallTimeout / 2)
		}
		if got := w.take(); len(got) == 0 || got[0] != "9 http 200" {
			w.t.Errorf("the slow call got %q", got)
		}
	})
}

func TestMessagesThatTakeTurnsOnASlowLinkHaveNotStalled(t *testing.T) {
	onWire(t, service{}, func(w *wire) {
		const calls, absent = 40, 81
		for id := uint32(1); id <= absent; id += 2 {
			w.open(id, unaryPath)
		}
		w.send(absent, prefixFor(500_000))
		for part := range slices.Chunk(framed(4*grpcserver.StallBytes-100), grpcserver.StallBytes) {
			for id := uint32(1); id < 2*calls; id += 2 { // a round takes two timeouts
				w.send(id, part)
				time.Sleep(2 * grpcserver.StallTimeout / calls)
			}
		}
		stalled := slices.DeleteFunc(w.take(), func(frame string) bool { return !strings.HasSuffix(frame, "status 14") })
		if want := []string{"81 status 14"}; !slices.Equal(stalled, want) {
			w.t.Errorf("got %q, want %q", stalled, want)
		}
	})
}

func TestHTTPRequestsThatTakeTurnsOnASlowLinkHaveNotStalled(t *testing.T) {
	read := func(w http.ResponseWriter, r *http.Request) {
		for range 4 {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(grpcserver.StallTimeout))
			if _, err := io.CopyN(io.Discard, r.Body, grpcserver.StallBytes); err != nil {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
		}
	}
	onWire(t, service{http: http.HandlerFunc(read)}, func(w *wire) {
		const calls, absent = 40, 81
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for field := range slices.Chunk([]string{":method", "POST", ":scheme", "http", ":path", "/"}, 2) {
			encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		for id := uint32(1); id <= absent; id += 2 {
			w.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
		}
		for range 4 {
			for id := uint32(1); id < 2*calls; id += 2 { // a round takes two timeouts
				w.send(id, make([]byte, grpcserver.StallBytes))
				time.Sleep(2 * grpcserver.StallTimeout / calls)
			}
		}
		stalled := slices.DeleteFunc(w.take(), func(frame string) bool { return !strings.HasSuffix(frame, "http 503") })
		if want := []string{"81 http 503"}; !slices.Equal(stalled, want) {
			w.t.Errorf("got %q, want %q", stalled, want)
		}
	})
}

func TestALargeMessageIsVettedAsSoonAsItIsAnnounced(t *testing.T) {
	onWire(t, service{vet: func(context.Context, int) error { return status.Error(codes.Unauthenticated, "who?") }}, func(w *wire) {
		w.open(1, streamPath)
		w.send(1, framed(1))
		w.expect("1 http 200", "1 data 8")
		w.send(1, prefixFor(grpcserver.UnvettedBytesMax+1))
		w.expect("1 status 16", "1 reset NO_ERROR")
	})
}

func TestWhatAStreamCannotBeRefusedTakesNothingFromOtherClients(t *testing.T) {
	const limit = 100_000
	onWire(t, service{stream: deaf, limits: quota.Limits{quota.Bytes: limit}}, func(w *wire) {
		for id := uint32(1); id < 100; id += 2 {
			w.open(id, streamPath)
			w.send(id, framed(10_000))
		}
		if held := w.held(quota.Bytes); held >= limit {
			w.t.Errorf("%d bytes are charged", held)
		}
	})
}

func TestAClientWhoseFewBytesCostMuchIsHeardLessOften(t *testing.T) {
	const calls, changes = 1000, 1000
	onWire(t, service{stream: deaf}, func(w *wire) {
		for i := range uint32(calls) {
			w.open(2*i+1, streamPath)
		}
		began := time.Now()
		for i := range uint32(changes) {
			w.WriteSettings(windowSetting(1<<20 + i))
		}
		if rested := time.Since(began); rested < calls*changes*time.Microsecond/2 { // on the bubble's clock
			w.t.Errorf("the reader rested for %v", rested)
		}
		time.Sleep(time.Minute)
	})
}

func TestAStrangerThatFloodsIsSlowedAndAKnownClientIsNot(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for anonymous, s := range map[bool]service{false: {}, true: {vet: func(context.Context, int) error { return nil }}} {
		onWire(t, s, func(w *wire) {
			w.open(1, streamPath)
			began := time.Now()
			for range 10_000 {
				w.WritePing(true, [8]byte{})
			}
			if took := time.Since(began); (took > time.Second) != anonymous { // on the bubble's clock
				w.t.Errorf("anonymous %v: the frames took %v", anonymous, took)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestTrailersEndARequestAndNothingElse(t *testing.T) {
	onWire(t, service{}, func(w *wire) {
		trailers := func(id uint32) {
			w.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte("\x00\x01a\x01b"), EndHeaders: true, EndStream: true})
		}
		w.open(1, streamPath)
		w.open(3, "/no/such")
		w.expect("3 status 12", "3 reset NO_ERROR")
		trailers(3) // were on their way
		w.send(1, framed(1))
		w.expect("1 http 200", "1 data 8")
		trailers(1)
		w.expect("1 status 0")
	})
}

func TestACallIsStalledOnlyIfItsClientHardlyReads(t *testing.T) {
	calls := make(chan *grpcserver.Call, 1)
	onWire(t, service{stream: func(call *grpcserver.Call) error {
		calls <- call
		if err := call.RecvMsg(new(message)); err != nil {
			return err
		}
		return call.SendMsg(noise(60_000))
	}}, func(w *wire) {
		w.WriteSettings(windowSetting(0))
		w.open(1, streamPath)
		call := <-calls
		for i, step := range []struct {
			act     func()
			stalled bool
		}{
			{func() {}, false}, {func() {}, false}, // idle
			{func() { w.send(1, framed(1)) }, false},
			{func() { w.WriteWindowUpdate(1, grpcserver.StallBytes) }, false},
			{func() { w.WriteWindowUpdate(1, 100) }, true},
		} {
			step.act()
			if w.take(); call.Stalled() != step.stalled {
				w.t.Errorf("step %d: want stalled %v", i, step.stalled)
			}
		}
		call.Abort()
		if w.expect("1 reset INTERNAL_ERROR"); w.held(quota.Streams) != 0 {
			w.t.Error("the call goes on")
		}
	})
}

func TestHeadersThatAreNeverFinishedEndTheConnection(t *testing.T) {
	onWire(t, service{}, func(w *wire) {
		w.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
		time.Sleep(time.Minute)
		w.expect("closed")
	})
}

func TestAStreamDoesNotWaitForEveryUnansweredCallBeforeEachMessage(t *testing.T) {
	const calls, messages = 200, 20
	events := service{stream: func(call *grpcserver.Call) error {
		for range messages {
			if err := call.SendMsg(noise(100)); err != nil {
				return err
			}
		}
		return nil
	}}
	onWire(t, events, func(w *wire) {
		w.open(1, unaryPath)
		w.send(1, framed(60_000))
		w.open(3, unaryPath) // uses up the connection's window
		w.send(3, framed(10_000))
		w.take()
		for id := uint32(5); id < 5+2*calls; id += 2 {
			w.open(id, unaryPath)
			w.send(id, framed(100))
		}
		w.take()
		const stream = 5 + 2*calls
		w.open(stream, streamPath)
		w.take()
		answered := 0
		for got := []string{}; !slices.Contains(got, fmt.Sprint(stream, " status 0")); got = w.take() {
			for _, frame := range got {
				if strings.HasSuffix(frame, " status 0") {
					answered++
				}
			}
			w.WriteWindowUpdate(0, uint32(len(framed(100))))
		}
		if answered > 2*messages {
			w.t.Errorf("%d calls were answered while the stream sent %d messages", answered, messages)
		}
	})
}

func TestSmallAnswersDoNotEachWaitForAPieceOfALargeStream(t *testing.T) {
	const calls = 200
	large := service{stream: func(call *grpcserver.Call) error { return call.SendMsg(noise(500_000)) }}
	onWire(t, large, func(w *wire) {
		w.open(1, streamPath) // uses up the connection's window
		w.WriteWindowUpdate(1, 1<<20)
		w.take()
		for id := uint32(3); id < 3+2*calls; id += 2 {
			w.open(id, unaryPath)
			w.send(id, framed(100))
		}
		w.take()
		w.WriteWindowUpdate(0, 200_000)
		if answered := strings.Count(strings.Join(w.take(), ","), " status 0"); answered != calls {
			w.t.Errorf("%d of %d calls were answered", answered, calls)
		}
	})
}
