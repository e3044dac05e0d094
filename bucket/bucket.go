// Package bucket is the object store as Cairn needs it: strongly consistent,
// with atomic conditional puts. Each backend has a package below this one.
package bucket

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"
)

// Errors that a caller can act on. After any other error from Put or Delete the
// outcome is unknown, and the request may still take effect much later.
var (
	ErrNotFound = errors.New("no such object")
	ErrNoBucket = errors.New("no such bucket")
	// ErrConditionFailed says that this attempt changed nothing. It says nothing
	// of earlier attempts with the same bytes.
	ErrConditionFailed = errors.New("condition failed")
)

// Errors that say why a request has failed. Its outcome still counts as unknown.
var (
	ErrDenied    = errors.New("access denied")
	ErrThrottled = errors.New("the store asks for fewer requests")
	// ErrConflict says that a rival put was in progress, which may yet fail.
	ErrConflict = errors.New("a rival put was under way")
)

// ErrAbandoned is for a guard's error to wrap, so that it is not taken for a fault of the store's.
var ErrAbandoned = errors.New("abandoned")

// A Bucket holds objects under slash-separated names. Each call is one attempt:
// retrying is the caller's decision, though a read that goes silent is sent again beside the first. A call that stops making progress fails by
// itself, so it needs no deadline. After the store has throttled a name, the next
// call for it may first wait for a few seconds. A Bucket is safe for concurrent use.
type Bucket interface {
	// Get returns a whole object and its ETag.
	Get(ctx context.Context, name string) (data []byte, etag string, err error)
	// GetRange returns length bytes from offset, or fewer (even none) if the
	// object ends first. The length must be positive.
	GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// Put stores an object if cond holds, and returns its ETag. After a failure
	// it may go on reading data.
	Put(ctx context.Context, name string, data []byte, cond Condition) (etag string, err error)
	// List returns every object whose name has the prefix, sorted by name.
	List(ctx context.Context, prefix string) ([]Object, error)
	// Delete removes an object. Removing a missing one is not an error.
	Delete(ctx context.Context, name string) error
}

// Endpoint returns where b sends its requests, without the scheme or any secret, whether its URL or the environment said so.
// It is empty for a directory and for AWS's own S3, where the bucket's name says it all. A wrapper passes the method on.
func Endpoint(b Bucket) string {
	if b, ok := b.(interface{ Endpoint() string }); ok {
		return b.Endpoint()
	}
	return ""
}

// A Condition restricts a Put. The zero Condition always holds.
type Condition struct {
	Absent bool   // the object must not exist
	ETag   string // if not empty, the object must exist with this ETag
}

// Holds reports whether c allows a put over the object whose ETag is current,
// which is empty if there is no object.
func (c Condition) Holds(current string) bool {
	return (!c.Absent || current == "") && (c.ETag == "" || c.ETag == current)
}

// An Object is one row of a listing.
type Object struct {
	Name  string
	Bytes int64
	// Modified is the time that the store itself gave the last put. Every listing shows the same, by any endpoint.
	Modified time.Time
	// ETag is the one that Get would return, or empty if the store does not list it.
	ETag string
}

type guardKey struct{}

// WithGuard returns a context under which a backend calls guard just before
// each put or delete leaves the process, and whenever it reads from a put's
// body, and abandons the request with guard's error. A put that is under way may
// first wait a little, sending nothing, for guard to relent. It is how the leader
// lease reaches below every retry.
func WithGuard(ctx context.Context, guard func() error) context.Context {
	return context.WithValue(ctx, guardKey{}, guard)
}

// CheckGuard calls ctx's guard, if it has one.
func CheckGuard(ctx context.Context) error {
	if guard, ok := ctx.Value(guardKey{}).(func() error); ok {
		return guard()
	}
	return nil
}

// HasGuard reports whether ctx has a guard, as only a leader's does.
func HasGuard(ctx context.Context) bool { return ctx.Value(guardKey{}) != nil }

type landmarkKey struct{}

// WithLandmark returns a context under which a put is of use only beside the object of that name. A backend whose
// contents can be exchanged for a moment, as a directory's are when its disk is unmounted, fails the put if that is missing.
func WithLandmark(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, landmarkKey{}, name)
}

// Landmark returns the name of ctx's landmark, or "".
func Landmark(ctx context.Context) string {
	name, _ := ctx.Value(landmarkKey{}).(string)
	return name
}

type bufferKey struct{}

// WithBuffer returns a context under which a get may use buffer's memory for
// its result. It spares a reader of gigabytes the garbage.
func WithBuffer(ctx context.Context, buffer []byte) context.Context {
	return context.WithValue(ctx, bufferKey{}, buffer)
}

// Buffer returns n bytes: of ctx's buffer if it has one that large, or else new ones.
func Buffer(ctx context.Context, n int64) []byte {
	if buffer, _ := ctx.Value(bufferKey{}).([]byte); n > 0 && int64(cap(buffer)) >= n {
		return buffer[:n]
	}
	return make([]byte, n)
}

type progressKey struct{}

// WithProgress returns a context under which a get calls arrived as its bytes come in, with how
// many it has so far. That tells a slow get from one that hangs. A backend that takes no time need not call it.
func WithProgress(ctx context.Context, arrived func(bytes int64)) context.Context {
	return context.WithValue(ctx, progressKey{}, arrived)
}

// Progress returns what ctx wants a get to call, or nil.
func Progress(ctx context.Context) func(bytes int64) {
	arrived, _ := ctx.Value(progressKey{}).(func(int64))
	return arrived
}

// progressBytes is the most that is read between two reports of progress, since a file returns nothing until it has all that was asked for.
const progressBytes = 32 << 10

// ReadBody returns the n bytes of a get's result, with ctx's buffer, and reports its progress.
func ReadBody(ctx context.Context, body io.Reader, n int64) ([]byte, error) {
	if arrived := Progress(ctx); arrived != nil {
		body = &reportingReader{body: body, arrived: arrived}
	}
	data := Buffer(ctx, n)
	_, err := io.ReadFull(body, data)
	return data, err
}

type reportingReader struct {
	body    io.Reader
	bytes   int64
	arrived func(int64)
}

func (r *reportingReader) Read(p []byte) (int, error) {
	n, err := r.body.Read(p[:min(len(p), progressBytes)])
	r.bytes += int64(n)
	r.arrived(r.bytes)
	return n, err
}

type loggerKey struct{}

// WithLogger returns a context to open a bucket with, which then logs when its credentials cannot be renewed.
// Requests go on with the old ones, so nothing else shows that until those stop working.
func WithLogger(ctx context.Context, logger *slog.Logger) context.Context {
	return context.WithValue(ctx, loggerKey{}, logger)
}

// Logger returns ctx's logger, or one that logs nothing.
func Logger(ctx context.Context) *slog.Logger {
	if logger, ok := ctx.Value(loggerKey{}).(*slog.Logger); ok {
		return logger
	}
	return slog.New(slog.DiscardHandler)
}
