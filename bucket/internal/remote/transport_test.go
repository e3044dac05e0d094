package remote

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
)

func newPool() http.RoundTripper { return Client(context.Background(), nil).Transport.(transport).next }

// A dyingConn calls die in place of its second write.
type dyingConn struct {
	net.Conn
	writes int
	die    func()
}

func (c *dyingConn) Write(p []byte) (int, error) {
	if c.writes++; c.writes == 2 {
		c.die()
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func TestTheGuardReachesBelowTheRetryOnADeadConnection(t *testing.T) {
	var arrived, dialled atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived.Add(1) }))
	var expired atomic.Bool
	errExpired := errors.New("the lease expired")
	ctx := bucket.WithGuard(t.Context(), func() error {
		if expired.Load() {
			return errExpired
		}
		return nil
	})
	client := transport{&http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		dialled.Add(1)
		conn, err := net.Dial(network, address)
		return &dyingConn{Conn: conn, die: func() { expired.Store(true) }}, err
	}}, time.Minute}
	for _, want := range []error{nil, errExpired} {
		request, _ := http.NewRequestWithContext(ctx, http.MethodDelete, server.URL, nil)
		if _, err := client.RoundTrip(request); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	server.Close()
	if arrived.Load() != 1 || dialled.Load() != 2 {
		t.Errorf("%d requests arrived over %d connections, want 1 and 2", arrived.Load(), dialled.Load())
	}
}

func TestAStalledRequestEnds(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/in-the-body" {
			http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	}))
	defer server.Close()
	for _, path := range []string{"/before-the-header", "/in-the-body"} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+path, nil)
		response, err := transport{newPool(), 100 * time.Millisecond}.RoundTrip(request)
		if err == nil {
			_, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if !errors.Is(err, bucket.ErrStalled) {
			t.Errorf("%s: got %v", path, err)
		}
	}
}

// The bytes take several times the stall timeout, and would fit in the kernel's buffers.
func TestASlowPutIsNotTakenForAStalledOne(t *testing.T) {
	const timeout, pieces, pieceBytes = 500 * time.Millisecond, 100, 32 << 10
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		for range pieces {
			time.Sleep(4 * timeout / pieces)
			io.CopyN(io.Discard, r.Body, pieceBytes)
		}
	}))
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, server.URL, strings.NewReader(strings.Repeat("x", pieces*pieceBytes)))
	response, err := transport{newPool(), timeout}.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}

func TestAPutOutlastsAGuardThatClosesForAMomentAndSendsNothingMeanwhile(t *testing.T) {
	const size, closesAt, closedFor = 1 << 20, 200_000, 5
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) }))
	defer server.Close()
	body := strings.NewReader(strings.Repeat("x", size))
	var left []int // at each objection
	ctx := bucket.WithGuard(t.Context(), func() error {
		if size-body.Len() < closesAt || len(left) == closedFor {
			return nil
		}
		left = append(left, body.Len())
		return errors.New("not now")
	})
	request, _ := http.NewRequestWithContext(ctx, http.MethodPut, server.URL, body)
	response, err := transport{newPool(), time.Hour}.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if len(left) != closedFor || left[0] != left[closedFor-1] {
		t.Errorf("while the guard was closed, what was left to send went %v", left)
	}
}
