package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/internal/server/operator"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/reach"
)

// slowBucket is how long a person waits before wondering whether the command hangs.
const slowBucket = 5 * time.Second

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show who leads, who votes, and how far each node and the bucket trail",
		Long: "Show who leads, who votes, and how far each node and the bucket trail.\n\n" +
			"With --bucket it reads the bucket, and then asks each node on its --http-listen address. That works when every node is down.\n" +
			"Without --bucket it asks one of --endpoints to do the same.",
		Args: cobra.NoArgs,
	}
	source, q := newOptionalBucketFlag(cmd, "bucket", "the cluster's home"), newQuestion(cmd)
	timeout := cmd.Flags().Duration("node-timeout", 2*time.Second, "how long to wait for the nodes' answers, with --bucket")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("bucket") {
			c, err := ask(cmd, q, operator.Status, struct{}{})
			if err != nil {
				return fmt.Errorf("%w. If no node runs there, give other --endpoints, or --bucket", err)
			}
			return q.print(cmd, &c)
		}
		a, err := source.open(cmd)
		if err != nil {
			return err
		}
		slow := time.AfterFunc(slowBucket, func() {
			fmt.Fprintf(cmd.ErrOrStderr(), "The bucket could not be read in %v. Still trying; each running node has a status page on its --http-listen.\n", slowBucket)
		})
		defer slow.Stop()
		v, err := a.ExistingHead(cmd.Context())
		if err != nil {
			return err
		}
		// What is shown of a rolled-back head or a copy is true, but not of the cluster as it is now.
		outdated := checkNewest(cmd, a)
		if outdated == nil {
			outdated = reach.CheckHome(cmd.Context(), a, &v.Head)
		}
		records, err := a.CurrentNodes(cmd.Context(), v.Cluster)
		if err != nil {
			return err
		}
		slow.Stop()
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		c := status.Survey(ctx, v.Head, records)
		// An operator often has an endpoint of their own. That matters only if the bucket alone speaks for the cluster.
		if identity.IsNewEndpoint(outdated) && (!c.Released && c.At.Sub(c.Renewed) < v.Lease || c.Leader != "" || len(c.Voters) > 0) {
			outdated = nil
		}
		c.Outdated = outdated != nil
		return errors.Join(q.print(cmd, &c), outdated)
	}
	return cmd
}
