package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

func adoptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "adopt",
		Short: "Make a copy of a cluster's bucket its home",
		Long: "Make a copy of a cluster's bucket its home, after you have moved it or put it back from a backup.\n" +
			"Until then no node serves there. It changes nothing if the bucket is no copy.\n\n" +
			"The original must have stopped for good: both would give out the same revisions, and a plain etcd\n" +
			"client cannot tell them apart. For a second cluster with the same data, use `cairn restore`.",
		Example: "  cairn adopt --bucket s3://new-bucket/prod",
		Args:    cobra.NoArgs,
	}
	location := newBucketFlag(cmd, "bucket", "the cluster's new home")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, err := location.open(cmd)
		if err != nil {
			return err
		}
		cluster, adopted, err := a.Adopt(cmd.Context())
		if err != nil {
			return err
		}
		if !adopted {
			fmt.Fprintf(cmd.OutOrStdout(), "This is already the home of cluster %x. Nothing was changed.\n", cluster)
			return nil
		}
		fmt.Fprintf(cmd.OutOrStdout(), "This is now the home of cluster %x, and nodes that are waiting start by themselves.\n"+
			"Restart its proxies, and the programs that use package client. Never start a node on the original again.\n", cluster)
		return nil
	}
	return cmd
}

// refuseCopy is for a command that asks the running nodes. On a copy with a sound head they wait, and would seem to be gone.
func refuseCopy(ctx context.Context, a *archive.Archive) error {
	v, err := a.CheckedHead(ctx)
	if head.IsLoss(err) || err == nil && v.Counter == 0 {
		return nil
	}
	if err == nil {
		_, err = a.Identity(ctx, v.Cluster)
	}
	if errors.Is(err, archive.ErrCopy) {
		return fmt.Errorf("%w. No node answers here until you run `cairn adopt`, so do that first if this is now the cluster's home. "+
			"For a second cluster with the same data, use `cairn restore`", err)
	}
	return err
}
