package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
)

// A view shows a backup's data under the names that it had in the source, beside some objects that are made up.
type view struct {
	backup bucket.Bucket
	made   map[string]func(context.Context) ([]byte, error)
}

var errReadOnly = fmt.Errorf("%w: it is a backup", errors.ErrUnsupported)

func (v view) Get(ctx context.Context, name string) ([]byte, string, error) {
	if makeUp, ok := v.made[name]; ok {
		data, err := makeUp(ctx)
		return data, name, err
	}
	return v.backup.Get(ctx, dataPrefix+name)
}

func (v view) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return v.backup.GetRange(ctx, dataPrefix+name, offset, length)
}

func (v view) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	objects, err := v.backup.List(ctx, dataPrefix+prefix)
	for i := range objects {
		objects[i].Name = strings.TrimPrefix(objects[i].Name, dataPrefix)
	}
	return objects, err
}

// Register is where restores note their revisions. That is the only thing that a reader writes.
func (v view) Register() bucket.Bucket { return v.backup }

func (view) Put(context.Context, string, []byte, bucket.Condition) (string, error) {
	return "", errReadOnly
}

func (view) Delete(context.Context, string) error { return errReadOnly }
