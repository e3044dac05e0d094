package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/node"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make a new, empty cluster in a bucket",
		Long: "Make a new, empty cluster in a bucket. Run it once, before or after you start the nodes.\n\n" +
			"It changes nothing if there is a cluster already, and refuses a prefix that has the remains of one.\n" +
			"Keep it out of the script that starts a node: there a mistyped prefix would make a second cluster.",
		Example: "  cairn init --bucket s3://my-bucket/prod",
		Args:    cobra.NoArgs,
	}
	location := newBucketFlag(cmd, "bucket", "where the new cluster will live").withKeys(newKeyFlag(cmd))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		keys, err := location.keys.ring()
		if err != nil {
			return err
		}
		cluster, made, err := node.Init(cmd.Context(), location.url, keys, progressLogger(cmd))
		if err != nil {
			return err
		}
		if !made {
			fmt.Fprintf(cmd.OutOrStdout(), "Cluster %x is already there. Nothing was changed.\n", cluster)
			return nil
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Made cluster %x. Give its nodes the same --bucket; those that are waiting start by themselves.\n", cluster)
		return nil
	}
	return cmd
}
