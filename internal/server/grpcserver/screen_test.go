package grpcserver_test

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

func refuseLarge(_ *grpcserver.Call, _ []byte, size int) error {
	if size > 100 {
		return status.Error(codes.ResourceExhausted, "busy")
	}
	return nil
}

func TestAScreenRefusesACallFromItsFirstBytesHoweverLateTheyCome(t *testing.T) {
	onWire(t, service{screen: refuseLarge, begin: echoAtOnce}, func(w *wire) {
		large := framed(100_000)
		w.open(1, unaryPath)
		w.send(1, large[:50])
		w.expect("1 status 8", "1 reset NO_ERROR")
		w.send(1, large[50:])

		w.open(3, unaryPath)
		time.Sleep(time.Second)
		w.WriteData(3, true, framed(1000))
		w.expect("3 status 8")

		w.call(5)
		w.expect("5 http 200", "5 data 8", "5 status 0")
		if w.held(quota.Streams)+w.held(quota.Bytes) != 0 {
			t.Errorf("the refused calls hold %v", w.ledger.Usage())
		}
	})
}

func TestAWriteIsUnsentWhileItsClientHasNoRoom(t *testing.T) {
	var last *grpcserver.Call
	markWrite := func(call *grpcserver.Call, _ []byte, _ int) error {
		call.IsWrite, last = true, call
		return nil
	}
	onWire(t, service{screen: markWrite, begin: echoAtOnce}, func(w *wire) {
		expectUnsent := func(want int64, when string) {
			if w.take(); last.UnsentWrites() != want {
				t.Errorf("%d writes are unsent %s", last.UnsentWrites(), when)
			}
		}
		w.WriteSettings(windowSetting(0))
		for id := uint32(1); id <= 5; id += 2 {
			w.call(id)
		}
		expectUnsent(3, "without a window")
		w.WriteWindowUpdate(1, 100)
		w.WriteRSTStream(3, http2.ErrCodeCancel)
		expectUnsent(1, "once one is answered and one given up")
		w.WriteWindowUpdate(5, 100)
		expectUnsent(0, "once it goes on")
	})
}

// records reads ahead of its caller, and yields little at a time, as TLS does.
type records struct {
	*grpcserver.Socket
	ahead bytes.Buffer
}

func (r *records) Read(p []byte) (int, error) {
	if r.ahead.Len() == 0 {
		space := make([]byte, 16<<10)
		n, err := r.Socket.Read(space)
		if err != nil {
			return 0, err
		}
		r.ahead.Write(space[:n])
	}
	return r.ahead.Read(p[:min(len(p), 2000)])
}

func TestAReaderThatRefusesDoesNotPauseWhileMoreWaitsBeneathTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		socket := &grpcserver.Socket{Conn: server}
		flood := bytes.NewBufferString(http2.ClientPreface)
		framer := http2.NewFramer(flood, nil)
		framer.WriteSettings()
		for id := uint32(1); id < 2000; id += 2 {
			writeOpen(framer, id, unaryPath)
			framer.WriteData(id, true, framed(1000))
		}
		go io.Copy(io.Discard, client)
		go func() {
			client.Write(flood.Bytes())
			client.Close()
		}()
		began := time.Now()
		newFixture(t, service{screen: refuseLarge, begin: echoAtOnce}).ServeConn(t.Context(), socket, &records{Socket: socket})
		if paused := time.Since(began); paused > 10*time.Millisecond { // the bubble's clock moves only while all sleep
			t.Errorf("it paused for %v", paused)
		}
	})
}
