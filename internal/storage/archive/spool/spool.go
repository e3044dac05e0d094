// Package spool copies a state's large values from the bucket to a temporary file.
package spool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A File is a temporary file with the large values of a state, for a fork or an undo. A snapshot is
// written in the order of the keys, and chunks are in that of the revisions. So loading each
// part's values from the bucket would read every chunk since the last snapshot many times.
type File struct {
	file    *os.File   // has no name, and so cannot be left behind
	key     *crypt.Key // of the file, if the cluster is encrypted
	keys    []*entry.KeyValue
	offsets []int64 // of each key's value, which has room for its plain form
	lengths []int32 // of what is there
}

// Values copies the values of keys, which are in order.
func Values(ctx context.Context, a *archive.Archive, m head.Manifest, keys []*entry.KeyValue) (*File, error) {
	file, err := os.CreateTemp("", "cairn-values-")
	if err != nil {
		return nil, err
	}
	s := &File{file: file, key: a.Options().Keys.NewKey(), keys: keys, offsets: make([]int64, len(keys)), lengths: make([]int32, len(keys))}
	var size int64
	for i, kv := range keys {
		if s.offsets[i] = size; kv.Value.Large() {
			size += int64(kv.Value.Len() + s.key.Overhead())
		}
	}
	a.Options().Logger.Info("copying the large values to a temporary file", "directory", os.TempDir(), "bytes", size)
	if err = os.Remove(file.Name()); err == nil {
		err = s.fill(archive.WithRestoreRetries(ctx), a, m)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copy the large values: %w", err), file.Close())
	}
	return s, nil
}

func (s *File) fill(ctx context.Context, a *archive.Archive, m head.Manifest) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for left := slices.Clone(s.keys); ; {
		copied := make([]bool, len(left))
		err := a.ReadValues(ctx, m, left, func(i int, value []byte) {
			if _, err := s.file.WriteAt(s.key.Encrypted(value, nil), s.offsets[i]); err != nil {
				fail(err)
			}
			s.lengths[i], copied[i] = int32(len(value)), true
		})
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !errors.Is(err, archive.ErrGone) {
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

// Load is a Loader for some of s's keys, in order. It gives their stored forms.
func (s *File) Load(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
	if len(kvs) == 0 {
		return nil
	}
	at, _ := slices.BinarySearchFunc(s.keys, kvs[0].Key, func(kv *entry.KeyValue, key []byte) int { return bytes.Compare(kv.Key, key) })
	for i, kv := range kvs {
		if !kv.NeedsLoading() {
			continue
		}
		for !bytes.Equal(s.keys[at].Key, kv.Key) {
			at++
		}
		value := make([]byte, int(s.lengths[at])+s.key.Overhead())
		if _, err := s.file.ReadAt(value, s.offsets[at]); err != nil {
			return err
		}
		value, err := s.key.Decrypt(value, nil)
		if err != nil || !kv.ValueID().Matches(value) {
			return fmt.Errorf("%w: %v has changed in the temporary file", codec.ErrCorrupt, kv.ValueID())
		}
		kvs[i] = kv.WithValue(value)
	}
	return nil
}

// Close frees the file.
func (s *File) Close() error { return s.file.Close() }
