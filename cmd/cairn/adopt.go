package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
)

func adoptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "adopt",
		Short: "Make a copy of a cluster's bucket its home",
		Long: "Make a copy of a cluster's bucket its home, after you have moved it or put it back from a backup.\n" +
			"Until then no node serves there. It changes nothing if the bucket is no copy.\n\n" +
			"It also closes the original, so that no node starts there again, and refuses if that still runs or is ahead.\n" +
			"It finds an original in the same store by itself. For a second cluster with the same data, use `cairn restore`.",
		Example: "  cairn adopt --bucket s3://new-bucket/prod --from s3://my-bucket/prod",
		Args:    cobra.NoArgs,
	}
	location := newBucketFlag(cmd, "bucket", "the cluster's new home")
	from := cmd.Flags().String("from", "", "the original's `URL`, which must then be closed (default: look for it in the store of --bucket)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, err := location.open(cmd)
		if err != nil {
			return err
		}
		done, err := identity.Adopt(cmd.Context(), a, *from)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if done.Adopted {
			fmt.Fprintf(out, "This is now the home of cluster %x, and nodes that are waiting start by themselves.\n"+
				"Restart its proxies, and the programs that use package client.\n", done.Cluster)
		} else {
			fmt.Fprintf(out, "This is already the home of cluster %x. Nothing was changed here.\n", done.Cluster)
		}
		if done.Closed != "" {
			fmt.Fprintf(out, "The original, %s, is closed: no node starts there.\n", done.Closed)
		} else if done.Adopted {
			fmt.Fprintln(out, "No original was closed. If there is one, a node could still start on it: run this again with --from and its URL.")
		}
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
		_, err = identity.Read(ctx, a, v.Cluster)
	}
	if errors.Is(err, identity.ErrCopy) {
		return fmt.Errorf("%w. No node answers here until you run `cairn adopt`, so do that first if this is now the cluster's home. "+
			"For a second cluster with the same data, use `cairn restore`", err)
	}
	return err
}
