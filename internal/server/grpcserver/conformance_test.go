package grpcserver_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/base/incoming"
)

var notice = []string{"goaway after 2147483647 NO_ERROR", "ping"}

func TestAMalformedRequestIsResetAndNeverServed(t *testing.T) {
	for _, fields := range [][]string{
		{":scheme", "http", ":path", "/"},
		{":method", "GET", ":path", "/"},
		{":method", "GET", ":scheme", "http"},
		{":method", "GET", ":scheme", "http", ":path", ""},
		{":method", "GET", ":scheme", "http", ":path", "/", "upgrade", "websocket"},
		{":method", "POST", ":scheme", "http", ":path", "/", "content-length", "1"},
	} {
		onWire(t, service{http: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Errorf("%q was served", fields) })}, func(w *wire) {
			writeFields(w.Framer, 1, true, fields...)
			w.expect("1 reset PROTOCOL_ERROR")
		})
	}
}

func TestUnusualHeadersThatAreAllowedAreUnderstood(t *testing.T) {
	onWire(t, service{unary: func(ctx context.Context, m *message) (*message, error) {
		if got := incoming.Values(ctx, "a-bin"); !slices.Equal(got, []string{"a", "bc", "d", "e"}) {
			t.Errorf("the values are %q", got)
		}
		return m, nil
	}}, func(w *wire) {
		w.open(1, unaryPath, "a-bin", "YQ,YmM=, ZA==", "a-bin", "ZQ", "grpc-timeout", "99999999m", "te", "Trailers", "grpc-encoding", "gzip", "content-length", "8")
		w.WriteDataPadded(1, false, framed(1)[:3], make([]byte, 9))
		w.WriteData(1, true, framed(1)[3:])
		w.expect("1 http 200", "1 data 8", "1 status 0")
	})
}

func TestACallThatCrossesTheNoticeOfAShutdownIsServed(t *testing.T) {
	onWire(t, service{}, func(w *wire) {
		go w.Shutdown(w.t.Context())
		w.expect(notice...)
		w.open(1, unaryPath)
		w.WritePing(true, [8]byte([]byte("stopping")))
		w.expect("goaway after 1 NO_ERROR")
		w.open(3, unaryPath)
		w.WriteData(3, true, framed(1))
		w.WriteData(1, true, framed(1))
		time.Sleep(time.Second)
		w.expect("1 http 200", "1 data 8", "1 status 0", "closed")
	})
}
