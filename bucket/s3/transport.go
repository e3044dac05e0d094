package s3

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/cairn-kv/cairn/bucket"
)

const (
	// idleConnectionsMax is how many connections stay warm between requests. A
	// restore has up to 256 requests in flight.
	idleConnectionsMax = 256
	// idleTimeout is shorter than the 20 s or so after which S3 closes an idle connection. A
	// put that is sent just as S3 closes the connection fails, and cannot be resent safely.
	idleTimeout = 15 * time.Second
	// stallTimeout ends a request that has moved no byte for this long, however
	// large it is and whatever its caller's deadline.
	stallTimeout = 15 * time.Second
	// Bytes that have been written may still be crossing a slow link, in the buffers of the
	// kernel or of a proxy, where their progress cannot be seen. So a put is allowed one more
	// stallTimeout for each bufferedBytes that it has written, up to bufferedTimeoutsMax more.
	bufferedBytes       = 256 << 10
	bufferedTimeoutsMax = 3
)

var errStalled = errors.New("the connection stalled")

func newPool() *awshttp.BuildableClient {
	limited := awshttp.NewBuildableClient().WithDialerOptions(func(d *net.Dialer) { d.Control = limitUnsent })
	return limited.WithTransportOptions(func(t *http.Transport) {
		t.MaxIdleConns, t.MaxIdleConnsPerHost, t.IdleConnTimeout = idleConnectionsMax, idleConnectionsMax, idleTimeout
		// HTTP/1 gives each request its own connection, so closing one that has stalled, or
		// whose guard has failed, does not affect the others.
		t.Protocols = new(http.Protocols)
		t.Protocols.SetHTTP1(true)
	})
}

// A transport wraps the HTTP client below the SDK. It enforces the context's guard, and
// cancels requests that stall.
type transport struct {
	next         s3.HTTPClient
	stallTimeout time.Duration
}

func (t transport) Do(request *http.Request) (*http.Response, error) {
	ctx, abandon := context.WithCancelCause(request.Context())
	watchdog := time.AfterFunc(t.stallTimeout, func() { abandon(errStalled) })
	wrote := func(bytes int64) {
		watchdog.Reset(t.stallTimeout + t.stallTimeout*time.Duration(min(bytes/bufferedBytes, bufferedTimeoutsMax)))
	}
	finish := func() {
		watchdog.Stop()
		abandon(nil)
	}

	request = request.WithContext(ctx)
	if request.Method == http.MethodPut || request.Method == http.MethodDelete {
		request = guarded(request, abandon, wrote)
	}
	response, err := t.next.Do(request)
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

// guarded returns a copy of request that is abandoned as soon as its guard returns an error.
func guarded(request *http.Request, abandon func(error), wrote func(bytes int64)) *http.Request {
	ctx := request.Context()
	check := func() error {
		err := bucket.CheckGuard(ctx)
		if err != nil {
			abandon(err)
		}
		return err
	}
	// Checking before Do would be too early: dialling can take seconds, and net/http retries
	// by itself if an idle connection turns out to be dead. GotConn is called after both, just
	// before the first byte is sent. It cannot return an error, so it closes the connection
	// instead.
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			if check() != nil {
				got.Conn.Close()
			}
			wrote(0)
		},
	}))
	if request.Body != nil && request.Body != http.NoBody {
		request.Body, request.GetBody = &watchedBody{body: request.Body, beforeRead: check, afterRead: wrote, afterClose: func() {}}, nil
	}
	return request
}

// A watchedBody calls hooks as the body of a request or a response is read and closed.
type watchedBody struct {
	body       io.ReadCloser
	bytes      int64 // read so far
	beforeRead func() error
	afterRead  func(bytes int64)
	afterClose func()
}

func (b *watchedBody) Read(p []byte) (int, error) {
	if err := b.beforeRead(); err != nil {
		return 0, err
	}
	n, err := b.body.Read(p)
	b.bytes += int64(n)
	b.afterRead(b.bytes)
	return n, err
}

func (b *watchedBody) Close() error {
	defer b.afterClose()
	return b.body.Close()
}
