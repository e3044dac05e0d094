package main

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/reach"
	"github.com/cairn-kv/cairn/internal/tool/backup"
)

// A bucketFlag is a flag that names a bucket.
type bucketFlag struct {
	url  string
	keys *keyFlag // is nil for a command that reads no data
}

func newBucketFlag(cmd *cobra.Command, name, usage string) *bucketFlag {
	f := newOptionalBucketFlag(cmd, name, usage)
	_ = cmd.MarkPersistentFlagRequired(name) // fails only if there is no such flag
	return f
}

func newOptionalBucketFlag(cmd *cobra.Command, name, usage string) *bucketFlag {
	f := new(bucketFlag)
	cmd.PersistentFlags().StringVar(&f.url, name, "", usage+": "+stores.Forms)
	return f
}

// withKeys is for a command that reads or writes the bucket's data.
func (f *bucketFlag) withKeys(keys *keyFlag) *bucketFlag {
	f.keys = keys
	return f
}

// open returns the bucket's archive, which logs progress to standard error.
func (f *bucketFlag) open(cmd *cobra.Command) (*archive.Archive, error) {
	b, options, err := f.openBucket(cmd)
	if err != nil {
		return nil, err
	}
	return archive.New(b, options), nil
}

func (f *bucketFlag) openBucket(cmd *cobra.Command) (bucket.Bucket, archive.Options, error) {
	keys, err := f.keys.ring()
	if err != nil {
		return nil, archive.Options{}, err
	}
	b, err := stores.Open(bucket.WithLogger(cmd.Context(), progressLogger(cmd)), f.url)
	return b, archive.Options{URL: f.url, Keys: keys, WithoutData: f.keys == nil, Open: stores.Open, Logger: progressLogger(cmd)}, err
}

// openEither returns a cluster's archive, or else a backup.
func (f *bucketFlag) openEither(cmd *cobra.Command) (*archive.Archive, *backup.Backup, error) {
	b, options, err := f.openBucket(cmd)
	if err != nil {
		return nil, nil, err
	}
	a := archive.New(b, options)
	switch _, err := a.CurrentHead(cmd.Context()); {
	case err == nil, head.IsLoss(err): // which the command explains
		return a, nil, nil
	case !errors.Is(err, head.ErrBackup):
		return nil, nil, err
	}
	copied, err := backup.Open(cmd.Context(), b, options)
	return nil, copied, err
}

// openAt is open for a command that reads one moment, which it may also do in a backup. It refuses a time that the source is not shown to reach.
func (f *bucketFlag) openAt(cmd *cobra.Command, at archive.RestorePoint) (_ *archive.Archive, isBackup bool, _ error) {
	a, copied, err := f.openEither(cmd)
	if copied != nil {
		stretch, err := copied.At(cmd.Context(), at)
		return stretch.Archive, true, err
	}
	if err == nil && !at.Time.IsZero() {
		if err = reach.Time(cmd.Context(), a, at.Time); errors.Is(err, archive.ErrNotRetained) {
			err = fmt.Errorf("%w. To do without any later writes, give --revision", err)
		}
	}
	return a, false, err
}

// checkNewest is for commands that show what they can of a head that was rolled back, and must then fail.
func checkNewest(cmd *cobra.Command, a *archive.Archive) error {
	return a.CheckSource(cmd.Context(), head.Mark{})
}

func progressLogger(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}
