package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/inspect"
)

func inspectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "inspect",
		Short: "Show the head, a chunk, a snapshot or a key's history, from the bucket alone",
	}
	source := newBucketFlag(cmd, "bucket", "the bucket to read").withKeys(newKeyFlag(cmd))
	// This shows what was written, and not only where and when. It is off because values may be secrets. Give it when you need a value
	// and the output stays private. See journal/811-switches-that-had-no-page.md.
	values := cmd.PersistentFlags().Bool("values", false, "print values too, which may be secrets")
	add := func(use, short string, args int, show func(context.Context, *inspect.Inspector, []string) error) {
		cmd.AddCommand(&cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(args), RunE: func(cmd *cobra.Command, args []string) error {
			a, _, err := source.openAt(cmd, archive.RestorePoint{})
			if err != nil {
				return err
			}
			in, err := inspect.New(cmd.Context(), a, cmd.OutOrStdout(), *values)
			if err != nil {
				return err
			}
			return show(cmd.Context(), in, args)
		}})
	}
	add("head", "Print the head as JSON", 0, func(_ context.Context, in *inspect.Inspector, _ []string) error {
		return in.Head()
	})
	add("objects", "List the live snapshots and chunks", 0, func(ctx context.Context, in *inspect.Inspector, _ []string) error {
		return in.Objects(ctx)
	})
	add("chunk NAME|REVISION", "Print a chunk's entries", 1, func(ctx context.Context, in *inspect.Inspector, args []string) error {
		return in.Chunk(ctx, args[0])
	})
	add("snapshot NAME|REVISION", "Print the keys and key leases of a snapshot, or of the newest by a revision", 1,
		func(ctx context.Context, in *inspect.Inspector, args []string) error {
			return in.Snapshot(ctx, args[0])
		})
	add("key KEY", "Print every retained change to a key", 1, func(ctx context.Context, in *inspect.Inspector, args []string) error {
		return in.Key(ctx, args[0])
	})
	return cmd
}
