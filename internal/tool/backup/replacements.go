package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cairn-kv/cairn/bucket"
)

const (
	// againPrefix is followed by a serial number, and the name of the object that is replaced.
	againPrefix = "again/"
	// replacementsMax keeps a store that damages all that it is given from being filled.
	replacementsMax = 8
)

// replacements is a backup's bucket in which each object that has been copied again reads as its last copy.
// So damage is mended without overwriting, which a backup's store may forbid.
type replacements struct {
	bucket.Bucket

	changing sync.Mutex // is held across requests, so that an older listing cannot hide a newer copy
	mu       sync.Mutex // guards last
	last     map[string]replacement
}

type replacement struct {
	bucket.Object // under the name of the original
	serial        int
}

// storedName takes the serial number 0 for the original.
func storedName(name string, serial int) string {
	if serial == 0 {
		return name
	}
	return fmt.Sprintf("%s%d/%s", againPrefix, serial, name)
}

func (r *replacements) serial(name string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last[name].serial
}

// load finds out which objects have been replaced.
func (r *replacements) load(ctx context.Context) error {
	r.changing.Lock()
	defer r.changing.Unlock()
	objects, err := r.Bucket.List(ctx, againPrefix)
	if err != nil {
		return err
	}
	last := map[string]replacement{}
	for _, o := range objects {
		number, name, _ := strings.Cut(strings.TrimPrefix(o.Name, againPrefix), "/")
		if serial, _ := strconv.Atoi(number); serial > last[name].serial && serial <= replacementsMax && storedName(name, serial) == o.Name {
			o.Name = name
			last[name] = replacement{o, serial}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = last
	return nil
}

// replace calls put with the names under which the next copy of an object may be stored, until one is not taken.
func (r *replacements) replace(name string, bytes int, put func(stored string) error) error {
	r.changing.Lock()
	defer r.changing.Unlock()
	for serial := r.serial(name) + 1; serial <= replacementsMax; serial++ {
		if err := put(storedName(name, serial)); errors.Is(err, errTaken) {
			continue
		} else if err != nil {
			return err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.last[name] = replacement{bucket.Object{Name: name, Bytes: int64(bytes)}, serial}
		return nil
	}
	return fmt.Errorf("the backup's %s %w", name, errSpoiled)
}

func (r *replacements) Get(ctx context.Context, name string) ([]byte, string, error) {
	return r.Bucket.Get(ctx, storedName(name, r.serial(name)))
}

func (r *replacements) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return r.Bucket.GetRange(ctx, storedName(name, r.serial(name)), offset, length)
}

func (r *replacements) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	objects, err := r.Bucket.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	objects = slices.DeleteFunc(objects, func(o bucket.Object) bool { return r.last[o.Name].serial > 0 })
	for name, last := range r.last {
		if strings.HasPrefix(name, prefix) {
			objects = append(objects, last.Object)
		}
	}
	slices.SortFunc(objects, func(x, y bucket.Object) int { return strings.Compare(x.Name, y.Name) })
	return objects, nil
}

// Delete removes every copy, the last one last.
func (r *replacements) Delete(ctx context.Context, name string) error {
	for serial := range r.serial(name) + 1 {
		if err := r.Bucket.Delete(ctx, storedName(name, serial)); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.last, name)
	return nil
}
