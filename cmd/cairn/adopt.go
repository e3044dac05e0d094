package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

func adoptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "adopt",
		Short: "Make a copy of a cluster's bucket its home",
		Long: "Make a copy of a cluster's bucket its home, after you have moved it or put it back from a backup.\n" +
			"Until then no node serves there. It changes nothing if the bucket is no copy.\n\n" +
			"It first closes the original, so that no node writes there again. That must have stopped cleanly, and the copy must have all its objects.\n" +
			"It finds an original in the same store by itself. Where there is none to compare with, it reads the copy as `cairn verify` does.\n" +
			"For a second cluster with the same data, use `cairn restore`.",
		Example: "  cairn adopt --bucket s3://new-bucket/prod --from s3://my-bucket/prod",
		Args:    cobra.NoArgs,
	}
	location, keys := newBucketFlag(cmd, "bucket", "the cluster's new home"), newKeyFlag(cmd)
	var options identity.AdoptOptions
	cmd.Flags().StringVar(&options.From, "from", "", "the original's `URL` (default: look for it in the store of --bucket)")
	cmd.Flags().BoolVar(&options.AssumeNoOriginal, "assume-no-original", false,
		"go on if the original cannot be closed; if a node ever runs there, two clusters confirm writes under one id")
	skipVerify := cmd.Flags().Bool("skip-verify", false, "with no original to compare with, do not read the copy; whatever it lacks is lost")
	options.Verify = func() error {
		if *skipVerify {
			return nil
		}
		if err := requireWhole(cmd, &bucketFlag{url: location.url, keys: keys}); err != nil {
			return fmt.Errorf("the copy is not shown to be whole: %w. Nothing was changed. Mend that, or accept the loss of what it lacks with --skip-verify", err)
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a, err := location.open(cmd)
		if err != nil {
			return err
		}
		done, err := identity.Adopt(cmd.Context(), a, options)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		switch {
		case done.Adopted:
			fmt.Fprintf(out, "This is now the home of cluster %x, and nodes that are waiting start by themselves.\n"+
				"Restart its proxies, and the programs that use package client. Give its backups this URL.\n", done.Cluster)
		case done.Admitted:
			fmt.Fprintf(out, "Both URLs lead to the home of cluster %x, and nodes that are waiting at this endpoint start by themselves.\n", done.Cluster)
		default:
			fmt.Fprintf(out, "This is already the home of cluster %x. Nothing was changed here.\n", done.Cluster)
		}
		if done.Closed != "" {
			fmt.Fprintf(out, "The original, %s, is closed: no node writes there.\n", done.Closed)
		} else if done.Adopted {
			fmt.Fprintln(out, "No original was closed. If there is one, a node could still start on it: run this again with --from and its URL.")
		}
		return nil
	}
	return cmd
}

func requireWhole(cmd *cobra.Command, location *bucketFlag) error {
	a, err := location.open(cmd)
	if err != nil {
		return err
	}
	switch report, err := verify.Archive(cmd.Context(), a); {
	case err != nil:
		return err
	case len(report.Damaged) > 0:
		return fmt.Errorf("%w (`cairn verify` names all %d)", report.Damaged[0], len(report.Damaged))
	case report.Gone > 0:
		return errors.New("its head changed while it was read")
	}
	return nil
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
