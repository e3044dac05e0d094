// Package bucket defines the object store that a Cairn cluster lives in.
//
// Two backends come with Cairn: package s3, for Amazon S3 and compatible stores, and package
// memory, for tests. To use another store, implement [Bucket].
//
// # Writing a backend
//
// Cairn chooses its leader by conditional puts, and its safety depends on these rules:
//
//   - Every operation is strongly consistent. Once a Put or Delete has succeeded, every later
//     Get, GetRange and List sees its effect, from any process.
//   - A Put is atomic. No reader sees part of an object, and the [Condition] is checked in the
//     same step as the write. Of several puts that race with the same Absent or ETag condition
//     and with new contents, at most one succeeds.
//   - Each call is a single attempt. Turn off the retries of the store's client library. A
//     conditional put that is silently retried can report [ErrConditionFailed] after its first
//     attempt has succeeded.
//   - Return the errors of this package only when they are certain. They may be wrapped. For a
//     timeout, a lost connection or an ambiguous answer, return any other error. Cairn then
//     treats the outcome as unknown.
//   - Put and Delete call [CheckGuard] as late as possible before they send the request, and
//     fail with its error. This stops a leader whose lease has ended from writing. Reads
//     ignore the guard.
//   - Every call returns when its context ends, and fails by itself if it stops making
//     progress. Callers may set no deadline, because a large object may take minutes on a slow
//     link.
//
// A backend may also read into the slice that [Buffer] returns, which saves allocations.
//
// Check a backend with package buckettest. Package memory is a complete example in about a
// hundred lines.
package bucket

import (
	"context"
	"errors"
	"time"
)

// These are the errors that a caller can act on, with [errors.Is]. After any other error from
// Put or Delete the outcome is unknown, and the request may still take effect much later.
var (
	// ErrNotFound says that Get or GetRange found no object with that name.
	ErrNotFound = errors.New("no such object")
	// ErrNoBucket says that the bucket itself does not exist. Cairn does not retry it.
	ErrNoBucket = errors.New("no such bucket")
	// ErrConditionFailed says that a Put's condition did not hold, and that this call changed
	// nothing. An earlier call with the same bytes may still have taken effect.
	ErrConditionFailed = errors.New("condition failed")
)

// A Bucket stores objects under slash-separated names. One Bucket holds one cluster, so a
// backend that shares a store adds its own prefix to the names, and removes it from listings.
// A Bucket must be safe for concurrent use, with hundreds of calls in flight. The package
// documentation has the rules that an implementation must follow.
type Bucket interface {
	// Get returns a whole object and its ETag, or ErrNotFound. The caller may modify the data.
	//
	// An ETag is an opaque, non-empty string that identifies a version of an object. It must
	// change when the contents change. It may be a hash of the contents.
	Get(ctx context.Context, name string) (data []byte, etag string, err error)
	// GetRange returns length bytes of an object, starting at offset, or ErrNotFound. If the
	// object ends first, it returns fewer bytes, or none, without an error. A negative offset,
	// or a length that is not positive, is an error.
	GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// Put creates or replaces an object if cond holds, and returns its new ETag. Otherwise it
	// returns ErrConditionFailed, as it also does if cond has an ETag and the object does not
	// exist.
	//
	// Put must not modify data. After a successful Put the caller may reuse data, so the
	// backend must not keep it. After a failed Put the backend may go on reading it.
	Put(ctx context.Context, name string, data []byte, cond Condition) (etag string, err error)
	// List returns every object whose name starts with prefix, sorted bytewise by name. A
	// slash has no special meaning, and a backend whose store returns pages must fetch them
	// all.
	List(ctx context.Context, prefix string) ([]Object, error)
	// Delete removes an object. Removing a missing one is not an error.
	Delete(ctx context.Context, name string) error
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

// An Object describes one object in a listing.
type Object struct {
	Name     string
	Bytes    int64
	Modified time.Time
}

type guardKey struct{}

// WithGuard returns a context that carries a guard for writes. A backend calls the guard,
// through [CheckGuard], just before each put or delete leaves the process, and again whenever
// it sends more of a put's body. If the guard returns an error, the backend abandons the
// request with that error. The guard may block, and the request must send nothing meanwhile.
//
// The leader uses a guard to stop its writes when its lease ends, even those that are already
// waiting for a connection.
func WithGuard(ctx context.Context, guard func() error) context.Context {
	return context.WithValue(ctx, guardKey{}, guard)
}

// CheckGuard calls the guard that [WithGuard] put in ctx, and returns its error. It returns
// nil if ctx has no guard.
func CheckGuard(ctx context.Context) error {
	if guard, ok := ctx.Value(guardKey{}).(func() error); ok {
		return guard()
	}
	return nil
}

type bufferKey struct{}

// WithBuffer returns a context under which Get or GetRange may use buffer's memory for its
// result. It lets a caller that reads gigabytes avoid garbage. Use the context for one read at
// a time.
func WithBuffer(ctx context.Context, buffer []byte) context.Context {
	return context.WithValue(ctx, bufferKey{}, buffer)
}

// Buffer returns a slice of n bytes for a backend to read into. It uses the buffer that
// [WithBuffer] put in ctx if that is large enough, and allocates otherwise.
func Buffer(ctx context.Context, n int64) []byte {
	if buffer, _ := ctx.Value(bufferKey{}).([]byte); n > 0 && int64(cap(buffer)) >= n {
		return buffer[:n]
	}
	return make([]byte, n)
}
