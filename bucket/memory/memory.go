// Package memory is a bucket that lives in the process, for tests and the
// simulation. It never fails and never waits, and its answers depend only on
// the calls made and the clock it was given. To inject faults, wrap it.
package memory

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/bucket"
)

// Bucket implements [bucket.Bucket].
type Bucket struct {
	now func() time.Time

	mu      sync.Mutex // guards objects
	objects map[string]object
}

// An object is immutable.
type object struct {
	data     []byte
	etag     string
	modified time.Time
}

// New returns an empty bucket that dates its objects by now.
func New(now func() time.Time) *Bucket {
	return &Bucket{now: now, objects: map[string]object{}}
}

// Clone returns an independent copy of the bucket as it is at this instant.
func (b *Bucket) Clone() *Bucket {
	b.mu.Lock()
	defer b.mu.Unlock()
	return &Bucket{now: b.now, objects: maps.Clone(b.objects)}
}

// Get implements [bucket.Bucket].
func (b *Bucket) Get(ctx context.Context, name string) ([]byte, string, error) {
	o, err := b.find(ctx, name)
	return slices.Clone(o.data), o.etag, err
}

// GetRange implements [bucket.Bucket].
func (b *Bucket) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if offset < 0 || length <= 0 {
		return nil, fmt.Errorf("get %s: bad range of %d bytes from %d", name, length, offset)
	}
	o, err := b.find(ctx, name)
	rest := o.data[min(offset, int64(len(o.data))):]
	data := bucket.Buffer(ctx, min(length, int64(len(rest))))
	copy(data, rest)
	return data, err
}

func (b *Bucket) find(ctx context.Context, name string) (object, error) {
	if err := ctx.Err(); err != nil {
		return object{}, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	o, ok := b.objects[name]
	if !ok {
		return object{}, fmt.Errorf("get %s: %w", name, bucket.ErrNotFound)
	}
	return o, nil
}

// Put implements [bucket.Bucket]. As on S3, equal contents have equal ETags.
func (b *Bucket) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if err := mayWrite(ctx); err != nil {
		return "", fmt.Errorf("put %s: %w", name, err)
	}
	o := object{data: slices.Clone(data), etag: strconv.FormatUint(xxhash.Sum64(data), 16), modified: b.now()}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !cond.Holds(b.objects[name].etag) {
		return "", fmt.Errorf("put %s: %w", name, bucket.ErrConditionFailed)
	}
	b.objects[name] = o
	return o.etag, nil
}

// List implements [bucket.Bucket].
func (b *Bucket) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	var list []bucket.Object
	for name, o := range b.objects {
		if strings.HasPrefix(name, prefix) {
			list = append(list, bucket.Object{Name: name, Bytes: int64(len(o.data)), Modified: o.modified, ETag: o.etag})
		}
	}
	slices.SortFunc(list, func(x, y bucket.Object) int { return strings.Compare(x.Name, y.Name) })
	return list, nil
}

// Delete implements [bucket.Bucket].
func (b *Bucket) Delete(ctx context.Context, name string) error {
	if err := mayWrite(ctx); err != nil {
		return fmt.Errorf("delete %s: %w", name, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.objects, name)
	return nil
}

func mayWrite(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return bucket.CheckGuard(ctx)
}
