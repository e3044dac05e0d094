package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/check"
	"github.com/cairn-kv/cairn/bucket/stores"
)

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Find out whether a store is safe for Cairn, and how quick it is",
		Long: "Find out whether a store is safe for Cairn, and how quick it is. It takes under a minute.\n\n" +
			"It makes about 2,000 requests and moves 64 MiB, all under PREFIX/probes/, and deletes what it puts.\n" +
			"It can run beside a cluster. It exits with an error unless the store seems safe.",
		Example: "  cairn check --bucket s3://my-bucket/prod",
		Args:    cobra.NoArgs,
	}
	location := newBucketFlag(cmd, "bucket", "the store to check")
	others := cmd.Flags().StringArray("also", nil, "the same bucket's `URL` by another endpoint that nodes will use, to race the two; may be repeated")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx := bucket.WithLogger(cmd.Context(), progressLogger(cmd))
		var endpoints []bucket.Bucket
		for _, url := range append([]string{location.url}, *others...) {
			b, err := stores.Open(ctx, url)
			if err != nil {
				return err
			}
			endpoints = append(endpoints, b)
		}
		if err := check.Run(ctx, cmd.OutOrStdout(), endpoints...); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "\nThe store is safe, as far as a short test from one machine can tell.")
		return nil
	}
	return cmd
}
