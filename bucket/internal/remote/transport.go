package remote

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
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
	// A page of a survey may be silent for so many times as long.
	surveyTimeouts = 12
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
	pool.DialContext = newDialer().dial
	pool.MaxIdleConns, pool.MaxIdleConnsPerHost, pool.IdleConnTimeout = idleConnectionsMax, idleConnectionsMax, idleTimeout
	pool.TLSHandshakeTimeout, pool.DisableCompression = StallTimeout, true
	// With a connection to each request, one that stalls or is closed by the
	// guard takes no other with it.
	pool.Protocols = new(http.Protocols)
	pool.Protocols.SetHTTP1(true)
	if pool.TLSClientConfig == nil {
		pool.TLSClientConfig = new(tls.Config)
	}
	pool.TLSClientConfig.NextProtos = nil // a pool that was cloned may still offer HTTP/2
	// A takeover opens many connections at once, which then need not check certificates.
	pool.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(0)
	fresh := pool.Clone()
	fresh.DisableKeepAlives = true
	context.AfterFunc(life, pool.CloseIdleConnections)
	return &http.Client{Transport: transport{pools{pool, fresh}, StallTimeout}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// pools sends a repeat over a new connection, since those that were kept may share the fault of the first copy's.
type pools struct{ kept, fresh http.RoundTripper }

func (p pools) RoundTrip(request *http.Request) (*http.Response, error) {
	if a := attemptOf(request.Context()); a != nil && a.isRepeat {
		return p.fresh.RoundTrip(request)
	}
	return p.kept.RoundTrip(request)
}

// A transport is the last of our code that a request passes through. It enforces
// the context's guard, and ends requests that stall.
type transport struct {
	next         http.RoundTripper
	stallTimeout time.Duration
}

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, abandon := context.WithCancelCause(request.Context())
	if bucket.IsSurvey(ctx) {
		t.stallTimeout *= surveyTimeouts
	}
	attempt := attemptOf(ctx)
	watchdog := time.AfterFunc(t.stallTimeout, func() { abandon(bucket.ErrStalled) })
	wrote := func(bytes int64) {
		attempt.moved()
		watchdog.Reset(t.stallTimeout + t.stallTimeout*time.Duration(min(bytes/bufferedBytes, bufferedTimeoutsMax)))
	}
	var body *watchedBody
	finish := func() {
		watchdog.Stop()
		abandon(nil)
		if body != nil { // another copy may succeed, and the caller then uses the bytes for something else
			body.cut()
		}
	}

	request = request.WithContext(ctx)
	if request.Method != http.MethodGet {
		request = t.guarded(request, abandon, wrote)
	}
	body, _ = request.Body.(*watchedBody)
	response, err := t.next.RoundTrip(request)
	if err != nil {
		if cause := context.Cause(ctx); cause != nil {
			err = cause
		}
		finish()
		return nil, err
	}
	arrived := func(int64) {
		attempt.moved()
		watchdog.Reset(t.stallTimeout)
	}
	arrived(0)
	response.Body = &watchedBody{
		body: response.Body, afterClose: finish,
		beforeRead: func() error { return nil },
		afterRead:  arrived,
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

	mu    sync.Mutex // is held through each read of body, and guards isCut
	isCut bool
}

// cut returns once body will be read no more.
func (b *watchedBody) cut() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isCut = true
}

func (b *watchedBody) Read(p []byte) (int, error) {
	if err := b.beforeRead(); err != nil {
		return 0, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isCut {
		return 0, bucket.ErrAbandoned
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
