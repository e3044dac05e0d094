package s3

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/cairn-kv/cairn/internal/bucket"
)

const (
	// idleConnectionsMax is how many connections stay warm between requests. A
	// restore has about 64 requests in flight.
	idleConnectionsMax = 128
	// idleTimeout is under the 20 s or so after which S3 closes an idle
	// connection: a put that meets that close cannot be sent again.
	idleTimeout = 15 * time.Second
	// stallTimeout ends a request that has moved no byte for this long, however
	// large it is and whatever its caller's deadline.
	stallTimeout = 15 * time.Second
)

var errStalled = errors.New("the connection stalled")

func newPool() *awshttp.BuildableClient {
	return awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
		t.MaxIdleConns, t.MaxIdleConnsPerHost, t.IdleConnTimeout = idleConnectionsMax, idleConnectionsMax, idleTimeout
		// With a connection to each request, one that stalls or is closed by the
		// guard takes no other with it.
		t.Protocols = new(http.Protocols)
		t.Protocols.SetHTTP1(true)
	})
}

// A transport is the last of our code that a request passes through. It enforces
// the context's guard, and ends requests that stall.
type transport struct {
	next         s3.HTTPClient
	stallTimeout time.Duration
}

func (t transport) Do(request *http.Request) (*http.Response, error) {
	ctx, abandon := context.WithCancelCause(request.Context())
	watchdog := time.AfterFunc(t.stallTimeout, func() { abandon(errStalled) })
	progress := func() error {
		watchdog.Reset(t.stallTimeout)
		return nil
	}
	finish := func() {
		watchdog.Stop()
		abandon(nil)
	}

	request = request.WithContext(ctx)
	if request.Method == http.MethodPut || request.Method == http.MethodDelete {
		request = guarded(request, abandon, progress)
	}
	response, err := t.next.Do(request)
	if err != nil {
		if cause := context.Cause(ctx); cause != nil {
			err = cause
		}
		finish()
		return nil, err
	}
	response.Body = watchedBody{response.Body, progress, finish}
	return response, nil
}

// guarded returns a copy of request that is abandoned once its guard objects.
func guarded(request *http.Request, abandon func(error), progress func() error) *http.Request {
	ctx := request.Context()
	check := func() error {
		if err := bucket.CheckGuard(ctx); err != nil {
			abandon(err)
			return err
		}
		return progress()
	}
	// Checking before Do would be too soon: dialling can take seconds, and
	// net/http tries again by itself if a kept connection turns out to be dead.
	// GotConn comes after both, just before the first byte. It cannot return an
	// error, but it can leave nowhere to write.
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			if check() != nil {
				got.Conn.Close()
			}
		},
	}))
	if request.Body != nil && request.Body != http.NoBody {
		request.Body, request.GetBody = watchedBody{request.Body, check, func() {}}, nil
	}
	return request
}

// A watchedBody reports each use of a request's or a response's body.
type watchedBody struct {
	body       io.ReadCloser
	beforeRead func() error
	afterClose func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	if err := b.beforeRead(); err != nil {
		return 0, err
	}
	return b.body.Read(p)
}

func (b watchedBody) Close() error {
	defer b.afterClose()
	return b.body.Close()
}
