package remote

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// idleConnectionsMax is how many connections stay warm between requests. A
	// restore has up to 256 requests in flight.
	idleConnectionsMax = 256
	// idleTimeout is under the 20 s or so after which S3 closes an idle
	// connection: a put that meets that close cannot be sent again.
	idleTimeout = 15 * time.Second
	// StallTimeout ends a request that has moved no byte for this long, however
	// large it is and whatever its caller's deadline.
	StallTimeout = 15 * time.Second
	// What we have written may still be crossing a slow link, in the buffers of the
	// kernel or of a proxy, where we cannot see it move. So a put may be silent for
	// one more StallTimeout for each bufferedBytes that it has written, up to
	// bufferedTimeoutsMax of them.
	bufferedBytes       = 256 << 10
	bufferedTimeoutsMax = 3
	// A put waits for its guard for one part in guardWaitShare of StallTimeout, which
	// is time enough for a leader to learn whether it still leads. It looks every guardPoll.
	guardWaitShare = 5
	guardPoll      = 10 * time.Millisecond
)

// Client returns the client for a store's requests, which it sends through pool. If that is nil it makes one.
// Its idle connections are closed when life ends.
// It follows no redirect: a signature holds for one host, and a get that followed would hide that puts cannot.
func Client(life context.Context, pool *http.Transport) *http.Client {
	if pool == nil {
		pool = &http.Transport{Proxy: http.ProxyFromEnvironment}
	}
	pool.DialContext = (&net.Dialer{Timeout: StallTimeout, Control: limitUnsent}).DialContext
	pool.MaxIdleConns, pool.MaxIdleConnsPerHost, pool.IdleConnTimeout = idleConnectionsMax, idleConnectionsMax, idleTimeout
	pool.TLSHandshakeTimeout, pool.DisableCompression = StallTimeout, true
	// With a connection to each request, one that stalls or is closed by the
	// guard takes no other with it.
	pool.Protocols = new(http.Protocols)
	pool.Protocols.SetHTTP1(true)
	if pool.TLSClientConfig != nil {
		pool.TLSClientConfig.NextProtos = nil // a pool that was cloned may still offer HTTP/2
	}
	context.AfterFunc(life, pool.CloseIdleConnections)
	return &http.Client{Transport: transport{pool, StallTimeout}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// A transport is the last of our code that a request passes through. It enforces
// the context's guard, and ends requests that stall.
type transport struct {
	next         http.RoundTripper
	stallTimeout time.Duration
}

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, abandon := context.WithCancelCause(request.Context())
	watchdog := time.AfterFunc(t.stallTimeout, func() { abandon(bucket.ErrStalled) })
	wrote := func(bytes int64) {
		watchdog.Reset(t.stallTimeout + t.stallTimeout*time.Duration(min(bytes/bufferedBytes, bufferedTimeoutsMax)))
	}
	finish := func() {
		watchdog.Stop()
		abandon(nil)
	}

	request = request.WithContext(ctx)
	if request.Method != http.MethodGet {
		request = t.guarded(request, abandon, wrote)
	}
	response, err := t.next.RoundTrip(request)
	if err != nil {
		if cause := context.Cause(ctx); cause != nil {
			err = cause
		}
		finish()
		return nil, err
	}
	watchdog.Reset(t.stallTimeout)
	response.Body = &watchedBody{
		body: response.Body, afterClose: finish,
		beforeRead: func() error { return nil },
		afterRead:  func(int64) { watchdog.Reset(t.stallTimeout) },
	}
	return response, nil
}

// guarded returns a copy of request that is abandoned once its guard objects.
func (t transport) guarded(request *http.Request, abandon func(error), wrote func(bytes int64)) *http.Request {
	ctx := request.Context()
	check := func() error {
		err := bucket.CheckGuard(ctx)
		if err != nil {
			abandon(err)
		}
		return err
	}
	// Checking before RoundTrip would be too soon: dialling can take seconds, and
	// net/http tries again by itself if a kept connection turns out to be dead.
	// GotConn comes after both, just before the first byte. It cannot return an
	// error, but it can leave nowhere to write.
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			if check() != nil {
				got.Conn.Close()
			}
			wrote(0)
		},
	}))
	if request.Body != nil && request.Body != http.NoBody {
		body := &watchedBody{body: request.Body, afterRead: wrote, afterClose: func() {}, garble: garbledByte(ctx)}
		body.beforeRead = func() error {
			if body.bytes > 0 {
				awaitGuard(ctx, t.stallTimeout/guardWaitShare)
			}
			return check()
		}
		request.Body, request.GetBody = body, nil
	}
	return request
}

// awaitGuard holds up a put that is under way, which sends nothing meanwhile. A
// guard closes for a moment whenever the process is short of CPU. If that ended
// the put, one that takes minutes on a slow link would never get through.
func awaitGuard(ctx context.Context, limit time.Duration) {
	for began := time.Now(); bucket.CheckGuard(ctx) != nil && time.Since(began) < limit; {
		if wait.Sleep(ctx, guardPoll) != nil {
			return
		}
	}
}

// A watchedBody reports each use of a request's or a response's body.
type watchedBody struct {
	body       io.ReadCloser
	bytes      int64 // read so far
	beforeRead func() error
	afterRead  func(bytes int64)
	afterClose func()
	garble     int64 // if not 0, the offset of a byte to change
}

func (b *watchedBody) Read(p []byte) (int, error) {
	if err := b.beforeRead(); err != nil {
		return 0, err
	}
	n, err := b.body.Read(p)
	if at := b.garble - b.bytes; b.garble != 0 && 0 <= at && at < int64(n) {
		p[at] ^= 1
	}
	b.bytes += int64(n)
	b.afterRead(b.bytes)
	return n, err
}

func (b *watchedBody) Close() error {
	defer b.afterClose()
	return b.body.Close()
}

type garbleKey struct{}

// WithGarbling returns a context under which a request's body changes at offset on its way. It shows whether a store tests checksums.
func WithGarbling(ctx context.Context, offset int64) context.Context {
	return context.WithValue(ctx, garbleKey{}, offset)
}

func garbledByte(ctx context.Context) int64 {
	offset, _ := ctx.Value(garbleKey{}).(int64)
	return offset
}
