package check

import (
	"context"
	"strings"
	"sync"

	"github.com/cairn-kv/cairn/bucket"
)

// A folder is the part of a bucket below a prefix.
type folder struct {
	inner   bucket.Bucket
	prefix  string
	written *sync.Map // the names that have been put and not deleted, by any endpoint
}

func (f folder) Get(ctx context.Context, name string) ([]byte, string, error) {
	return f.inner.Get(ctx, f.prefix+name)
}

func (f folder) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return f.inner.GetRange(ctx, f.prefix+name, offset, length)
}

func (f folder) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	etag, err := f.inner.Put(ctx, f.prefix+name, data, cond)
	if err == nil {
		f.written.Store(name, nil)
	}
	return etag, err
}

func (f folder) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	listed, err := f.inner.List(ctx, f.prefix+prefix)
	for i := range listed {
		listed[i].Name = strings.TrimPrefix(listed[i].Name, f.prefix)
	}
	return listed, err
}

func (f folder) Delete(ctx context.Context, name string) error {
	err := f.inner.Delete(ctx, f.prefix+name)
	if err == nil {
		f.written.Delete(name)
	}
	return err
}

func (f folder) leftOver() (names []string) {
	for name := range f.written.Range {
		names = append(names, name.(string))
	}
	return names
}
