package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A spool is a temporary file that holds the large values of a state during a Fork. A snapshot
// is written in key order, but chunks are in revision order. Without the spool, loading the
// values for each part would read every chunk since the last snapshot again.
type spool struct {
	file    *os.File // already unlinked, so it cannot be left behind
	keys    []*entry.KeyValue
	offsets []int64 // of each key's value
}

// spoolValues copies the large values of the sorted keys into a new spool. The caller closes
// its file.
func (a *Archive) spoolValues(ctx context.Context, m head.Manifest, keys []*entry.KeyValue) (*spool, error) {
	file, err := os.CreateTemp("", "cairn-values-")
	if err != nil {
		return nil, err
	}
	s := &spool{file: file, keys: keys, offsets: make([]int64, len(keys))}
	var size int64
	for i, kv := range keys {
		s.offsets[i] = size
		if kv.Value.Large() {
			size += int64(kv.Value.Len())
		}
	}
	a.opts.Logger.Info("copying the large values to a temporary file", "directory", os.TempDir(), "bytes", size)
	err = os.Remove(file.Name())
	if err == nil {
		err = s.fill(withRestoreRetries(ctx), a, m)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copy the large values: %w", err), file.Close())
	}
	return s, nil
}

func (s *spool) fill(ctx context.Context, a *Archive, m head.Manifest) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	left := slices.Clone(s.keys)
	for {
		copied := make([]bool, len(left))
		err := a.ReadValues(ctx, m, left, func(i int, stored []byte) {
			if _, err := s.file.WriteAt(left[i].WithValue(stored).Value.Bytes(), s.offsets[i]); err != nil {
				fail(err)
			}
			copied[i] = true
		})
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !errors.Is(err, ErrGone) {
			return err
		}
		for i := range left {
			if copied[i] {
				left[i] = nil
			}
		}
		v, err := a.ExistingHead(ctx)
		if err != nil {
			return err
		}
		m = v.Manifest
	}
}

// load is a Loader. kvs must be a consecutive run of s.keys.
func (s *spool) load(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
	if len(kvs) == 0 {
		return nil
	}
	first, _ := slices.BinarySearchFunc(s.keys, kvs[0].Key, func(kv *entry.KeyValue, key []byte) int { return bytes.Compare(kv.Key, key) })
	for i, kv := range kvs {
		if !kv.NeedsLoading() {
			continue
		}
		value := make([]byte, kv.Value.Len())
		if _, err := s.file.ReadAt(value, s.offsets[first+i]); err != nil {
			return err
		}
		if !kv.ValueID().Matches(value) {
			return fmt.Errorf("%w: %v has changed in the temporary file", codec.ErrCorrupt, kv.ValueID())
		}
		kvs[i] = kv.WithValue(value)
	}
	return nil
}
