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
)

// A bucketFlag is a required flag that names a bucket.
type bucketFlag struct{ url string }

func newBucketFlag(cmd *cobra.Command, name, usage string) *bucketFlag {
	f := new(bucketFlag)
	cmd.PersistentFlags().StringVar(&f.url, name, "", usage+": "+stores.Forms)
	_ = cmd.MarkPersistentFlagRequired(name) // fails only if there is no such flag
	return f
}

// open returns the bucket's archive, which logs progress to standard error.
func (f *bucketFlag) open(cmd *cobra.Command) (*archive.Archive, error) {
	b, err := stores.Open(bucket.WithLogger(cmd.Context(), progressLogger(cmd)), f.url)
	if err != nil {
		return nil, err
	}
	return archive.New(b, archive.Options{URL: f.url, Open: stores.Open, Logger: progressLogger(cmd)}), nil
}

// warnOfRollback is for commands that read the head as it is, and so give a true
// but old answer if it has been rolled back. They report any other trouble themselves.
func warnOfRollback(cmd *cobra.Command, a *archive.Archive) {
	if _, err := a.CheckedHead(cmd.Context()); errors.Is(err, head.RolledBack) {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %v. %s.\n", err, head.Remedy)
	}
}

func progressLogger(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}
